//! The least work of a crowd member: the passes that P4, P5 and encrypted connections need, on one thread.
//!
//! Start `roofline SIZE sink LISTEN`, then `roofline SIZE member LISTEN SINK OUTPUT` under `time`, then
//! `roofline SIZE source MEMBER`. The member receives each piece once, writes it, and sends it on once.

use std::error::Error;
use std::fs::File;
use std::io::{self, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::sync::mpsc;

use reelswarm_crypto::{
    FileId, FileKey, LaneCipher, PieceCipher, PieceLayout, PieceSealer, ShareNumber, Signature, SignedHash, SigningKey,
    TAG_BYTES, combine_subtrees, hash_piece, hash_plaintext_piece,
};
use reelswarm_store::PooledBuffer;
use reelswarm_sys::{allocate_file, evict_cached_pages};
use rustix::net::{RecvFlags, recv};

const SIGNATURE_BYTES: usize = 64;
const SYNC_INTERVAL_BYTES: u64 = 64 << 20;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

fn create_keys() -> (SigningKey, FileKey, FileId) {
    let (signing_key, file_key) = (SigningKey::from_secret([1; 32]), FileKey::from_secret([2; 32]));
    let file_id = file_key.compute_file_id(ShareNumber { device: signing_key.device_id(), run_id: 0, counter: 0 });
    (signing_key, file_key, file_id)
}

fn send_frame(stream: &mut TcpStream, cipher: &mut LaneCipher, payload: &[u8]) -> io::Result<()> {
    let mut frame = PooledBuffer::new(payload.len() + TAG_BYTES);
    cipher.seal_frame(&[], payload, &mut frame);
    stream.write_all(&frame)
}

fn run_source(layout: PieceLayout, address: &str) -> Result {
    let ((signing_key, file_key, file_id), mut stream) = (create_keys(), TcpStream::connect(address)?);
    let (sealer, mut cipher) = (PieceSealer::new(&file_key), LaneCipher::new([3; 32]));
    for index in 0..layout.piece_count() {
        let mut payload = PooledBuffer::new(layout.ciphertext_len(index) + SIGNATURE_BYTES);
        let (piece, signature) = payload.split_at_mut(layout.ciphertext_len(index));
        sealer.seal_piece(index, piece);
        let signed_hash = SignedHash::sign(&signing_key, file_id, layout, index, hash_piece(piece));
        signature.copy_from_slice(signed_hash.signature.as_bytes());
        send_frame(&mut stream, &mut cipher, &payload)?;
    }
    Ok(())
}

fn run_member(layout: PieceLayout, listen_address: &str, sink_address: &str, output_path: &str) -> Result {
    let ((_, file_key, file_id), mut sink) = (create_keys(), TcpStream::connect(sink_address)?);
    let (source, output) = (TcpListener::bind(listen_address)?.accept()?.0, File::create_new(output_path)?);
    allocate_file(&output, layout.size_bytes())?;
    let (cipher, [mut read_cipher, mut write_cipher]) =
        (PieceCipher::new(&file_key), [3, 4].map(|byte| LaneCipher::new([byte; 32])));
    let (sync_requests, requests) = mpsc::channel();
    let synced_output = output.try_clone()?;
    // The eviction lets the kernel reuse its pages.
    let sync_thread = std::thread::spawn(move || {
        requests.iter().try_for_each(|()| synced_output.sync_all().and_then(|()| evict_cached_pages(&synced_output)))
    });
    let mut subtree_hashes = Vec::new();
    for index in 0..layout.piece_count() {
        let mut frame = PooledBuffer::new(layout.ciphertext_len(index) + SIGNATURE_BYTES + TAG_BYTES);
        recv(&source, &mut frame[..], RecvFlags::WAITALL)?;
        let (payload, &mut tag) = frame.split_last_chunk_mut().ok_or("the frame has no tag")?;
        read_cipher.open_frame(&[], payload, tag)?;
        let (piece, signature) = payload.split_last_chunk().ok_or("the frame has no signature")?;
        SignedHash { hash: hash_piece(piece), signature: Signature::from_bytes(*signature) }
            .verify(file_id, layout, index)?;
        let mut plaintext = PooledBuffer::new(layout.plaintext_len(index));
        cipher.open_piece(index, piece, &mut plaintext)?;
        subtree_hashes.push(hash_plaintext_piece(layout, index, &plaintext));
        output.write_all_at(&plaintext, layout.plaintext_offset(index))?;
        if layout.plaintext_offset(index).is_multiple_of(SYNC_INTERVAL_BYTES) || index + 1 == layout.piece_count() {
            sync_requests.send(())?;
        }
        send_frame(&mut sink, &mut write_cipher, payload)?;
    }
    drop(sync_requests);
    sync_thread.join().expect("the thread does not panic")?;
    println!("{}", combine_subtrees(layout, &subtree_hashes));
    Ok(())
}

fn main() -> Result {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let (size, role) = arguments.split_first().ok_or("expected SIZE in bytes, and a role")?;
    let layout = PieceLayout::new(size.parse()?)?;
    match Vec::from_iter(role.iter().map(String::as_str))[..] {
        ["source", address] => run_source(layout, address),
        ["member", listen_address, sink_address, output_path] => {
            run_member(layout, listen_address, sink_address, output_path)
        }
        ["sink", address] => {
            let mut stream = io::BufReader::with_capacity(1 << 20, TcpListener::bind(address)?.accept()?.0);
            Ok(io::copy(&mut stream, &mut io::sink()).map(drop)?)
        }
        _ => Err("expected the role source, member or sink, with its arguments".into()),
    }
}
