//! One pass over a whole source, which completes the sharer's copy. A pass that follows an interruption seals the missing
//! pieces first, and then compares the others with the journal, so the share is one version of its source.

use std::sync::Arc;

use reelswarm_crypto::{Digest, FileKey, PieceSealer, SigningKey, combine_subtrees};
use reelswarm_store::{Source, StoreError, StoredCopy};
use tokio_util::sync::CancellationToken;

use super::delta::RecipeWriter;
use super::piece_cache::VerifiedPiece;
use super::seal_journal::SealJournal;
use super::seal_pipeline::{PieceSink, RecordedPiece, SealError, SealPipeline};
use super::session::{Session, SessionEvent};
use crate::error::NodeError;

/// The content of a `Share`. It is a function of the recorded pieces and the source's fingerprint, so the sealed digest
/// and the sealed record of two processes are equal (invariant I8).
pub struct SealedContent {
    pub manifest_root: Digest,
    pub digest: Digest,
    pub record: Vec<u8>,
}

/// The state that the passes of one process have in common.
pub struct Sealer {
    pub session: Arc<Session>,
    pub copy: Arc<StoredCopy>,
    pub journal: Arc<SealJournal>,
    pub file_key: FileKey,
    pub signing_key: Arc<SigningKey>,
}

impl Sealer {
    /// Blocks, and commits the copy. Only the first pass of a share may have a `recipe_writer`, so that no index gets two
    /// recipes (invariant I8).
    pub fn run_pass(
        &self,
        source: &Source,
        recipe_writer: Option<&RecipeWriter>,
        cancellation: &CancellationToken,
    ) -> Result<SealedContent, SealError> {
        let Self { session, copy, journal, file_key, signing_key, .. } = self;
        let (file_id, layout, order) = (session.file_id, copy.layout(), &session.seal_order);
        let stored_flags = Vec::from_iter((0..layout.piece_count()).map(|index| copy.has_piece(index)));
        if (0..).zip(&stored_flags).any(|(index, is_stored)| *is_stored && journal.get_hash(index).is_none()) {
            let message = "the data directory is older than the piece store; share the file again";
            return Err(SealError::Final(NodeError::other(message)));
        }
        let seal_pieces = |pending_flags: Vec<bool>, recipe_writer| {
            let indexes = Vec::from_iter((0..layout.piece_count()).filter(|&index| pending_flags[index as usize]));
            if indexes.is_empty() {
                return Ok(());
            }
            order.lock().start_sealing(pending_flags);
            let (cipher, sink) = (PieceSealer::new(file_key), &SessionSink { sealer: self, source, recipe_writer });
            SealPipeline { file_id, layout, source, journal, cipher, signing_key, sink, cancellation }
                .seal_pieces(&indexes, || order.lock().take_index())
        };
        let digest_pieces = source.find_digest_pieces(layout);
        for expected_flag in [false, true] {
            let is_pending = |(index, &is_stored)| is_stored == expected_flag && !digest_pieces.contains(&index);
            seal_pieces((0..).zip(&stored_flags).map(is_pending).collect(), recipe_writer)?;
        }
        source.finish_digest_table();
        seal_pieces((0..layout.piece_count()).map(|index| digest_pieces.contains(&index)).collect(), None)?;

        let hashes = journal.list_hashes().expect("the pass has recorded every piece");
        source.verify_content(layout, &hashes).and_then(|()| source.verify_unchanged()).map_err(SealError::Source)?;
        let manifest_root = copy.compute_manifest_root();
        copy.commit(manifest_root).map_err(|error| SealError::Final(error.into()))?;
        Ok(SealedContent {
            manifest_root,
            digest: combine_subtrees(layout, &hashes),
            record: source.encode_file_record(),
        })
    }
}

/// Stores each piece, and offers it to the swarm.
struct SessionSink<'a> {
    sealer: &'a Sealer,
    source: &'a Source,
    recipe_writer: Option<&'a RecipeWriter>,
}

impl PieceSink for SessionSink<'_> {
    fn has_piece(&self, index: u32) -> bool {
        self.sealer.copy.has_piece(index)
    }

    fn release_piece(&self, piece: RecordedPiece) -> Result<(), StoreError> {
        let (RecordedPiece { index, ciphertext, signed_hash }, session) = (piece, &self.sealer.session);
        if session.seal_order.lock().has_reached(index) {
            session.seal_pacer.wait_for_upload(index);
        }
        self.sealer.copy.write_piece(index, &ciphertext, signed_hash)?;
        if let Some(writer) = self.recipe_writer {
            writer.write_recipe(self.source, index, &ciphertext, signed_hash);
        }
        session.cache.lock().insert_piece(index, VerifiedPiece { signature: signed_hash.signature, ciphertext });
        session.report_event(SessionEvent::Sealed(index));
        Ok(())
    }
}
