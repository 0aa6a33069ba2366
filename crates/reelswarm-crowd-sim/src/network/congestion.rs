//! Congestion control, with one acknowledgement for each batch: BBR version 1 as in Linux, or a loss-based window.

/// The receiver's window starts at this size and grows by the received bytes. A segment has at most half of it.
pub const INITIAL_RECEIVE_WINDOW_BYTES: usize = 60 << 10;
const INITIAL_WINDOW_SEGMENTS: f64 = 10.0;
const MIN_WINDOW_SEGMENTS: f64 = 4.0;
/// CUBIC's factor.
const LOSS_WINDOW_FACTOR: f64 = 0.7;

const STARTUP_GAIN: f64 = 2.885;
const WINDOW_GAIN: f64 = 2.0;
const PACING_GAIN_CYCLE: [f64; 8] = [1.25, 0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0];
const BANDWIDTH_FILTER_ROUNDS: usize = 10;
/// Startup ends after this many rounds in which the bandwidth grew by less than `STARTUP_GROWTH_FACTOR`.
const STARTUP_ROUND_COUNT: u32 = 3;
const STARTUP_GROWTH_FACTOR: f64 = 1.25;
const MIN_ROUND_TRIP_LIFETIME_S: f64 = 10.0;
const ROUND_TRIP_PROBE_S: f64 = 0.2;
/// The kernel sends about this much of the pacing rate at once, within two segments and `MAX_BURST_BYTES`.
const BURST_S: f64 = 0.001;
const MAX_BURST_BYTES: f64 = 65_536.0;
/// BBR adds three bursts to its window, and about three more for aggregated acknowledgements.
const WINDOW_BURST_COUNT: f64 = 6.0;

/// The sender's state when it sent a batch, from which the acknowledgement computes a delivery rate.
#[derive(Clone, Copy, Default)]
pub struct DeliveryState {
    pub delivered_bytes: usize,
    pub delivery_s: f64,
    pub is_application_limited: bool,
}

pub struct Acknowledgement {
    pub batch_bytes: usize,
    /// Includes the batch.
    pub unacknowledged_bytes: usize,
    pub round_trip_s: f64,
    pub state_at_send: DeliveryState,
    pub delivered_bytes: usize,
}

pub struct CongestionControl {
    segment_bytes: f64,
    window_bytes: f64,
    algorithm: Algorithm,
}

enum Algorithm {
    LossBased { slow_start_threshold: f64, recovery_end_s: f64 },
    Bbr(Bbr),
}

#[derive(Default)]
struct Bbr {
    /// In bytes per second, like `round_bandwidths`.
    pacing_rate: f64,
    round_bandwidths: [f32; BANDWIDTH_FILTER_ROUNDS],
    bandwidth: f64,
    round_index: usize,
    sampled_round_index: usize,
    round_end_bytes: usize,
    startup_bandwidth: f64,
    flat_round_count: u32,
    min_round_trip_s: f64,
    min_round_trip_expiry_s: f64,
    probe_end_s: f64,
}

impl CongestionControl {
    pub fn new(uses_bbr: bool, segment_bytes: usize, round_trip_s: f64, now_s: f64) -> Self {
        let window_bytes = INITIAL_WINDOW_SEGMENTS * segment_bytes.min(INITIAL_RECEIVE_WINDOW_BYTES / 2) as f64;
        let algorithm = if uses_bbr {
            Algorithm::Bbr(Bbr {
                pacing_rate: STARTUP_GAIN * window_bytes / round_trip_s,
                min_round_trip_s: round_trip_s,
                min_round_trip_expiry_s: now_s + MIN_ROUND_TRIP_LIFETIME_S,
                ..Bbr::default()
            })
        } else {
            Algorithm::LossBased { slow_start_threshold: f64::INFINITY, recovery_end_s: 0.0 }
        };
        Self { segment_bytes: segment_bytes as f64, window_bytes, algorithm }
    }

    pub fn get_window_bytes(&self, now_s: f64) -> usize {
        match &self.algorithm {
            Algorithm::Bbr(bbr) if now_s < bbr.probe_end_s => (MIN_WINDOW_SEGMENTS * self.segment_bytes) as usize,
            _ => self.window_bytes as usize,
        }
    }

    /// Returns the delays until the last burst of a batch is sent, and until the next batch may be.
    pub fn compute_pacing_delays_s(&self, batch_bytes: usize) -> (f64, f64) {
        let Algorithm::Bbr(bbr) = &self.algorithm else { return (0.0, 0.0) };
        let paced_bytes = (batch_bytes as f64 - bbr.compute_burst_bytes(self.segment_bytes) / 2.0).max(0.0);
        (paced_bytes / bbr.pacing_rate, batch_bytes as f64 / bbr.pacing_rate)
    }

    /// A batch that is paced over a long part of `round_trip_s` would be acknowledged so late that the window stalls.
    pub fn compute_max_batch_bytes(&self, round_trip_s: f64) -> usize {
        let Algorithm::Bbr(bbr) = &self.algorithm else { return usize::MAX };
        (bbr.pacing_rate * round_trip_s / 3.0).max(bbr.compute_burst_bytes(self.segment_bytes)) as usize
    }

    pub fn handle_idle_timeout(&mut self) {
        if let Algorithm::LossBased { .. } = self.algorithm {
            self.window_bytes = self.window_bytes.min(INITIAL_WINDOW_SEGMENTS * self.segment_bytes);
        }
    }

    pub fn handle_acknowledgement(&mut self, acknowledgement: &Acknowledgement, now_s: f64) {
        let batch_bytes = acknowledgement.batch_bytes as f64;
        match &mut self.algorithm {
            // A window that the application does not fill does not grow.
            Algorithm::LossBased { .. } if 2.0 * (acknowledgement.unacknowledged_bytes as f64) < self.window_bytes => {}
            Algorithm::LossBased { slow_start_threshold, .. } if self.window_bytes < *slow_start_threshold => {
                self.window_bytes += batch_bytes;
            }
            Algorithm::LossBased { .. } => self.window_bytes += self.segment_bytes * batch_bytes / self.window_bytes,
            Algorithm::Bbr(bbr) => {
                bbr.update_bandwidth(acknowledgement, now_s);
                bbr.update_min_round_trip(acknowledgement, now_s);
                let gain = if bbr.is_starting() { STARTUP_GAIN } else { WINDOW_GAIN };
                let target_bytes = gain * bbr.bandwidth * bbr.min_round_trip_s
                    + WINDOW_BURST_COUNT * bbr.compute_burst_bytes(self.segment_bytes);
                let limit_bytes = if bbr.is_starting() { target_bytes.max(self.window_bytes) } else { target_bytes };
                self.window_bytes = limit_bytes.min(self.window_bytes + batch_bytes);
            }
        }
    }

    pub fn handle_loss(&mut self, round_trip_s: f64, now_s: f64) {
        if let Algorithm::LossBased { slow_start_threshold, recovery_end_s } = &mut self.algorithm
            && now_s >= *recovery_end_s
        {
            self.window_bytes = (LOSS_WINDOW_FACTOR * self.window_bytes).max(2.0 * self.segment_bytes);
            (*slow_start_threshold, *recovery_end_s) = (self.window_bytes, now_s + round_trip_s);
        }
    }
}

impl Bbr {
    fn is_starting(&self) -> bool {
        self.flat_round_count < STARTUP_ROUND_COUNT
    }

    fn compute_burst_bytes(&self, segment_bytes: f64) -> f64 {
        (self.pacing_rate * BURST_S).min(MAX_BURST_BYTES).max(2.0 * segment_bytes)
    }

    fn update_bandwidth(&mut self, acknowledgement: &Acknowledgement, now_s: f64) {
        let DeliveryState { delivered_bytes, delivery_s, is_application_limited } = acknowledgement.state_at_send;
        let is_round_start = delivered_bytes >= self.round_end_bytes;
        if is_round_start {
            self.round_end_bytes = acknowledgement.delivered_bytes;
            self.round_index += 1;
        }
        let rate = (acknowledgement.delivered_bytes - delivered_bytes) as f64 / (now_s - delivery_s);
        // A round trip probe limits the rate too.
        let is_application_limited =
            is_application_limited || delivery_s < self.probe_end_s + acknowledgement.round_trip_s;
        if !is_application_limited || rate >= self.bandwidth {
            for index in (self.sampled_round_index + 1..=self.round_index).take(BANDWIDTH_FILTER_ROUNDS) {
                self.round_bandwidths[index % BANDWIDTH_FILTER_ROUNDS] = 0.0;
            }
            self.sampled_round_index = self.round_index;
            let round_bandwidth = &mut self.round_bandwidths[self.round_index % BANDWIDTH_FILTER_ROUNDS];
            *round_bandwidth = round_bandwidth.max(rate as f32);
            self.bandwidth = self.round_bandwidths.into_iter().fold(0.0, f32::max).into();
        }
        if self.is_starting() && is_round_start && !is_application_limited {
            self.flat_round_count += 1;
            if self.bandwidth >= STARTUP_GROWTH_FACTOR * self.startup_bandwidth {
                (self.startup_bandwidth, self.flat_round_count) = (self.bandwidth, 0);
            }
        }
        self.pacing_rate = if self.is_starting() {
            self.pacing_rate.max(STARTUP_GAIN * self.bandwidth)
        } else {
            PACING_GAIN_CYCLE[self.round_index % PACING_GAIN_CYCLE.len()] * self.bandwidth
        };
    }

    fn update_min_round_trip(&mut self, acknowledgement: &Acknowledgement, now_s: f64) {
        let has_expired = now_s > self.min_round_trip_expiry_s;
        if has_expired || acknowledgement.round_trip_s < self.min_round_trip_s {
            self.min_round_trip_s = acknowledgement.round_trip_s;
            self.min_round_trip_expiry_s = now_s + MIN_ROUND_TRIP_LIFETIME_S;
        }
        // A flow that restarts from idle has no queue to drain.
        if has_expired && acknowledgement.unacknowledged_bytes > acknowledgement.batch_bytes {
            self.probe_end_s = now_s + acknowledgement.round_trip_s + ROUND_TRIP_PROBE_S;
        }
    }
}
