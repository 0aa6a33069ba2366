//! Seals a source into the piece store, and serves each piece as soon as it is signed.

use std::path::PathBuf;
use std::sync::Arc;

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use reelswarm_crypto::{
    FileId, FileKey, PieceLayout, PieceSealer, SignedHash, SigningKey, SubtreeHash, combine_subtrees, hash_piece,
};
use reelswarm_proto::transfer::{FileUse, TransferKind};
use reelswarm_store::{PieceCopy, PooledBuffer, Source, StoreError, StoredCopy};

use super::delta::RecipeWriter;
use super::piece_cache::VerifiedPiece;
use super::session::{Session, SessionEvent};
use super::storage::Target;
use super::{ShareOptions, TransferContext, Transfers, WORKER_COUNT};
use crate::blocking::run_blocking;
use crate::error::{ErrorKind, NodeError};
use crate::sharing::ShareDescription;

impl Transfers {
    /// Returns as soon as the file can be fetched. Sealing continues in the background.
    /// Also returns warnings about the metadata that the share lacks.
    pub async fn start_share(&self, options: ShareOptions) -> Result<(FileId, Vec<String>), NodeError> {
        let ShareOptions { path, name, tags, copy_count, link_policy, replaced_id, origin } = options;
        let name = name.or_else(|| Some(path.file_name()?.to_string_lossy().into_owned())).ok_or_else(|| {
            NodeError::new(ErrorKind::Usage, format!("{} has no file name; pass --name", path.display()))
        })?;
        let source =
            run_blocking(move || Source::open_with_policy(&path, link_policy).map(Source::with_digest_table)).await?;
        let warnings = source.warnings().to_vec();
        warnings.iter().for_each(|reason| tracing::warn!(?name, ?reason, "a share lacks metadata"));
        let layout = PieceLayout::new(source.size_bytes()).map_err(NodeError::other)?;
        let description = ShareDescription {
            name,
            size_bytes: layout.size_bytes(),
            kind: source.kind(),
            tags,
            copy_count,
            replaced_id,
        };

        // A task of its own, so that a client that disconnects cannot leave an offer without an outcome.
        let (transfers, (reply, mut start_result)) = (self.clone(), tokio::sync::mpsc::channel(1));
        tokio::spawn(async move {
            let shares = &transfers.context.shares;
            let (file_id, file_key) = match shares.begin_share(description).await {
                Ok(share) => share,
                Err(error) => return drop(reply.try_send(Err(error))),
            };
            let on_start = || drop(reply.try_send(Ok(file_id)));
            let result = transfers.seal_source(file_id, &file_key, source, replaced_id, origin, on_start).await;
            if let Err(error) = result {
                shares.fail_share(file_id, error.message.clone()).await;
                drop(reply.try_send(Err(error)));
            }
        });
        Ok((start_result.recv().await.ok_or_else(NodeError::daemon_stopping)??, warnings))
    }

    async fn seal_source(
        &self,
        file_id: FileId,
        file_key: &FileKey,
        source: Source,
        replaced_id: Option<FileId>,
        origin: Option<PathBuf>,
        on_start: impl FnOnce(),
    ) -> Result<(), NodeError> {
        let layout = PieceLayout::new(source.size_bytes()).map_err(NodeError::other)?;
        let (TransferContext { copies, shares, .. }, store) = (&*self.context, self.context.store.clone());
        let reserve_space =
            || copies.reserve_space(file_id, layout.size_bytes(), TransferKind::Seal.get_space_purpose());
        let _lease = self.retry_for_space(None, reserve_space).await?;
        let copy = run_blocking(move || store.create_copy(file_id, layout)).await?;
        let target = Target::new(PieceCopy::Sealed(copy.clone()));
        let guard = self.acquire_session(file_id, Vec::new(), target, FileUse::Seal).await?;
        on_start();
        let (context, session, key) = (self.context.clone(), guard.session.clone(), file_key.clone());
        let start_writer =
            move || Ok::<_, NodeError>((RecipeWriter::start(&context, &session, &key, &source, replaced_id), source));
        let (recipe_writer, source) = run_blocking(start_writer).await?;
        let digest_pieces = source.find_digest_pieces(layout);
        guard.session.seal_order.lock().start_sealing(layout.piece_count(), &digest_pieces);
        let sealer = Arc::new(Sealer {
            session: guard.session.clone(),
            copy: copy.clone(),
            source,
            recipe_writer,
            cipher: PieceSealer::new(file_key),
            signing_key: self.context.signing_key.clone(),
            subtree_hashes: Mutex::new(vec![SubtreeHash::default(); layout.piece_count() as usize]),
        });
        let workers = (0..*WORKER_COUNT).map(|_| {
            let sealer = sealer.clone();
            run_blocking(move || sealer.seal_pieces())
        });
        let result = self.run_until_withdrawn(file_id, try_join_all(workers)).await;
        guard.session.seal_order.lock().stop_sealing();
        result?;
        let (manifest_root, digest, mut record) = run_blocking(move || {
            sealer.source.finish_digest_table();
            digest_pieces.into_iter().try_for_each(|index| sealer.seal_piece(index, None))?;
            sealer.source.verify_content(layout, &sealer.subtree_hashes.lock())?;
            sealer.source.verify_unchanged()?;
            let manifest_root = copy.compute_manifest_root();
            let digest = combine_subtrees(layout, &sealer.subtree_hashes.lock());
            copy.commit(manifest_root).map(|()| (manifest_root, digest, sealer.source.encode_file_record()))
        })
        .await?;
        if let Some(origin) = origin {
            self.append_origin_mark(&mut record, &origin);
        }
        shares.finish_share(file_id, manifest_root, file_key.seal_digest(digest), record).await
    }
}

struct Sealer {
    session: Arc<Session>,
    copy: Arc<StoredCopy>,
    source: Source,
    recipe_writer: Option<RecipeWriter>,
    cipher: PieceSealer,
    signing_key: Arc<SigningKey>,
    subtree_hashes: Mutex<Vec<SubtreeHash>>,
}

impl Sealer {
    fn seal_pieces(&self) -> Result<(), StoreError> {
        for index in std::iter::from_fn(|| self.session.seal_order.lock().take_index()) {
            if self.session.seal_order.lock().has_reached(index) {
                self.session.seal_pacer.wait_for_upload(index);
            }
            self.seal_piece(index, self.recipe_writer.as_ref())?;
        }
        Ok(())
    }

    fn seal_piece(&self, index: u32, recipe_writer: Option<&RecipeWriter>) -> Result<(), StoreError> {
        let layout = self.session.storage.layout();
        self.source.advise_sequential_read(layout.plaintext_offset(index));
        let mut buffer = PooledBuffer::new(layout.ciphertext_len(index));
        let subtree_hash = self.source.read_piece(layout, index, &mut buffer[..layout.plaintext_len(index)])?;
        self.subtree_hashes.lock()[index as usize] = subtree_hash;
        self.cipher.seal_piece(index, &mut buffer);
        let signed_hash = SignedHash::sign(&self.signing_key, self.session.file_id, layout, index, hash_piece(&buffer));
        self.copy.write_piece(index, &buffer, signed_hash)?;
        if let Some(writer) = recipe_writer {
            writer.write_recipe(&self.source, index, &buffer, signed_hash);
        }
        let piece = VerifiedPiece { signature: signed_hash.signature, ciphertext: Arc::new(buffer) };
        self.session.cache.lock().insert_piece(index, piece);
        self.session.report_event(SessionEvent::Sealed(index));
        Ok(())
    }
}
