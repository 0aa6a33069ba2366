//! The limits on state that peers create.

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
            let message = SwarmMessage::Announce { swarm_id, import_weight: 100, neighbour_count: 0 };
            network.deliver_packet(sender, 0, Packet::Message(message));
        }
        network.sent_packets.len()
    };
    assert_eq!(count_answers(1, 2000), 128);
    assert_eq!(count_answers(2, 1), 1);
}
