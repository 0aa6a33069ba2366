//! The chunks in evenly spaced samples of a file. They select the base, and locate the moved parts of it, without a
//! pass over either file and without a stored index.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::chunks::{is_padding, iterate_chunks};
use crate::content::Content;
use crate::matcher::SEGMENT_BYTES;

/// A smaller file arrives about as fast as a base is found.
pub const MIN_DELTA_FILE_BYTES: u64 = 1 << 20;

/// Holds about four chunks whose boundaries do not depend on the start of the sample.
const SAMPLE_BYTES: u64 = 8 << 10;
const MIN_SAMPLE_INTERVAL_BYTES: u64 = 64 << 10;
/// The samples of a base: two in each segment up to 256 GiB, in at most 32 MiB of memory.
const MAX_BASE_SAMPLE_COUNT: u64 = 1 << 16;
/// The samples of each candidate, and the least number of a large base.
const CANDIDATE_SAMPLE_COUNT: u64 = 2048;
const SOURCE_SAMPLE_COUNT: u64 = 128;
/// The source is sampled so densely that a candidate with the same content has this score, up to a source of 64 GiB.
const FULL_SCORE: u64 = 32;
const MAX_SOURCE_SAMPLE_BYTES: u64 = 8 << 20;
/// About a tenth in common.
const MIN_SCORE: usize = 3;
/// A later candidate replaces the selected one only with this many times its score, since scores are random.
const REPLACEMENT_FACTOR: f64 = 1.5;
/// Concurrent reads. They also hide the latency of a network volume.
const THREAD_COUNT: usize = 8;
/// The offset of a chunk that occurs more than once.
const AMBIGUOUS_OFFSET: u64 = u64::MAX;

/// Maps the hash of each sampled chunk to its offset.
pub struct SampleIndex(HashMap<u64, u64>);

impl SampleIndex {
    /// If `should_stop` returns true early, the samples are fewer but still evenly spaced.
    pub fn sample_base(base: &dyn Content, should_stop: &(dyn Fn() -> bool + Sync)) -> Self {
        let count = (2 * base.size_bytes() / SEGMENT_BYTES as u64).clamp(CANDIDATE_SAMPLE_COUNT, MAX_BASE_SAMPLE_COUNT);
        Self::read_samples(base, limit_sample_count(base, count), SAMPLE_BYTES, should_stop)
    }

    /// `sample_count` is a power of two. An unreadable sample is left out.
    fn read_samples(
        content: &dyn Content,
        sample_count: u64,
        sample_bytes: u64,
        should_stop: &(dyn Fn() -> bool + Sync),
    ) -> Self {
        let (interval_bytes, next_number) = (content.size_bytes() / sample_count, AtomicU64::new(0));
        let read_chunks = || {
            let (mut buffer, mut chunks) = (vec![0; sample_bytes.min(interval_bytes) as usize], Vec::new());
            let numbers = std::iter::repeat_with(|| next_number.fetch_add(1, Ordering::Relaxed));
            for number in numbers.take_while(|&number| number < sample_count && !should_stop()) {
                let index = number.reverse_bits().unbounded_shr(u64::BITS - sample_count.ilog2());
                // Without the jitter, the samples of two files of similar sizes would overlap always or never.
                let jitter = xxhash_rust::xxh3::xxh3_64_with_seed(&index.to_le_bytes(), sample_bytes);
                let offset = index * interval_bytes + jitter % (interval_bytes - buffer.len() as u64 + 1);
                if content.read_at(offset, &mut buffer).is_ok() {
                    let located_chunks = iterate_chunks(&buffer).filter(|(range, _)| !is_padding(range));
                    chunks.extend(located_chunks.map(|(range, hash)| (hash, offset + range.start as u64)));
                }
            }
            chunks
        };
        let mut offsets = HashMap::new();
        std::thread::scope(|scope| {
            // At the system's limit of threads, fewer of them read the same samples.
            let spawn_thread = |_| std::thread::Builder::new().spawn_scoped(scope, read_chunks).ok();
            let threads = Vec::from_iter((1..THREAD_COUNT).map_while(spawn_thread));
            let other_chunks = threads.into_iter().flat_map(|thread| thread.join().expect("sampling does not panic"));
            for (hash, offset) in read_chunks().into_iter().chain(other_chunks) {
                offsets.entry(hash).and_modify(|offset| *offset = AMBIGUOUS_OFFSET).or_insert(offset);
            }
        });
        Self(offsets)
    }

    pub(crate) fn find_chunk(&self, hash: u64) -> Option<u64> {
        self.0.get(&hash).copied().filter(|&offset| offset != AMBIGUOUS_OFFSET)
    }
}

fn limit_sample_count(content: &dyn Content, count: u64) -> u64 {
    count.min(content.size_bytes() / MIN_SAMPLE_INTERVAL_BYTES / 2).next_power_of_two()
}

/// Estimates how much each candidate has in common with a source, and keeps the best.
pub struct BaseSelector {
    source_samples: SampleIndex,
    best_score: usize,
}

impl BaseSelector {
    pub fn new(source: &dyn Content, should_stop: &(dyn Fn() -> bool + Sync)) -> Self {
        let [candidate_count, count] =
            [CANDIDATE_SAMPLE_COUNT, SOURCE_SAMPLE_COUNT].map(|count| limit_sample_count(source, count));
        let sample_bytes = (source.size_bytes() * FULL_SCORE / candidate_count / count).min(MAX_SOURCE_SAMPLE_BYTES);
        Self { source_samples: SampleIndex::read_samples(source, count, sample_bytes, should_stop), best_score: 0 }
    }

    /// Returns whether `candidate` is the best base so far. Pass the most recent candidate first.
    pub fn evaluate_candidate(&mut self, candidate: &dyn Content, should_stop: &(dyn Fn() -> bool + Sync)) -> bool {
        let count = limit_sample_count(candidate, CANDIDATE_SAMPLE_COUNT);
        let samples = SampleIndex::read_samples(candidate, count, SAMPLE_BYTES, should_stop);
        let common_hashes = samples.0.keys().filter(|&&hash| self.source_samples.0.contains_key(&hash));
        let offsets = common_hashes.filter_map(|&hash| samples.find_chunk(hash));
        let score =
            std::collections::BTreeSet::from_iter(offsets.map(|offset| offset / (candidate.size_bytes() / count)))
                .len();
        let is_best = score >= MIN_SCORE && score as f64 > REPLACEMENT_FACTOR * self.best_score as f64;
        if is_best {
            self.best_score = score;
        }
        is_best
    }
}
