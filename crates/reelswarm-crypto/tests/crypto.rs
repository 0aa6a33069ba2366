//! Tests of the public API, including the test vectors in the format specification.

use rand::{Rng, SeedableRng, rngs::StdRng};
use reelswarm_crypto::*;

const SPECIFICATION: &str = include_str!("../../../docs/formats/pieces.md");

fn get_vector(name: &str) -> &'static str {
    SPECIFICATION.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(" = ")).unwrap()
}

fn create_share_keys() -> (SigningKey, FileKey, FileId) {
    let (signing_key, file_key) = (SigningKey::from_secret([1; 32]), FileKey::from_secret([2; 32]));
    let file_id = file_key.compute_file_id(ShareNumber { device: signing_key.device_id(), run_id: 3, counter: 4 });
    (signing_key, file_key, file_id)
}

#[test]
fn output_matches_specification_vectors() {
    let (signing_key, file_key, file_id) = create_share_keys();
    let plaintext: Vec<u8> = (0..16388).map(|index| (index % 251) as u8).collect();
    let layout = PieceLayout::new(16388).unwrap();
    let mut pieces: Vec<_> = plaintext.chunks(layout.piece_bytes()).map(|data| [data, &[0; 16]].concat()).collect();
    for (piece_index, piece) in (0..).zip(&mut pieces) {
        PieceSealer::new(&file_key).seal_piece(piece_index, piece);
    }
    let hashes: Vec<_> = pieces.iter().map(|piece| hash_piece(piece)).collect();
    let digest = Digest::from(blake3::hash(&plaintext));
    for (name, actual) in [
        ("file_id", file_id.to_string()),
        ("piece_0_hash", hashes[0].to_string()),
        ("piece_1", hex::encode(&pieces[1])),
        ("manifest_root", compute_manifest_root(layout, hashes.iter().copied()).to_string()),
        ("piece_1_signature", SignedHash::sign(&signing_key, file_id, layout, 1, hashes[1]).signature.to_string()),
        ("digest", digest.to_string()),
        ("sealed_digest", file_key.seal_digest(digest).to_string()),
    ] {
        assert_eq!(actual, get_vector(name), "{name}");
    }
    for unwrapped in [
        EpochKey::from_secret([5; 32]).unwrap_key::<FileKey>(b"context", &get_vector("epoch_wrap").parse().unwrap()),
        AgreementKey::from_secret([7; 32]).unwrap_key(b"context", &get_vector("direct_wrap").parse().unwrap()),
    ] {
        assert_eq!(unwrapped.unwrap().verify_commitment(file_id), Ok(()));
    }
}

#[test]
fn layout_follows_size() {
    for (size_bytes, expected) in [
        (0, (16 << 10, 1)),
        (16385, (16 << 10, 2)),
        (16 << 20, (16 << 10, 1024)),
        (32 << 20, (16 << 10, 2048)),
        (33 << 20, (32 << 10, 1056)),
        (64 << 20, (32 << 10, 2048)),
        (32 << 30, (256 << 10, 131_072)),
        (80_000_000_000, (1 << 20, 76_294)),
        (MAX_FILE_BYTES, (MAX_PIECE_BYTES, 524_288)),
    ] {
        let layout = PieceLayout::new(size_bytes).unwrap();
        assert_eq!((layout.piece_bytes(), layout.piece_count()), expected);
    }
    assert!(matches!(PieceLayout::new(MAX_FILE_BYTES + 1), Err(CryptoError::FileTooLarge { .. })));
}

#[test]
fn subtrees_combine_into_the_blake3_hash() {
    let mut data = vec![0; 18 * MIN_PIECE_BYTES];
    StdRng::seed_from_u64(1).fill_bytes(&mut data);
    for size in (0..18).map(|count| count * MIN_PIECE_BYTES).flat_map(|size| size.saturating_sub(1)..=size + 1) {
        let layout = PieceLayout::new(size as u64).unwrap();
        let get_piece = |index| &data[layout.plaintext_offset(index) as usize..][..layout.plaintext_len(index)];
        let subtrees: Vec<_> =
            (0..layout.piece_count()).map(|index| hash_plaintext_piece(layout, index, get_piece(index))).collect();
        assert_eq!(combine_subtrees(layout, &subtrees), blake3::hash(&data[..size]).into(), "size={size}");
    }
}

#[test]
fn lane_frames_match_specification_vectors() {
    let (mut cipher, mut frames) = (LaneCipher::new([8; 32]), vec![[0; 21]; 16386]);
    frames.iter_mut().for_each(|frame| cipher.seal_frame(&[7, 0, 0, 5], b"piece", frame));
    for index in [0, 16385] {
        assert_eq!(hex::encode(frames[index]), get_vector(&format!("lane_frame_{index}")));
    }
}

#[test]
fn piece_opens_only_with_its_index_and_content() {
    let cipher = PieceCipher::new(&create_share_keys().1);
    let mut sealed = [&b"frame"[..], &[0; 16]].concat();
    PieceSealer::new(&create_share_keys().1).seal_piece(7, &mut sealed);
    let reseal_piece = |plaintext: &[u8]| cipher.reseal_piece(7, [plaintext, &[0; 16]].concat(), hash_piece(&sealed));
    assert_eq!(reseal_piece(b"frame").unwrap().into_ciphertext(), sealed);
    assert!(reseal_piece(b"Frame").is_none());
    let open_piece = |piece_index, ciphertext: &[u8]| {
        let mut plaintext = vec![0; ciphertext.len().saturating_sub(16)];
        cipher.open_piece(piece_index, ciphertext, &mut plaintext).map(|()| plaintext)
    };
    assert_eq!(open_piece(7, &sealed).unwrap(), b"frame");
    assert!(open_piece(8, &sealed).is_err());
    for index in 0..sealed.len() {
        assert!(open_piece(7, &sealed[..index]).is_err());
        let mut modified = sealed.clone();
        modified[index] ^= 1;
        assert!(open_piece(7, &modified).is_err());
    }
}

#[test]
fn commitment_and_digest_bind_the_file_key() {
    let (_, file_key, file_id) = create_share_keys();
    let other_key = FileKey::from_secret([9; 32]);
    let other_id = FileId::new(file_id.commitment(), ShareNumber { counter: 5, ..file_id.share_number() });
    assert!(other_key.verify_commitment(file_id).is_err());
    assert!(file_key.verify_commitment(other_id).is_err());
    let sealed_digest = file_key.seal_digest(hash_piece(b""));
    assert_eq!(file_key.open_digest(&sealed_digest), Ok(hash_piece(b"")));
    assert!(other_key.open_digest(&sealed_digest).is_err());
    assert_eq!(format!("{file_key:?}"), "FileKey(<redacted>)");
}

#[test]
fn wraps_open_only_with_their_key_and_context() {
    let rng = &mut StdRng::seed_from_u64(2);
    let (payload, epoch_key, device_key) =
        (FileKey::generate(rng), EpochKey::generate(rng), AgreementKey::generate(rng));
    let epoch_wrap = epoch_key.wrap_key(b"a", &payload, rng);
    assert_ne!(epoch_wrap, epoch_key.wrap_key(b"a", &payload, rng));
    assert_eq!(epoch_key.unwrap_key::<FileKey>(b"a", &epoch_wrap).unwrap().expose_secret(), payload.expose_secret());
    assert!(epoch_key.unwrap_key::<FileKey>(b"b", &epoch_wrap).is_err());
    assert!(EpochKey::generate(rng).unwrap_key::<FileKey>(b"a", &epoch_wrap).is_err());
    let direct_wrap = device_key.public_key().wrap_key(b"a", &payload, rng).unwrap();
    assert_eq!(device_key.unwrap_key::<FileKey>(b"a", &direct_wrap).unwrap().expose_secret(), payload.expose_secret());
    assert!(device_key.unwrap_key::<FileKey>(b"b", &direct_wrap).is_err());
    assert!(AgreementKey::generate(rng).unwrap_key::<FileKey>(b"a", &direct_wrap).is_err());
}

#[test]
fn small_order_keys_are_rejected() {
    let rng = &mut StdRng::seed_from_u64(3);
    assert_eq!(SigningKey::generate(rng).device_id().validate_key(), Ok(()));
    assert_eq!(AgreementKey::generate(rng).public_key().validate_key(), Ok(()));
    for point in curve25519_dalek::constants::EIGHT_TORSION {
        assert!(DeviceId::from_bytes(point.compress().to_bytes()).validate_key().is_err());
        let public_key = AgreementPublicKey::from_bytes(point.to_montgomery().to_bytes());
        assert!(public_key.validate_key().is_err());
        assert!(public_key.wrap_key(b"", &FileKey::generate(rng), rng).is_err());
    }
}

#[test]
fn single_and_batch_verification_agree() {
    let key = create_share_keys().0;
    let signature = key.sign("a", b"b");
    for (context, message, expected) in [("a", "b", true), ("a", "c", false), ("c", "b", false), ("ab", "", false)] {
        assert_eq!(verify_signature(key.device_id(), context, message.as_bytes(), &signature).is_ok(), expected);
        let mut batch = SignatureBatch::new();
        batch.push(key.device_id(), "a", b"b", &signature);
        batch.push(key.device_id(), context, message.as_bytes(), &signature);
        assert_eq!(batch.verify(&mut StdRng::seed_from_u64(4)).is_ok(), expected);
    }
}

#[test]
fn mutated_signed_hash_never_verifies() {
    let (key, _, file_id) = create_share_keys();
    let layout = PieceLayout::new(20_000).unwrap();
    let signed_hash = SignedHash::sign(&key, file_id, layout, 0, hash_piece(b"a"));
    assert_eq!(signed_hash.verify(file_id, layout, 0), Ok(()));
    assert!(signed_hash.verify(file_id, layout, 1).is_err());
    assert!(signed_hash.verify(file_id, PieceLayout::new(20_001).unwrap(), 0).is_err());
    assert!(signed_hash.verify(FileId::new(hash_piece(b""), file_id.share_number()), layout, 0).is_err());
    assert!(SignedHash::sign(&key, file_id, layout, 2, signed_hash.hash).verify(file_id, layout, 2).is_err());
    let mut rng = StdRng::seed_from_u64(5);
    for _ in 0..1000 {
        let mut encoded = postcard::to_stdvec(&signed_hash).unwrap();
        let index = rng.next_u32() as usize % encoded.len();
        encoded[index] = rng.next_u32() as u8;
        if let Ok(decoded) = postcard::from_bytes::<SignedHash>(&encoded) {
            assert_eq!(decoded.verify(file_id, layout, 0).is_ok(), decoded == signed_hash);
        }
    }
}

#[test]
fn identifiers_are_ordered_like_their_bytes() {
    let with_byte = |(index, value): (usize, u8)| std::array::from_fn(|other| if other == index { value } else { 1 });
    let changes = (0..FileId::LENGTH).flat_map(|index| [(index, 0), (index, 1), (index, 255)]);
    let arrays: Vec<[u8; FileId::LENGTH]> = changes.map(with_byte).collect();
    for (left, right) in arrays.iter().flat_map(|left| arrays.iter().map(move |right| (left, right))) {
        assert_eq!(FileId::from_bytes(*left).cmp(&FileId::from_bytes(*right)), left.cmp(right));
    }
}
