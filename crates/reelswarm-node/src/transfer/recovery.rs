//! Decrypts a retracted file from this device's copy, and from those of its other holders.

use std::path::PathBuf;

use reelswarm_crypto::FileKey;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::VerifiedEntry;
use reelswarm_proto::replica::RecoverableFile;
use reelswarm_proto::transfer::StepFailure;
use reelswarm_store::PieceCopy;

use super::error::StepError;
use super::fill::copy_pieces;
use super::piece_stream::receive_verified_pieces;
use super::{FetchOutcome, PreparedOutput, Transfers};
use crate::audit::AuditAction;
use crate::blocking::run_blocking;
use crate::catalog::FileInfo;
use crate::data_directory::ExpectedVolume;
use crate::error::{ErrorKind, NodeError};
use crate::rpc::RetentionRequest;

/// What is needed to decrypt one retracted file.
pub(crate) struct Recovery {
    pub file: RecoverableFile,
    pub file_key: FileKey,
    pub share: Option<VerifiedEntry>,
    /// The other devices that have a copy, in the order of their answers.
    pub holders: Vec<DeviceId>,
}

impl Transfers {
    /// Each holder continues where the previous one failed, until a pass over all of them adds no piece.
    pub(crate) async fn recover_file(
        &self,
        recovery: Recovery,
        output_path: PathBuf,
        volume: &ExpectedVolume,
    ) -> Result<FetchOutcome, NodeError> {
        let Recovery { file, file_key, holders, share } = recovery;
        let (file_id, manifest) = (file.file_id, Some((file.manifest_root, file.sealed_digest)));
        let info = FileInfo { name: file.name, size_bytes: file.size_bytes, kind: file.kind, manifest };
        let path_text = output_path.display().to_string();
        let (output, _) = self.stage_output(file_id, &info, file_key, output_path, volume, None).await?;
        let (target, copies) = (PieceCopy::Plaintext(output.copy.clone()), self.context.copies.clone());
        let find_missing_piece = || (0..target.layout().piece_count()).find(|&index| !target.has_piece(index));
        let (mut last_error, mut failure_count) = (None, 0);
        let local_copies = run_blocking(move || {
            let copies = copies.open_copies(file_id);
            copies.iter().for_each(PieceCopy::restore_pieces);
            Ok::<_, NodeError>(copies)
        });
        for source in [target.clone()].into_iter().chain(local_copies.await?) {
            last_error = check_output(copy_pieces(source, &target).await)?;
        }
        for &holder in holders.iter().cycle() {
            let Some(index) = find_missing_piece().filter(|_| failure_count < holders.len()) else { break };
            last_error = check_output(self.decrypt_remote_copy(holder, file_id, index, &target).await)?;
            failure_count = if find_missing_piece() == Some(index) { failure_count + 1 } else { 0 };
        }
        if let Some(index) = find_missing_piece() {
            let cause = last_error.map(|error| format!(" ({error})")).unwrap_or_default();
            let message = format!(
                "no reachable device supplies piece {index} of {:?}{cause}; try again when its other holders are online",
                info.name
            );
            return Err(NodeError::new(ErrorKind::UnknownFile, message));
        }
        output.verify_content(&file.sealed_digest).await?;
        let (output, audit_log) =
            (PreparedOutput::new(output, None, &file.sealed_digest, share)?, self.context.audit_log.clone());
        // A publication outlives a client that disconnects, and so must its record.
        let publication = tokio::spawn(async move {
            let record_recovery = |_: &_| audit_log.record_action(AuditAction::Recover, Some(file_id), path_text);
            output.publish().await.inspect(record_recovery)
        });
        publication.await.map_err(NodeError::other)?
    }

    async fn decrypt_remote_copy(
        &self,
        holder: DeviceId,
        file_id: FileId,
        first_index: u32,
        target: &PieceCopy,
    ) -> Result<(), StepError> {
        let stream = self.context.rpc.open_stream(holder, RetentionRequest::Read { file_id, first_index }).await;
        let mut stream = stream.map_err(|error| StepError { failure: StepFailure::LostPieces, error })?;
        receive_verified_pieces(&mut stream, file_id, target, first_index).await
    }
}

/// Fails for an error of the output. Returns that of a source, whose pieces another holder may have.
fn check_output(result: Result<(), StepError>) -> Result<Option<NodeError>, NodeError> {
    match result {
        Err(StepError { failure: StepFailure::Other, error }) => Err(error),
        result => Ok(result.err().map(NodeError::from)),
    }
}
