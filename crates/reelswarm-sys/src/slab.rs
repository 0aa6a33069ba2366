//! Memory in huge pages, divided into slots of equal size.
//!
//! With small pages, each pass over a piece misses the TLB at every 4 KiB, and direct I/O pins each page by itself.

use std::ops::{Deref, DerefMut, Range};
use std::sync::Arc;

use memmap2::{MmapOptions, MmapRaw};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// With at least this many slots, less than a fifth of a slab is unused.
const MIN_SLOT_COUNT: usize = 4;

/// Exclusive access to one part of a slab. The slab is unmapped when its last slot is dropped.
pub struct SlabSlot {
    slab: Arc<MmapRaw>,
    range: Range<usize>,
}

impl SlabSlot {
    /// Returns every slot of a new slab, filled with zeros. The first one is aligned to a huge page.
    pub fn allocate_slab(slot_bytes: usize) -> std::io::Result<Vec<Self>> {
        let slab_bytes = (MIN_SLOT_COUNT * slot_bytes).next_multiple_of(HUGE_PAGE_BYTES);
        // The padding for the alignment is never touched, so it takes no memory.
        let slab = Arc::new(MmapRaw::from(MmapOptions::new().len(slab_bytes + HUGE_PAGE_BYTES).map_anon()?));
        let start = slab.as_ptr().align_offset(HUGE_PAGE_BYTES);
        // A kernel without transparent huge pages refuses the advice, and uses small pages.
        #[cfg(target_os = "linux")]
        let _ = slab.advise_range(memmap2::Advice::HugePage, start, slab_bytes);
        let offsets = (0..slab_bytes / slot_bytes).map(|index| start + index * slot_bytes);
        Ok(offsets.map(|offset| Self { slab: slab.clone(), range: offset..offset + slot_bytes }).collect())
    }

    /// Unlike `len`, it reads nothing from the slab's shared header.
    pub fn size_bytes(&self) -> usize {
        self.range.len()
    }

    /// Differs between any two slabs that exist at the same time.
    pub fn slab_id(&self) -> usize {
        self.slab.as_ptr().addr()
    }

    /// Returns how many slots of this slab exist, including this one.
    pub fn count_slab_slots(&self) -> usize {
        Arc::strong_count(&self.slab)
    }
}

#[allow(unsafe_code)]
impl Deref for SlabSlot {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: `range` is inside the private, initialized mapping that `slab` keeps alive, and no other slot overlaps it.
        unsafe { std::slice::from_raw_parts(self.slab.as_ptr().add(self.range.start), self.range.len()) }
    }
}

#[allow(unsafe_code)]
impl DerefMut for SlabSlot {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`, and the exclusive borrow of the slot excludes every other reference to its range.
        unsafe { std::slice::from_raw_parts_mut(self.slab.as_mut_ptr().add(self.range.start), self.range.len()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_are_disjoint_and_outlive_each_other() {
        let mut slots = SlabSlot::allocate_slab(260 << 10).unwrap();
        assert_eq!((slots.len(), slots[0].as_ptr().addr() % HUGE_PAGE_BYTES), (7, 0));
        slots.iter_mut().zip(1..).for_each(|(slot, value)| slot.fill(value));
        while let Some(slot) = slots.pop() {
            assert_eq!((slot.len(), slot.count_slab_slots()), (260 << 10, slots.len() + 1));
            assert!(slot.iter().all(|value| usize::from(*value) == slots.len() + 1));
        }
    }
}
