//! Decrypts a retracted file from this device's copy, and from those of its other holders.

use std::path::PathBuf;
use std::sync::Arc;

use reelswarm_crypto::{DeviceId, FileId, SignedHash, hash_piece};

use super::fetch::decrypt_remaining_pieces;
use super::plaintext::PlaintextWriter;
use super::{FetchOutcome, PreparedOutput, Transfers, run_blocking};
use crate::control::FileInfo;
use crate::error::{ErrorKind, NodeError};
use crate::piece_stream::receive_batch;
use crate::recovery::{Recovery, request_pieces};

impl Transfers {
    /// Each holder continues where the previous one failed, until a pass over all of them adds no piece.
    pub(crate) async fn recover_file(
        &self,
        recovery: Recovery,
        output_path: PathBuf,
    ) -> Result<FetchOutcome, NodeError> {
        let Recovery { file, file_key, holders } = recovery;
        let (file_id, manifest) = (file.file_id, Some((file.manifest_root, file.sealed_digest)));
        let info = FileInfo { name: file.name, size_bytes: file.size_bytes, kind: file.kind, manifest };
        let purpose = self.context.control.locate_output(output_path.clone()).await?;
        let lease = self.context.control.reserve_output(file_id, info.size_bytes, purpose).await?;
        let output = self.stage_output(lease, output_path, &info, &file_key).await?;
        let writer = &output.writer;
        let mut last_error = self.decrypt_local_copy(file_id, writer).await.err();
        let mut failure_count = 0;
        for &holder in holders.iter().cycle() {
            let first_index = writer.find_missing_piece();
            let Some(index) = first_index.filter(|_| failure_count < holders.len() && !writer.error.initialized())
            else {
                break;
            };
            last_error = self.decrypt_remote_copy(holder, file_id, index, writer).await.err();
            failure_count = if writer.find_missing_piece() == first_index { failure_count + 1 } else { 0 };
        }
        if let (Some(index), None) = (writer.find_missing_piece(), writer.error.get()) {
            let cause = last_error.map(|error| format!(" ({error})")).unwrap_or_default();
            let message = format!(
                "no reachable device supplies piece {index} of {:?}{cause}; try again when its other holders are online",
                info.name
            );
            return Err(NodeError::new(ErrorKind::UnknownFile, message));
        }
        PreparedOutput::new(output, &info, &file_key, &file.sealed_digest)?.publish().await
    }

    async fn decrypt_local_copy(&self, file_id: FileId, writer: &Arc<PlaintextWriter>) -> Result<(), NodeError> {
        let store = self.context.store.clone();
        let open_copy = move || store.open_copy(file_id).map(|copy| copy.inspect(|copy| _ = copy.restore_pieces()));
        let Some(copy) = run_blocking(open_copy).await? else { return Ok(()) };
        decrypt_remaining_pieces(&copy, writer).await.map_err(|failure| failure.error)
    }

    async fn decrypt_remote_copy(
        &self,
        holder: DeviceId,
        file_id: FileId,
        mut next_index: u32,
        writer: &Arc<PlaintextWriter>,
    ) -> Result<(), NodeError> {
        let layout = writer.layout();
        let mut stream = request_pieces(&self.context.transport, holder, file_id, next_index).await?;
        while next_index < layout.piece_count() && !writer.error.initialized() {
            let (pieces, writer) = (receive_batch(&mut stream, layout, next_index).await?, writer.clone());
            let indexes = next_index..;
            next_index += pieces.len() as u32;
            run_blocking(move || {
                for ((signature, ciphertext), index) in pieces.into_iter().zip(indexes) {
                    // The writer would fail the whole output for a piece that another holder has intact.
                    SignedHash { hash: hash_piece(&ciphertext), signature }
                        .verify(file_id, layout, index)
                        .map_err(NodeError::other)?;
                    writer.write_piece(index, &ciphertext);
                }
                Ok::<_, NodeError>(())
            })
            .await?;
        }
        Ok(())
    }
}
