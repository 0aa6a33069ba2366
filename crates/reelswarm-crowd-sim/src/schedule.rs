//! Events in order of time, and in order of insertion at equal times.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

pub struct Schedule<T> {
    /// (nanoseconds, sequence number, index into `events`). Small keys keep the heap in the cache.
    keys: BinaryHeap<Reverse<(u64, u64, usize)>>,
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
        self.keys.push(Reverse((time.as_nanos() as u64, self.event_count, index)));
    }

    pub fn get_next_time(&self) -> Duration {
        self.keys.peek().map_or(Duration::MAX, |Reverse((time, ..))| Duration::from_nanos(*time))
    }

    pub fn pop(&mut self) -> Option<T> {
        let Reverse((.., index)) = self.keys.pop()?;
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
