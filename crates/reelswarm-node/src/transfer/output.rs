//! The staged output of one fetch, from its reservation to its publication (invariant I9).

use std::path::PathBuf;
use std::sync::Arc;

use reelswarm_crypto::{Digest, FileId, FileKey, PieceLayout, SealedDigest, ShareKind};
use reelswarm_log::VerifiedEntry;
use reelswarm_media::compute_media_fingerprint;
use reelswarm_store::PieceStore;
use reelswarm_store::{
    FileMetadata, OutputAllocation, OutputRequest, PlaintextCopy, ProgressCheck, SelectionWriter, StoreError,
};

use super::error::{StepError, run_step};
use super::session::SessionGuard;
use super::space::{ListingSource, SpaceRequests};
use super::staging::StagingClaim;
use super::{FetchOutcome, Transfers};
use crate::blocking::run_blocking;
use crate::catalog::FileInfo;
use crate::copies::{CopyLease, Outputs};
use crate::data_directory::ExpectedVolume;
use crate::error::NodeError;

pub(super) struct LeasedOutput {
    pub copy: Arc<PlaintextCopy>,
    outputs: Outputs,
    store: Arc<PieceStore>,
    file_id: FileId,
    file_key: Arc<FileKey>,
    /// Dropped before `_allocation`, because the store counts an output that is no longer staged as other data.
    _lease: CopyLease,
    _allocation: Option<Arc<OutputAllocation>>,
    claim: StagingClaim,
}

impl LeasedOutput {
    /// Completes the read-back of the output, and checks its digest.
    pub async fn verify_content(&self, sealed_digest: &SealedDigest) -> Result<(), StepError> {
        let (copy, expected) = (self.copy.clone(), self.file_key.open_digest(sealed_digest).map_err(NodeError::other)?);
        self.run_final_pass(move |should_continue| copy.verify_content(expected, should_continue)).await
    }

    /// Runs `read_back` on a blocking thread, and shows its progress. Dropping the future stops it.
    pub async fn run_final_pass(
        &self,
        read_back: impl FnOnce(&dyn ProgressCheck) -> Result<(), StoreError> + Send + 'static,
    ) -> Result<(), StepError> {
        let progress = self.store.read_backs().add_entry(self.file_id, self.copy.layout().size_bytes());
        progress.set_verified_bytes(self.copy.count_verified_bytes());
        // A blocked read must not keep the entry of a cancelled fetch.
        let entry = Arc::downgrade(&progress);
        let should_continue = move |bytes| entry.upgrade().map(|progress| progress.set_verified_bytes(bytes)).is_some();
        run_step(move || read_back(&should_continue)).await
    }

    pub async fn discard_staging(mut self) -> Result<(), NodeError> {
        run_blocking(move || {
            self.claim.remove_staging(self.outputs.store());
            drop(self);
            Ok::<_, NodeError>(())
        })
        .await
    }
}

impl Transfers {
    /// Continues the staging that an earlier attempt has left for `path`, or creates one.
    pub(super) async fn stage_output(
        &self,
        file_id: FileId,
        info: &FileInfo,
        file_key: FileKey,
        path: PathBuf,
        volume: &ExpectedVolume,
        listing_source: Option<ListingSource<'_>>,
    ) -> Result<(LeasedOutput, SpaceRequests), NodeError> {
        let (context, file_key, kind) = (self.context.clone(), Arc::new(file_key), info.kind);
        let layout = PieceLayout::new(info.size_bytes).map_err(NodeError::other)?;
        let mut claim = self.stagings.claim_staging(file_id, &path).await;
        // The blocks of a resumed staging then count as its reservation, and not as other data.
        let (outputs, key) = (context.outputs.store().clone(), file_key.clone());
        claim = run_blocking(move || claim.resume_staging(&outputs, &key).map(|()| claim)).await?;
        volume.check_mounted(&path).await?;
        // A staging with its first piece has passed this check, and its written blocks would count twice.
        if let Some(source) = listing_source.filter(|_| kind == ShareKind::Directory && !claim.has_first_piece()) {
            Box::pin(self.make_room_for_blocks(file_id, info.size_bytes, &path, source)).await?;
        }
        let (lease, space_requests) = self.reserve_output(file_id, info.size_bytes, &path).await?;
        // The reservation may have waited for an eviction.
        let mount_point = volume.check_mounted(&path).await?;
        // The blocking job owns the claim, so a cancellation cannot leave a staging that nobody cleans up.
        run_blocking(move || {
            let request = OutputRequest {
                file_id,
                file_key: &file_key,
                layout,
                kind,
                path: &path,
                mount_point: mount_point.as_deref(),
            };
            let copy = claim.ensure_staging(context.outputs.store(), request)?;
            let _allocation = copy.take_allocation();
            let output = LeasedOutput {
                copy,
                outputs: context.outputs.clone(),
                store: context.store.clone(),
                file_id,
                file_key,
                _lease: lease,
                _allocation,
                claim,
            };
            Ok::<_, NodeError>((output, space_requests))
        })
        .await
    }
}

/// A fully written output that is not visible yet.
pub struct PreparedOutput {
    /// Keeps serving the output until it is published. `None` for a recovery or a selection, whose output is never served.
    guard: Option<SessionGuard>,
    output: LeasedOutput,
    /// Present if the output has only some items of its directory.
    selection: Option<Arc<SelectionWriter>>,
    expected_digest: Digest,
    pub metadata: FileMetadata,
    pub(super) should_write_mhl: bool,
}

impl PreparedOutput {
    pub(super) fn new(
        output: LeasedOutput,
        guard: Option<SessionGuard>,
        sealed_digest: &SealedDigest,
        share: Option<VerifiedEntry>,
    ) -> Result<Self, NodeError> {
        let expected_digest = output.file_key.open_digest(sealed_digest).map_err(NodeError::other)?;
        let record = share.and_then(|share| share.open_file_record(&output.file_key));
        Ok(Self {
            guard,
            output,
            selection: None,
            expected_digest,
            metadata: FileMetadata { record, modified_time: None },
            should_write_mhl: false,
        })
    }

    pub(super) fn from_selection(output: LeasedOutput, writer: Arc<SelectionWriter>, expected_digest: Digest) -> Self {
        Self {
            guard: None,
            output,
            selection: Some(writer),
            expected_digest,
            metadata: FileMetadata::default(),
            should_write_mhl: false,
        }
    }

    pub fn get_staged_path(&self) -> PathBuf {
        self.output.copy.get_paths().0
    }

    /// Checks the digest and makes the output visible. Dropping the future does not stop the publication, so a caller
    /// that reports the result must not run it under a timeout or a cancellation.
    pub async fn publish(mut self) -> Result<FetchOutcome, NodeError> {
        run_blocking(move || {
            let LeasedOutput { copy, outputs, file_id, claim, .. } = &mut self.output;
            let ((content_path, output_path), mut media_fingerprint) = (copy.get_paths(), None);
            let read_fingerprint = || {
                if self.should_write_mhl {
                    media_fingerprint = Some(compute_media_fingerprint(&content_path, &output_path)?);
                }
                Ok(())
            };
            let warnings = match &self.selection {
                Some(writer) => writer.publish(read_fingerprint)?,
                None => copy.publish(self.expected_digest, &self.metadata, read_fingerprint)?,
            };
            if self.guard.is_some() {
                outputs.seed_output(*file_id, copy);
            }
            claim.remove_staging(outputs.store());
            let outcome = FetchOutcome {
                size_bytes: copy.layout().size_bytes(),
                digest: self.expected_digest,
                warnings,
                media_fingerprint,
            };
            drop(self);
            Ok::<_, NodeError>(outcome)
        })
        .await
    }
}
