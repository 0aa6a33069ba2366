//! Measures what a joiner would pay without compaction: it verifies and folds every entry of the history.
//!
//! One thread generates the history, one thread for each batch signs and verifies it, and one folds the batches in order.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result, ensure};
use cpu_time::ThreadTime;
use reelswarm_log::{EntryError, Log, VerifiedEntry, verify_entries};
use serde::Serialize;

use super::{HistoryEntry, ReferenceConfig, generate_reference_index};

const BATCH_LENGTH: usize = 2048;
const SIGNATURE_BATCH_LENGTH: usize = 512;
/// The generator blocks while this many batches are not folded yet.
const MAX_QUEUED_BATCH_COUNT: usize = 16;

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
    let (sender, receiver) = sync_channel(MAX_QUEUED_BATCH_COUNT);
    let fold = thread::spawn(|| fold_batches(receiver));
    // This thread frees the batches. Workers that freed them would contend with it for the lock of its heap.
    let mut recent_batches = VecDeque::new();
    let mut submit_batch = |batch: Vec<HistoryEntry>| {
        let batch = Arc::new(batch);
        recent_batches.truncate(MAX_QUEUED_BATCH_COUNT + 1);
        recent_batches.push_front(batch.clone());
        // A send fails only after the fold has failed, and `join` returns that error.
        let _ = sender.send(thread::spawn(move || sign_and_verify_batch(&batch)));
    };
    let mut batch = Vec::new();
    let index = generate_reference_index(config, |entry| {
        if batch.len() == BATCH_LENGTH {
            submit_batch(std::mem::take(&mut batch));
        }
        batch.push(entry);
    });
    submit_batch(batch);
    drop(sender);
    let (log, report) = fold.join().expect("the fold does not panic")?;
    ensure!(log.compute_index_digest() == index.log.compute_index_digest(), "the replayed index differs");
    Ok(report)
}

/// `batch` must not be empty.
fn sign_and_verify_batch(batch: &[HistoryEntry]) -> VerifiedBatch {
    let signed_entries: Vec<_> = batch.iter().map(HistoryEntry::to_signed).collect();
    let encodings: Vec<_> = signed_entries.iter().map(VerifiedEntry::as_bytes).collect();
    let start = ThreadTime::now();
    let verify_chunk = |chunk| verify_entries(chunk, signed_entries[0].group_id(), &mut rand::rng());
    let entries = encodings.chunks(SIGNATURE_BATCH_LENGTH).flat_map(verify_chunk).collect();
    VerifiedBatch { entries, verify_cpu_s: start.elapsed().as_secs_f64() }
}

fn fold_batches(receiver: Receiver<JoinHandle<VerifiedBatch>>) -> Result<(Log, ReplayReport)> {
    let (start, mut report, mut log) = (ThreadTime::now(), ReplayReport::default(), None);
    for worker in receiver {
        let batch = worker.join().expect("a worker does not panic");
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
