//! The blocks that were read most recently: a fixed number in memory, and the others encrypted in a file without a name.
//!
//! Each block on disk has a random key of its own, which exists only in memory. Forgetting a block therefore erases it,
//! as does the end of the process, and a damaged or reused slot fails its authentication and counts as absent.
//!
//! Its callers read and write blocks on their own threads. A handover to another costs more than the cached I/O.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use reelswarm_crypto::{FileKey, PieceCipher, PieceSealer, TAG_BYTES};

use crate::tree::NodeId;

/// The size of Linux's read requests. A larger block would be decrypted more than once.
pub const BLOCK_BYTES: u64 = 128 << 10;
/// 32 MiB, with which reads work on a full disk too.
const MEMORY_BLOCK_COUNT: usize = 256;

/// A share, and the index of a block in it.
pub type BlockKey = (NodeId, u64);

#[derive(Clone)]
enum Content {
    Memory(Bytes),
    Disk(Arc<DiskBlock>),
}

struct DiskBlock {
    slot_index: u64,
    length: usize,
    key: FileKey,
    tag: [u8; TAG_BYTES],
}

#[derive(Default)]
struct Index {
    /// Each with the number of its last use.
    blocks: BTreeMap<BlockKey, (u64, Content)>,
    keys_by_use: BTreeMap<u64, BlockKey>,
    use_count: u64,
    memory_count: usize,
    /// The slots of the file that have been allocated. It never exceeds `slot_limit`.
    slot_count: u64,
    slot_limit: u64,
    free_slots: Vec<u64>,
}

impl Index {
    fn add_block(&mut self, key: BlockKey, content: Content) {
        self.remove_block(key);
        self.use_count += 1;
        self.memory_count += usize::from(matches!(content, Content::Memory(_)));
        self.blocks.insert(key, (self.use_count, content));
        self.keys_by_use.insert(self.use_count, key);
    }

    fn use_block(&mut self, key: BlockKey) -> Option<Content> {
        let (use_number, content) = self.blocks.get_mut(&key)?;
        self.use_count += 1;
        self.keys_by_use.remove(&std::mem::replace(use_number, self.use_count));
        self.keys_by_use.insert(self.use_count, key);
        Some(content.clone())
    }

    fn remove_block(&mut self, key: BlockKey) {
        let Some((use_number, content)) = self.blocks.remove(&key) else { return };
        self.keys_by_use.remove(&use_number);
        match content {
            Content::Memory(_) => self.memory_count -= 1,
            Content::Disk(block) => self.free_slots.push(block.slot_index),
        }
    }

    /// Evicts a block if necessary. Returns `None` if there is room in memory.
    fn allocate_slot(&mut self) -> Option<u64> {
        while self.memory_count == MEMORY_BLOCK_COUNT {
            if let Some(slot_index) = self.free_slots.pop() {
                return Some(slot_index);
            }
            if self.slot_count < self.slot_limit {
                self.slot_count += 1;
                return Some(self.slot_count - 1);
            }
            let (_, &oldest_key) = self.keys_by_use.first_key_value().expect("the memory is full of blocks");
            self.remove_block(oldest_key);
        }
        None
    }

    fn set_slot_limit(&mut self, slot_limit: u64) {
        self.slot_limit = slot_limit;
        if self.slot_count > slot_limit {
            let is_excess =
                |content: &Content| matches!(content, Content::Disk(block) if block.slot_index >= slot_limit);
            let blocks = self.blocks.iter().filter(|(_, (_, content))| is_excess(content));
            Vec::from_iter(blocks.map(|(key, _)| *key)).into_iter().for_each(|key| self.remove_block(key));
            self.free_slots.retain(|slot_index| *slot_index < slot_limit);
            self.slot_count = slot_limit;
        }
    }
}

pub struct BlockCache {
    file: File,
    max_bytes: u64,
    index: Mutex<Index>,
}

impl BlockCache {
    /// It uses `file` after the first [`Self::fit_volume`].
    pub fn new(file: File, max_bytes: u64) -> Self {
        Self { file, max_bytes, index: Mutex::default() }
    }

    /// In blocks.
    pub fn get_capacity(&self) -> u64 {
        MEMORY_BLOCK_COUNT as u64 + self.index.lock().slot_limit
    }

    pub fn has_block(&self, key: BlockKey) -> bool {
        self.index.lock().blocks.contains_key(&key)
    }

    /// Returns the first of `indexes` that is cached.
    pub fn find_block(&self, share_id: NodeId, indexes: Range<u64>) -> Option<u64> {
        self.index.lock().blocks.range((share_id, indexes.start)..(share_id, indexes.end)).next().map(|(key, _)| key.1)
    }

    /// Counts the cached blocks among `indexes`, up to the first gap.
    pub fn count_blocks(&self, share_id: NodeId, indexes: impl Iterator<Item = u64>) -> u64 {
        let index = self.index.lock();
        indexes.take_while(|block_index| index.blocks.contains_key(&(share_id, *block_index))).count() as u64
    }

    pub fn read_block(&self, key: BlockKey) -> Option<Bytes> {
        let block = match self.index.lock().use_block(key)? {
            Content::Memory(plaintext) => return Some(plaintext),
            Content::Disk(block) => block,
        };
        let (mut ciphertext, mut plaintext) = (vec![0; block.length + TAG_BYTES], vec![0; block.length]);
        ciphertext[block.length..].copy_from_slice(&block.tag);
        let is_intact =
            self.file.read_exact_at(&mut ciphertext[..block.length], block.slot_index * BLOCK_BYTES).is_ok()
                && PieceCipher::new(&block.key).open_piece(0, &ciphertext, &mut plaintext).is_ok();
        if !is_intact {
            self.index.lock().remove_block(key);
        }
        is_intact.then(|| plaintext.into())
    }

    /// After a failed write, the file ends before that slot until the next [`Self::fit_volume`].
    pub fn write_block(&self, key: BlockKey, plaintext: Vec<u8>) {
        loop {
            let mut index = self.index.lock();
            let Some(slot_index) = index.allocate_slot() else {
                return index.add_block(key, Content::Memory(plaintext.into()));
            };
            drop(index);
            let result = self.write_slot(slot_index, &plaintext);
            let mut index = self.index.lock();
            match result {
                Ok(block) if slot_index < index.slot_count => return index.add_block(key, Content::Disk(block.into())),
                _ if slot_index < index.slot_limit => index.set_slot_limit(slot_index),
                _ => {}
            }
        }
    }

    fn write_slot(&self, slot_index: u64, plaintext: &[u8]) -> io::Result<DiskBlock> {
        let (key, mut buffer) = (FileKey::generate(&mut rand::rng()), [plaintext, &[0; TAG_BYTES]].concat());
        PieceSealer::new(&key).seal_piece(0, &mut buffer);
        let (ciphertext, &tag) = buffer.split_last_chunk().expect("`buffer` ends with the tag");
        self.file.write_all_at(ciphertext, slot_index * BLOCK_BYTES)?;
        Ok(DiskBlock { slot_index, length: ciphertext.len(), key, tag })
    }

    pub fn remove_share(&self, share_id: NodeId) {
        let mut index = self.index.lock();
        let keys = Vec::from_iter(index.blocks.range((share_id, 0)..=(share_id, u64::MAX)).map(|(key, _)| *key));
        keys.into_iter().for_each(|key| index.remove_block(key));
    }

    /// Limits the file to half of the space that would be free without it, so that it gives way (I14).
    pub fn fit_volume(&self) -> io::Result<()> {
        let volume = rustix::fs::fstatvfs(&self.file)?;
        self.set_limit((volume.f_bavail.saturating_mul(volume.f_frsize) + self.file.metadata()?.len()) / 2)
    }

    fn set_limit(&self, limit_bytes: u64) -> io::Result<()> {
        let slot_limit = limit_bytes.min(self.max_bytes) / BLOCK_BYTES;
        self.index.lock().set_slot_limit(slot_limit);
        if self.file.metadata()?.len() > slot_limit * BLOCK_BYTES {
            self.file.set_len(slot_limit * BLOCK_BYTES)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMORY_COUNT: u64 = MEMORY_BLOCK_COUNT as u64;

    fn build_block(block_index: u64) -> Vec<u8> {
        format!("plaintext {block_index}").repeat(100).into()
    }

    fn fill_cache(file: File, slot_count: u64, block_count: u64) -> BlockCache {
        let cache = BlockCache::new(file, slot_count * BLOCK_BYTES);
        cache.set_limit(u64::MAX).unwrap();
        (0..block_count).for_each(|block_index| cache.write_block((1, block_index), build_block(block_index)));
        cache
    }

    /// Also checks the content of each.
    fn list_blocks(cache: &BlockCache) -> Vec<u64> {
        let read_block = |index| cache.read_block((1, index)).inspect(|block| assert_eq!(*block, build_block(index)));
        (0..4 * MEMORY_COUNT).filter(|block_index| read_block(*block_index).is_some()).collect()
    }

    #[test]
    fn file_stays_within_its_limit_and_has_no_plaintext() {
        let cache = fill_cache(tempfile::tempfile().unwrap(), 10, 3 * MEMORY_COUNT);
        assert_eq!(list_blocks(&cache), Vec::from_iter(2 * MEMORY_COUNT - 10..3 * MEMORY_COUNT));
        let mut content = Vec::new();
        io::Read::read_to_end(&mut &cache.file, &mut content).unwrap();
        assert!((9 * BLOCK_BYTES..=10 * BLOCK_BYTES).contains(&(content.len() as u64)));
        assert!(!content.windows(9).any(|window| window == b"plaintext"));

        cache.set_limit(4 * BLOCK_BYTES).unwrap();
        assert_eq!(cache.file.metadata().unwrap().len(), 4 * BLOCK_BYTES);
        assert_eq!(list_blocks(&cache).len(), MEMORY_BLOCK_COUNT + 4);
        cache.remove_share(1);
        assert!(list_blocks(&cache).is_empty());
    }

    #[test]
    fn damaged_block_is_absent() {
        let cache = fill_cache(tempfile::tempfile().unwrap(), 2, MEMORY_COUNT + 2);
        cache.file.write_all_at(&[0; 32], BLOCK_BYTES).unwrap();
        assert_eq!(list_blocks(&cache), Vec::from_iter(0..=MEMORY_COUNT));
        assert!(!cache.has_block((1, MEMORY_COUNT + 1)));
    }

    #[test]
    fn unwritable_file_leaves_the_newest_blocks_in_memory() {
        let path = tempfile::NamedTempFile::new().unwrap();
        let cache = fill_cache(File::open(&path).unwrap(), 10, 2 * MEMORY_COUNT);
        assert_eq!(list_blocks(&cache), Vec::from_iter(MEMORY_COUNT..2 * MEMORY_COUNT));
    }
}
