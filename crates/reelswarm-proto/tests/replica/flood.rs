//! A member that floods valid entries.

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use reelswarm_log::{
    Account, AuthorError, Charge, EntryKind, FileState, MEMBER_QUOTA_BYTES, MemberId, VerifiedEntry, sign_envelope,
};
use reelswarm_proto::replica::{Command, ControlMessage, Event, ReplicaError};
use reelswarm_proto::sync::{EntryOrigin, PushedEntry, SyncAction, SyncMessage, SyncState, Synchronizer};

use crate::cluster::{Cluster, FILE_BYTES, describe_file};

const FLOODER: usize = 3;
const ENTRY_BYTES: u64 = 250_000;
/// What a device of a group of four takes from one member at once, before the entries reduce the unused quota.
const BURST_BYTES: u64 = MEMBER_QUOTA_BYTES / 4 / 3;

fn sign_flood(cluster: &Cluster, label: u64, size_bytes: u64) -> Vec<VerifiedEntry> {
    let sign_entry = |number: u64| {
        let payload = [&label.to_be_bytes(), &number.to_be_bytes(), &[0; ENTRY_BYTES as usize][..]].concat();
        let encoding = sign_envelope(&cluster.nodes[FLOODER].identity.signing_key, 2, cluster.group_id, &payload);
        VerifiedEntry::from_trusted_bytes(&encoding).unwrap()
    };
    (0..size_bytes / ENTRY_BYTES).map(sign_entry).collect()
}

fn store_entries(cluster: &mut Cluster, index: usize, entries: &[VerifiedEntry]) {
    cluster.nodes[index].disk.entries.extend(entries.iter().map(|entry| (entry.id(), entry.clone())));
    cluster.start_node(index);
}

fn get_used_bytes(cluster: &Cluster, index: usize) -> u64 {
    cluster.get_replica(index).log().get_used_bytes(MemberId::from_founder(cluster.get_device_id(FLOODER)))
}

fn push_flood(cluster: &mut Cluster, index: usize, label: u64, size_bytes: u64) {
    for entry in sign_flood(cluster, label, size_bytes) {
        let entries = vec![PushedEntry { short_id: entry.id().into(), encoding: entry.as_bytes().to_vec().into() }];
        let bytes = ControlMessage::Sync(SyncMessage::Push { entries }).to_bytes();
        cluster.send_event(index, Event::Message { peer: cluster.get_device_id(FLOODER), bytes });
        cluster.run_step();
    }
}

#[test]
fn flood_within_the_quota_is_postponed_without_delaying_others() {
    let mut cluster = Cluster::new("aaaa", 1);
    cluster.advance_clock(Duration::from_secs(1));
    let flood = sign_flood(&cluster, 0, 2 * BURST_BYTES);
    // Each further device would grant a burst of its own.
    [1, 2].into_iter().for_each(|index| cluster.stop_node(index));
    store_entries(&mut cluster, FLOODER, &flood);
    cluster.wait_until(|cluster| get_used_bytes(cluster, 0) > BURST_BYTES - 2 * ENTRY_BYTES);
    let file_id = cluster.share_file(0);
    let delay = cluster.wait_until(|cluster| cluster.has_state_everywhere(file_id, FileState::Live));
    assert!(delay < Duration::from_secs(1), "{delay:?}");
    cluster.advance_clock(Duration::from_secs(10));
    assert!(cluster.count_entries(0, EntryKind::Unknown) < flood.len());
    // The device grants its next allowance once it has forgotten the first.
    cluster.advance_clock(Duration::from_secs(230));
    cluster.wait_until(|cluster| cluster.count_entries(0, EntryKind::Unknown) == flood.len());
}

#[test]
fn different_floods_to_each_device_stay_within_the_quota_with_equal_entries() {
    let mut cluster = Cluster::new("aaaa", 2);
    let sibling = cluster.add_sibling(FLOODER, "a");
    cluster.wait_until_converged();
    cluster.advance_clock(Duration::from_secs(1));
    cluster.stop_node(FLOODER);
    let earlier_flood = sign_flood(&cluster, 0, MEMBER_QUOTA_BYTES - 20 * ENTRY_BYTES);
    cluster.list_running_nodes().into_iter().for_each(|index| store_entries(&mut cluster, index, &earlier_flood));
    cluster.wait_until_converged();

    let earlier_bytes = get_used_bytes(&cluster, 0);
    (0..3).for_each(|index| cluster.nodes[index].partition = index);
    for index in 0..3 {
        push_flood(&mut cluster, index, 1 + index as u64, 12 * ENTRY_BYTES);
        cluster.advance_clock(Duration::from_millis(100));
    }
    (0..3).for_each(|index| cluster.nodes[index].partition = 0);
    let have_equal_entries = |cluster: &Cluster| {
        let iter_entries = |index| cluster.get_replica(index).log().iter_entries();
        cluster.list_running_nodes().into_iter().all(|index| iter_entries(index).eq(iter_entries(0)))
    };
    cluster.wait_until(have_equal_entries);
    let final_bytes = get_used_bytes(&cluster, 0);
    assert!((earlier_bytes + ENTRY_BYTES..=MEMBER_QUOTA_BYTES).contains(&final_bytes), "final_bytes={final_bytes}");

    push_flood(&mut cluster, 0, 4, 48 * ENTRY_BYTES);
    let external_encodings =
        sign_flood(&cluster, 5, ENTRY_BYTES).iter().map(|entry| entry.as_bytes().to_vec()).collect();
    cluster.send_event(0, Event::EntriesReceived(external_encodings));
    let file_id = cluster.share_file(1);
    let delay = cluster.wait_until(|cluster| cluster.has_state_everywhere(file_id, FileState::Live));
    assert!(delay < Duration::from_secs(1), "{delay:?}");
    assert_eq!(get_used_bytes(&cluster, 0), final_bytes);
    assert_eq!(cluster.get_replica(0).log().list_members_at_quota().len(), 1);

    let result = cluster.run_command(
        sibling,
        Command::BeginShare {
            description: describe_file(FILE_BYTES, 2),
            replaced_id: None,
            audience: None,
            recipients: Vec::new(),
        },
    );
    assert!(matches!(result, Err(ReplicaError::Author(AuthorError::QuotaExceeded { .. }))), "{result:?}");
    cluster.remove_device(FLOODER);
    cluster.wait_until(have_equal_entries);
    cluster.save_file(sibling);
    assert_eq!(cluster.get_replica(0).log().list_members_at_quota(), []);
}

#[test]
fn device_that_catches_up_from_a_flooder_stores_only_its_quota() {
    let mut cluster = Cluster::new("aaaa", 3);
    cluster.advance_clock(Duration::from_secs(1));
    (0..3).for_each(|index| cluster.stop_node(index));
    let flood = sign_flood(&cluster, 0, MEMBER_QUOTA_BYTES + (16 << 20));
    store_entries(&mut cluster, FLOODER, &flood);
    cluster.start_node(0);
    cluster.wait_until(|cluster| cluster.get_replica(0).get_sync_state() == SyncState::Ready);
    assert!((MEMBER_QUOTA_BYTES - ENTRY_BYTES..=MEMBER_QUOTA_BYTES).contains(&get_used_bytes(&cluster, 0)));

    cluster.sent_messages.clear();
    cluster.advance_clock(Duration::from_secs(30));
    let count_entries = |(_, message): &(usize, ControlMessage)| match message {
        ControlMessage::Sync(SyncMessage::Entries { entries, .. }) => entries.len() as u64,
        _ => 0,
    };
    let refused_bytes = cluster.sent_messages.iter().map(count_entries).sum::<u64>() * ENTRY_BYTES;
    assert!(refused_bytes < 30 * 1_000_000, "refused_bytes={refused_bytes}");
}

#[test]
fn syncing_device_limits_a_peer_that_it_did_not_draw() {
    let mut cluster = Cluster::new("aaaa", 4);
    cluster.advance_clock(Duration::from_secs(1));
    let (log, flooder) = (cluster.get_replica(0).log(), cluster.get_device_id(FLOODER));
    let count_accepted_bytes = |is_drawn: bool| {
        let now = Duration::ZERO;
        let mut nodes = [0, FLOODER].map(|index| {
            let mut synchronizer = Synchronizer::new(cluster.get_device_id(index), StdRng::seed_from_u64(1), now);
            log.iter_current_device_ids().for_each(|device_id| synchronizer.set_device(device_id, Some("a")));
            (cluster.get_device_id(index), synchronizer)
        });
        log.iter_entries().for_each(|entry| nodes[1].1.insert_entry(entry.into(), EntryOrigin::Disk));
        // The node that polls first draws the other, which only probes back.
        for sender in [0, 1, 0, 1, 0].into_iter().skip(usize::from(!is_drawn)) {
            let (sender_id, receiver_id) = (nodes[sender].0, nodes[1 - sender].0);
            for action in nodes[sender].1.poll_actions(log, now) {
                match action {
                    SyncAction::Send { peer, message } if peer == receiver_id => {
                        nodes[1 - sender].1.handle_message(sender_id, message, log, now)
                    }
                    _ => {}
                }
            }
        }
        let account = Account { member_id: MemberId::from_founder(flooder), is_current: true };
        let (cost_bytes, peer) = (ENTRY_BYTES, Some(flooder));
        let is_refused = |&used_bytes: &u64| {
            let charge = Charge {
                kind: EntryKind::Unknown,
                account,
                cost_bytes,
                retained_bytes: cost_bytes,
                used_bytes,
                member_device_count: 1,
                peer,
                is_forwarded: false,
            };
            !nodes[0].1.accept_charge(charge, now)
        };
        (0..).step_by(ENTRY_BYTES as usize).find(is_refused).unwrap()
    };
    assert!(count_accepted_bytes(true) > MEMBER_QUOTA_BYTES - ENTRY_BYTES);
    assert!(count_accepted_bytes(false) <= BURST_BYTES);
}
