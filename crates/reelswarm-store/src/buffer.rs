//! Reusable buffers for piece data.
//!
//! A buffer starts on a page boundary. On AMD processors the kernel copies four times more slowly to an address that is
//! 16 bytes past one, which is where the system allocator puts a large `Vec`.

use std::collections::VecDeque;
use std::fmt;
use std::ops::{Deref, DerefMut, Range};

use parking_lot::Mutex;

const ALIGNMENT_BYTES: usize = 4096;
/// Limits on the unused allocations that are kept. The oldest ones are freed first.
const MAX_POOLED_BYTES: usize = 32 << 20;
const MAX_POOLED_COUNT: usize = 128;

static POOL: Mutex<Pool> = Mutex::new(Pool::EMPTY);

struct Pool {
    allocations: VecDeque<Vec<u8>>,
    total_bytes: usize,
}

impl Pool {
    const EMPTY: Self = Self { allocations: VecDeque::new(), total_bytes: 0 };

    /// Prefers the most recently used allocation, which is the most likely to be in the processor's cache.
    fn take_allocation(&mut self, allocation_bytes: usize) -> Option<Vec<u8>> {
        let index = self.allocations.iter().rposition(|allocation| allocation.len() == allocation_bytes)?;
        self.total_bytes -= allocation_bytes;
        self.allocations.remove(index)
    }

    fn insert_allocation(&mut self, allocation: Vec<u8>) {
        self.total_bytes += allocation.len();
        self.allocations.push_back(allocation);
        while self.total_bytes > MAX_POOLED_BYTES || self.allocations.len() > MAX_POOLED_COUNT {
            self.total_bytes -= self.allocations.pop_front().map_or(0, |oldest| oldest.len());
        }
    }
}

/// A byte buffer of fixed length whose allocation is reused after it is dropped.
pub struct PooledBuffer {
    allocation: Vec<u8>,
    range: Range<usize>,
}

impl PooledBuffer {
    /// The content is left over from an earlier use, so the caller must overwrite every byte that it exposes.
    pub fn new(length_bytes: usize) -> Self {
        let allocation_bytes = length_bytes.next_multiple_of(ALIGNMENT_BYTES) + ALIGNMENT_BYTES;
        let pooled_allocation = POOL.lock().take_allocation(allocation_bytes);
        let allocation = pooled_allocation.unwrap_or_else(|| vec![0; allocation_bytes]);
        let start = allocation.as_ptr().align_offset(ALIGNMENT_BYTES);
        Self { allocation, range: start..start + length_bytes }
    }

    /// Frees the allocations that are not in use.
    pub fn clear_pool() {
        *POOL.lock() = Pool::EMPTY;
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
        &self.allocation[self.range.clone()]
    }
}

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl DerefMut for PooledBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.allocation[self.range.clone()]
    }
}

impl fmt::Debug for PooledBuffer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PooledBuffer({} bytes)", self.len())
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        POOL.lock().insert_allocation(std::mem::take(&mut self.allocation));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffer_is_aligned_and_has_the_requested_length() {
        for length_bytes in [0, 1, 4095, 4096, 4097, 1 << 18] {
            let buffer = PooledBuffer::new(length_bytes);
            assert_eq!((buffer.as_ptr().addr() % ALIGNMENT_BYTES, buffer.len()), (0, length_bytes));
        }
    }

    #[test]
    fn pool_stays_within_its_limits() {
        let mut pool = Pool::EMPTY;
        (0..2 * MAX_POOLED_COUNT).for_each(|_| pool.insert_allocation(vec![0; 1]));
        assert_eq!(pool.total_bytes, MAX_POOLED_COUNT);
        pool.insert_allocation(vec![0; MAX_POOLED_BYTES]);
        assert!(pool.take_allocation(1).is_none() && pool.take_allocation(MAX_POOLED_BYTES).is_some());
        assert_eq!(pool.total_bytes, 0);
    }
}
