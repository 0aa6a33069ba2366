//! Selects the routes that a dial tries beside the peer's addresses.
//!
//! Invariant: between devices that accept connections, a dial asks no third device. A sleeping one costs only its dial.

use std::time::Duration;

use reelswarm_log::InboundAccess;

/// A peer that has failed its test may since have come into the office. There, its dial ends within this time.
const INDIRECT_PEER_DELAY: Duration = Duration::from_millis(100);
/// For a device that reaches nothing but gateways, which it cannot tell from having only just started.
const CONFINED_DELAY: Duration = Duration::from_millis(250);
/// For a peer that has a link, but has not published that it accepts no connection, as an earlier release never does.
const CALLBACK_DELAY: Duration = Duration::from_millis(500);
/// A device has this many subscriptions in its site. With as many direct links, a silent peer is probably asleep.
const SUFFICIENT_DIRECT_COUNT: usize = 3;

/// Counts the open links that this device has dialed to devices with [`InboundAccess::Direct`].
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkSummary {
    pub direct_count: usize,
    pub forwarded_count: usize,
}

impl LinkSummary {
    /// Whether this device reaches the group only through gateways.
    pub fn is_confined(self) -> bool {
        self.direct_count == 0 && self.forwarded_count > 0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DialPlan {
    /// The other routes start when the direct dial has failed or taken this long.
    pub delay: Duration,
    /// A broker first has to confirm its link to the peer, so that no route is tried to a sleeping one.
    pub needs_broker: bool,
    /// The peer is asked to dial this device.
    pub should_reverse: bool,
    pub should_forward: bool,
}

impl DialPlan {
    /// Returns `None` if only the peer's addresses are dialed. `accepts_connections` is the latest finding about this
    /// device. `links` is `None` if no gateway forwards to the peer.
    pub fn new(
        peer_access: InboundAccess,
        has_link: bool,
        accepts_connections: bool,
        links: Option<LinkSummary>,
    ) -> Option<Self> {
        let lacks_direct_links =
            |links: LinkSummary| links.direct_count < if accepts_connections { 1 } else { SUFFICIENT_DIRECT_COUNT };
        let (delay, should_reverse, should_forward) = match peer_access {
            InboundAccess::Indirect => (INDIRECT_PEER_DELAY, accepts_connections || has_link, links.is_some()),
            InboundAccess::Direct if links.is_some_and(lacks_direct_links) => (CONFINED_DELAY, has_link, true),
            InboundAccess::Direct | InboundAccess::Gateway => (CALLBACK_DELAY, has_link, false),
        };
        let needs_broker = peer_access == InboundAccess::Indirect && !has_link;
        (should_reverse || should_forward).then_some(Self { delay, needs_broker, should_reverse, should_forward })
    }
}

#[cfg(test)]
mod tests {
    use InboundAccess::{Direct, Gateway, Indirect};

    use super::*;

    #[test]
    fn third_devices_are_asked_only_where_the_direct_dial_is_unlikely_to_work() {
        // The expected value is (needs_broker, should_reverse, should_forward).
        for (case @ (peer_access, has_link, accepts_connections, direct_count), expected) in [
            ((Direct, false, true, None), None),
            ((Direct, false, true, Some(1)), None),
            ((Direct, false, false, Some(3)), None),
            ((Direct, false, false, Some(2)), Some((false, false, true))),
            ((Direct, false, true, Some(0)), Some((false, false, true))),
            ((Direct, true, true, None), Some((false, true, false))),
            ((Gateway, false, false, Some(0)), None),
            ((Indirect, false, true, None), Some((true, true, false))),
            ((Indirect, false, false, None), None),
            ((Indirect, false, false, Some(3)), Some((true, false, true))),
            ((Indirect, true, true, Some(3)), Some((false, true, true))),
        ] {
            let links = direct_count.map(|direct_count| LinkSummary { direct_count, forwarded_count: 0 });
            let plan = DialPlan::new(peer_access, has_link, accepts_connections, links);
            let routes = plan.map(|plan| (plan.needs_broker, plan.should_reverse, plan.should_forward));
            assert_eq!(routes, expected, "{case:?}");
        }
    }
}
