//! Sizes the number of pieces in flight from the measured rate and round-trip time.
//!
//! A window of `rate * (delay + round trips)` pieces grows until its pieces queue for that delay,
//! so fast devices carry more than slow ones and no link is configured. The constants come from
//! the sweeps in `journal/crowd-scheduler.md`.

use std::time::Duration;

/// Keeps both an uplink and a downlink busy although their pieces have random partners.
/// More than this overflows the buffers of a slow link, and the retransmissions cost more than they gain.
const BASE_WINDOW_BYTES: usize = 144 << 10;
const MIN_BASE_WINDOW_SIZE: usize = 6;
/// A fast link's window holds at least this much of its traffic. In a mesh, more would overflow the switch's buffers,
/// and the losses would starve the flows from other sites. Less does not cover the latency of real hosts: see
/// `journal/separate-machines.md`.
const MESH_QUEUE_SECONDS: f64 = 0.05;
const IMPORT_QUEUE_SECONDS: f64 = 0.15;
/// A slow link's window holds at most this much of its traffic.
const MAX_QUEUE_SECONDS: f64 = 0.75;
const INITIAL_WINDOW_SIZE: f64 = 1.5;
/// Between sites, the window also holds this many bandwidth-delay products, so that it grows quickly.
const ROUND_TRIP_GAIN: f64 = 3.0;

/// See [`Load::has_room`].
const SHARED_MESH_FRACTION: f64 = 0.2;
const SHARED_IMPORT_FRACTION: f64 = 0.5;

/// Time constant of the rate estimate.
const RATE_SMOOTHING_SECONDS: f64 = 1.0;
/// Any longer latency includes queueing.
const MAX_ROUND_TRIP_TIME: Duration = Duration::from_millis(300);
/// Limits the memory of one download. It fills 5 Gbit/s at a round-trip time of 100 ms.
const MAX_WINDOW_BYTES: usize = 64 << 20;
/// Also the limit on the unanswered offers of one peer.
pub const MAX_WINDOW_PIECES: usize = 1024;

/// An exponentially weighted moving average of durations.
#[derive(Clone, Copy, Debug, Default)]
pub struct SmoothedDuration(pub Duration);

impl SmoothedDuration {
    pub fn add_sample(&mut self, sample: Duration) {
        self.0 = (self.0 * 7 + sample) / 8;
    }

    /// Follows low samples quickly and high ones slowly, so it tracks the delay that all peers' samples share.
    pub fn add_floor_sample(&mut self, sample: Duration) {
        if sample < self.0 { self.0 = (self.0 + sample) / 2 } else { self.add_sample(sample) }
    }
}

/// Pieces in flight, counted separately for mesh neighbours and for all other peers.
#[derive(Clone, Copy, Default)]
pub struct Load([usize; 2]);

impl Load {
    pub const ONE_EACH: Self = Self([1; 2]);

    pub fn add(&mut self, is_mesh: bool, piece_count: usize) {
        self.0[usize::from(is_mesh)] += piece_count;
    }

    pub fn get_count(self, is_mesh: bool) -> usize {
        self.0[usize::from(is_mesh)]
    }

    pub fn total(self) -> usize {
        self.0[0] + self.0[1]
    }

    /// The classes share the link, but either counts against only a part of the other's window, so neither starves.
    pub fn has_room(self, is_mesh: bool, window: Self) -> bool {
        let size = window.get_count(is_mesh) as f64;
        let shared_size = size * if is_mesh { SHARED_MESH_FRACTION } else { SHARED_IMPORT_FRACTION };
        self.get_count(is_mesh) as f64 + shared_size.min(self.get_count(!is_mesh) as f64) < size
    }
}

pub struct Window {
    pieces_per_second: f64,
    update_time: Duration,
    /// Sizes the window, because one that follows the noise of the current rate keeps losing its slots.
    pub peak_rate: f64,
    /// The lowest latency of any peer in another site, which is a round trip without queueing.
    remote_round_trip_time: Option<Duration>,
    /// Averaged over the pieces. Inside a site it is negligible.
    round_trip_time: SmoothedDuration,
    /// How long claims wait in queues. A piece occupies the window for that time without loading a link.
    pub claim_delay: Duration,
    /// The fraction of recent pieces that were not exchanged with the mesh.
    import_fraction: f64,
    base_size: usize,
    pub max_size: usize,
}

impl Window {
    pub fn new(piece_bytes: usize) -> Self {
        Self {
            pieces_per_second: 0.0,
            update_time: Duration::ZERO,
            peak_rate: 0.0,
            remote_round_trip_time: None,
            round_trip_time: SmoothedDuration::default(),
            claim_delay: Duration::ZERO,
            import_fraction: 1.0,
            base_size: (BASE_WINDOW_BYTES / piece_bytes).max(MIN_BASE_WINDOW_SIZE),
            max_size: (MAX_WINDOW_BYTES / piece_bytes).min(MAX_WINDOW_PIECES / 2),
        }
    }

    pub fn record_latency(&mut self, is_same_site: bool, latency: Duration) {
        if !is_same_site {
            self.remote_round_trip_time = Some(self.remote_round_trip_time.unwrap_or(MAX_ROUND_TRIP_TIME).min(latency));
        }
    }

    pub fn record_piece(&mut self, is_mesh: bool, is_same_site: bool, now: Duration) {
        self.import_fraction += (f64::from(!is_mesh) - self.import_fraction) / 32.0;
        self.pieces_per_second = self.get_rate(now) + 1.0 / RATE_SMOOTHING_SECONDS;
        self.update_time = now;
        self.peak_rate = self.peak_rate.max(self.pieces_per_second);
        self.round_trip_time.add_sample(self.remote_round_trip_time.filter(|_| !is_same_site).unwrap_or_default());
    }

    /// Returns pieces per second.
    pub fn get_rate(&self, now: Duration) -> f64 {
        self.pieces_per_second * (-(now - self.update_time).as_secs_f64() / RATE_SMOOTHING_SECONDS).exp()
    }

    pub fn get_size(&self, gain: f64, now: Duration) -> Load {
        let rate = self.get_rate(now);
        let compute_size = |queue_seconds: f64, round_trip_time: Duration| {
            let queued_count = (self.base_size as f64)
                .max(self.peak_rate * queue_seconds)
                .min(INITIAL_WINDOW_SIZE + self.peak_rate * MAX_QUEUE_SECONDS);
            let delayed_count = INITIAL_WINDOW_SIZE + rate * self.claim_delay.as_secs_f64();
            let size = gain * queued_count.max(delayed_count) + ROUND_TRIP_GAIN * rate * round_trip_time.as_secs_f64();
            (size as usize).min(self.max_size)
        };
        Load([
            compute_size((IMPORT_QUEUE_SECONDS * self.import_fraction).max(MESH_QUEUE_SECONDS), self.round_trip_time.0),
            compute_size(MESH_QUEUE_SECONDS, Duration::ZERO),
        ])
    }
}
