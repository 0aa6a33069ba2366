//! Seals a source into the piece store, and serves each piece as soon as it is signed.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use reelswarm_crypto::{
    FileId, FileKey, PieceLayout, PieceSealer, SignedHash, SigningKey, SubtreeHash, combine_subtrees, hash_piece,
    hash_plaintext_piece,
};
use reelswarm_proto::transfer::{FileUse, TransferKind};
use reelswarm_store::{PieceCopy, PooledBuffer, Source, StoredCopy};

use super::piece_cache::VerifiedPiece;
use super::session::{Session, SessionEvent};
use super::storage::Target;
use super::{ShareOptions, Transfers, WORKER_COUNT, run_blocking};
use crate::control::ShareDescription;
use crate::error::{ErrorKind, NodeError};

impl Transfers {
    /// Returns as soon as the file can be fetched. Sealing continues in the background.
    /// Also returns warnings about the metadata that the share lacks.
    pub async fn start_share(&self, options: ShareOptions) -> Result<(FileId, Vec<String>), NodeError> {
        let ShareOptions { path, name, tags, copy_count, link_policy, replaced_id } = options;
        let name = name.or_else(|| Some(path.file_name()?.to_string_lossy().into_owned())).ok_or_else(|| {
            NodeError::new(ErrorKind::Usage, format!("{} has no file name; pass --name", path.display()))
        })?;
        let source = run_blocking(move || Source::open_with_policy(&path, link_policy)).await?;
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
            let control = &transfers.context.control;
            let (file_id, file_key) = match control.begin_share(description).await {
                Ok(share) => share,
                Err(error) => return drop(reply.try_send(Err(error))),
            };
            let on_start = || drop(reply.try_send(Ok(file_id)));
            if let Err(error) = transfers.seal_source(file_id, &file_key, source, layout, on_start).await {
                control.fail_share(file_id, error.message.clone()).await;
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
        layout: PieceLayout,
        on_start: impl FnOnce(),
    ) -> Result<(), NodeError> {
        let (control, store) = (&self.context.control, self.context.store.clone());
        let _lease =
            control.reserve_space(file_id, layout.size_bytes(), TransferKind::Seal.get_space_purpose()).await?;
        let copy = run_blocking(move || store.create_copy(file_id, layout)).await?;
        let target = Target::new(PieceCopy::Sealed(copy.clone()));
        let guard = self.acquire_session(file_id, Vec::new(), target, FileUse::Seal).await?;
        on_start();
        let record = source.encode_file_record();
        let sealer = Arc::new(Sealer {
            session: guard.session.clone(),
            copy: copy.clone(),
            source,
            cipher: PieceSealer::new(file_key),
            signing_key: self.context.signing_key.clone(),
            next_index: AtomicU32::new(0),
            subtree_hashes: Mutex::new(vec![SubtreeHash::default(); layout.piece_count() as usize]),
        });
        let workers = (0..*WORKER_COUNT).map(|_| {
            let sealer = sealer.clone();
            run_blocking(move || sealer.seal_pieces())
        });
        let result = self.run_until_withdrawn(file_id, try_join_all(workers)).await;
        sealer.next_index.store(layout.piece_count(), Ordering::Relaxed);
        result?;
        let (manifest_root, digest) = run_blocking(move || {
            sealer.source.verify_content(layout, &sealer.subtree_hashes.lock())?;
            sealer.source.verify_unchanged()?;
            let manifest_root = copy.compute_manifest_root();
            copy.commit(manifest_root)
                .map(|()| (manifest_root, combine_subtrees(layout, &sealer.subtree_hashes.lock())))
        })
        .await?;
        control.finish_share(file_id, manifest_root, file_key.seal_digest(digest), record).await
    }
}

struct Sealer {
    session: Arc<Session>,
    copy: Arc<StoredCopy>,
    source: Source,
    cipher: PieceSealer,
    signing_key: Arc<SigningKey>,
    /// Each index is taken once, so no nonce seals two plaintexts (invariant I8).
    next_index: AtomicU32,
    subtree_hashes: Mutex<Vec<SubtreeHash>>,
}

impl Sealer {
    fn seal_pieces(&self) -> Result<(), NodeError> {
        let layout = self.session.storage.layout();
        loop {
            let index = self.next_index.fetch_add(1, Ordering::Relaxed);
            if index >= layout.piece_count() {
                return Ok(());
            }
            self.session.seal_pacer.wait_for_upload(index);
            self.source.advise_sequential_read(layout.plaintext_offset(index));
            let mut buffer = PooledBuffer::new(layout.ciphertext_len(index));
            let plaintext = &mut buffer[..layout.plaintext_len(index)];
            self.source.read_at(layout.plaintext_offset(index), plaintext)?;
            let subtree_hash = hash_plaintext_piece(layout, index, plaintext);
            self.subtree_hashes.lock()[index as usize] = subtree_hash;
            self.cipher.seal_piece(index, &mut buffer);
            let signed_hash =
                SignedHash::sign(&self.signing_key, self.session.file_id, layout, index, hash_piece(&buffer));
            self.copy.write_piece(index, &buffer, signed_hash)?;
            let piece = VerifiedPiece { signature: signed_hash.signature, ciphertext: Arc::new(buffer) };
            self.session.cache.lock().insert_piece(index, piece);
            self.session.report_event(SessionEvent::Sealed(index));
        }
    }
}
