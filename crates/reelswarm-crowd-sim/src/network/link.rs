//! One direction of a link: a FIFO queue behind a token bucket.

use crate::plan::{Environment, to_seconds_per_byte};
use crate::report::LinkReport;

const MIN_BURST_BYTES: f64 = 16_384.0;
const MIN_BUFFER_BYTES: f64 = 196_608.0;
const MIN_SHALLOW_BUFFER_BYTES: f64 = 22_500.0;

#[derive(Clone)]
pub struct Link {
    pub report: LinkReport,
    pub seconds_per_byte: f64,
    burst_s: f64,
    pub buffer_s: f64,
    /// The time at which the bucket is empty.
    empty_s: f64,
}

impl Link {
    pub fn new(mbit_s: f64, environment: &Environment) -> Self {
        let seconds_per_byte = to_seconds_per_byte(mbit_s);
        Self {
            report: LinkReport::default(),
            seconds_per_byte,
            burst_s: (MIN_BURST_BYTES * seconds_per_byte).max(environment.burst_ms / 1e3),
            buffer_s: (MIN_BUFFER_BYTES * seconds_per_byte).max(environment.buffer_ms / 1e3),
            empty_s: 0.0,
        }
    }

    /// Replaces the queue of the environment, unless `buffer_ms` is 0.
    pub fn with_buffer(mut self, buffer_ms: f64) -> Self {
        if buffer_ms > 0.0 {
            (self.burst_s, self.buffer_s) = (
                MIN_BURST_BYTES * self.seconds_per_byte,
                (MIN_SHALLOW_BUFFER_BYTES * self.seconds_per_byte).max(buffer_ms / 1e3),
            );
        }
        self
    }

    /// A batch enters the queue while that drains, so it needs at most half of the queue to be free.
    pub fn has_room(&self, wire_bytes: usize, now_s: f64) -> bool {
        self.empty_s + (wire_bytes as f64 * self.seconds_per_byte).min(self.buffer_s / 2.0) <= now_s + self.buffer_s
    }

    pub fn pause_queue(&mut self, duration_s: f64, now_s: f64) {
        self.empty_s = self.empty_s.max(now_s) + duration_s;
    }

    /// Queues `wire_bytes`, and returns the delays of their first and last byte.
    pub fn queue_bytes(&mut self, wire_bytes: usize, now_s: f64) -> (f64, f64) {
        let start_s = self.empty_s.max(now_s - self.burst_s);
        self.empty_s = start_s + wire_bytes as f64 * self.seconds_per_byte;
        let first_delay_s = (start_s - now_s).max(0.0);
        self.report.carried_bytes += wire_bytes;
        self.report.queued_byte_seconds += wire_bytes as f64 * first_delay_s;
        (first_delay_s, (self.empty_s - now_s).max(0.0))
    }
}

/// A path whose senders have one queue together, or one each.
pub struct SharedLink {
    pub seconds_per_byte: f64,
    queues: Vec<Link>,
}

impl SharedLink {
    pub fn new(mbit_s: f64, sender_count: usize, environment: &Environment) -> Self {
        let link = Link::new(mbit_s, environment);
        let queue_count = if environment.queues_by_sender && mbit_s > 0.0 { sender_count } else { 1 };
        Self { seconds_per_byte: link.seconds_per_byte, queues: vec![link; queue_count] }
    }

    /// Returns the queue of `sender_index`, with an equal share of the rate beside the others that are busy.
    pub fn get_queue(&mut self, sender_index: usize, now_s: f64) -> &mut Link {
        let own_index = sender_index % self.queues.len();
        let is_busy = |(index, queue): &(usize, &Link)| *index == own_index || queue.empty_s > now_s;
        let busy_count = self.queues.iter().enumerate().filter(is_busy).count();
        let queue = &mut self.queues[own_index];
        queue.seconds_per_byte = self.seconds_per_byte * busy_count as f64;
        queue
    }
}
