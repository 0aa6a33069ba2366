//! The bandwidth model of one direction of one link: a FIFO queue behind a token bucket.
//!
//! The bucket and buffer sizes are those of the testbed. TCP is not modelled: nothing is dropped,
//! and whatever exceeds the buffer counts as waiting in the sender's process.

use std::time::Duration;

/// TCP payload bytes per Ethernet frame, at MTU 1500 with timestamps.
pub const SEGMENT_BYTES: usize = 1448;
/// Ethernet, IP and TCP headers of one segment, and the size of an acknowledgement.
pub const HEADER_BYTES: usize = 66;
const TLS_RECORD_BYTES: usize = 16384;
const TLS_OVERHEAD_BYTES: usize = 22;

/// Returns the bytes on the wire for one write of `payload_bytes`.
pub fn compute_wire_bytes(payload_bytes: usize) -> usize {
    let tcp_bytes = payload_bytes + payload_bytes.div_ceil(TLS_RECORD_BYTES) * TLS_OVERHEAD_BYTES;
    tcp_bytes + tcp_bytes.div_ceil(SEGMENT_BYTES) * HEADER_BYTES
}

#[derive(Clone)]
pub struct Link {
    pub bytes_per_second: f64,
    pub carried_bytes: usize,
    burst_time: Duration,
    pub buffer_time: Duration,
    /// The time at which the bucket is empty.
    empty_time: Duration,
}

impl Link {
    pub fn new(mbit_s: f64) -> Self {
        let bytes_per_second = mbit_s * 125_000.0;
        Self {
            bytes_per_second,
            carried_bytes: 0,
            burst_time: Duration::from_secs_f64((16384.0 / bytes_per_second).max(0.004)),
            buffer_time: Duration::from_secs_f64((196_608.0 / bytes_per_second).max(0.020)),
            empty_time: Duration::ZERO,
        }
    }

    /// Queues `wire_bytes` and returns the time at which they leave.
    pub fn transmit(&mut self, wire_bytes: usize, now: Duration) -> Duration {
        self.carried_bytes += wire_bytes;
        self.empty_time = self.empty_time.max(now.saturating_sub(self.burst_time))
            + Duration::from_nanos((wire_bytes as f64 * 1e9 / self.bytes_per_second) as u64);
        self.empty_time.max(now)
    }
}
