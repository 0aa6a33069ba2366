use super::*;
use crate::swarm::{Role, TrafficClass};

fn start_transfer(kind: TransferKind) -> Transfer {
    let mut transfer = Transfer::new(FileId::from_bytes([0; FileId::LENGTH]), kind);
    (0..3).for_each(|_| transfer.complete_step());
    transfer
}

#[test]
fn only_lost_pieces_of_a_fetch_are_retried_and_keep_the_lease() {
    assert!(!start_transfer(TransferKind::Output).retry_step(StepFailure::Other));
    assert!(!start_transfer(TransferKind::Seal).retry_step(StepFailure::LostPieces));
    let mut transfer = start_transfer(TransferKind::Replica);
    let retry_count = (0..10).take_while(|_| transfer.retry_step(StepFailure::LostPieces)).count();
    assert_eq!((retry_count, transfer.step), (MAX_ATTEMPT_COUNT - 1, Step::Open));
}

#[test]
fn fetch_that_outlives_a_failed_seal_becomes_a_fetcher() {
    let (mut uses, fetch) = (FileUses::default(), FileUse::Fetch(TrafficClass::Replica));
    assert_eq!(uses.add_use(FileUse::Seal, false), Some(ExchangeChange::Restart));
    assert_eq!(uses.add_use(fetch, false), None);
    assert!(matches!(uses.get_role(&[]), Role::Source));
    assert_eq!(uses.release_use(FileUse::Seal, false), Some(ExchangeChange::Restart));
    assert!(matches!(uses.get_role(&[]), Role::Fetcher(TrafficClass::Replica)));
    assert_eq!(uses.release_use(fetch, false), Some(ExchangeChange::Close));
}
