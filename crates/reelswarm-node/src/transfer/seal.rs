//! Runs a share from its `Offer` to its `Share`, also across restarts and outages of its source.

use std::ffi::OsStr;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::PathBuf;
use std::sync::Arc;

use reelswarm_crypto::{FileId, FileKey, PieceLayout};
use reelswarm_log::FileState;
use reelswarm_proto::transfer::{FileUse, TransferKind};
use reelswarm_store::{DatabaseBatch, PieceCopy, Source, SourceReference, StoredCopy, shorten_file_record};
use tokio_util::sync::CancellationToken;

use super::delta::RecipeWriter;
use super::seal_journal::{CommitFunction, SealIntent, SealJournal, StoredJournals};
use super::seal_pass::{SealedContent, Sealer};
use super::seal_pipeline::SealError;
use super::seal_source::SourceKeeper;
use super::session::SessionGuard;
use super::storage::Target;
use super::{ShareOptions, Transfers};
use crate::blocking::run_blocking;
use crate::copies::CopyLease;
use crate::error::{ErrorKind, NodeError};
use crate::replica::Freshness;
use crate::sharing::ShareDescription;

/// A smaller source is sealed in about the time that the syncs of its journal and its content would take.
const MIN_RESUMABLE_BYTES: u64 = 8 << 20;

struct Seal {
    file_id: FileId,
    layout: PieceLayout,
    journal: Arc<SealJournal>,
    intent: SealIntent,
}

/// The fields are dropped in their order, so the session ends before its copy loses its lease.
struct SealTarget {
    guard: SessionGuard,
    copy: Arc<StoredCopy>,
    _lease: CopyLease,
}

impl Transfers {
    /// Returns as soon as the file can be fetched. Sealing continues in the background.
    /// Also returns warnings about the metadata that the share lacks.
    pub async fn start_share(&self, options: ShareOptions) -> Result<(FileId, Vec<String>), NodeError> {
        let ShareOptions { path, name, tags, copy_count, link_policy, replaced_id, audience, recipients, origin } =
            options;
        let name = name.or_else(|| Some(path.file_name()?.to_string_lossy().into_owned())).ok_or_else(|| {
            NodeError::new(ErrorKind::Usage, format!("{} has no file name; pass --name", path.display()))
        })?;
        let replica = &self.context.replica;
        let selected = replica.read_log(|log| log.select_audience(replica.device_id(), audience, replaced_id))?;
        let open_source = move || {
            let source = Source::open_with_policy(&path, link_policy)?.with_digest_table();
            source.build_reference().map(|reference| (source, reference))
        };
        let (source, reference) = run_blocking(open_source).await?;
        let mut warnings = source.warnings().to_vec();
        warnings.extend(shorten_file_record(&mut source.encode_file_record(), selected.get_record_limit()));
        warnings.iter().for_each(|reason| tracing::warn!(?name, ?reason, "a share lacks metadata"));
        let description = ShareDescription {
            name,
            size_bytes: source.size_bytes(),
            kind: source.kind(),
            tags,
            copy_count,
            replaced_id,
            audience,
            recipients,
        };
        let shares = self.context.shares.clone();
        let begin_share = async move { shares.begin_share(description).await };
        Ok((self.start_seal(begin_share, source, reference, origin, replaced_id).await?, warnings))
    }

    /// Seals `source` as the file that `begin_share` offers. `base_id` is the first candidate for the base of a delta.
    pub(super) async fn start_seal(
        &self,
        begin_share: impl Future<Output = Result<(FileId, FileKey), NodeError>> + Send + 'static,
        source: Source,
        reference: SourceReference,
        origin: Option<PathBuf>,
        base_id: Option<FileId>,
    ) -> Result<FileId, NodeError> {
        let layout = PieceLayout::new(source.size_bytes()).map_err(NodeError::other)?;
        // A task of its own, so that a client that disconnects cannot leave an offer without an outcome.
        let (transfers, (reply, mut start_result)) = (self.clone(), tokio::sync::mpsc::channel(1));
        tokio::spawn(async move {
            let (file_id, file_key) = match begin_share.await {
                Ok(share) => share,
                Err(error) => return drop(reply.try_send(Err(error))),
            };
            let is_durable = reference.has_exact_timestamps() && layout.size_bytes() >= MIN_RESUMABLE_BYTES;
            let journal = SealJournal::new(file_id, layout, is_durable.then(|| transfers.build_commit_function()));
            let intent = SealIntent {
                size_bytes: layout.size_bytes(),
                source: reference,
                is_source_synced: false,
                origin: origin.map(|origin| origin.into_os_string().into_vec()),
                generation: transfers.context.restore_generation,
            };
            let seal = Seal { file_id, layout, journal: Arc::new(journal), intent };
            let on_start = || drop(reply.try_send(Ok(file_id)));
            let result = transfers.seal_new_share(&seal, file_key, source, base_id, on_start).await;
            transfers.end_seal(seal, &result).await;
            drop(reply.try_send(result.map(|()| file_id)));
        });
        start_result.recv().await.ok_or_else(NodeError::daemon_stopping)?
    }

    /// Call it once, with the journals whose shares the replica has got as `resumed_ids`.
    pub(crate) fn resume_shares(&self, StoredJournals { seals, obsolete_keys }: StoredJournals) {
        for interrupted in seals {
            let (file_id, layout, intent) = (interrupted.file_id, interrupted.layout, interrupted.intent.clone());
            let journal = Arc::new(SealJournal::resume(interrupted, self.build_commit_function()));
            let (transfers, seal) = (self.clone(), Seal { file_id, layout, journal, intent });
            let reason = "the daemon has restarted; sealing continues when it has reached the group";
            self.context.shares.set_sealing_delay(file_id, Some(reason.into()));
            tokio::spawn(async move {
                let result = transfers.seal_resumed_share(&seal).await;
                transfers.end_seal(seal, &result).await;
            });
        }
        if !obsolete_keys.is_empty() {
            let local_records = obsolete_keys.into_iter().map(|key| (key, None)).collect();
            let commit = self.build_commit_function();
            // After a failure, the next start deletes them.
            tokio::task::spawn_blocking(move || commit(DatabaseBatch { local_records, ..DatabaseBatch::default() }));
        }
    }

    fn build_commit_function(&self) -> CommitFunction {
        let replica = self.context.replica.clone();
        Box::new(move |batch| replica.commit_batch_blocking(batch))
    }

    async fn seal_new_share(
        &self,
        seal: &Seal,
        file_key: FileKey,
        source: Source,
        base_id: Option<FileId>,
        on_start: impl FnOnce(),
    ) -> Result<(), NodeError> {
        let (journal, intent) = (seal.journal.clone(), seal.intent.clone());
        let (target, result) =
            tokio::join!(self.open_target(seal), run_blocking(move || journal.record_intent(&intent)));
        let target = target.and_then(|target| result.map(|()| target))?;
        on_start();
        let (context, session, key) = (self.context.clone(), target.guard.session.clone(), file_key.clone());
        let start_writer =
            move || Ok::<_, NodeError>((RecipeWriter::start(&context, &session, &key, &source, base_id), source));
        let (recipe_writer, source) = run_blocking(start_writer).await?;
        self.complete_share(seal, &target, file_key, source, recipe_writer).await
    }

    async fn seal_resumed_share(&self, seal: &Seal) -> Result<(), NodeError> {
        let (file_id, context) = (seal.file_id, self.context.clone());
        // The group may have retracted the file or removed this device. After a rollback, it may have the `Share`.
        let wait_for_group = async {
            context.replica.wait_until_fresh(Freshness::Reconciled).await;
            Ok(context.replica.read_log(|log| log.get_file_state(file_id)))
        };
        if self.run_until_withdrawn(file_id, wait_for_group).await? != FileState::Offered {
            return Ok(());
        }
        context.shares.set_sealing_delay(file_id, None);
        let file_key = context.catalog.unwrap_file_key(file_id)?;
        let file_key = file_key.ok_or_else(|| NodeError::other("its key was lost; share the file again"))?;
        let target = self.open_target(seal).await?;
        let session = target.guard.session.clone();
        tokio::task::spawn_blocking(move || RecipeWriter::serve_stored_recipes(&context, &session));
        let source = self.run_until_withdrawn(file_id, self.create_keeper(seal).reopen_source()).await?;
        tracing::info!(%file_id, stored_piece_count = target.copy.count_pieces(), "resuming a share");
        self.complete_share(seal, &target, file_key, source, None).await
    }

    fn create_keeper(&self, seal: &Seal) -> SourceKeeper {
        SourceKeeper::new(seal.file_id, self.context.shares.clone(), seal.journal.clone(), seal.intent.clone())
    }

    async fn open_target(&self, &Seal { file_id, layout, .. }: &Seal) -> Result<SealTarget, NodeError> {
        let (copies, store) = (&self.context.copies, self.context.store.clone());
        let reserve_space =
            || copies.reserve_space(file_id, layout.size_bytes(), TransferKind::Seal.get_space_purpose());
        let _lease = self.retry_for_space(None, reserve_space).await?;
        let copy = run_blocking(move || store.create_copy(file_id, layout)).await?;
        let target = Target::new(PieceCopy::Sealed(copy.clone()));
        Ok(SealTarget { guard: self.acquire_session(file_id, Vec::new(), target, FileUse::Seal).await?, copy, _lease })
    }

    async fn complete_share(
        &self,
        seal: &Seal,
        target: &SealTarget,
        file_key: FileKey,
        source: Source,
        recipe_writer: Option<RecipeWriter>,
    ) -> Result<(), NodeError> {
        let sealer = Arc::new(Sealer {
            session: target.guard.session.clone(),
            copy: target.copy.clone(),
            journal: seal.journal.clone(),
            file_key: file_key.clone(),
            signing_key: self.context.signing_key.clone(),
        });
        let SealedContent { manifest_root, digest, mut record } =
            self.run_until_withdrawn(seal.file_id, self.run_passes(seal, sealer, source, recipe_writer)).await?;
        shorten_file_record(&mut record, self.get_record_limit(seal.file_id));
        if let Some(origin) = &seal.intent.origin {
            self.append_origin_mark(seal.file_id, &mut record, OsStr::from_bytes(origin).as_ref());
        }
        self.context.shares.finish_share(seal.file_id, manifest_root, file_key.seal_digest(digest), record).await
    }

    /// Dropping the future stops the threads of the pass.
    async fn run_passes(
        &self,
        seal: &Seal,
        sealer: Arc<Sealer>,
        source: Source,
        mut recipe_writer: Option<RecipeWriter>,
    ) -> Result<SealedContent, NodeError> {
        let (mut keeper, mut source) = (self.create_keeper(seal), Arc::new(source));
        let cancellation = CancellationToken::new();
        let _guard = cancellation.drop_guard_ref();
        loop {
            if seal.layout.size_bytes() >= MIN_RESUMABLE_BYTES {
                keeper.start_sync(source.clone());
            }
            let (sealer, pass_source, cancellation) = (sealer.clone(), source.clone(), cancellation.clone());
            let writer = recipe_writer.take();
            let run_pass = move || Ok::<_, NodeError>(sealer.run_pass(&pass_source, writer.as_ref(), &cancellation));
            match run_blocking(run_pass).await? {
                Ok(content) => return Ok(content),
                Err(SealError::Source(error)) => source = Arc::new(keeper.recover_source(source, error).await?),
                Err(SealError::Final(error)) => return Err(error),
            }
        }
    }

    async fn end_seal(&self, Seal { file_id, journal, .. }: Seal, result: &Result<(), NodeError>) {
        let shares = &self.context.shares;
        shares.set_sealing_delay(file_id, None);
        if let Err(error) = result {
            shares.fail_share(file_id, error.message.clone()).await;
        }
        // If the outcome is not in the log, or the deletion fails, the next start finds the journal.
        if journal.is_durable()
            && self.context.replica.read_log(|log| log.get_file_state(file_id)) != FileState::Offered
        {
            tokio::task::spawn_blocking(move || journal.delete_records());
        }
    }
}
