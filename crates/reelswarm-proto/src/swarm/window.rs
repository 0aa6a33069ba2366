//! Sizes the bytes in flight in one direction of one route, for all files together.
//!
//! A window is the sum of a queue, which keeps the link busy, and of the bytes in transit elsewhere, which do not load
//! it. Both are measured, so fast devices carry more than slow ones and no link is configured. The constants come from
//! the sweeps in `journal/device-scheduler.md`.

use std::time::Duration;

use super::meter::{MovingAverage, RateMeter};
use crate::link::MAX_PRIMARY_PIECE_BYTES;

/// Keeps both an uplink and a downlink busy although their pieces have random partners.
/// More than this overflows the buffers of a slow link, and the retransmissions cost more than they gain.
const BASE_WINDOW_BYTES: f64 = 147_456.0;
const BASE_WINDOW_PIECES: f64 = 6.0;
/// Pieces on lanes travel in parallel, so each takes longer.
const BASE_LANE_PIECES: f64 = 10.0;
/// A fast link's window holds at least this much of its traffic. More would overflow the switch's buffers,
/// and the losses would starve the flows from other sites.
const QUEUE_SECONDS: f64 = 0.03;
/// A slow link's window shrinks to its initial size as its queue approaches this delay.
/// It also bounds the time in transit.
const MAX_QUEUE_SECONDS: f64 = 0.45;
/// A piece on a lane that loses packets takes up to this many further round trips. They count as transit only while
/// the queue of the path is below `LOSSY_PATH_QUEUE_SECONDS`, since the losses are otherwise those of congestion.
const LOSSY_PATH_ROUND_TRIPS: f64 = 20.0;
const LOSSY_PATH_QUEUE_SECONDS: f64 = 0.05;
/// A neighbour beyond this round trip is on a VPN. Its lanes are mostly idle, so each piece takes a slow start.
pub const MAX_LAN_ROUND_TRIP_SECONDS: f64 = 0.015;
const SLOW_START_ROUND_TRIPS: f64 = 8.0;
/// A mesh that is limited by CPU time has no queue at its links, and would otherwise fill the memory with claims.
const MAX_MESH_TRANSIT_WINDOWS: f64 = 3.0;
const INITIAL_WINDOW_PIECES: f64 = 1.25;
/// The first piece on each lane takes several round trips, so several lanes start at once.
const INITIAL_LANE_PIECES: f64 = 6.0;
/// In a mesh, this part of the minimum window is queued at the link itself, and the rest at its neighbours' links.
const MESH_QUEUE_FRACTION: f64 = 0.2;
/// Outside the mesh, the window holds this many further bandwidth-delay products, so that it grows quickly.
const ROUND_TRIP_GAIN: f64 = 2.0;
/// An offer or a claim is late after this many times the usual latency, and after at least `MIN_TIMEOUT_SECONDS`.
const TIMEOUT_FACTOR: f64 = 3.0;
const MIN_TIMEOUT_SECONDS: f64 = 0.25;
const INITIAL_LATENCY_SECONDS: f64 = 0.4;

/// The two kinds of exchange. Each has its own window, so that neither starves the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Route {
    /// With a source, or with a device in another site.
    Import,
    /// Between two fetchers in one site.
    Mesh,
}

pub struct Window {
    route: Route,
    rate: RateMeter,
    /// Byte-seconds per second, which by Little's law is the mean number of bytes in transit.
    transit: RateMeter,
    /// The same for the propagation delay alone: the bandwidth-delay product.
    propagation: RateMeter,
    latency: MovingAverage,
    /// Of this device's link, and for imports of its site's too.
    queue_delay_seconds: f64,
}

impl Window {
    pub fn new(route: Route) -> Self {
        Self {
            route,
            rate: RateMeter::default(),
            transit: RateMeter::default(),
            propagation: RateMeter::default(),
            latency: MovingAverage::new(INITIAL_LATENCY_SECONDS),
            queue_delay_seconds: 0.0,
        }
    }

    pub fn route(&self) -> Route {
        self.route
    }

    pub fn record_piece(&mut self, piece_bytes: f64, now: Duration) {
        self.rate.add_amount(piece_bytes, now);
    }

    pub fn set_queue_delay(&mut self, delay_seconds: f64) {
        self.queue_delay_seconds = delay_seconds;
    }

    /// Records that a piece occupied the window for `latency_seconds`, of which `round_trip_seconds` are propagation.
    pub fn record_latency(&mut self, piece_bytes: f64, latency_seconds: f64, round_trip_seconds: f64, now: Duration) {
        // One very late piece must not disable the timeout.
        let latency_seconds = latency_seconds.min(self.compute_timeout(round_trip_seconds).as_secs_f64());
        self.latency.add_sample(latency_seconds);
        let headroom = (1.0 - self.queue_delay_seconds / LOSSY_PATH_QUEUE_SECONDS).max(0.0);
        let max_transit_seconds = match self.route {
            Route::Mesh if round_trip_seconds > MAX_LAN_ROUND_TRIP_SECONDS => {
                MAX_QUEUE_SECONDS + headroom * SLOW_START_ROUND_TRIPS * round_trip_seconds
            }
            Route::Mesh => MAX_QUEUE_SECONDS.min(
                MAX_MESH_TRANSIT_WINDOWS * self.compute_min_bytes(piece_bytes, now) / self.rate.get_peak_rate(now),
            ),
            Route::Import => MAX_QUEUE_SECONDS + headroom * LOSSY_PATH_ROUND_TRIPS * round_trip_seconds,
        };
        let transit_seconds = (latency_seconds - self.queue_delay_seconds).clamp(0.0, max_transit_seconds);
        self.propagation.add_amount(piece_bytes * round_trip_seconds, now);
        self.transit.add_amount(piece_bytes * transit_seconds, now);
    }

    pub fn compute_timeout(&self, round_trip_seconds: f64) -> Duration {
        compute_timeout(self.latency.value(), round_trip_seconds)
    }

    /// Returns how long a piece may occupy the window without indicating a slow peer.
    pub fn get_usual_latency_seconds(&self) -> f64 {
        self.latency.value().max(QUEUE_SECONDS)
    }

    /// Returns the size before any measurement, which is also the smallest credit of a peer.
    pub fn compute_initial_bytes(&self, piece_bytes: f64) -> f64 {
        let has_cold_lanes = uses_lanes(piece_bytes) && self.route == Route::Import;
        piece_bytes * if has_cold_lanes { INITIAL_LANE_PIECES } else { INITIAL_WINDOW_PIECES }
    }

    /// Returns the size without any bytes in transit. It follows the peak rate, because a window that follows the
    /// noise of the current rate keeps losing its slots.
    pub fn compute_min_bytes(&self, piece_bytes: f64, now: Duration) -> f64 {
        let peak_rate = self.rate.get_peak_rate(now);
        compute_base_bytes(piece_bytes).max(peak_rate * QUEUE_SECONDS).min(
            self.compute_initial_bytes(piece_bytes)
                + peak_rate * (2.0 * (MAX_QUEUE_SECONDS - self.queue_delay_seconds)).max(QUEUE_SECONDS),
        )
    }

    /// `headrooms` fall from 1 to 0 with the queue of this device's link: its current length, and its recent peak. The
    /// term for growth uses the peak, or each empty queue would release several round trips of pieces at once. A long
    /// queue shrinks the minimum to `min_fraction` of itself.
    pub fn compute_size_bytes(&self, piece_bytes: f64, headrooms: [f64; 2], min_fraction: f64, now: Duration) -> f64 {
        let min_bytes = self.compute_min_bytes(piece_bytes, now);
        let queue_bytes = match self.route {
            Route::Mesh => {
                (MESH_QUEUE_FRACTION * min_bytes).max(headrooms[0] * self.rate.get_peak_rate(now) * QUEUE_SECONDS)
            }
            Route::Import => headrooms[0] * min_bytes + headrooms[1] * ROUND_TRIP_GAIN * self.propagation.get_rate(now),
        };
        (min_bytes * (min_fraction + (1.0 - min_fraction) * headrooms[0])).max(self.transit.get_rate(now) + queue_bytes)
    }
}

pub fn compute_timeout(latency_seconds: f64, round_trip_seconds: f64) -> Duration {
    Duration::from_secs_f64((TIMEOUT_FACTOR * (latency_seconds + round_trip_seconds)).max(MIN_TIMEOUT_SECONDS))
}

fn compute_base_bytes(piece_bytes: f64) -> f64 {
    if uses_lanes(piece_bytes) {
        BASE_LANE_PIECES * piece_bytes
    } else {
        BASE_WINDOW_BYTES.max(BASE_WINDOW_PIECES * piece_bytes)
    }
}

fn uses_lanes(piece_bytes: f64) -> bool {
    piece_bytes > MAX_PRIMARY_PIECE_BYTES as f64
}
