//! Events in order of time, and in order of insertion at equal times.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

/// Allows 67 million pending events, and leaves 38 bits for the sequence number.
const INDEX_BITS: u32 = 26;

pub struct Schedule<T> {
    /// Nanoseconds in the upper half, then the sequence number and the index into `events`. The heap compares one
    /// integer without a branch, unlike a tuple.
    keys: BinaryHeap<Reverse<u128>>,
    events: Vec<Option<T>>,
    free_indexes: Vec<usize>,
    event_count: u64,
}

impl<T> Default for Schedule<T> {
    fn default() -> Self {
        Self { keys: BinaryHeap::new(), events: Vec::new(), free_indexes: Vec::new(), event_count: 0 }
    }
}

impl<T> Schedule<T> {
    pub fn push(&mut self, time: Duration, event: T) {
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[index] = Some(event);
        self.event_count += 1;
        assert!(index >> INDEX_BITS == 0 && self.event_count.leading_zeros() >= INDEX_BITS, "a key has overflowed");
        self.keys.push(Reverse(time.as_nanos() << 64 | u128::from(self.event_count << INDEX_BITS | index as u64)));
    }

    pub fn get_next_time(&self) -> Duration {
        self.keys.peek().map_or(Duration::MAX, |Reverse(key)| Duration::from_nanos((key >> 64) as u64))
    }

    pub fn pop(&mut self) -> Option<T> {
        let index = self.keys.pop()?.0 as usize % (1 << INDEX_BITS);
        self.free_indexes.push(index);
        self.events[index].take()
    }

    /// Removes the next event and returns it with its time, unless that is after `end_time`.
    pub fn pop_until(&mut self, end_time: Duration) -> Option<(Duration, T)> {
        let time = self.get_next_time();
        if time <= end_time { Some((time, self.pop()?)) } else { None }
    }

    /// Removes the events that pass `filter`, and returns them in order.
    pub fn extract_events(&mut self, filter: impl Fn(&T) -> bool) -> Vec<T> {
        let (extracted, others): (Vec<_>, Vec<_>) =
            std::iter::from_fn(|| self.pop_until(Duration::MAX)).partition(|(_, event)| filter(event));
        others.into_iter().for_each(|(time, event)| self.push(time, event));
        extracted.into_iter().map(|(_, event)| event).collect()
    }

    /// Counts every call of `push`.
    pub fn event_count(&self) -> u64 {
        self.event_count
    }
}
