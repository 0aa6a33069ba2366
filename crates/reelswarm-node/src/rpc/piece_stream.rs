//! Sends the pieces of one copy in order, on a connection outside any link. Rescue and recovery use it.

use std::time::Duration;

use reelswarm_crypto::{FileId, PieceLayout, Signature};
use reelswarm_store::{PieceCopy, PooledBuffer};
use tokio::sync::Semaphore;

use crate::blocking::run_blocking;
use crate::control::Control;
use crate::error::NodeError;
use crate::transport::UploadStream;

/// Pieces are read, sent and verified in batches of at least this size.
const BATCH_BYTES: usize = 256 << 10;
/// For one batch or one reply. It ends a stream that is slower than 2 kB/s, or 35 kB/s with the largest pieces.
const STEP_TIMEOUT: Duration = Duration::from_secs(120);
/// A slow or busy drive syncs and reads a whole copy at least at this rate.
const MIN_COMMIT_BYTES_PER_SECOND: u64 = 2_000_000;

/// Bounds the batches in memory. Further streams take turns.
static BATCH_PERMITS: Semaphore = Semaphore::const_new(32);

fn compute_commit_timeout(size_bytes: u64) -> Duration {
    STEP_TIMEOUT + Duration::from_secs(size_bytes / MIN_COMMIT_BYTES_PER_SECOND)
}

/// As [`run_step`], for the commit of a copy of `size_bytes`.
pub(crate) async fn run_commit<T, E: std::fmt::Display>(
    size_bytes: u64,
    commit: impl Future<Output = Result<T, E>>,
) -> Result<T, NodeError> {
    tokio::time::timeout(compute_commit_timeout(size_bytes), commit)
        .await
        .map_err(NodeError::other)?
        .map_err(NodeError::other)
}

pub(crate) async fn run_step<T, E: std::fmt::Display>(
    step: impl Future<Output = Result<T, E>>,
) -> Result<T, NodeError> {
    tokio::time::timeout(STEP_TIMEOUT, step).await.map_err(NodeError::other)?.map_err(NodeError::other)
}

fn iter_batch_indexes(layout: PieceLayout, first_index: u32) -> impl Iterator<Item = u32> {
    (first_index..layout.piece_count()).take(BATCH_BYTES.div_ceil(layout.piece_bytes()))
}

/// Sends the stored copy of `file_id` from `first_index` to its end, or to its first damaged batch.
pub(crate) async fn send_pieces(
    control: &Control,
    stream: &mut UploadStream,
    file_id: FileId,
    first_index: u32,
) -> Result<(), NodeError> {
    let owner = control.clone();
    let Some(copy) = run_blocking(move || Ok::<_, NodeError>(owner.open_whole_copy(file_id))).await? else {
        control.report_copy_damaged(file_id);
        return Err(NodeError::other(format!("the stored copy of {file_id} was lost")));
    };
    let (layout, mut next_index) = (copy.layout(), first_index);
    while next_index < layout.piece_count() {
        let _permit = BATCH_PERMITS.acquire().await.map_err(NodeError::other)?;
        let (batch_copy, indexes) = (copy.clone(), iter_batch_indexes(layout, next_index));
        let read_batch = move || indexes.map(|index| batch_copy.read_piece(index)).collect::<Result<Vec<_>, _>>();
        let pieces = run_blocking(read_batch).await;
        match &copy {
            PieceCopy::Sealed(copy) if !copy.is_complete() => control.report_copy_damaged(file_id),
            PieceCopy::Plaintext(copy) if !copy.is_valid() => control.request_output_check(),
            _ => {}
        }
        for (ciphertext, signed_hash) in pieces? {
            run_step(stream.write_piece(signed_hash.signature, &ciphertext)).await?;
            next_index += 1;
        }
    }
    Ok(())
}

/// Returns the unverified pieces of the batch that begins at `first_index`.
pub(crate) async fn receive_batch(
    stream: &mut UploadStream,
    layout: PieceLayout,
    first_index: u32,
) -> Result<Vec<(Signature, PooledBuffer)>, NodeError> {
    run_step(async {
        let mut pieces = Vec::new();
        for index in iter_batch_indexes(layout, first_index) {
            let (signature, ciphertext) = stream.read_piece().await.map_err(NodeError::other)?;
            let (actual, expected) = (ciphertext.len(), layout.ciphertext_len(index));
            if actual != expected {
                return Err(NodeError::other(format!("piece {index} has {actual} bytes, expected {expected}")));
            }
            pieces.push((signature, ciphertext));
        }
        Ok(pieces)
    })
    .await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commit_timeout_covers_a_read_of_80_gb_at_20_mb_per_second() {
        assert!(compute_commit_timeout(80_000_000_000) > Duration::from_secs(4000));
        assert_eq!(compute_commit_timeout(1000), STEP_TIMEOUT);
    }
}
