//! The blocking work for one piece that arrives or leaves (invariant I7).

use std::sync::Arc;

use reelswarm_crypto::{DeviceId, PIECES_PER_BATCH, hash_piece};
use reelswarm_proto::swarm::PieceHeader;

use super::session::{PieceVerdict, Session, SessionEvent};
use crate::error::NodeError;
use crate::transport::OutgoingPiece;

pub struct ReceivedPiece {
    pub peer: DeviceId,
    pub header: PieceHeader,
    pub ciphertext: Vec<u8>,
}

/// Checks the piece against a hash that the sharer signed, stores it, and decrypts it into every output.
pub fn store_piece(session: &Session, piece: ReceivedPiece) -> Result<PieceVerdict, NodeError> {
    let ReceivedPiece { header: PieceHeader { index, batch, .. }, mut ciphertext, .. } = piece;
    let copy = &session.copy;
    if copy.get_piece_hash(index).is_none()
        && let Some(batch) = batch
        && batch.index == index / PIECES_PER_BATCH
        && batch.verify(session.file_id, copy.layout()).is_ok()
    {
        copy.store_batch(&batch);
    }
    if ciphertext.len() != copy.layout().ciphertext_len(index)
        || copy.get_piece_hash(index) != Some(hash_piece(&ciphertext))
    {
        return Ok(PieceVerdict::Invalid);
    }
    copy.write_piece(index, &ciphertext)?;
    if let Some((last_writer, other_writers)) = session.list_writers().split_last() {
        other_writers.iter().for_each(|writer| writer.write_piece(index, &mut ciphertext.clone()));
        last_writer.write_piece(index, &mut ciphertext);
    }
    Ok(PieceVerdict::Stored)
}

pub struct ClaimedPiece {
    pub session: Arc<Session>,
    pub peer: DeviceId,
    pub header: PieceHeader,
    pub needs_batch: bool,
}

impl OutgoingPiece for ClaimedPiece {
    fn load(&self) -> Option<(Vec<u8>, Vec<u8>)> {
        let (copy, index) = (&self.session.copy, self.header.index);
        let mut ciphertext = Vec::new();
        if let Err(error) = copy.read_piece(index, &mut ciphertext) {
            tracing::warn!(file_id = %self.session.file_id, index, %error, "cannot serve a piece");
            self.session.report_event(SessionEvent::Damaged);
            return None;
        }
        let batch = self.needs_batch.then(|| copy.get_batch(index / PIECES_PER_BATCH)).flatten().map(Box::new);
        let header = postcard::to_stdvec(&PieceHeader { batch, ..self.header.clone() });
        Some((header.expect("a header is serializable"), ciphertext))
    }
}

impl Drop for ClaimedPiece {
    fn drop(&mut self) {
        self.session.report_event(SessionEvent::Sent { peer: self.peer, index: self.header.index });
    }
}
