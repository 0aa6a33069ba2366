//! The `Grant`s that name the recipients of a file.

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::*;

use crate::support::{ADMIN, AuthorResult, Group, count_entries};

fn send_file(group: &mut Group, index: usize, file_id: FileId, recipients: &[Recipient]) -> AuthorResult {
    group.publish(index, |author, _| author.send_file(file_id, recipients, 7))
}

#[test]
fn only_a_valid_send_of_the_sharer_counts() {
    let mut group = Group::new(1, 2);
    let sibling = group.add_sibling(1).unwrap();
    let file_id = group.share_file(1);
    group.sync_all();
    let recipients = [Recipient::Member(group.get_member_id(2))];
    assert_eq!(send_file(&mut group, 2, file_id, &recipients), Err(AuthorError::NotSharer(file_id)));
    let devices = wrap_extensions(&[ShareExtension::Recipients(recipients.to_vec(), 7)]);
    group.publish_unchecked(2, Payload::Grant { file_id, wraps: Wraps { epochs: Vec::new(), devices } });
    group.remove_device(ADMIN, sibling).unwrap();
    send_file(&mut group, sibling, file_id, &recipients).unwrap();
    assert_eq!(group.fold_history().list_recipients(file_id), [].into());

    send_file(&mut group, 1, file_id, &recipients).unwrap();
    assert_eq!(group.fold_history().list_recipients(file_id), [(recipients[0].clone(), 7)].into());
}

#[test]
fn send_to_a_crowd_takes_few_entries_and_a_retraction_compacts_them() {
    let mut group = Group::new(1, 1);
    let file_id = group.share_file(1);
    let create_recipient =
        |index: u16| Recipient::Device(DeviceId::from_bytes(std::array::from_fn(|byte| index.to_le_bytes()[byte % 2])));
    let recipients = Vec::from_iter((0..800).map(create_recipient));
    let entries = send_file(&mut group, 1, file_id, &recipients).unwrap();
    assert!(entries.len() == 16 && entries.iter().all(VerifiedEntry::is_send));
    assert_eq!(group.fold_history().list_recipients(file_id).len(), 800);

    let reshare = group.publish(1, |author, rng| author.grant_file(file_id, rng)).unwrap();
    assert!(!reshare.iter().any(VerifiedEntry::is_send));
    group.retract_file(1, file_id).unwrap();
    assert_eq!(count_entries(&group.fold_history(), EntryKind::Grant), 0);
    assert!(send_file(&mut group, 1, file_id, &recipients).is_err());
}
