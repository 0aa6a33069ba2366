//! A piece that a peer has claimed, until a connection has written it (invariant I7).

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use reelswarm_crypto::{DeviceId, SignedHash};
use reelswarm_proto::swarm::PieceHeader;
use reelswarm_store::PieceCopy;

use super::delta::{SharedRecipes, WireForm};
use super::piece_cache::VerifiedPiece;
use super::session::{Session, SessionEvent};
use crate::transport::{LoadedPiece, OutgoingPiece};

pub struct ClaimedPiece {
    session: Arc<Session>,
    peer: DeviceId,
    form: WireForm,
    header: PieceHeader,
    payload_bytes: AtomicUsize,
}

impl ClaimedPiece {
    pub fn new(session: Arc<Session>, peer: DeviceId, form: WireForm, header: PieceHeader) -> Self {
        Self { session, peer, form, header, payload_bytes: AtomicUsize::new(0) }
    }

    /// Returns `None` if the piece is sent without a recipe.
    fn get_recipes(&self) -> Option<&Arc<SharedRecipes>> {
        self.session
            .recipes
            .get()
            .filter(|recipes| self.form != WireForm::Plain && recipes.has_recipe(self.header.index))
    }

    fn get_cached_piece(&self) -> Option<VerifiedPiece> {
        self.session.cache.lock().get_piece(self.header.index)
    }

    fn read_piece(&self) -> Option<VerifiedPiece> {
        self.get_cached_piece().or_else(|| {
            let index = self.header.index;
            // The pieces of other files wait behind this one.
            let result = self.session.read_piece_with(index, PieceCopy::read_piece_with_timeout).inspect_err(|error| {
                tracing::warn!(file_id = %self.session.file_id, index, %error, "cannot serve a piece");
            });
            let (ciphertext, SignedHash { signature, .. }) = result.ok()?;
            Some(VerifiedPiece { signature, ciphertext: Arc::new(ciphertext) })
        })
    }

    fn prepare_upload(&self, get_piece: impl FnOnce() -> Option<LoadedPiece>) -> Option<LoadedPiece> {
        // A retraction closes the session, and must also stop the pieces that are already queued.
        if matches!(*self.session.result.borrow(), Some(Err(_))) {
            return None;
        }
        let piece = get_piece()?;
        if self.session.seal_order.lock().has_reached(self.header.index) {
            self.session.seal_pacer.record_upload(self.header.index);
        }
        self.payload_bytes.store(piece.payload.len(), Ordering::Relaxed);
        Some(piece)
    }
}

impl OutgoingPiece for ClaimedPiece {
    fn get_cached(&self) -> Option<LoadedPiece> {
        self.prepare_upload(|| match self.get_recipes() {
            None => Some(self.get_cached_piece()?.attach_header(&self.header)),
            Some(recipes) if self.form == WireForm::Gaps => recipes.get_cached_gaps(&self.header),
            Some(_) => None,
        })
    }

    fn load(&self) -> Option<LoadedPiece> {
        let load_with_recipe = |recipes: &Arc<SharedRecipes>| {
            recipes.load_piece(&self.header, self.form == WireForm::Gaps, || Some(self.read_piece()?.ciphertext))
        };
        self.prepare_upload(|| {
            self.get_recipes()
                .and_then(load_with_recipe)
                .or_else(|| Some(self.read_piece()?.attach_header(&self.header)))
        })
    }
}

impl Drop for ClaimedPiece {
    fn drop(&mut self) {
        let payload_bytes = *self.payload_bytes.get_mut();
        self.session.report_event(SessionEvent::Sent { peer: self.peer, index: self.header.index, payload_bytes });
    }
}
