//! Random and mutated messages and records.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use reelswarm_proto::durability::{Claim, DurabilityMessage, HolderStatus, Nonce, PinId, Receipt, ReceiptScope};
use reelswarm_proto::replica::{Command, ControlMessage, Event, Replica, ReplicaError};

use crate::cluster::{Cluster, FILE_BYTES, STEP};

fn mutate_bytes(mut bytes: Vec<u8>, rng: &mut StdRng) -> Vec<u8> {
    let index = rng.random_range(0..bytes.len());
    match rng.random_range(0..5) {
        0 => bytes.truncate(index),
        1 => bytes[index..].fill_with(|| rng.random()),
        // The varint encoding of `u64::MAX`.
        2 => _ = bytes.splice(index..=index, [0xff; 9].into_iter().chain([1])),
        _ => bytes[index] = rng.random(),
    }
    bytes
}

#[test]
fn mutated_messages_of_one_member_do_not_disturb_the_others() {
    let mut cluster = Cluster::new("abcd", 1);
    cluster.nodes[3].partition = 1;
    let (file_id, _) = cluster.save_file(0);
    let (durability, sync): (Vec<_>, Vec<_>) = cluster
        .sent_messages
        .drain(..)
        .map(|(_, message)| message)
        .partition(|message| matches!(message, ControlMessage::Durability(_)));
    for message_index in 0..20_000 {
        let corpus = if message_index % 4 == 0 { &sync } else { &durability };
        let bytes = mutate_bytes(corpus.choose(&mut cluster.rng).unwrap().to_bytes(), &mut cluster.rng);
        cluster.send_event(message_index % 3, Event::Message { peer: cluster.get_device_id(3), bytes });
        if message_index % 20 == 0 {
            cluster.run_step();
        }
    }
    assert!(cluster.list_pinners(file_id).len() >= 2);
    assert_eq!(cluster.get_replica(1).log().count_files(), 1);
    cluster.save_file(1);
}

#[test]
fn mutated_records_are_rejected_or_loaded_without_a_panic() {
    let mut cluster = Cluster::new("abc", 2);
    let [_, retracted_id] = [(); 2].map(|()| cluster.save_file(0).0);
    cluster.run_command(0, Command::Retract(retracted_id)).unwrap();
    cluster.wait_until_converged();
    let (node, rng) = (&cluster.nodes[0], &mut cluster.rng);
    let mut rejection_count = 0;
    for _ in 0..1000 {
        let mut stored = node.disk.load_state(cluster.group_id);
        let index = rng.random_range(0..stored.local_records.len());
        let (key, value) = &mut stored.local_records[index];
        let bytes = if rng.random_bool(0.2) { key } else { value };
        *bytes = mutate_bytes(bytes.clone(), rng);
        match Replica::new(node.identity.clone(), node.settings.clone(), stored, StdRng::from_rng(rng), cluster.now) {
            Ok(mut replica) => {
                replica.handle_tick(cluster.now * 2);
                assert!(replica.list_recoverable_files().len() <= 1);
            }
            Err(ReplicaError::InvalidRecord(_)) => rejection_count += 1,
            Err(error) => panic!("unexpected error: {error}"),
        }
    }
    assert!((100..900).contains(&rejection_count), "rejection_count={rejection_count}");
}

/// Answers the latest request of node 0 as `sender`, twice, because a pin counts only under two successive nonces.
pub fn inject_receipts(cluster: &mut Cluster, sender: usize, sign_receipt: impl Fn(&Cluster, ReceiptScope) -> Receipt) {
    for _ in 0..2 {
        let request = cluster.sent_messages.iter().rev().find_map(|message| match message {
            (0, ControlMessage::Durability(DurabilityMessage::Request { file_id, nonce, .. })) => {
                Some((*file_id, *nonce))
            }
            _ => None,
        });
        let (file_id, nonce) = request.unwrap();
        let scope = ReceiptScope { group_id: cluster.group_id, requester: cluster.get_device_id(0), file_id, nonce };
        let receipt = Some(sign_receipt(cluster, scope));
        let reply = DurabilityMessage::Reply {
            file_id,
            nonce,
            status: HolderStatus::Pinned,
            receipt,
            report: Default::default(),
        };
        let bytes = ControlMessage::Durability(reply).to_bytes();
        cluster.send_event(0, Event::Message { peer: cluster.get_device_id(sender), bytes });
        cluster.advance_clock(STEP * 10);
    }
}

#[test]
fn pin_is_released_only_for_a_takeover_receipt_with_the_right_signer_and_scope() {
    // With one of three holders stopped, the other holder and a successor are no surplus.
    let mut cluster = Cluster::new("aabc", 3);
    let file_id = cluster.save_three_copies(0, FILE_BYTES);
    cluster.wait_until_converged();
    assert_eq!(cluster.list_pinners(file_id), [0, 2, 3]);
    cluster.stop_node(3);
    cluster.nodes[1].fetch_bytes_per_second = 0;
    cluster.run_command(0, Command::Unseed(file_id)).unwrap();
    cluster.wait_until(|cluster| cluster.nodes[1].started_fetch_count == 1);
    // From here on, this test answers for the successor.
    cluster.nodes[1].partition = 1;
    let claim = Claim { has_key: true, pin_id: Some(PinId([1; 8])), is_takeover: true };
    for (signer, requester, wrong_nonce, claim, is_valid) in [
        (2, 0, None, claim, false),
        (1, 0, Some(Nonce([0; 16])), claim, false),
        (1, 2, None, claim, false),
        (1, 0, None, Claim { pin_id: None, ..claim }, false),
        (1, 0, None, Claim { is_takeover: false, ..claim }, false),
        (1, 0, None, claim, true),
    ] {
        let requester_id = cluster.get_device_id(requester);
        inject_receipts(&mut cluster, 1, |cluster, scope| {
            let scope = ReceiptScope { requester: requester_id, nonce: wrong_nonce.unwrap_or(scope.nonce), ..scope };
            Receipt::sign(&cluster.nodes[signer].identity.signing_key, scope, claim)
        });
        let case = (signer, requester, wrong_nonce, claim);
        assert_eq!(cluster.list_pinners(file_id).contains(&0), !is_valid, "{case:?}");
    }
}
