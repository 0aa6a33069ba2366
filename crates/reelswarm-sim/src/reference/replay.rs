//! Measures what a joiner would pay without compaction: it verifies and folds every entry of the history.

use std::sync::mpsc::{Receiver, sync_channel};

use anyhow::{Context, Result, ensure};
use cpu_time::ThreadTime;
use reelswarm_log::{Log, VerifiedEntry, verify_entries};
use serde::Serialize;

use super::{ReferenceConfig, generate_reference_index};

const BATCH_LENGTH: usize = 512;
/// The generator blocks while this many batches wait.
const MAX_QUEUED_BATCH_COUNT: usize = 16;

#[derive(Default, Serialize)]
pub struct ReplayReport {
    entry_count: usize,
    size_bytes: usize,
    /// Excludes the generator, which runs on another thread.
    replay_cpu_s: f64,
}

pub fn replay_history(config: &ReferenceConfig) -> Result<ReplayReport> {
    config.validate_counts()?;
    let (sender, receiver) = sync_channel(MAX_QUEUED_BATCH_COUNT);
    let replay = std::thread::spawn(|| replay_batches(receiver));
    let mut batch = Vec::new();
    // A send fails only after the replay has failed, and `join` returns that error.
    let index = generate_reference_index(config, |entry| {
        batch.push(entry.clone());
        if batch.len() == BATCH_LENGTH {
            let _ = sender.send(std::mem::take(&mut batch));
        }
    });
    let _ = sender.send(batch);
    drop(sender);
    let (log, report) = replay.join().expect("the replay does not panic")?;
    ensure!(log.compute_index_digest() == index.log.compute_index_digest(), "the replayed index differs");
    Ok(report)
}

fn replay_batches(receiver: Receiver<Vec<VerifiedEntry>>) -> Result<(Log, ReplayReport)> {
    let (start, mut report) = (ThreadTime::now(), ReplayReport::default());
    let mut batches = receiver.into_iter().peekable();
    let genesis = batches.peek().and_then(|batch| batch.first()).context("the history is empty")?;
    let mut log = Log::new(genesis.group_id());
    for batch in batches {
        let encodings: Vec<_> = batch.iter().map(VerifiedEntry::as_bytes).collect();
        report.entry_count += encodings.len();
        report.size_bytes += encodings.iter().map(|encoding| encoding.len()).sum::<usize>();
        for entry in verify_entries(&encodings, log.group_id(), &mut rand::rng()) {
            log.insert(entry?);
        }
    }
    report.replay_cpu_s = start.elapsed().as_secs_f64();
    Ok((log, report))
}
