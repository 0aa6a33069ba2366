//! Measures what a joiner would pay without compaction: it verifies and folds every entry of the history.
//!
//! One thread generates the history, workers sign and verify its batches in turn, and one thread folds them in order.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;

use anyhow::{Context, Result, ensure};
use cpu_time::ThreadTime;
use reelswarm_log::{EntryError, Log, VerifiedEntry, verify_entries};
use serde::Serialize;

use super::{HistoryEntry, ReferenceConfig, generate_reference_index};

const BATCH_LENGTH: usize = 512;
/// Enough to outpace the generator and the fold.
const WORKER_COUNT: usize = 12;
/// Batches before and after each worker. A full queue blocks its sender.
const QUEUE_LENGTH: usize = 4;

/// The CPU times exclude generating and signing.
#[derive(Default, Serialize)]
pub struct ReplayReport {
    pub entry_count: usize,
    pub size_bytes: usize,
    pub verify_cpu_s: f64,
    pub fold_cpu_s: f64,
}

struct VerifiedBatch {
    entries: Vec<Result<VerifiedEntry, EntryError>>,
    verify_cpu_s: f64,
}

pub fn replay_history(config: &ReferenceConfig) -> Result<ReplayReport> {
    config.validate_counts()?;
    let (senders, receivers): (Vec<_>, Vec<_>) = (0..WORKER_COUNT).map(|_| spawn_worker()).unzip();
    let fold = thread::spawn(move || fold_batches(receivers.iter().cycle().map_while(|receiver| receiver.recv().ok())));
    // This thread frees the batches. Workers that freed them would contend with it for the lock of its heap.
    let mut recent_batches = VecDeque::new();
    let mut batch_count = 0;
    let mut submit_batch = |batch: Vec<HistoryEntry>| {
        let batch = Arc::new(batch);
        recent_batches.truncate((QUEUE_LENGTH + 2) * WORKER_COUNT);
        recent_batches.push_front(batch.clone());
        // A send fails only after the fold has failed, and `join` returns that error.
        let _ = senders[batch_count % WORKER_COUNT].send(batch);
        batch_count += 1;
    };
    let mut batch = Vec::new();
    let index = generate_reference_index(config, |entry| {
        if batch.len() == BATCH_LENGTH {
            submit_batch(std::mem::replace(&mut batch, Vec::with_capacity(BATCH_LENGTH)));
        }
        batch.push(entry);
    });
    submit_batch(batch);
    drop(senders);
    let (log, report) = fold.join().expect("the fold does not panic")?;
    ensure!(log.compute_index_digest() == index.log.compute_index_digest(), "the replayed index differs");
    Ok(report)
}

fn spawn_worker() -> (SyncSender<Arc<Vec<HistoryEntry>>>, Receiver<VerifiedBatch>) {
    let (input_sender, inputs) = sync_channel::<Arc<Vec<_>>>(QUEUE_LENGTH);
    let (output_sender, outputs) = sync_channel(QUEUE_LENGTH);
    thread::spawn(move || inputs.iter().try_for_each(|batch| output_sender.send(sign_and_verify_batch(&batch))));
    (input_sender, outputs)
}

/// `batch` must not be empty.
fn sign_and_verify_batch(batch: &[HistoryEntry]) -> VerifiedBatch {
    let signed_entries: Vec<_> = batch.iter().map(HistoryEntry::to_signed).collect();
    let encodings: Vec<_> = signed_entries.iter().map(VerifiedEntry::as_bytes).collect();
    let start = ThreadTime::now();
    let entries = verify_entries(&encodings, signed_entries[0].group_id(), &mut rand::rng());
    VerifiedBatch { entries, verify_cpu_s: start.elapsed().as_secs_f64() }
}

fn fold_batches(batches: impl Iterator<Item = VerifiedBatch>) -> Result<(Log, ReplayReport)> {
    let (start, mut report, mut log) = (ThreadTime::now(), ReplayReport::default(), None);
    for batch in batches {
        report.verify_cpu_s += batch.verify_cpu_s;
        for entry in batch.entries {
            let entry = entry?;
            report.entry_count += 1;
            report.size_bytes += entry.as_bytes().len();
            log.get_or_insert_with(|| Log::new(entry.group_id())).insert(entry);
        }
    }
    report.fold_cpu_s = start.elapsed().as_secs_f64();
    Ok((log.context("the history is empty")?, report))
}
