//! State that the connections of one link share.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use parking_lot::Mutex;
use reelswarm_proto::link::MAX_PRIMARY_PIECE_BYTES;
use tokio::sync::Notify;

use super::dial::Route;

#[derive(Default)]
pub struct LinkState {
    pub queued_message_bytes: AtomicUsize,
    /// These three are set by the connections and cleared at every `CHECK_INTERVAL`.
    pub has_sent_data: AtomicBool,
    pub has_received_data: AtomicBool,
    pub has_received_keepalive: AtomicBool,
    /// Like `has_received_data`, but cleared at each poll of the gateways.
    pub has_fresh_data: AtomicBool,
    /// Whether data has arrived since the last write.
    pub needs_keepalive: AtomicBool,
    /// `None` until the link is open. Only a side that has dialed opens lanes, since it may accept no connection.
    pub route: Mutex<Option<Route>>,
    pub is_same_site: AtomicBool,
    pub lane_count: AtomicUsize,
    /// The pieces that lanes are writing or reading. The receiver counts too, since it may be the only side that can dial.
    busy_lane_count: AtomicUsize,
    pub lanes_required: Notify,
    pub close_requested: Notify,
}

impl LinkState {
    /// Returns whether a piece of `piece_bytes` belongs on a lane and one is open.
    pub fn request_lanes(&self, piece_bytes: usize) -> bool {
        let (is_large, has_lanes) =
            (piece_bytes > MAX_PRIMARY_PIECE_BYTES, self.lane_count.load(Ordering::Relaxed) > 0);
        if is_large && !has_lanes {
            self.lanes_required.notify_one();
        }
        is_large && has_lanes
    }

    pub fn are_all_lanes_busy(&self) -> bool {
        self.busy_lane_count.load(Ordering::Relaxed) >= self.lane_count.load(Ordering::Relaxed)
    }

    /// Runs the write or read of one piece. It is cancelled only together with the link.
    pub async fn transfer_piece<T>(&self, is_lane: bool, transfer: impl Future<Output = T>) -> T {
        self.busy_lane_count.fetch_add(is_lane.into(), Ordering::Relaxed);
        if is_lane && !self.is_same_site.load(Ordering::Relaxed) && self.are_all_lanes_busy() {
            self.lanes_required.notify_one();
        }
        let result = transfer.await;
        self.busy_lane_count.fetch_sub(is_lane.into(), Ordering::Relaxed);
        result
    }
}
