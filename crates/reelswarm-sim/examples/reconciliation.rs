//! Compares the costs of making two entry sets equal: the production synchronizer, `negentropy`, and sending all IDs or
//! all entries. Prints a Markdown table. Signature checks, TLS and packet headers are excluded.
//!
//! ```text
//! cargo run --release -p reelswarm-sim --example reconciliation
//! ```

use std::collections::HashSet;
use std::hint::black_box;
use std::time::Duration;

use anyhow::{Result, ensure};
use cpu_time::ThreadTime;
use negentropy::{Id, Negentropy, NegentropyStorageVector};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use reelswarm_crypto::DeviceId;
use reelswarm_log::{EntryId, compute_entry_id};
use reelswarm_proto::sync::{
    EntryClass, EntryOrigin, EntryReader, EntrySummary, SyncAction, SyncMessage, Synchronizer,
};

/// About the count and the mean size of the reference index's entries.
const ENTRY_COUNT: usize = 90_000;
const ENTRY_BYTES: usize = 500;
const ID_BYTES: usize = 32;
const ONE_WAY_DELAY: Duration = Duration::from_millis(5);
const DEVICES: [DeviceId; 2] = [DeviceId::from_bytes([0; 32]), DeviceId::from_bytes([1; 32])];

/// Both sides together. Building the index of a set is excluded, since a daemon maintains it.
struct Cost {
    /// All bytes but the missing entries.
    overhead_bytes: usize,
    round_trip_count: usize,
    cpu_time: Duration,
}

/// Every entry is its ID followed by padding.
struct PaddedEntries;

impl EntryReader for PaddedEntries {
    fn read_entry(&self, entry_id: EntryId) -> Option<Vec<u8>> {
        Some([&entry_id.as_bytes()[..], &[0; ENTRY_BYTES - ID_BYTES]].concat())
    }
}

fn main() -> Result<()> {
    let mut rng = StdRng::seed_from_u64(0);
    let server_ids: Vec<_> = (0..ENTRY_COUNT).map(|_| EntryId::from_bytes(rng.random())).collect();
    println!("| Missing entries | Method | Overhead, kB | Round trips | CPU, ms |\n|---|---|---|---|---|");
    for missing_count in [0, 1, 100, 1_000, ENTRY_COUNT / 2, ENTRY_COUNT] {
        let client_ids = &server_ids[..ENTRY_COUNT - missing_count];
        for (method, cost) in [
            ("Merkle trie", run_synchronizers(client_ids, &server_ids)?),
            ("negentropy, ID order", run_negentropy(client_ids, &server_ids, false)?),
            ("negentropy, time order", run_negentropy(client_ids, &server_ids, true)?),
            ("All IDs", send_all_ids(client_ids, &server_ids)),
            ("All entries", send_all_entries(client_ids, &server_ids)?),
        ] {
            let (overhead_kb, cpu_ms) = (cost.overhead_bytes as f64 / 1e3, cost.cpu_time.as_secs_f64() * 1e3);
            println!("| {missing_count} | {method} | {overhead_kb:.1} | {} | {cpu_ms:.2} |", cost.round_trip_count);
        }
    }
    Ok(())
}

fn summarize_entry(entry_id: EntryId) -> EntrySummary {
    // Distinct authors keep the rate limit of one author out of the comparison.
    let author = DeviceId::from_bytes([entry_id.as_bytes()[0]; 32]);
    EntrySummary { entry_id, author, class: EntryClass::Background, size_bytes: ENTRY_BYTES }
}

/// Includes the probes, and the session in which the server finds that the client has nothing new.
fn run_synchronizers(client_ids: &[EntryId], server_ids: &[EntryId]) -> Result<Cost> {
    let mut nodes = [(0, client_ids), (1, server_ids)].map(|(index, entry_ids)| {
        let mut node = Synchronizer::new(DEVICES[index], StdRng::seed_from_u64(index as u64), Duration::ZERO);
        DEVICES.iter().for_each(|&device| node.set_device(device, Some("site")));
        entry_ids.iter().for_each(|&entry_id| node.insert_entry(summarize_entry(entry_id), EntryOrigin::Disk));
        node.get_root();
        node
    });
    let (start, mut now) = (ThreadTime::now(), Duration::ZERO);
    let (mut size_bytes, mut last_request_time) = (0, Duration::ZERO);
    loop {
        let outboxes = nodes.each_mut().map(|node| poll_messages(node, now));
        if outboxes.iter().all(Vec::is_empty) && nodes[0].get_root() == nodes[1].get_root() {
            break;
        }
        if outboxes[0].iter().any(|message| matches!(message, SyncMessage::GetEntries { .. })) {
            last_request_time = now;
        }
        now += ONE_WAY_DELAY;
        for (sender, messages) in outboxes.into_iter().enumerate() {
            for message in messages {
                let bytes = postcard::to_stdvec(&message)?;
                size_bytes += bytes.len();
                nodes[1 - sender].handle_message(DEVICES[sender], postcard::from_bytes(&bytes)?, &PaddedEntries, now);
            }
        }
    }
    Ok(Cost {
        overhead_bytes: size_bytes - (server_ids.len() - client_ids.len()) * ENTRY_BYTES,
        round_trip_count: 1 + last_request_time.div_duration_f64(2 * ONE_WAY_DELAY).round() as usize,
        cpu_time: start.elapsed(),
    })
}

/// Inserts the received entries at once, and returns the messages to send.
fn poll_messages(node: &mut Synchronizer, now: Duration) -> Vec<SyncMessage> {
    let mut messages = Vec::new();
    loop {
        let actions = node.poll_actions(&PaddedEntries, now);
        if actions.is_empty() {
            return messages;
        }
        for action in actions {
            match action {
                SyncAction::Send { message, .. } => messages.push(message),
                SyncAction::Verify { batch_id, entries } => {
                    let entry_ids = entries.iter().filter_map(|entry| entry.first_chunk().copied());
                    let entry_ids: Vec<_> = entry_ids.map(EntryId::from_bytes).collect();
                    for &entry_id in &entry_ids {
                        node.insert_entry(summarize_entry(entry_id), EntryOrigin::Batch(batch_id));
                    }
                    node.finish_batch(batch_id, &entry_ids, 0, now);
                }
                SyncAction::Disconnect { peer } => panic!("peer {peer} was disconnected on a lossless link"),
            }
        }
    }
}

/// With `is_time_ordered`, the missing entries are the newest: the best case, which needs trustworthy timestamps.
fn run_negentropy(client_ids: &[EntryId], server_ids: &[EntryId], is_time_ordered: bool) -> Result<Cost> {
    let build_side = |entry_ids: &[EntryId]| {
        let mut storage = NegentropyStorageVector::new();
        for (index, entry_id) in (0..).zip(entry_ids) {
            storage.insert(if is_time_ordered { index } else { 0 }, Id::from_byte_array(*entry_id.as_bytes()))?;
        }
        storage.seal()?;
        Negentropy::owned(storage, 0)
    };
    let (mut client, mut server) = (build_side(client_ids)?, build_side(server_ids)?);
    let (start, mut missing_ids) = (ThreadTime::now(), Vec::new());
    let (mut overhead_bytes, mut round_trip_count) = (0, 0);
    let mut next_query = Some(client.initiate()?);
    while let Some(query) = next_query {
        let reply = server.reconcile(&query)?;
        overhead_bytes += query.len() + reply.len();
        round_trip_count += 1;
        next_query = client.reconcile_with_ids(&reply, &mut Vec::new(), &mut missing_ids)?;
    }
    ensure!(client_ids.len() + missing_ids.len() == server_ids.len(), "negentropy found another difference");
    // One unbounded request then fetches the missing entries.
    for id in &missing_ids {
        black_box(PaddedEntries.read_entry(EntryId::from_bytes(**id)));
    }
    Ok(Cost {
        overhead_bytes: overhead_bytes + missing_ids.len() * ID_BYTES,
        round_trip_count: round_trip_count + usize::from(!missing_ids.is_empty()),
        cpu_time: start.elapsed(),
    })
}

/// The client sends its IDs, and the server replies with the other entries.
fn send_all_ids(client_ids: &[EntryId], server_ids: &[EntryId]) -> Cost {
    let start = ThreadTime::now();
    let received_ids: HashSet<_> = client_ids.iter().collect();
    for entry_id in server_ids.iter().filter(|entry_id| !received_ids.contains(entry_id)) {
        black_box(PaddedEntries.read_entry(*entry_id));
    }
    Cost { overhead_bytes: client_ids.len() * ID_BYTES, round_trip_count: 1, cpu_time: start.elapsed() }
}

/// The client hashes every entry of the server and looks it up.
fn send_all_entries(client_ids: &[EntryId], server_ids: &[EntryId]) -> Result<Cost> {
    let stored_ids: HashSet<_> = client_ids.iter().collect();
    let start = ThreadTime::now();
    for entry in server_ids.iter().filter_map(|entry_id| PaddedEntries.read_entry(*entry_id)) {
        black_box(stored_ids.contains(&compute_entry_id(&entry)?));
    }
    Ok(Cost { overhead_bytes: client_ids.len() * ENTRY_BYTES, round_trip_count: 1, cpu_time: start.elapsed() })
}
