//! The two halves of one direction of a TCP connection.

use std::collections::VecDeque;

use super::congestion::{Acknowledgement, CongestionControl, DeliveryState, INITIAL_RECEIVE_WINDOW_BYTES};
use super::packet::{Batch, Frame};

const MIN_RETRANSMISSION_TIMEOUT_S: f64 = 0.2;
/// See [`Batch::delivery_state`].
const MAX_SHORT_MESSAGE_BYTES: usize = 1400;

pub struct FlowSender {
    pub congestion: CongestionControl,
    /// Frames that are not fully sent, with the stream offsets of their ends.
    frames: VecDeque<(usize, Frame)>,
    written_offset: usize,
    sent_offset: usize,
    unacknowledged_bytes: usize,
    delivery_state: DeliveryState,
    /// Batches count as application-limited until more than this is delivered.
    application_limit_bytes: usize,
    round_trip_s: f64,
    last_send_s: f64,
}

impl FlowSender {
    pub fn new(congestion: CongestionControl, round_trip_s: f64) -> Self {
        Self {
            congestion,
            frames: VecDeque::new(),
            written_offset: 0,
            sent_offset: 0,
            unacknowledged_bytes: 0,
            delivery_state: DeliveryState::default(),
            application_limit_bytes: 0,
            round_trip_s,
            last_send_s: 0.0,
        }
    }

    pub fn count_unsent_bytes(&self) -> usize {
        self.written_offset - self.sent_offset
    }

    pub fn write_frame(&mut self, frame_bytes: usize, frame: Frame) {
        self.record_write(frame_bytes);
        self.frames.push_back((self.written_offset, frame));
    }

    pub fn can_send_at_once(&self, frame_bytes: usize, frame: &Frame) -> bool {
        self.frames.is_empty() && is_short_message(frame_bytes, frame)
    }

    /// Writes and sends a frame for which [`Self::can_send_at_once`] holds.
    pub fn send_message(&mut self, frame_bytes: usize, frame: Frame, now_s: f64) -> Batch {
        self.record_write(frame_bytes);
        self.create_batch(frame_bytes, Some(frame), None, now_s)
    }

    /// Returns the next batch of segments that the congestion window allows.
    pub fn send_batch(&mut self, max_bytes: usize, now_s: f64) -> Option<Batch> {
        let (end_offset, frame) = self.frames.front()?;
        let (mut batch_bytes, mut delivery_state) = (end_offset - self.sent_offset, None);
        if !is_short_message(batch_bytes, frame) {
            if self.unacknowledged_bytes == 0 {
                self.delivery_state.delivery_s = now_s;
                if now_s > self.last_send_s + self.get_retransmission_timeout_s() {
                    self.congestion.handle_idle_timeout();
                }
            }
            let receive_window_bytes = INITIAL_RECEIVE_WINDOW_BYTES + self.delivery_state.delivered_bytes;
            let window_bytes = self.congestion.get_window_bytes(now_s).min(receive_window_bytes);
            let free_bytes = window_bytes.saturating_sub(self.unacknowledged_bytes);
            batch_bytes = batch_bytes.min(max_bytes).min(self.congestion.compute_max_batch_bytes(self.round_trip_s));
            // Like Linux, it waits for room for a larger batch.
            if free_bytes < batch_bytes.min(window_bytes / 3) {
                return None;
            }
            batch_bytes = batch_bytes.min(free_bytes);
            self.unacknowledged_bytes += batch_bytes;
            delivery_state = Some(self.delivery_state);
        }
        let batch_end = self.sent_offset + batch_bytes;
        let frame = self.frames.pop_front_if(|(end_offset, _)| *end_offset == batch_end).map(|(_, frame)| frame);
        Some(self.create_batch(batch_bytes, frame, delivery_state, now_s))
    }

    pub fn handle_acknowledgement(&mut self, batch: &Batch, now_s: f64) {
        let state = &mut self.delivery_state;
        state.delivered_bytes += batch.range.len();
        state.delivery_s = now_s;
        state.is_application_limited &= state.delivered_bytes <= self.application_limit_bytes;
        let acknowledgement = Acknowledgement {
            batch_bytes: batch.range.len(),
            unacknowledged_bytes: self.unacknowledged_bytes,
            round_trip_s: now_s - batch.send_s,
            state_at_send: batch.delivery_state.expect("a short message is not acknowledged"),
            delivered_bytes: state.delivered_bytes,
        };
        if batch.has_lost_segment {
            self.congestion.handle_loss(self.round_trip_s, now_s);
        } else {
            self.round_trip_s = (self.round_trip_s + acknowledgement.round_trip_s) / 2.0;
        }
        self.unacknowledged_bytes -= batch.range.len();
        self.congestion.handle_acknowledgement(&acknowledgement, now_s);
    }

    /// Returns the time at which the lost batch is sent again.
    pub fn handle_loss(&mut self, batch: &Batch, now_s: f64) -> f64 {
        self.congestion.handle_loss(self.round_trip_s, now_s);
        let delay_s = match batch.retransmission_count {
            count @ 1.. if self.delivery_state.delivery_s < batch.send_s - self.round_trip_s => {
                self.get_retransmission_timeout_s() * f64::from(count - 1).exp2()
            }
            // A fast retransmission.
            _ => self.round_trip_s,
        };
        now_s.max(batch.send_s + delay_s)
    }

    fn record_write(&mut self, frame_bytes: usize) {
        if self.frames.is_empty() {
            self.application_limit_bytes = self.delivery_state.delivered_bytes + self.unacknowledged_bytes;
            self.delivery_state.is_application_limited = true;
        }
        self.written_offset += frame_bytes;
    }

    fn create_batch(
        &mut self,
        batch_bytes: usize,
        frame: Option<Frame>,
        delivery_state: Option<DeliveryState>,
        now_s: f64,
    ) -> Batch {
        let range = self.sent_offset..self.sent_offset + batch_bytes;
        (self.sent_offset, self.last_send_s) = (range.end, now_s);
        Batch {
            range,
            frame,
            delivery_state,
            first_send_s: now_s,
            send_s: now_s,
            has_lost_segment: false,
            retransmission_count: 0,
        }
    }

    fn get_retransmission_timeout_s(&self) -> f64 {
        self.round_trip_s + self.round_trip_s.max(MIN_RETRANSMISSION_TIMEOUT_S)
    }
}

fn is_short_message(byte_count: usize, frame: &Frame) -> bool {
    byte_count <= MAX_SHORT_MESSAGE_BYTES && !matches!(frame, Frame::Piece(_))
}

#[derive(Default)]
pub struct FlowReceiver {
    received_offset: usize,
    /// The start offset, end offset and frame of each batch that has overtaken an earlier one, in order.
    batches: VecDeque<(usize, usize, Option<Frame>)>,
}

impl FlowReceiver {
    /// Returns the first frame that has become readable. [`Self::read_frame`] returns the others.
    pub fn receive_batch(&mut self, batch: &mut Batch) -> Option<Frame> {
        if batch.range.start == self.received_offset {
            self.received_offset = batch.range.end;
            return batch.frame.take().or_else(|| self.read_frame());
        }
        let index = self.batches.partition_point(|(start_offset, ..)| *start_offset < batch.range.start);
        self.batches.insert(index, (batch.range.start, batch.range.end, batch.frame.take()));
        None
    }

    pub fn read_frame(&mut self) -> Option<Frame> {
        loop {
            let (_, end_offset, frame) = self.batches.pop_front_if(|batch| batch.0 == self.received_offset)?;
            self.received_offset = end_offset;
            if frame.is_some() {
                return frame;
            }
        }
    }
}
