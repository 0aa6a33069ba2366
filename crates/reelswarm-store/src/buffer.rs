//! Reusable buffers for piece data.
//!
//! A buffer starts on a page boundary. On AMD processors the kernel copies four times more slowly to an address that is
//! 16 bytes past one, which is where the system allocator puts a large `Vec`.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::ops::{Deref, DerefMut, Range};

use parking_lot::Mutex;
use reelswarm_sys::SlabSlot;

const ALIGNMENT_BYTES: usize = 4096;
/// The pieces of files above 1 GB are in slabs. A daemon that moves only smaller ones would not fill a huge page.
const MIN_SLAB_PIECE_BYTES: usize = 256 << 10;
/// Limits on the unused heap allocations that are kept. The oldest ones are freed first.
const MAX_IDLE_HEAP_BYTES: usize = 16 << 20;
const MAX_IDLE_HEAP_COUNT: usize = 128;
/// While more than this is idle, a slab is freed when its last slot returns.
const MAX_IDLE_SLAB_BYTES: usize = 48 << 20;
/// Absorbs the bursts of a fast transfer, so that it rarely searches the slabs.
const MAX_RECENT_SLOT_COUNT: usize = 32;

static HEAP_POOL: Mutex<HeapPool> = Mutex::new(HeapPool::EMPTY);
static SLAB_POOL: Mutex<SlabPool> = Mutex::new(SlabPool::EMPTY);

struct HeapPool {
    allocations: VecDeque<Vec<u8>>,
    idle_bytes: usize,
}

impl HeapPool {
    const EMPTY: Self = Self { allocations: VecDeque::new(), idle_bytes: 0 };

    /// Prefers the most recently used allocation, which is the most likely to be in the processor's cache.
    fn take_allocation(&mut self, allocation_bytes: usize) -> Option<Vec<u8>> {
        let index = self.allocations.iter().rposition(|allocation| allocation.len() == allocation_bytes)?;
        self.idle_bytes -= allocation_bytes;
        self.allocations.remove(index)
    }

    fn insert_allocation(&mut self, allocation: Vec<u8>) {
        self.idle_bytes += allocation.len();
        self.allocations.push_back(allocation);
        while self.idle_bytes > MAX_IDLE_HEAP_BYTES || self.allocations.len() > MAX_IDLE_HEAP_COUNT {
            self.idle_bytes -= self.allocations.pop_front().map_or(0, |oldest| oldest.len());
        }
    }
}

struct SlabPool {
    /// The slots that were returned last, which are the most likely to be in the processor's cache. The newest is last.
    recent_slots: VecDeque<SlabSlot>,
    /// The idle slots of each slab that has one, by slab ID, in the order of their return.
    idle_slots: BTreeMap<usize, Vec<SlabSlot>>,
    idle_bytes: usize,
}

impl SlabPool {
    const EMPTY: Self = Self { recent_slots: VecDeque::new(), idle_slots: BTreeMap::new(), idle_bytes: 0 };

    fn take_slot(&mut self, slot_bytes: usize) -> SlabSlot {
        let index = self.recent_slots.iter().rposition(|slot| slot.size_bytes() == slot_bytes);
        index.and_then(|index| self.recent_slots.remove(index)).unwrap_or_else(|| self.take_idle_slot(slot_bytes))
    }

    fn insert_slot(&mut self, slot: SlabSlot) {
        self.recent_slots.push_back(slot);
        if self.recent_slots.len() > MAX_RECENT_SLOT_COUNT
            && let Some(oldest) = self.recent_slots.pop_front()
        {
            self.insert_idle_slot(oldest);
        }
    }

    /// Uses the fullest slab, so that the others drain and can be freed.
    fn take_idle_slot(&mut self, slot_bytes: usize) -> SlabSlot {
        let candidates = self.idle_slots.iter().filter(|(_, slots)| slots[0].size_bytes() == slot_bytes);
        let slab_id = candidates.min_by_key(|(_, slots)| slots.len()).map(|(slab_id, _)| *slab_id);
        let mut slots = slab_id.and_then(|slab_id| self.idle_slots.remove(&slab_id)).unwrap_or_else(|| {
            let slots = SlabSlot::allocate_slab(slot_bytes).expect("the process can allocate memory");
            self.idle_bytes += slots.len() * slot_bytes;
            slots
        });
        let slot = slots.pop().expect("no list of slots is empty");
        self.idle_bytes -= slot_bytes;
        if !slots.is_empty() {
            self.idle_slots.insert(slot.slab_id(), slots);
        }
        slot
    }

    fn insert_idle_slot(&mut self, slot: SlabSlot) {
        let (slab_id, slot_count, slot_bytes) = (slot.slab_id(), slot.count_slab_slots(), slot.size_bytes());
        let slots = self.idle_slots.entry(slab_id).or_default();
        slots.push(slot);
        self.idle_bytes += slot_bytes;
        if slots.len() == slot_count && self.idle_bytes > MAX_IDLE_SLAB_BYTES {
            self.idle_slots.remove(&slab_id);
            self.idle_bytes -= slot_count * slot_bytes;
        }
    }
}

enum Allocation {
    Heap(Vec<u8>),
    Slab(SlabSlot),
}

/// A byte buffer of fixed length whose allocation is reused after it is dropped.
pub struct PooledBuffer {
    allocation: Allocation,
    range: Range<usize>,
}

impl PooledBuffer {
    /// The content is left over from an earlier use, so the caller must overwrite every byte that it exposes.
    pub fn new(length_bytes: usize) -> Self {
        // A piece gets the same size of slot with and without its tags.
        let piece_bytes = length_bytes.saturating_sub(ALIGNMENT_BYTES).next_power_of_two();
        if piece_bytes >= MIN_SLAB_PIECE_BYTES {
            let slot = SLAB_POOL.lock().take_slot(piece_bytes + ALIGNMENT_BYTES);
            return Self { allocation: Allocation::Slab(slot), range: 0..length_bytes };
        }
        let allocation_bytes = length_bytes.next_multiple_of(ALIGNMENT_BYTES) + ALIGNMENT_BYTES;
        let pooled_allocation = HEAP_POOL.lock().take_allocation(allocation_bytes);
        let allocation = pooled_allocation.unwrap_or_else(|| vec![0; allocation_bytes]);
        let start = allocation.as_ptr().align_offset(ALIGNMENT_BYTES);
        Self { allocation: Allocation::Heap(allocation), range: start..start + length_bytes }
    }

    /// Frees the allocations that are not in use.
    pub fn clear_pool() {
        *HEAP_POOL.lock() = HeapPool::EMPTY;
        *SLAB_POOL.lock() = SlabPool::EMPTY;
    }
}

impl From<&[u8]> for PooledBuffer {
    fn from(bytes: &[u8]) -> Self {
        let mut buffer = Self::new(bytes.len());
        buffer.copy_from_slice(bytes);
        buffer
    }
}

impl Deref for PooledBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.allocation {
            Allocation::Heap(bytes) => &bytes[self.range.clone()],
            Allocation::Slab(slot) => &slot[self.range.clone()],
        }
    }
}

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl DerefMut for PooledBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.allocation {
            Allocation::Heap(bytes) => &mut bytes[self.range.clone()],
            Allocation::Slab(slot) => &mut slot[self.range.clone()],
        }
    }
}

impl fmt::Debug for PooledBuffer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PooledBuffer({} bytes)", self.len())
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        match std::mem::replace(&mut self.allocation, Allocation::Heap(Vec::new())) {
            Allocation::Heap(bytes) => HEAP_POOL.lock().insert_allocation(bytes),
            Allocation::Slab(slot) => SLAB_POOL.lock().insert_slot(slot),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffer_is_aligned_and_has_the_requested_length() {
        for length_bytes in [0, 1, 4095, 4096, 4097, 1 << 17, 1 << 18, (1 << 18) + 4096, (1 << 18) + 4097] {
            let buffer = PooledBuffer::new(length_bytes);
            assert_eq!((buffer.as_ptr().addr() % ALIGNMENT_BYTES, buffer.len()), (0, length_bytes));
        }
    }

    #[test]
    fn heap_pool_stays_within_its_limits() {
        let mut pool = HeapPool::EMPTY;
        (0..2 * MAX_IDLE_HEAP_COUNT).for_each(|_| pool.insert_allocation(vec![0; 1]));
        assert_eq!(pool.idle_bytes, MAX_IDLE_HEAP_COUNT);
        pool.insert_allocation(vec![0; MAX_IDLE_HEAP_BYTES]);
        assert!(pool.take_allocation(1).is_none() && pool.take_allocation(MAX_IDLE_HEAP_BYTES).is_some());
        assert_eq!(pool.idle_bytes, 0);
    }

    #[test]
    fn slab_pool_frees_whole_slabs_and_reuses_the_fullest() {
        let (mut pool, slot_bytes) = (SlabPool::EMPTY, 1 << 20);
        let mut slots = Vec::from_iter((0..200).map(|_| pool.take_slot(slot_bytes)));
        let used_slot = slots.swap_remove(100);
        slots.into_iter().for_each(|slot| pool.insert_idle_slot(slot));
        let actual_bytes = pool.idle_slots.values().flatten().count() * slot_bytes;
        assert_eq!(pool.idle_bytes, actual_bytes);
        assert!(actual_bytes.abs_diff(MAX_IDLE_SLAB_BYTES) < 4 * slot_bytes, "actual_bytes={actual_bytes}");
        assert_eq!(pool.take_slot(slot_bytes).slab_id(), used_slot.slab_id());
        assert_eq!(pool.take_slot(slot_bytes / 2).len(), slot_bytes / 2);
    }
}
