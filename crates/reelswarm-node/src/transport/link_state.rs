//! State that the connections of one link share.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use reelswarm_proto::link::MAX_PRIMARY_PIECE_BYTES;
use tokio::sync::Notify;

#[derive(Default)]
pub struct LinkState {
    pub queued_message_bytes: AtomicUsize,
    /// These three are set by the connections and cleared at every `CHECK_INTERVAL`.
    pub has_sent_data: AtomicBool,
    pub has_received_data: AtomicBool,
    pub has_received_keepalive: AtomicBool,
    /// Whether data has arrived since the last write.
    pub needs_keepalive: AtomicBool,
    pub is_same_site: AtomicBool,
    pub has_lanes: AtomicBool,
    pub lanes_required: Notify,
    pub close_requested: Notify,
}

impl LinkState {
    /// Returns whether a piece of `piece_bytes` belongs on a lane and one is open.
    pub fn request_lanes(&self, piece_bytes: usize) -> bool {
        let (is_large, has_lanes) = (piece_bytes > MAX_PRIMARY_PIECE_BYTES, self.has_lanes.load(Ordering::Relaxed));
        if is_large && !has_lanes {
            self.lanes_required.notify_one();
        }
        is_large && has_lanes
    }
}
