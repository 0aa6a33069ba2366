//! Sends and receives the pieces of one copy in order, on a stream outside any link. Rescue and retention use it.

use std::sync::Arc;

use reelswarm_crypto::{FileId, PieceLayout, Signature};
use reelswarm_proto::transfer::StepFailure;
use reelswarm_store::StoreError;
use reelswarm_store::StoredCopy;
use reelswarm_store::{PieceCopy, PooledBuffer};
use tokio::sync::Semaphore;

use super::error::StepError;
use super::piece_io::{ReceivedPiece, verify_pieces};
use crate::blocking::run_blocking;
use crate::copies::{Copies, Outputs};
use crate::error::NodeError;
use crate::rpc::run_step;
use crate::transport::UploadStream;

/// Pieces are read, sent and verified in batches of at least this size.
const BATCH_BYTES: usize = 256 << 10;
/// Bounds the batches that are in memory to be sent. Further streams take turns.
const MAX_BATCH_COUNT: usize = 32;

#[derive(Clone)]
pub(crate) struct PieceSender {
    copies: Copies,
    outputs: Outputs,
    batch_permits: Arc<Semaphore>,
}

impl PieceSender {
    pub fn new(copies: Copies, outputs: Outputs) -> Self {
        Self { copies, outputs, batch_permits: Arc::new(Semaphore::new(MAX_BATCH_COUNT)) }
    }

    /// Sends the stored copy of `file_id` from `first_index` to its end, or to its first damaged batch.
    pub(crate) async fn send_pieces(
        &self,
        stream: &mut UploadStream,
        file_id: FileId,
        first_index: u32,
    ) -> Result<(), NodeError> {
        let copies = self.copies.clone();
        let Some(copy) = run_blocking(move || Ok::<_, NodeError>(copies.open_whole_copy(file_id))).await? else {
            self.copies.report_copy_damaged(file_id);
            return Err(NodeError::other(format!("the stored copy of {file_id} was lost")));
        };
        let (layout, mut next_index) = (copy.layout(), first_index);
        while next_index < layout.piece_count() {
            let _permit = self.batch_permits.acquire().await.map_err(NodeError::other)?;
            let (batch_copy, indexes) = (copy.clone(), iter_batch_indexes(layout, next_index));
            let read_batch = move || indexes.map(|index| batch_copy.read_piece(index)).collect::<Result<Vec<_>, _>>();
            let pieces = run_blocking(read_batch).await;
            match &copy {
                PieceCopy::Sealed(copy) if !copy.is_complete() => self.copies.report_copy_damaged(file_id),
                PieceCopy::Plaintext(copy) if !copy.is_valid() => self.outputs.request_output_check(),
                _ => {}
            }
            for (ciphertext, signed_hash) in pieces? {
                run_step(stream.write_piece(signed_hash.signature, &ciphertext)).await?;
                next_index += 1;
            }
        }
        Ok(())
    }
}

/// Reads the pieces from `first_index` to the end of the file, and writes those that the sharer has signed to `target` (I7).
/// Every fault of the sender is a [`StepFailure::LostPieces`].
pub(super) async fn receive_verified_pieces(
    stream: &mut UploadStream,
    file_id: FileId,
    target: &PieceCopy,
    first_index: u32,
) -> Result<(), StepError> {
    let (layout, peer, mut next_index) = (target.layout(), stream.peer(), first_index);
    while next_index < layout.piece_count() {
        let batch = receive_batch(stream, layout, next_index).await;
        let batch = batch.map_err(|error| StepError { failure: StepFailure::LostPieces, error })?;
        let pieces = batch.into_iter().zip(next_index..);
        let pieces = Vec::from_iter(
            pieces.map(|((signature, ciphertext), index)| ReceivedPiece::new(peer, index, signature, ciphertext)),
        );
        next_index += pieces.len() as u32;
        let target = target.clone();
        super::error::run_step(move || {
            verify_pieces(file_id, layout, pieces).try_for_each(|(piece, signed_hash)| {
                let signed_hash = signed_hash.ok_or(StoreError::CorruptPiece { file_id, piece_index: piece.index })?;
                target.write_piece(piece.index, &piece.ciphertext, signed_hash)
            })
        })
        .await?;
    }
    Ok(())
}

/// As [`receive_verified_pieces`], for a sealed copy that no transfer has open.
pub(crate) async fn receive_sealed_pieces(
    stream: &mut UploadStream,
    file_id: FileId,
    copy: Arc<StoredCopy>,
    first_index: u32,
) -> Result<(), NodeError> {
    Ok(receive_verified_pieces(stream, file_id, &PieceCopy::Sealed(copy), first_index).await?)
}

fn iter_batch_indexes(layout: PieceLayout, first_index: u32) -> impl Iterator<Item = u32> {
    (first_index..layout.piece_count()).take(BATCH_BYTES.div_ceil(layout.piece_bytes()))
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
