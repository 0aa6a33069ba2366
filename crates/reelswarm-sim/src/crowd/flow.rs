//! One direction of a TCP connection: ordered delivery, a congestion window, and the daemon's write queues.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use reelswarm_node::transport::MAX_UNSENT_BYTES;

/// TCP payload bytes per Ethernet frame, at MTU 1500 with timestamps.
pub const SEGMENT_BYTES: usize = 1448;
const INITIAL_WINDOW_BYTES: usize = 10 * SEGMENT_BYTES;
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

pub struct Flow<T> {
    /// One flow stands for this many parallel connections: its window starts and grows that much faster, and a loss shrinks it less.
    connection_count: usize,
    /// Frames that the daemon has not written yet, with their sizes: messages, then pieces.
    unwritten_frames: [VecDeque<(usize, T)>; 2],
    /// Frames that have not been delivered, with the stream offsets of their ends.
    written_frames: VecDeque<(usize, T)>,
    written_offset: usize,
    sent_offset: usize,
    received_offset: usize,
    reordered_ranges: Vec<Range<usize>>,
    unacknowledged_bytes: usize,
    window_bytes: usize,
    slow_start_threshold: usize,
    round_trip_time: Duration,
    last_send_time: Duration,
    recovery_end_time: Duration,
}

impl<T> Flow<T> {
    pub fn new(connection_count: usize) -> Self {
        Self {
            connection_count,
            unwritten_frames: Default::default(),
            written_frames: VecDeque::new(),
            written_offset: 0,
            sent_offset: 0,
            received_offset: 0,
            reordered_ranges: Vec::new(),
            unacknowledged_bytes: 0,
            window_bytes: connection_count * INITIAL_WINDOW_BYTES,
            slow_start_threshold: usize::MAX,
            round_trip_time: Duration::ZERO,
            last_send_time: Duration::ZERO,
            recovery_end_time: Duration::ZERO,
        }
    }

    pub fn queue_frame(&mut self, frame: T, frame_bytes: usize, is_piece: bool) {
        self.unwritten_frames[usize::from(is_piece)].push_back((frame_bytes, frame));
    }

    /// Writes the next frame to the socket, if the socket accepts one.
    pub fn write_frame(&mut self) -> Option<&T> {
        // The daemon's lanes have a larger limit, which is not modelled.
        if self.written_offset - self.sent_offset >= MAX_UNSENT_BYTES as usize {
            return None;
        }
        let (frame_bytes, frame) = self.unwritten_frames.iter_mut().find_map(VecDeque::pop_front)?;
        self.written_offset += frame_bytes;
        self.written_frames.push_back((self.written_offset, frame));
        self.written_frames.back().map(|(_, frame)| frame)
    }

    /// Returns the next batch of segments that the congestion window allows.
    pub fn send_batch(&mut self, max_bytes: usize, now: Duration) -> Option<Range<usize>> {
        if self.unacknowledged_bytes == 0 && now > self.last_send_time + self.get_retransmission_timeout() {
            self.window_bytes = self.window_bytes.min(self.connection_count * INITIAL_WINDOW_BYTES);
        }
        let free_bytes = self.window_bytes.saturating_sub(self.unacknowledged_bytes).min(max_bytes);
        let batch_bytes = (self.written_offset - self.sent_offset).min(free_bytes / SEGMENT_BYTES * SEGMENT_BYTES);
        // Like Linux, it waits for room for a larger batch.
        let min_bytes = (self.written_offset - self.sent_offset).min(self.window_bytes.min(max_bytes) / 3);
        (batch_bytes >= min_bytes.max(1)).then(|| {
            self.last_send_time = now;
            self.unacknowledged_bytes += batch_bytes;
            self.sent_offset += batch_bytes;
            self.sent_offset - batch_bytes..self.sent_offset
        })
    }

    pub fn receive_batch(&mut self, range: Range<usize>) {
        self.reordered_ranges.push(range);
        while let Some(index) = self.reordered_ranges.iter().position(|range| range.start == self.received_offset) {
            self.received_offset = self.reordered_ranges.swap_remove(index).end;
        }
    }

    pub fn read_frame(&mut self) -> Option<T> {
        self.written_frames.pop_front_if(|(end_offset, _)| *end_offset <= self.received_offset).map(|(_, frame)| frame)
    }

    pub fn handle_acknowledgement(&mut self, batch_bytes: usize, round_trip_time: Duration) {
        self.round_trip_time = (self.round_trip_time + round_trip_time) / 2;
        // A window that the application does not fill does not grow.
        if 2 * self.unacknowledged_bytes >= self.window_bytes {
            let is_slow_start = self.window_bytes < self.slow_start_threshold;
            self.window_bytes += if is_slow_start {
                batch_bytes
            } else {
                self.connection_count * SEGMENT_BYTES * batch_bytes / self.window_bytes
            };
        }
        self.unacknowledged_bytes -= batch_bytes;
    }

    /// Returns the time until the lost batch is sent again.
    pub fn handle_loss(&mut self, retransmission_count: u32, now: Duration) -> Duration {
        if now >= self.recovery_end_time {
            self.window_bytes =
                (self.window_bytes - self.window_bytes * 3 / 10 / self.connection_count).max(2 * SEGMENT_BYTES);
            self.slow_start_threshold = self.window_bytes;
            self.recovery_end_time = now + self.round_trip_time / self.connection_count as u32;
        }
        match retransmission_count {
            // A fast retransmission.
            0 => self.round_trip_time,
            _ => self.get_retransmission_timeout() * (1 << (retransmission_count - 1)),
        }
    }

    fn get_retransmission_timeout(&self) -> Duration {
        self.round_trip_time + self.round_trip_time.max(MIN_RETRANSMISSION_TIMEOUT)
    }
}
