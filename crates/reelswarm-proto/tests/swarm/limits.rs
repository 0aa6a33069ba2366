//! The limits on state that peers create, and on dials.

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use reelswarm_crypto::{DeviceId, FileKey, ShareNumber};
use reelswarm_proto::swarm::SwarmMessage;

use crate::network::{Network, Packet};

#[test]
fn one_peer_cannot_take_every_coordinator_slot() {
    let (mut network, mut rng) = (Network::new(1, &[0; 3], 1, 1), StdRng::seed_from_u64(1));
    let mut count_answers = |sender, announce_count| {
        network.sent_packets.clear();
        for counter in 0..announce_count {
            let share_number = ShareNumber { device: DeviceId::from_bytes([0; 32]), run_id: 0, counter };
            let swarm_id = FileKey::generate(&mut rng).compute_file_id(share_number).into();
            let message =
                SwarmMessage::Announce { swarm_id, import_weight: 100, neighbour_count: 0, report: Default::default() };
            network.deliver_packet(sender, 0, Packet::Message(message));
        }
        network.sent_packets.len()
    };
    assert_eq!(count_answers(1, 2000), 128);
    assert_eq!(count_answers(2, 1), 1);
}

#[test]
fn fetcher_dials_few_of_many_holders_in_the_time_of_one_distant_dial() {
    let mut network = Network::new(1, &[&[0; 200][..], &[1]].concat(), 200, 1);
    network.nodes[..200].iter_mut().for_each(|node| node.is_frozen = true);
    network.start_fetch(200);
    network.advance_clock(Duration::from_secs(1));
    let is_open = |packet: &&Packet| matches!(packet, Packet::Message(SwarmMessage::Open { .. }));
    assert_eq!(network.lost_packets.iter().filter(is_open).count(), 4 + 16 + 32);
}
