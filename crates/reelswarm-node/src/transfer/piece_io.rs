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

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use reelswarm_crypto::{FileKey, MIN_PIECE_BYTES, PieceLayout, ShareNumber, SigningKey};
    use reelswarm_store::PieceStore;

    use super::*;

    #[test]
    fn piece_with_wrong_content_index_length_or_signer_is_not_stored() {
        let mut rng = StdRng::seed_from_u64(1);
        let [sharer_key, peer_key] = [(); 2].map(|()| SigningKey::generate(&mut rng));
        let share_number = ShareNumber { device: sharer_key.device_id(), run_id: 0, counter: 0 };
        let file_id = FileKey::generate(&mut rng).compute_file_id(share_number);
        // Both pieces have the same length, so only the signature distinguishes their indexes.
        let layout = PieceLayout::new(2 * MIN_PIECE_BYTES as u64).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let store = PieceStore::open(directory.path().join("store")).unwrap();
        let (engine, _events) = tokio::sync::mpsc::unbounded_channel();
        let session = Session::new(file_id, store.create_copy(file_id, layout).unwrap(), engine);

        let sign_piece = |key: &SigningKey, ciphertext: &[u8]| ReceivedPiece {
            peer: peer_key.device_id(),
            index: 0,
            signature: SignedHash::sign(key, file_id, layout, 0, hash_piece(ciphertext)).signature,
            ciphertext: ciphertext.to_vec(),
        };
        let ciphertext = vec![7; layout.ciphertext_len(0)];
        let mut altered_piece = sign_piece(&sharer_key, &ciphertext);
        altered_piece.ciphertext[100] ^= 1;
        let cases = [
            ("altered bytes", altered_piece),
            ("wrong index", ReceivedPiece { index: 1, ..sign_piece(&sharer_key, &ciphertext) }),
            ("signed but too short", sign_piece(&sharer_key, &ciphertext[1..])),
            ("signed but too long", sign_piece(&sharer_key, &vec![7; ciphertext.len() + 1])),
            ("other signer", sign_piece(&peer_key, &ciphertext)),
        ];
        for (case, piece) in cases {
            assert_eq!(store_piece(&session, piece).unwrap(), PieceVerdict::Invalid, "{case}");
            assert!(session.copy.list_present_pieces().is_empty(), "{case}");
        }

        assert_eq!(store_piece(&session, sign_piece(&sharer_key, &ciphertext)).unwrap(), PieceVerdict::Stored);
        let mut stored_ciphertext = Vec::new();
        session.copy.read_piece(0, &mut stored_ciphertext).unwrap();
        assert_eq!(stored_ciphertext, ciphertext);
    }
}
