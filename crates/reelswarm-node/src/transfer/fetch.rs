//! Executes the steps of one fetch, into the sealed copy or into an output.

use std::convert::Infallible;
use std::future::pending;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::future::BoxFuture;
use reelswarm_crypto::{Digest, FileId, PieceLayout, SealedDigest};
use reelswarm_proto::swarm::{TICK_INTERVAL, TrafficClass};
use reelswarm_proto::transfer::{FileUse, Step, StepFailure, Transfer, TransferKind};
use reelswarm_store::PieceCopy;
use tokio::time::{sleep, timeout};

use super::Transfers;
use super::error::{StepError, run_step};
use super::fill::fill_pieces;
use super::output::{LeasedOutput, PreparedOutput};
use super::session::{SessionEvent, SessionGuard};
use super::space::{ListingSource, SpaceRequest, SpaceRequests};
use super::staging::KeptStaging;
use super::storage::Target;
use crate::blocking::run_blocking;
use crate::catalog::{FileInfo, FileLookup};
use crate::copies::{CopyFetcher, CopyLease};
use crate::data_directory::ExpectedVolume;
use crate::error::NodeError;

/// A rescue has stored every piece before its fetch. One that is lost since has no source until the uploader's next offer.
const RESCUE_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(5);

impl CopyFetcher for Transfers {
    fn fetch_copy(&self, file_id: FileId, class: TrafficClass) -> BoxFuture<'_, Result<(), NodeError>> {
        Box::pin(self.fetch_ciphertext(file_id, TransferKind::Replica, class))
    }

    fn get_completed_bytes(&self, file_id: FileId) -> Option<u64> {
        self.get_progress(file_id).map(|progress| progress.sealed_bytes)
    }
}

impl Transfers {
    /// Waits for the entry and for seeders. Dropping the future hands the staged output to the `StagingTable`.
    pub async fn prepare_output(
        &self,
        file_id: FileId,
        output_path: PathBuf,
        volume: ExpectedVolume,
    ) -> Result<PreparedOutput, NodeError> {
        let mut fetch = Fetch::new(self, file_id, TransferKind::Output, TrafficClass::default());
        fetch.output_location = Some((output_path, volume));
        let sealed_digest = fetch.run_steps().await?;
        let output = fetch.output.expect("`Step::Reserve` has staged the output");
        PreparedOutput::new(output, fetch.guard, &sealed_digest, self.context.catalog.get_share_entry(file_id))
    }

    /// Completes or repairs the sealed copy. On success, it is verified and synced.
    pub(super) async fn fetch_ciphertext(
        &self,
        file_id: FileId,
        kind: TransferKind,
        class: TrafficClass,
    ) -> Result<(), NodeError> {
        let mut fetch = Fetch::new(self, file_id, kind, class);
        fetch.run_steps().await?;
        self.context.copies.report_completion(file_id, kind).await;
        Ok(())
    }

    /// As [`Self::fetch_ciphertext`], but only for a file that users may fetch.
    pub async fn fetch_live_ciphertext(&self, file_id: FileId) -> Result<(), NodeError> {
        let fetch = self.fetch_ciphertext(file_id, TransferKind::Replica, TrafficClass::default());
        self.run_until_withdrawn(file_id, fetch).await
    }

    /// Cancels `job` if the file is retracted or conflicted, or this device is removed.
    pub(crate) async fn run_until_withdrawn<T>(
        &self,
        file_id: FileId,
        job: impl Future<Output = Result<T, NodeError>>,
    ) -> Result<T, NodeError> {
        self.context.catalog.run_while_available(file_id, TransferKind::Output, job).await
    }
}

fn iter_missing_pieces(copy: &PieceCopy) -> impl Iterator<Item = u32> {
    (0..copy.layout().piece_count()).filter(|&index| !copy.has_piece(index))
}

/// The fields are dropped in their order, so the session ends before its copy loses its lease.
struct Fetch<'a> {
    transfers: &'a Transfers,
    file_id: FileId,
    kind: TransferKind,
    class: TrafficClass,
    output_location: Option<(PathBuf, ExpectedVolume)>,
    guard: Option<SessionGuard>,
    output: Option<LeasedOutput>,
    lease: Option<CopyLease>,
    space_requests: Option<SpaceRequests>,
    kept_staging: Option<KeptStaging>,
}

impl<'a> Fetch<'a> {
    fn new(transfers: &'a Transfers, file_id: FileId, kind: TransferKind, class: TrafficClass) -> Self {
        let (output_location, guard, output, lease, space_requests, kept_staging) = Default::default();
        Self { transfers, file_id, kind, class, output_location, guard, output, lease, space_requests, kept_staging }
    }

    async fn run_steps(&mut self) -> Result<SealedDigest, NodeError> {
        let (catalog, file_id, kind) = (&self.transfers.context.catalog, self.file_id, self.kind);
        let steps = async {
            let (mut transfer, mut initial_info) = (Transfer::new(file_id, kind), None);
            loop {
                let poll_step = || {
                    let step = catalog.replica().read_replica(|replica| transfer.poll_step(replica)).ok()??;
                    let (FileLookup::Offered(info) | FileLookup::Shared(info)) = catalog.get_replicated_file(file_id)
                    else {
                        return None;
                    };
                    (step < Step::Commit || info.manifest.is_some()).then_some((step, info))
                };
                let (step, info) = catalog.replica().wait_until(poll_step).await;
                if *initial_info.get_or_insert((info.size_bytes, info.kind)) != (info.size_bytes, info.kind) {
                    let message = "the size or kind of the share differs from its offer; ask for it to be shared again";
                    return Err(NodeError::other(message));
                }
                let result = match (step, info.manifest) {
                    (Step::Reserve, _) => self.reserve_space(&info).await.map_err(StepError::from),
                    (Step::Open, _) => self.open_session(&info).await,
                    (Step::Transfer, _) if kind == TransferKind::Rescue => {
                        let error = NodeError::other(format!("the uploaded copy of {file_id} has lost pieces"));
                        timeout(RESCUE_DOWNLOAD_TIMEOUT, self.run_download(&info)).await.unwrap_or(Err(error.into()))
                    }
                    (Step::Transfer, _) => match self.download_until_displaced(&info).await {
                        Ok(result) => result,
                        Err(request) => {
                            self.yield_space(request).await?;
                            transfer = Transfer::new(file_id, kind);
                            continue;
                        }
                    },
                    (Step::Commit, Some((root, sealed_digest))) => self.commit_copy(root, &sealed_digest).await,
                    (Step::Finish, Some((_, sealed_digest))) => return Ok(sealed_digest),
                    (Step::Commit | Step::Finish, None) => unreachable!("`poll_step` has waited for the manifest"),
                };
                match result {
                    Ok(()) => transfer.complete_step(),
                    Err(StepError { failure, .. }) if transfer.retry_step(failure) => {}
                    Err(StepError { error, .. }) => return Err(error),
                }
            }
        };
        catalog.run_while_available(file_id, kind, steps).await
    }

    fn get_guard(&self) -> &SessionGuard {
        self.guard.as_ref().expect("`Step::Open` precedes the later steps")
    }

    async fn reserve_space(&mut self, info: &FileInfo) -> Result<(), NodeError> {
        let (context, file_id) = (&self.transfers.context, self.file_id);
        let Some((path, volume)) = self.output_location.clone() else {
            self.lease =
                Some(context.copies.reserve_space(file_id, info.size_bytes, self.kind.get_space_purpose()).await?);
            return Ok(());
        };
        let file_key = context.replica.wait_until(|| context.catalog.unwrap_file_key(file_id).transpose()).await?;
        self.space_requests = None;
        let staging = self.transfers.stage_output(file_id, info, file_key, path, &volume, Some(ListingSource::Swarm));
        (self.output, self.space_requests) = Some(staging.await?).unzip();
        Ok(())
    }

    async fn download_until_displaced(&mut self, info: &FileInfo) -> Result<Result<(), StepError>, SpaceRequest> {
        let Some(mut requests) = self.space_requests.take() else { return Ok(self.run_download(info).await) };
        let copy = self.get_guard().target.copy.clone();
        let count_missing_pieces = || Some(iter_missing_pieces(&copy).count() as u64).filter(|&count| count > 0);
        let result = tokio::select! {
            result = self.run_download(info) => Ok(result),
            request = requests.wait_for_displacement(count_missing_pieces) => Err(request),
        };
        // Another request must not be dropped before the lease is.
        if !matches!(result, Ok(Ok(()))) {
            self.space_requests.get_or_insert(requests);
        }
        result
    }

    /// Releases the output's space, and waits until a holder supplies one of its missing pieces.
    async fn yield_space(&mut self, request: SpaceRequest) -> Result<(), NodeError> {
        let (path, _) = self.output_location.as_ref().expect("only an output receives requests for its space");
        let copy = &self.get_guard().target.copy;
        let offset = copy.layout().plaintext_offset(iter_missing_pieces(copy).next().unwrap_or_default());
        self.kept_staging = Some(self.transfers.stagings.keep_staging(self.file_id, path));
        (self.guard, self.output, self.space_requests) = (None, None, None);
        drop(request);
        self.transfers.open_reader(self.file_id, self.class).await?.read_range(offset..offset + 1).await.map(drop)
    }

    /// After a failed attempt, the new session also restarts the exchange with the pieces that remain.
    async fn open_session(&mut self, info: &FileInfo) -> Result<(), StepError> {
        if let Some(output) = self.output.take_if(|output| !output.copy.is_valid()) {
            self.guard = None;
            output.discard_staging().await?;
            self.reserve_space(info).await?;
        }
        let (copies, file_id) = (self.transfers.context.copies.clone(), self.file_id);
        let layout = PieceLayout::new(info.size_bytes).map_err(NodeError::other)?;
        let staged_copy = self.output.as_ref().map(|output| PieceCopy::Plaintext(output.copy.clone()));
        let (sources, copy) = run_blocking(move || {
            let create_copy = || copies.store().create_copy(file_id, layout).map(PieceCopy::Sealed);
            let copy = staged_copy.map_or_else(create_copy, Ok)?;
            let sources = copies.open_copies(file_id);
            sources.iter().for_each(PieceCopy::restore_pieces);
            Ok::<_, NodeError>((sources, copy))
        })
        .await?;
        let file_use = FileUse::Fetch(self.class);
        self.guard = Some(self.transfers.acquire_session(file_id, sources, Target::new(copy), file_use).await?);
        Ok(())
    }

    async fn commit_copy(&self, manifest_root: Digest, sealed_digest: &SealedDigest) -> Result<(), StepError> {
        let copy = self.get_guard().target.copy.clone();
        run_step(move || copy.commit(manifest_root)).await?;
        match &self.output {
            Some(output) => output.verify_content(sealed_digest).await,
            None => Ok(()),
        }
    }

    /// After the replacement of its session, a fetch whose own volume is stalled joins the new one only once that answers.
    async fn run_download(&mut self, info: &FileInfo) -> Result<(), StepError> {
        loop {
            let result = self.download_pieces().await;
            let SessionGuard { session, target, .. } = self.get_guard();
            if result.is_ok() || !session.is_replaced.load(Ordering::Acquire) {
                return result;
            }
            target.wait_for_accesses().await;
            self.open_session(info).await?;
        }
    }

    /// Waits until the swarm has every piece, and meanwhile copies those that only other local copies have.
    async fn download_pieces(&self) -> Result<(), StepError> {
        let SessionGuard { session, target, .. } = self.get_guard();
        let fill_target = |indexes: Vec<u32>| async move {
            while session.storage.is_deferred(target) && indexes.iter().any(|&index| !target.copy.has_piece(index)) {
                sleep(TICK_INTERVAL).await;
            }
            let session = Arc::clone(session);
            fill_pieces(&target.copy, indexes, move |index| session.read_piece(index)).await
        };
        let initial_fill = async {
            match fill_target(session.storage.list_present_pieces()).await {
                // The session has reported the damage, and downloads those pieces.
                Ok(()) | Err(StepError { failure: StepFailure::LostPieces, .. }) => {
                    session.report_event(SessionEvent::Filled);
                    pending::<Result<Infallible, _>>().await
                }
                Err(error) => Err(error),
            }
        };
        let download = async {
            let mut results = session.result.subscribe();
            let result = tokio::select! {
                result = results.wait_for(Option::is_some) => result.map_err(NodeError::other)?.clone(),
                Err(error) = initial_fill => return Err(error),
            };
            result.unwrap_or(Ok(()))?;
            let is_replaced = |_: &_| session.is_replaced.load(Ordering::Acquire);
            tokio::select! {
                result = fill_target((0..session.storage.layout().piece_count()).collect()) => result,
                Ok(Some(result)) = async { results.wait_for(is_replaced).await.map(|result| result.clone()) } => result,
            }
        };
        tokio::select! {
            biased;
            error = target.error.wait() => Err(error.clone()),
            result = download => result,
        }
    }
}
