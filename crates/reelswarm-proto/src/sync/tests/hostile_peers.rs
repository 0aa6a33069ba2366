//! Tests in which node 1 sends what a correct peer never would.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use reelswarm_crypto::Digest;

use super::cluster::{Cluster, Node, encode_entry, get_device_id, summarize_entry};
use crate::sync::EntryClass::Urgent;
use crate::sync::message::{RangeReply, RangeSummary, SetSummary};
use crate::sync::{PushedEntry, ShortId, SyncAction, SyncMessage};

fn create_node() -> Node {
    let mut cluster = Cluster::new(3, 1, 1);
    cluster.preload_entries(&[0], Urgent, 300);
    cluster.nodes.swap_remove(0)
}

fn deliver_message(node: &mut Node, sender: usize, message: SyncMessage, now: Duration) -> Vec<SyncAction> {
    node.synchronizer.handle_message(get_device_id(sender), message, &node.entries, now);
    node.synchronizer.poll_actions(&node.entries, now)
}

fn build_push(short_id: ShortId, encoding: Vec<u8>) -> SyncMessage {
    SyncMessage::Push { entries: vec![PushedEntry { short_id, encoding: encoding.into() }] }
}

fn count_batches(actions: &[SyncAction]) -> usize {
    actions.iter().filter(|action| matches!(action, SyncAction::Verify { .. })).count()
}

/// Answers `request` as a peer whose every range differs and never ends. Echoes other messages.
fn build_false_reply(request: SyncMessage) -> SyncMessage {
    match request {
        SyncMessage::Probe { timestamp_ms, .. } => {
            let summary = SetSummary { root: Digest::from_bytes([1; 32]), is_syncing: false };
            SyncMessage::ProbeReply { summary, is_subscribed: true, timestamp_ms }
        }
        SyncMessage::QueryRanges { request_id, ranges, .. } => {
            let child = RangeSummary { entry_count: u32::MAX, salted_fingerprint: [0; 8] };
            let replies = vec![RangeReply::Children(Box::new([Some(child); 16])); ranges.len()];
            SyncMessage::RangeReplies { request_id, replies }
        }
        message => message,
    }
}

#[test]
fn endless_index_ends_in_a_disconnect() {
    let mut node = create_node();
    let mut actions = node.synchronizer.poll_actions(&node.entries, Duration::ZERO);
    for _ in 0..1000 {
        match actions.pop().unwrap() {
            SyncAction::Disconnect { peer } => return assert_eq!(peer, get_device_id(1)),
            SyncAction::Send { peer, message } if peer == get_device_id(1) => {
                actions.extend(deliver_message(&mut node, 1, build_false_reply(message), Duration::ZERO));
            }
            _ => {}
        }
    }
    panic!("the session did not end within 1000 actions");
}

#[test]
fn flood_from_one_peer_is_bounded_and_others_are_served() {
    let mut node = create_node();
    let (mut batch_count, mut pull_count) = (0, 0);
    for number in 0..5000u64 {
        let push = build_push(ShortId([0; 8]), number.to_be_bytes().to_vec());
        batch_count += count_batches(&deliver_message(&mut node, 1, push, Duration::ZERO));
    }
    for number in 0..20u64 {
        let short_ids = (0..1000).map(|offset| ShortId((number * 1000 + offset).to_be_bytes())).collect();
        for action in deliver_message(&mut node, 1, SyncMessage::Announce { short_ids }, Duration::ZERO) {
            if let SyncAction::Send { message: SyncMessage::Pull { short_ids }, .. } = action {
                pull_count += short_ids.len();
            }
        }
    }
    assert_eq!((batch_count, pull_count), (4096, 128));
    let push = build_push(ShortId([0; 8]), encode_entry(2, Urgent, 0));
    assert_eq!(count_batches(&deliver_message(&mut node, 9, push.clone(), Duration::ZERO)), 0, "node 9 is no member");
    assert_eq!(count_batches(&deliver_message(&mut node, 2, push, Duration::ZERO)), 1);
}

#[test]
fn invalid_copy_does_not_suppress_the_valid_entry() {
    let mut node = create_node();
    let encoding = encode_entry(2, Urgent, 0);
    let entry_id = summarize_entry(&encoding).unwrap().entry_id;
    let mut actions = deliver_message(&mut node, 1, build_push(entry_id.into(), vec![0xff]), Duration::ZERO);
    actions.extend(deliver_message(&mut node, 2, build_push(entry_id.into(), encoding.clone()), Duration::ZERO));
    actions.extend(deliver_message(&mut node, 1, build_push(entry_id.into(), encoding), Duration::ZERO));
    assert_eq!(count_batches(&actions), 2);
    for action in actions {
        if let SyncAction::Verify { batch_id, entries } = action {
            node.apply_batch(batch_id, entries, Duration::ZERO);
        }
    }
    assert!(node.entries.contains_key(&entry_id));
    let actions = node.synchronizer.poll_actions(&node.entries, Duration::ZERO);
    assert_eq!(actions, [SyncAction::Disconnect { peer: get_device_id(1) }]);
}

#[test]
fn mutated_messages_cause_no_panic_and_no_oversized_reply() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut node = create_node();
    let entry_ids: Vec<_> = node.entries.keys().copied().take(3).collect();
    let short_ids: Vec<_> = entry_ids.iter().map(|&id| ShortId::from(id)).collect();
    let corpus = [
        build_push(ShortId([0; 8]), encode_entry(1, Urgent, 0)),
        SyncMessage::Announce { short_ids: short_ids.clone() },
        SyncMessage::Pull { short_ids },
        SyncMessage::GetEntries { request_id: 0, entry_ids },
        SyncMessage::Submit { sequence: 1, entries: Vec::new() },
    ];
    let mut queued_messages = Vec::new();
    let mut decoded_count = 0;
    for iteration in 0..20_000 {
        let now = Duration::from_millis(100) * iteration;
        let (sender, message) = queued_messages.pop().unwrap_or_else(|| (1, corpus.choose(&mut rng).unwrap().clone()));
        let mut bytes = postcard::to_stdvec(&message).unwrap();
        for _ in 0..*[0, 0, 1, 2, bytes.len()].choose(&mut rng).unwrap() {
            let offset = rng.random_range(0..bytes.len());
            bytes[offset] = rng.random::<u8>() >> rng.random_range(0..8);
        }
        let Ok(message) = postcard::from_bytes(&bytes) else { continue };
        decoded_count += 1;
        for action in deliver_message(&mut node, sender, message, now) {
            match action {
                SyncAction::Send { peer, message } => {
                    assert!(message.is_within_limits());
                    let sender = if peer == get_device_id(1) { 1 } else { 2 };
                    queued_messages.extend([(sender, message.clone()), (sender, build_false_reply(message))]);
                }
                SyncAction::Verify { batch_id, entries } => node.apply_batch(batch_id, entries, now),
                SyncAction::Disconnect { .. } => {}
            }
        }
    }
    assert!(decoded_count > 10_000);
}
