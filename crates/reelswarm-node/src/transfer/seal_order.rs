//! The order in which the sharer seals: the pieces that readers wait for, and otherwise ascending.
//!
//! Invariant: each index is taken once after each start, so no two threads seal one piece (I8).

use std::ops::Range;

use reelswarm_proto::swarm::PriorityRanges;

/// It is empty on a device that does not seal.
#[derive(Default)]
pub struct SealOrder {
    /// By piece index.
    pending_flags: Vec<bool>,
    /// No earlier piece is pending.
    next_index: u32,
    priorities: PriorityRanges,
}

impl SealOrder {
    /// `pending_flags` has one element for each piece.
    pub fn start_sealing(&mut self, pending_flags: Vec<bool>) {
        (self.pending_flags, self.next_index) = (pending_flags, 0);
    }

    pub fn prioritize_pieces(&mut self, indexes: Range<u32>) {
        self.priorities.insert_range(indexes);
    }

    /// Returns whether the ascending order has reached `index`.
    pub fn has_reached(&self, index: u32) -> bool {
        index < self.next_index
    }

    pub fn take_index(&mut self) -> Option<u32> {
        let is_pending = |index| self.pending_flags.get(index as usize) == Some(&true);
        let index = self.priorities.find_piece(is_pending, |_| true).or_else(|| {
            let index = (self.next_index..self.pending_flags.len() as u32).find(|index| is_pending(*index))?;
            self.next_index = index + 1;
            Some(index)
        })?;
        self.pending_flags[index as usize] = false;
        Some(index)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn prioritized_pieces_come_first_and_no_range_repeats_an_index() {
        for seed in 0..200 {
            let (mut order, mut rng) = (SealOrder::default(), StdRng::seed_from_u64(seed));
            order.start_sealing((0..100).map(|index| !(3..5).contains(&index)).collect());
            order.prioritize_pieces(98..u32::MAX);
            let mut indexes = Vec::from_iter((0..3).filter_map(|_| order.take_index()));
            assert_eq!(indexes, [98, 99, 0]);
            while let Some(index) = order.take_index() {
                indexes.push(index);
                let [start, end] = [(); 2].map(|()| rng.random_range(0..130u32).wrapping_sub(10));
                order.prioritize_pieces(start..end);
            }
            indexes.sort_unstable();
            assert_eq!(indexes, Vec::from_iter((0..3).chain(5..100)), "seed={seed}");
        }
    }
}
