//! Reads an earlier share as a base, and selects the base of a new share.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::io;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use reelswarm_crypto::{FileId, FileKey, RangeDecryptor};
use reelswarm_delta::{BaseSelector, Content, MIN_DELTA_FILE_BYTES};
use reelswarm_log::FileState;
use reelswarm_store::{PieceCopy, Source};

use crate::catalog::{CatalogFile, find_file};
use crate::copies::Copies;
use crate::replica::ReplicaHandle;
use crate::transfer::TransferContext;

/// This many shares are candidates for being recent, and this many more for a similar name.
const CANDIDATE_COUNT: usize = 4;
/// The samples of a larger candidate are too sparse to find the source, and a smaller one saves little.
const MAX_SIZE_RATIO: u64 = 8;
/// The selection ends after 1% of the source's time on a gigabit link, and on a slow disk with fewer candidates.
const SELECTION_BYTES_PER_SECOND: f64 = 12.5e9;
const MIN_SELECTION_TIMEOUT: Duration = Duration::from_secs(2);
/// Only this many blocks of a base stay in the page cache, where the others would displace the user's files.
const CACHED_BLOCK_COUNT: usize = 24;
const BLOCK_BYTES: u64 = 16 << 20;
/// A shorter read is a sample, or lies next to a longer one.
const MIN_TRACKED_READ_BYTES: usize = 64 << 10;

/// The plaintext of a local copy. It is not verified.
pub struct BaseContent {
    copy: PieceCopy,
    decryptor: RangeDecryptor,
    /// The least recently read one first.
    cached_blocks: Mutex<VecDeque<u64>>,
}

impl BaseContent {
    /// Blocks. Returns `None` unless this device has the whole file.
    pub fn open(copies: &Copies, file_id: FileId, file_key: &FileKey) -> Option<Self> {
        let is_whole = |copy: &PieceCopy| !matches!(copy, PieceCopy::Sealed(copy) if !copy.is_complete());
        Some(Self {
            copy: copies.open_whole_copy(file_id).filter(is_whole)?,
            decryptor: RangeDecryptor::new(file_key),
            cached_blocks: Mutex::default(),
        })
    }

    fn record_read(&self, block_index: u64) {
        let mut blocks = self.cached_blocks.lock();
        blocks.retain(|&other_index| other_index != block_index);
        blocks.push_back(block_index);
        let evicted_index = (blocks.len() > CACHED_BLOCK_COUNT).then(|| blocks.pop_front()).flatten();
        drop(blocks);
        evicted_index.inspect(|index| self.copy.evict_range(index * BLOCK_BYTES..(index + 1) * BLOCK_BYTES));
    }
}

impl Content for BaseContent {
    fn size_bytes(&self) -> u64 {
        self.copy.layout().size_bytes()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if buffer.len() >= MIN_TRACKED_READ_BYTES {
            self.record_read(offset / BLOCK_BYTES);
        }
        match &self.copy {
            PieceCopy::Plaintext(copy) => copy.read_unverified(offset, buffer),
            PieceCopy::Sealed(copy) => copy.read_unverified(&self.decryptor, offset, buffer),
        }
    }
}

pub struct SourceContent<'a>(pub &'a Source);

impl Content for SourceContent<'_> {
    fn size_bytes(&self) -> u64 {
        self.0.size_bytes()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer).map_err(io::Error::other)
    }
}

/// Blocks. Returns the local share that has the most in common with `source`, which is being shared as `file_id`.
pub fn select_base(
    context: &TransferContext,
    file_id: FileId,
    source: &Source,
    replaced_id: Option<FileId>,
) -> Option<(FileId, FileKey, BaseContent)> {
    let timeout = Duration::from_secs_f64(source.size_bytes() as f64 / SELECTION_BYTES_PER_SECOND);
    let deadline = Instant::now() + timeout.max(MIN_SELECTION_TIMEOUT);
    let (is_late, mut selector, mut base) = (|| Instant::now() > deadline, None, None);
    for candidate_id in list_candidates(&context.replica, file_id, replaced_id)?.into_iter().take_while(|_| !is_late())
    {
        let Ok(Some(key)) = context.catalog.unwrap_file_key(candidate_id) else { continue };
        let Some(content) = BaseContent::open(&context.copies, candidate_id, &key) else { continue };
        let selector = selector.get_or_insert_with(|| BaseSelector::new(&SourceContent(source), &is_late));
        if selector.evaluate_candidate(&content, &is_late) {
            base = Some((candidate_id, key, content));
        }
    }
    base
}

/// `replaced_id` comes first, and then the most recent one.
fn list_candidates(replica: &ReplicaHandle, file_id: FileId, replaced_id: Option<FileId>) -> Option<Vec<FileId>> {
    let (name, mut files) = replica.read_replica(|replica| {
        let share = find_file(replica, file_id).filter(|file| file.size_bytes >= MIN_DELTA_FILE_BYTES)?;
        let (name, size_bytes, project_id) = (share.name, share.size_bytes, share.project_id);
        let sizes = size_bytes / MAX_SIZE_RATIO..=size_bytes * MAX_SIZE_RATIO;
        let copies = replica.list_local_copies().into_iter();
        let copies = copies.filter(|copy| (copy.is_complete || copy.has_output) && sizes.contains(&copy.size_bytes));
        let files = copies.filter_map(|copy| find_file(replica, copy.file_id));
        // Every peer learns the ID of the base, and the readers which ranges it has in common with the share.
        Some((name, Vec::from_iter(files.filter(|file| file.project_id.is_none() || file.project_id == project_id))))
    })?;
    files.retain(|file| file.state == FileState::Live);
    let get_rank = |file: &CatalogFile| {
        Reverse((Some(file.file_id) == replaced_id, file.shared_at_unix_seconds, file.file_id.share_number().counter))
    };
    files.sort_by_key(get_rank);
    files.get_mut(CANDIDATE_COUNT..).unwrap_or_default().sort_by_cached_key(|file| {
        Reverse(file.name.bytes().zip(name.bytes()).take_while(|(left, right)| left == right).count())
    });
    files.truncate(2 * CANDIDATE_COUNT);
    files.sort_by_key(get_rank);
    Some(files.into_iter().map(|file| file.file_id).collect())
}
