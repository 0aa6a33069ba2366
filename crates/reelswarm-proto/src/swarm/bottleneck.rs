//! Names what limits a download, for its user.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::Context;
use super::exchange::Exchange;
use super::meter::MovingAverage;

/// One sender's queue cannot be told from that of the downlink.
const MIN_SENDER_COUNT: usize = 2;
/// A download gets less than this part of the downlink's bytes only beside another transfer.
const MIN_UNSHARED_FRACTION: f64 = 0.85;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bottleneck {
    /// Received pieces wait to be stored. The swarm reports `Disk`, which the driver may replace by `Cpu`.
    Disk,
    Cpu,
    OtherTransfer,
    SiteLink,
    /// The link between this device's zone and the rest of its site.
    SwitchUplink,
    Downlink,
    /// The peers offer no more, or their uplinks are full.
    Sources,
    /// The configured limit of this device, or of its site.
    RateLimit,
    SiteLimit,
}

const BOTTLENECKS: [Bottleneck; 8] = [
    Bottleneck::Disk,
    Bottleneck::OtherTransfer,
    Bottleneck::SiteLink,
    Bottleneck::SwitchUplink,
    Bottleneck::Downlink,
    Bottleneck::RateLimit,
    Bottleneck::SiteLimit,
    Bottleneck::Sources,
];

/// How often each bottleneck was found in about the last second.
#[derive(Default)]
pub struct BottleneckMeter([MovingAverage; BOTTLENECKS.len()]);

impl BottleneckMeter {
    pub fn add_sample(&mut self, sample: Bottleneck) {
        self.0.iter_mut().zip(BOTTLENECKS).for_each(|(average, other)| average.add_sample((other == sample).into()));
    }

    pub fn get_bottleneck(&self) -> Bottleneck {
        let frequencies = self.0.iter().map(|average| average.value()).zip(BOTTLENECKS);
        frequencies.max_by(|first, second| first.0.total_cmp(&second.0)).expect("there are bottlenecks").1
    }
}

pub fn find_bottleneck(exchange: &Exchange, context: &Context<'_>) -> Bottleneck {
    let (downlink, piece_bytes, now) = (&context.downlink, exchange.layout.piece_bytes() as f64, context.now);
    let sender_count = exchange.peers.iter().filter(|peer| !peer.claims.is_empty()).count();
    let is_saturated = downlink.is_saturated(piece_bytes, now);
    let is_shared =
        downlink.get_file_rate(exchange.swarm_id, now) < MIN_UNSHARED_FRACTION * downlink.rate().get_rate(now);
    if exchange.is_storage_behind() {
        Bottleneck::Disk
    } else if let Some(bottleneck) = context.budgets.find_bottleneck(exchange.swarm_id, now) {
        bottleneck
    } else if exchange.is_yielding || downlink.is_paused(exchange.swarm_id, now) || (is_saturated && is_shared) {
        Bottleneck::OtherTransfer
    } else if is_saturated && sender_count >= MIN_SENDER_COUNT {
        Bottleneck::Downlink
    } else if exchange.is_zone_congested {
        Bottleneck::SwitchUplink
    } else if downlink.is_site_link_congested(piece_bytes, now) {
        Bottleneck::SiteLink
    } else {
        Bottleneck::Sources
    }
}

impl fmt::Display for Bottleneck {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Disk => "the disk",
            Self::Cpu => "the processor",
            Self::OtherTransfer => "another transfer",
            Self::SiteLink => "the site's link",
            Self::SwitchUplink => "the uplink of this device's switch",
            Self::Downlink => "this device's link",
            Self::Sources => "its sources",
            Self::RateLimit => "this device's rate limit",
            Self::SiteLimit => "the site's limit",
        })
    }
}
