//! Adds pieces that arrive outside the swarm to an otherwise ordinary fetch.

use reelswarm_crypto::{DeviceId, FileId, PieceLayout, Signature};
use reelswarm_proto::swarm::TrafficClass;
use reelswarm_proto::transfer::{FileUse, TransferKind};
use reelswarm_store::{PieceCopy, PooledBuffer};

use super::Transfers;
use super::piece_io::{ReceivedPiece, store_pieces};
use super::session::{PieceVerdict, SessionEvent, SessionGuard};
use super::storage::Target;
use crate::blocking::run_blocking;
use crate::copies::CopyLease;
use crate::error::NodeError;

/// Takes the pieces of one file in order. Dropping it keeps the verified pieces, as a cancelled fetch does.
pub struct CopyImport {
    transfers: Transfers,
    guard: SessionGuard,
    next_index: u32,
    _lease: CopyLease,
}

impl Transfers {
    /// Reserves the space for the whole copy.
    pub async fn start_import(&self, file_id: FileId, size_bytes: u64) -> Result<CopyImport, NodeError> {
        let (store, layout) = (self.context.store.clone(), PieceLayout::new(size_bytes).map_err(NodeError::other)?);
        let lease =
            self.context.copies.reserve_space(file_id, size_bytes, TransferKind::Rescue.get_space_purpose()).await?;
        let copy = run_blocking(move || store.create_copy(file_id, layout)).await?;
        let present_indexes = copy.list_present_pieces().into_iter();
        let next_index = present_indexes.zip(0..).take_while(|(index, expected)| index == expected).count() as u32;
        let (target, file_use) = (Target::new(PieceCopy::Sealed(copy)), FileUse::Fetch(TrafficClass::Repair));
        let guard = self.acquire_session(file_id, Vec::new(), target, file_use).await?;
        Ok(CopyImport { transfers: self.clone(), guard, next_index, _lease: lease })
    }
}

impl CopyImport {
    pub fn layout(&self) -> PieceLayout {
        self.guard.session.storage.layout()
    }

    /// The copy has every piece before this one.
    pub fn next_index(&self) -> u32 {
        self.next_index
    }

    /// Verifies and stores `pieces`, the first of which has [`Self::next_index`]. Drop the import after an error.
    pub async fn append_pieces(
        &mut self,
        peer: DeviceId,
        pieces: Vec<(Signature, PooledBuffer)>,
    ) -> Result<(), NodeError> {
        let pieces: Vec<_> = (pieces.into_iter().zip(self.next_index..))
            .map(|((signature, ciphertext), index)| ReceivedPiece::new(peer, index, signature, ciphertext))
            .collect();
        self.next_index += pieces.len() as u32;
        let session = self.guard.session.clone();
        run_blocking(move || {
            store_pieces(&session, pieces).try_for_each(|event| {
                let result = match &event {
                    SessionEvent::Received { index, result: Ok(PieceVerdict::Invalid), .. } => {
                        return Err(NodeError::other(format!("piece {index} does not match its signed hash")));
                    }
                    SessionEvent::Received { result: Err(error), .. } => Err(error.clone().into()),
                    _ => Ok(()),
                };
                session.report_event(event);
                result
            })
        })
        .await
    }

    /// Checks the complete copy against the manifest root, syncs it and seeds it.
    pub async fn commit_copy(self) -> Result<(), NodeError> {
        let file_id = self.guard.session.file_id;
        self.transfers.fetch_ciphertext(file_id, TransferKind::Rescue, TrafficClass::Repair).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_node::Admin;

    #[tokio::test]
    async fn piece_without_the_signature_of_the_sharer_fails_the_import_and_is_not_stored() {
        let mut admin = Admin::new();
        let node = admin.admit_member().await;
        let transfers = &node.transfers;
        let file_id = admin.deliver_offers(&node, 1)[0];
        let mut import = transfers.start_import(file_id, 1).await.unwrap();
        let piece = (Signature::from_bytes([0; 64]), vec![0; import.layout().ciphertext_len(0)][..].into());
        let error = import.append_pieces(file_id.device(), vec![piece]).await.unwrap_err();
        assert_eq!(error.message, "piece 0 does not match its signed hash");
        assert_eq!(transfers.start_import(file_id, 1).await.unwrap().next_index(), 0);
    }

    #[tokio::test]
    async fn commit_of_a_copy_that_lacks_a_piece_fails_instead_of_waiting_for_the_swarm() {
        let mut admin = Admin::new();
        let node = admin.admit_member().await;
        let transfers = &node.transfers;
        let file_id = admin.deliver_offers(&node, 1)[0];
        let import = transfers.start_import(file_id, 1).await.unwrap();
        let result = tokio::time::timeout(std::time::Duration::from_secs(60), import.commit_copy()).await;
        assert!(result.unwrap().unwrap_err().message.ends_with("has lost pieces"));
    }
}
