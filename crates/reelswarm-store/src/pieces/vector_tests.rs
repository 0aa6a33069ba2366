//! Checks a stored copy against the test vectors in `docs/formats/pieces.md`.

use reelswarm_crypto::{FileKey, PieceLayout, PieceSealer, SignedHash, SigningKey, TAG_BYTES, hash_piece};

use super::PieceStore;

const SPECIFICATION: &str = include_str!("../../../../docs/formats/pieces.md");

fn get_vector(name: &str) -> &'static str {
    SPECIFICATION.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(" = ")).unwrap()
}

#[test]
fn stored_copy_matches_the_specification_vectors() {
    let directory = tempfile::tempdir().unwrap();
    let store = PieceStore::open(directory.path().join("pieces")).unwrap();
    let (file_id, layout) = (get_vector("file_id").parse().unwrap(), PieceLayout::new(16388).unwrap());
    let copy = store.create_copy(file_id, layout).unwrap();
    let plaintext: Vec<u8> = (0..251).cycle().take(16388).collect();
    for (index, chunk) in (0..).zip(plaintext.chunks(layout.piece_bytes())) {
        let mut piece = [chunk, &[0; TAG_BYTES]].concat();
        PieceSealer::new(&FileKey::from_secret([2; 32])).seal_piece(index, &mut piece);
        let signed_hash =
            SignedHash::sign(&SigningKey::from_secret([1; 32]), file_id, layout, index, hash_piece(&piece));
        copy.write_piece(index, &piece, signed_hash).unwrap();
    }
    copy.commit(get_vector("manifest_root").parse().unwrap()).unwrap();
    let content = std::fs::read(store.get_copy_path(file_id)).unwrap();
    assert!(hex::encode(&content).starts_with(get_vector("copy_header")));
    assert!(hex::encode(&content).ends_with(get_vector("copy_commit_marker")));
    assert_eq!(blake3::hash(&content).to_string(), get_vector("copy_hash"));
}
