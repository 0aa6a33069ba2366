//! The life cycle of one fetch: waiting for the entry, downloading, committing and publishing.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::{StreamExt, TryStreamExt, stream};
use reelswarm_crypto::{FileId, FileKey, PieceLayout, SealedDigest};
use reelswarm_proto::replica::SpacePurpose;
use reelswarm_proto::swarm::TrafficClass;
use reelswarm_store::{StagedOutput, StoreError, StoredCopy};
use tokio::task::{JoinError, spawn_blocking};

use super::plaintext::PlaintextWriter;
use super::session::{Session, SessionEvent, SessionUse};
use super::{FetchOutcome, Transfers, WORKER_COUNT, run_blocking};
use crate::control::{Control, CopyFetcher, CopyLease, FileInfo, FileLookup};
use crate::error::{ErrorKind, NodeError};

/// A copy that loses pieces this many times during one fetch is on a failing disk.
const MAX_ATTEMPT_COUNT: usize = 4;
/// Stored pieces are decrypted in jobs of this size, between which a fetch can be cancelled.
const PIECES_PER_JOB: usize = 16;
/// How long a fetch waits for the `Share` of a removed device's offer: the time in which the group converges (P1).
const MISSING_SHARE_TIMEOUT: Duration = Duration::from_secs(30);

/// A staged output and its space.
pub(super) struct LeasedOutput {
    pub writer: Arc<PlaintextWriter>,
    /// Dropped before `_output`, because the store counts an output that is no longer staged as other data.
    _lease: CopyLease,
    _output: Arc<StagedOutput>,
}

/// A fully written output that is not visible yet. Dropping it removes the staged data.
pub struct PreparedOutput {
    output: LeasedOutput,
    expected: FetchOutcome,
}

impl PreparedOutput {
    pub(super) fn new(
        output: LeasedOutput,
        info: &FileInfo,
        file_key: &FileKey,
        sealed_digest: &SealedDigest,
    ) -> Result<Self, NodeError> {
        let digest = file_key.open_digest(sealed_digest).map_err(NodeError::other)?;
        Ok(Self { output, expected: FetchOutcome { size_bytes: info.size_bytes, digest } })
    }

    /// Checks the digest and makes the output visible. Dropping the future does not stop the publication, so a caller
    /// that reports the result must not run it under a timeout or a cancellation.
    pub async fn publish(self) -> Result<FetchOutcome, NodeError> {
        run_blocking(move || {
            let Self { output, expected } = self;
            output.writer.publish(expected.digest).map(|()| expected)
        })
        .await
    }
}

/// A failure to decrypt or commit a stored copy.
pub(super) struct CopyError {
    pub error: NodeError,
    /// A piece was corrupt or missing, so downloading it again may succeed.
    is_damage: bool,
}

impl From<StoreError> for CopyError {
    fn from(error: StoreError) -> Self {
        Self { is_damage: error.is_damage(), error: error.into() }
    }
}

impl From<JoinError> for CopyError {
    fn from(error: JoinError) -> Self {
        Self { error: NodeError::other(error), is_damage: false }
    }
}

impl CopyFetcher for Transfers {
    fn fetch_copy(&self, file_id: FileId, class: TrafficClass) -> BoxFuture<'_, Result<(), NodeError>> {
        Box::pin(self.fetch_ciphertext(file_id, class))
    }

    fn get_completed_bytes(&self, file_id: FileId) -> Option<u64> {
        self.get_progress(file_id).map(|progress| progress.completed_bytes)
    }
}

impl Transfers {
    /// Waits for the entry and for seeders. Dropping the future removes the staged output and keeps the pieces.
    pub async fn prepare_output(&self, file_id: FileId, output_path: PathBuf) -> Result<PreparedOutput, NodeError> {
        let download = async {
            let info = self.wait_for_file(file_id, Some).await;
            let file_key =
                self.context.control.wait_until(|| self.context.control.unwrap_file_key(file_id).transpose()).await?;
            let purpose = self.context.control.locate_output(output_path.clone()).await?;
            let lease = self.context.control.reserve_space(file_id, info.size_bytes, purpose).await?;
            let output = self.stage_output(lease, output_path, &info, &file_key).await?;
            let sealed_digest = tokio::select! {
                result = self.complete_copy(file_id, &info, TrafficClass::default(), Some(&output.writer)) => result?,
                error = output.writer.error.wait() => return Err(error.clone()),
            };
            Ok((output, info, file_key, sealed_digest))
        };
        let (output, info, file_key, sealed_digest) = self.run_until_withdrawn(file_id, download).await?;
        PreparedOutput::new(output, &info, &file_key, &sealed_digest)
    }

    /// Completes or repairs the stored copy. On success, it is verified and synced.
    pub(super) async fn fetch_ciphertext(&self, file_id: FileId, class: TrafficClass) -> Result<(), NodeError> {
        let download = async {
            let info = self.wait_for_file(file_id, Some).await;
            let _lease = self.context.control.reserve_space(file_id, info.size_bytes, SpacePurpose::Store).await?;
            self.complete_copy(file_id, &info, class, None).await
        };
        self.run_while_available(file_id, Control::get_replicated_file, download).await.map(drop)
    }

    /// As [`Self::fetch_ciphertext`], but only for a file that users may fetch.
    pub async fn fetch_live_ciphertext(&self, file_id: FileId) -> Result<(), NodeError> {
        self.run_until_withdrawn(file_id, self.fetch_ciphertext(file_id, TrafficClass::default())).await
    }

    /// Cancels `job` if the file is retracted or conflicted, or this device is removed.
    pub(crate) async fn run_until_withdrawn<T>(
        &self,
        file_id: FileId,
        job: impl Future<Output = Result<T, NodeError>>,
    ) -> Result<T, NodeError> {
        self.run_while_available(file_id, Control::get_file, job).await
    }

    async fn run_while_available<T>(
        &self,
        file_id: FileId,
        look_up_file: fn(&Control, FileId) -> FileLookup,
        job: impl Future<Output = Result<T, NodeError>>,
    ) -> Result<T, NodeError> {
        let control = &self.context.control;
        let build_error = |kind, reason| NodeError::new(kind, format!("file {file_id} is not available: {reason}"));
        let withdrawal = control.wait_until(|| {
            let (kind, reason) = match look_up_file(control, file_id) {
                _ if control.is_removed() => (ErrorKind::NotPermitted, "this device was removed from the group"),
                FileLookup::Withdrawn => (ErrorKind::UnknownFile, "it was retracted, or its share failed"),
                FileLookup::Conflicted => (ErrorKind::UnknownFile, "its sharer signed two different contents for it"),
                _ => return None,
            };
            Some(build_error(kind, reason))
        });
        tokio::select! {
            biased;
            error = withdrawal => Err(error),
            () = control.wait_for_lasting_interruption(file_id, MISSING_SHARE_TIMEOUT) => {
                Err(build_error(ErrorKind::UnknownFile, "its sharing device was removed before it completed the share"))
            }
            result = job => result,
        }
    }

    async fn wait_for_file<T>(&self, file_id: FileId, select: fn(FileInfo) -> Option<T>) -> T {
        self.context
            .control
            .wait_until(|| match self.context.control.get_replicated_file(file_id) {
                FileLookup::Offered(info) | FileLookup::Shared(info) => select(info),
                _ => None,
            })
            .await
    }

    pub(super) async fn stage_output(
        &self,
        lease: CopyLease,
        path: PathBuf,
        info: &FileInfo,
        file_key: &FileKey,
    ) -> Result<LeasedOutput, NodeError> {
        let (kind, layout) = (info.kind, PieceLayout::new(info.size_bytes).map_err(NodeError::other)?);
        let store = self.context.store.clone();
        let output = run_blocking(move || store.stage_output(&path, kind, layout.size_bytes())).await?;
        let writer = Arc::new(PlaintextWriter::new(output.clone(), layout, file_key));
        Ok(LeasedOutput { writer, _lease: lease, _output: output })
    }

    /// The caller holds a lease on the copy.
    async fn complete_copy(
        &self,
        file_id: FileId,
        info: &FileInfo,
        class: TrafficClass,
        writer: Option<&Arc<PlaintextWriter>>,
    ) -> Result<SealedDigest, NodeError> {
        let (control, layout) = (&self.context.control, PieceLayout::new(info.size_bytes).map_err(NodeError::other)?);
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let store = self.context.store.clone();
            let open_copy = move || store.create_copy(file_id, layout).map(|copy| (copy.restore_pieces(), copy));
            let (restored_count, copy) = run_blocking(open_copy).await?;
            let guard = self.acquire_session(file_id, copy, SessionUse::Fetch(class)).await?;
            if restored_count > 0 {
                guard.session.report_event(SessionEvent::Restored);
            }
            match download_pieces(&guard.session, writer).await {
                Err(_) if !guard.session.copy.is_valid() && attempt_count < MAX_ATTEMPT_COUNT => continue,
                result => result?,
            }
            match self.commit_copy(&guard.session, info, writer).await {
                Ok(sealed_digest) => {
                    control.report_copy_complete(file_id, writer.is_some()).await;
                    return Ok(sealed_digest);
                }
                Err(CopyError { is_damage, .. })
                    if (is_damage || !guard.session.copy.is_complete()) && attempt_count < MAX_ATTEMPT_COUNT =>
                {
                    guard.session.report_event(SessionEvent::Damaged);
                }
                Err(failure) => return Err(failure.error),
            }
        }
    }

    /// Waits for the share's entry, and checks the pieces against its manifest root.
    async fn commit_copy(
        &self,
        session: &Session,
        initial_info: &FileInfo,
        writer: Option<&Arc<PlaintextWriter>>,
    ) -> Result<SealedDigest, CopyError> {
        let finish_output = async {
            let Some(writer) = writer.cloned() else { return Ok(()) };
            decrypt_remaining_pieces(&session.copy, &writer).await?;
            spawn_blocking(move || writer.sync_output()).await.map_err(CopyError::from)
        };
        let commit = async {
            let ((manifest_root, sealed_digest), info) =
                self.wait_for_file(session.file_id, |info| Some((info.manifest?, info))).await;
            if (info.size_bytes, info.kind) != (initial_info.size_bytes, initial_info.kind) {
                let message = "the size or kind of the share differs from its offer; ask for it to be shared again";
                return Err(CopyError { error: NodeError::other(message), is_damage: false });
            }
            let copy = session.copy.clone();
            spawn_blocking(move || copy.commit(manifest_root)).await??;
            Ok(sealed_digest)
        };
        Ok(tokio::try_join!(finish_output, commit)?.1)
    }
}

/// Waits until every piece is stored, and meanwhile decrypts those that were stored earlier.
async fn download_pieces(session: &Arc<Session>, writer: Option<&Arc<PlaintextWriter>>) -> Result<(), NodeError> {
    let mut results = session.result.subscribe();
    let download =
        async { results.wait_for(Option::is_some).await.map_err(NodeError::other)?.clone().unwrap_or(Ok(())) };
    let Some(writer) = writer else { return download.await };
    session.writers.lock().push(Arc::downgrade(writer));
    let mut download = std::pin::pin!(download);
    loop {
        if decrypt_pieces(&session.copy, writer, session.copy.list_present_pieces(), *WORKER_COUNT).await.is_err() {
            session.report_event(SessionEvent::Damaged);
        }
        tokio::select! {
            result = &mut download => return result,
            () = writer.listing_completed.notified() => {}
        }
    }
}

/// Writes every piece that `writer` lacks. A directory's listing is accepted only in order, so the concurrent pass may
/// defer any number of pieces. The sequential pass defers none.
pub(super) async fn decrypt_remaining_pieces(
    copy: &Arc<StoredCopy>,
    writer: &Arc<PlaintextWriter>,
) -> Result<(), CopyError> {
    for worker_count in [*WORKER_COUNT, 1] {
        decrypt_pieces(copy, writer, (0..copy.layout().piece_count()).collect(), worker_count).await?;
    }
    Ok(())
}

/// Continues past a damaged piece, so that one pass finds all of them, and returns the first error.
async fn decrypt_pieces(
    copy: &Arc<StoredCopy>,
    writer: &Arc<PlaintextWriter>,
    mut indexes: Vec<u32>,
    worker_count: usize,
) -> Result<(), CopyError> {
    indexes.retain(|index| !writer.has_piece(*index));
    let chunks: Vec<Vec<u32>> = indexes.chunks(PIECES_PER_JOB).map(<[u32]>::to_vec).collect();
    let jobs = stream::iter(chunks).map(|indexes| {
        let (copy, writer) = (copy.clone(), writer.clone());
        spawn_blocking(move || {
            let decrypt_piece =
                |index| copy.read_piece(index).map(|(ciphertext, _)| writer.write_piece(index, &ciphertext));
            indexes.into_iter().map(decrypt_piece).fold(Ok(()), Result::and)
        })
    });
    let results: Vec<Result<(), StoreError>> = jobs.buffered(worker_count).try_collect().await?;
    Ok(results.into_iter().collect::<Result<(), _>>()?)
}
