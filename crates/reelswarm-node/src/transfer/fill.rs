//! Completes one copy from the other copies on this device.

use std::sync::Arc;

use futures_util::{StreamExt, stream};
use reelswarm_crypto::SignedHash;
use reelswarm_proto::transfer::StepFailure;
use reelswarm_store::{PieceCopy, PooledBuffer, StoreError};

use super::WORKER_COUNT;
use super::error::{StepError, run_step};

/// Pieces are copied in jobs of this size, between which a fetch can be cancelled.
const PIECES_PER_JOB: usize = 16;

/// Writes those of `indexes` that `target` lacks. Continues past a damaged piece, so that one pass finds all of them.
pub async fn fill_pieces(
    target: &PieceCopy,
    indexes: impl IntoIterator<Item = u32>,
    read_piece: impl Fn(u32) -> Result<(PooledBuffer, SignedHash), StoreError> + Send + Sync + 'static,
) -> Result<(), StepError> {
    let (indexes, read_piece) =
        (indexes.into_iter().filter(|&index| !target.has_verified_piece(index)), Arc::new(read_piece));
    let chunks: Vec<Vec<u32>> = Vec::from_iter(indexes).chunks(PIECES_PER_JOB).map(<[u32]>::to_vec).collect();
    let jobs = stream::iter(chunks).map(|indexes| {
        let (target, read_piece) = (target.clone(), read_piece.clone());
        let fill_piece = move |index| {
            let (ciphertext, signed_hash) = match target.has_piece(index) {
                // An earlier attempt has staged the piece, and this read verifies it.
                true => target.read_piece(index).or_else(|_| read_piece(index))?,
                false => read_piece(index)?,
            };
            target.write_piece(index, &ciphertext, signed_hash)
        };
        run_step(move || indexes.into_iter().map(fill_piece).fold(Ok(()), Result::and))
    });
    let (mut results, mut first_result) = (jobs.buffered(*WORKER_COUNT), Ok(()));
    while let Some(result) = results.next().await {
        match result {
            Err(error) if error.failure == StepFailure::Other => return Err(error),
            result => first_result = first_result.and(result),
        }
    }
    first_result
}

/// Writes the pieces of `source` that `target` lacks.
pub async fn copy_pieces(source: PieceCopy, target: &PieceCopy) -> Result<(), StepError> {
    let indexes = Vec::from_iter((0..source.layout().piece_count()).filter(|&index| source.has_piece(index)));
    fill_pieces(target, indexes, move |index| source.read_piece(index)).await
}
