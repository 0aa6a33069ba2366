//! Measures the store on one thread: `store_throughput SOURCE SCRATCH_DIRECTORY`. `SOURCE` is a file or a directory.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use reelswarm_crypto::{FileId, PieceLayout, Signature, SignedHash, TAG_BYTES, hash_piece};
use reelswarm_store::{PieceStore, Source};

#[derive(Default)]
struct PhaseTimer(BTreeMap<&'static str, Duration>);

impl PhaseTimer {
    fn measure_call<T>(&mut self, phase: &'static str, operation: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = operation();
        *self.0.entry(phase).or_default() += start.elapsed();
        result
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args_os().skip(1).collect();
    let [source_path, scratch_path] = &arguments[..] else { return Err("expected SOURCE SCRATCH_DIRECTORY".into()) };
    let (directory, mut timer) = (tempfile::tempdir_in(scratch_path)?, PhaseTimer::default());
    let source = timer.measure_call("source", || Source::open(source_path))?;
    let (file_id, layout) = (FileId::from_bytes([0; FileId::LENGTH]), PieceLayout::new(source.size_bytes())?);
    let store = PieceStore::open(directory.path().join("pieces"))?;
    let output_path = directory.path().join("output");
    let output =
        timer.measure_call("output", || store.stage_output(&output_path, source.kind(), layout.size_bytes()))?;
    let copy = timer.measure_call("store", || store.create_copy(file_id, layout))?;
    let mut buffer = vec![0; layout.piece_bytes() + TAG_BYTES];
    let signed_hash = SignedHash { hash: hash_piece(b""), signature: Signature::from_bytes([0; 64]) };
    for index in 0..layout.piece_count() {
        let (offset, length) = (layout.plaintext_offset(index), layout.plaintext_len(index));
        timer.measure_call("source", || source.read_at(offset, &mut buffer[..length]))?;
        timer.measure_call("store", || copy.write_piece(index, &buffer[..length + TAG_BYTES], signed_hash))?;
        timer.measure_call("output", || output.write_at(offset, &buffer[..length]))?;
    }
    timer.measure_call("source", || source.verify_unchanged())?;
    timer.measure_call("store", || copy.checkpoint())?;
    timer.measure_call("output", || output.publish())?;
    println!("{} bytes: {:.2?}", layout.size_bytes(), timer.0);
    Ok(())
}
