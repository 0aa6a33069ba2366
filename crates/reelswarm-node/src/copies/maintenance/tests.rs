//! Tests of the presence check, and the set-up that the other tests of periodic work share.

use reelswarm_crypto::{FileId, PieceLayout, Signature, SignedHash, hash_piece};
use reelswarm_proto::replica::SpacePurpose;
use reelswarm_proto::transfer::TransferKind;
use tempfile::TempDir;
use tokio::sync::oneshot;

use super::{list_complete_copies, report_returned_copies};
use crate::control::Control;
use crate::control::tests::{Admin, start_transfers};
use crate::copies::storage::CopyLease;
use crate::transfer::Transfers;

/// A device that counts its committed copy of one byte as complete.
pub struct StoreFixture {
    pub root: TempDir,
    pub control: Control,
    pub file_id: FileId,
    _driver: (Transfers, oneshot::Sender<()>),
    _lease: CopyLease,
}

impl StoreFixture {
    pub async fn new(is_intact: bool) -> Self {
        let mut admin = Admin::new();
        let (root, control) = admin.admit_member();
        let (_driver, file_id) = (start_transfers(&control).await, admin.deliver_offers(&control, 1)[0]);
        let (_lease, layout) =
            (control.reserve_space(file_id, 1, SpacePurpose::Store).await.unwrap(), PieceLayout::new(1).unwrap());
        let (copy, piece) = (control.store().create_copy(file_id, layout).unwrap(), vec![7; layout.ciphertext_len(0)]);
        let hash = if is_intact { hash_piece(&piece) } else { hash_piece(b"other") };
        copy.write_piece(0, &piece, SignedHash { hash, signature: Signature::from_bytes([0; 64]) }).unwrap();
        copy.commit(copy.compute_manifest_root()).unwrap();
        drop(copy);
        control.report_completion(file_id, TransferKind::Replica).await;
        assert_eq!(list_complete_copies(&control), [file_id]);
        Self { root, control, file_id, _driver, _lease }
    }
}

#[tokio::test]
async fn copy_that_no_fetch_repairs_is_complete_again_after_an_outage() {
    let fixture = StoreFixture::new(true).await;
    fixture.control.report_copy_damaged(fixture.file_id);
    let returned_ids = report_returned_copies(&fixture.control, &Default::default()).await;
    assert_eq!(list_complete_copies(&fixture.control), []);
    report_returned_copies(&fixture.control, &returned_ids).await;
    assert_eq!(list_complete_copies(&fixture.control), [fixture.file_id]);
}
