//! Random and mutated messages and piece headers, delivered in the middle of a transfer.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::network::{Network, Packet, UPLOAD_BYTES_PER_SECOND};

const NODE_SITES: [usize; 6] = [0, 1, 0, 0, 1, 1];
const SEEDER_COUNT: usize = 2;
const INPUT_COUNT: usize = 4000;
/// The first packets of a transfer have every kind of discovery message. Later ones are mostly updates.
const DISCOVERY_PACKET_COUNT: usize = 60;

/// Mutates the encoding of `value` or replaces it with random bytes. Returns `None` if the result does not decode.
fn mutate_encoding<T: Serialize + DeserializeOwned>(value: &T, rng: &mut StdRng) -> Option<T> {
    let mut bytes = postcard::to_stdvec(value).unwrap();
    let index = rng.random_range(0..bytes.len());
    match rng.random_range(0..7) {
        0 => bytes = (0..rng.random_range(0..100)).map(|_| rng.random::<u8>() >> rng.random_range(0..8)).collect(),
        1 => bytes.truncate(index),
        2 => bytes[index] = rng.random(),
        3 => bytes[index] ^= 1 << rng.random_range(0..8),
        4 => bytes.insert(index, rng.random()),
        5 => drop(bytes.splice(index..=index, postcard::to_stdvec(&u32::MAX).unwrap())),
        // A replay.
        _ => {}
    }
    postcard::from_bytes(&bytes).ok()
}

#[test]
fn fetches_complete_despite_random_and_mutated_packets_of_one_peer() {
    let node_count = NODE_SITES.len();
    for seed in 0..2 * node_count as u64 {
        let (mut rng, faulty_node) = (StdRng::seed_from_u64(seed), seed as usize % node_count);
        let mut network = Network::new(seed, &NODE_SITES, SEEDER_COUNT, 12 * UPLOAD_BYTES_PER_SECOND);
        (SEEDER_COUNT..node_count).for_each(|fetcher| network.start_fetch(fetcher));
        network.run_until(|network| network.sent_packets.len() >= DISCOVERY_PACKET_COUNT);
        let (mut message_count, mut header_count) = (0, 0);
        for input_index in 0..INPUT_COUNT {
            network.advance_clock(Duration::from_millis(1));
            let sample_count = if rng.random_bool(0.3) { DISCOVERY_PACKET_COUNT } else { network.sent_packets.len() };
            // An invalid piece bans its sender, whose later updates are ignored, so these come last.
            let is_valid = input_index < INPUT_COUNT * 3 / 4;
            let packet = match network.sent_packets[..sample_count].choose(&mut rng).unwrap() {
                Packet::Message(message) => {
                    mutate_encoding(message, &mut rng).map(Packet::Message).inspect(|_| message_count += 1)
                }
                Packet::Piece { header, .. } => mutate_encoding(header, &mut rng)
                    .map(|header| Packet::Piece { header, is_valid })
                    .inspect(|_| header_count += 1),
            };
            if let Some(packet) = packet {
                let receiver = (faulty_node + rng.random_range(1..node_count)) % node_count;
                network.deliver_packet(faulty_node, receiver, packet);
            }
        }
        assert!(
            message_count > 1000 && header_count > 100,
            "message_count={message_count} header_count={header_count}"
        );
        let is_finished = |network: &Network| (SEEDER_COUNT..node_count).all(|fetcher| network.is_complete(fetcher));
        assert!(!is_finished(&network), "seed={seed}: the transfer ended before the last input");
        network.run_until(is_finished);
    }
}
