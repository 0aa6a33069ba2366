//! The delays and byte counts of links in the simulations of synchronization. The daemon does not use this module.

use std::collections::HashMap;
use std::time::Duration;

pub const LAN_DELAY: Duration = Duration::from_millis(1);
const WAN_DELAY: Duration = Duration::from_millis(50);
/// One-way trips of a TCP and a TLS handshake.
const DIAL_TRIP_COUNT: u32 = 4;
/// Estimates of the bytes that each side of a handshake sends, and of the headers and the ACK of one message.
pub const HANDSHAKE_BYTES: usize = 1500;
pub const MESSAGE_OVERHEAD_BYTES: usize = 160;
const LINK_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// A link is identified by the indexes of its two nodes, in either order.
#[derive(Default)]
pub struct LinkModel {
    /// When the handshake of each link ends, and when the link closes.
    links: HashMap<[usize; 2], (Duration, Duration)>,
}

impl LinkModel {
    pub fn is_open(&self, nodes: [usize; 2], now: Duration) -> bool {
        self.links.get(&sort_nodes(nodes)).is_some_and(|(_, close_time)| now < *close_time)
    }

    /// Returns the arrival time of a message, after a handshake unless the link is open.
    pub fn transmit_message(&mut self, nodes: [usize; 2], is_cross_site: bool, now: Duration) -> Duration {
        let delay = if is_cross_site { WAN_DELAY } else { LAN_DELAY };
        let (open_time, close_time) = self.links.entry(sort_nodes(nodes)).or_default();
        if now >= std::mem::replace(close_time, now + LINK_IDLE_TIMEOUT) {
            *open_time = now + delay * DIAL_TRIP_COUNT;
        }
        now.max(*open_time) + delay
    }

    pub fn close_link(&mut self, nodes: [usize; 2]) {
        self.links.remove(&sort_nodes(nodes));
    }
}

fn sort_nodes([first, second]: [usize; 2]) -> [usize; 2] {
    [first.min(second), first.max(second)]
}
