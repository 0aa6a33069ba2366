//! The blocking work for one piece that arrives or leaves (invariant I7).

use std::sync::Arc;

use reelswarm_crypto::{DeviceId, Signature, SignedHash, hash_piece};
use reelswarm_proto::swarm::PieceHeader;

use super::session::{PieceVerdict, Session, SessionEvent};
use crate::error::NodeError;
use crate::transport::OutgoingPiece;

pub struct ReceivedPiece {
    pub peer: DeviceId,
    pub index: u32,
    pub signature: Signature,
    pub ciphertext: Vec<u8>,
}

/// Checks the piece against a hash that the sharer signed, stores it, and decrypts it into every output.
pub fn store_piece(session: &Session, piece: ReceivedPiece) -> Result<PieceVerdict, NodeError> {
    let ReceivedPiece { index, signature, mut ciphertext, .. } = piece;
    let (layout, signed_hash) = (session.copy.layout(), SignedHash { hash: hash_piece(&ciphertext), signature });
    if ciphertext.len() != layout.ciphertext_len(index) || signed_hash.verify(session.file_id, layout, index).is_err() {
        return Ok(PieceVerdict::Invalid);
    }
    session.copy.write_piece(index, &ciphertext, signed_hash)?;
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
}

impl OutgoingPiece for ClaimedPiece {
    fn load(&self) -> Option<(Vec<u8>, Vec<u8>)> {
        // A retraction closes the session, and must also stop the pieces that are already queued.
        if matches!(*self.session.result.borrow(), Some(Err(_))) {
            return None;
        }
        let (copy, index) = (&self.session.copy, self.header.index);
        let mut ciphertext = Vec::new();
        let signed_hash = copy.read_piece(index, &mut ciphertext).inspect_err(|error| {
            tracing::warn!(file_id = %self.session.file_id, index, %error, "cannot serve a piece");
            self.session.report_event(SessionEvent::Damaged);
        });
        let header = postcard::to_stdvec(&(&self.header, signed_hash.ok()?.signature));
        Some((header.expect("a header is serializable"), ciphertext))
    }
}

impl Drop for ClaimedPiece {
    fn drop(&mut self) {
        self.session.report_event(SessionEvent::Sent { peer: self.peer, index: self.header.index });
    }
}
