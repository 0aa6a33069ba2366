//! Tests of the presence check, and the set-up that the other tests of periodic work share.

use std::path::PathBuf;

use reelswarm_crypto::{FileId, PieceLayout, Signature, SignedHash, hash_piece};
use reelswarm_proto::replica::SpacePurpose;
use reelswarm_proto::transfer::TransferKind;

use super::{list_complete_copies, report_returned_copies};
use crate::copies::Copies;
use crate::copies::storage::CopyLease;
use crate::test_node::{Admin, TestNode};

/// A device that counts its committed copy of one byte as complete.
pub struct StoreFixture {
    pub root: PathBuf,
    pub copies: Copies,
    pub file_id: FileId,
    _lease: CopyLease,
    _node: TestNode,
}

impl StoreFixture {
    pub async fn new(is_intact: bool) -> Self {
        let mut admin = Admin::new();
        let node = admin.admit_member().await;
        let (copies, file_id) = (node.copies.clone(), admin.deliver_offers(&node, 1)[0]);
        let (_lease, layout) =
            (copies.reserve_space(file_id, 1, SpacePurpose::Store).await.unwrap(), PieceLayout::new(1).unwrap());
        let (copy, piece) = (copies.store().create_copy(file_id, layout).unwrap(), vec![7; layout.ciphertext_len(0)]);
        let hash = if is_intact { hash_piece(&piece) } else { hash_piece(b"other") };
        copy.write_piece(0, &piece, SignedHash { hash, signature: Signature::from_bytes([0; 64]) }).unwrap();
        copy.commit(copy.compute_manifest_root()).unwrap();
        drop(copy);
        copies.report_completion(file_id, TransferKind::Replica).await;
        assert_eq!(list_complete_copies(&copies), [file_id]);
        Self { root: node.root.path().to_owned(), copies, file_id, _lease, _node: node }
    }
}

#[tokio::test]
async fn copy_that_no_fetch_repairs_is_complete_again_after_an_outage() {
    let fixture = StoreFixture::new(true).await;
    fixture.copies.report_copy_damaged(fixture.file_id);
    let returned_ids = report_returned_copies(&fixture.copies, &Default::default()).await;
    assert_eq!(list_complete_copies(&fixture.copies), []);
    report_returned_copies(&fixture.copies, &returned_ids).await;
    assert_eq!(list_complete_copies(&fixture.copies), [fixture.file_id]);
}
