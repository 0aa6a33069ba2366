//! Estimates what it costs to give a device a copy, from the log and from the device's own report.
//!
//! The estimate is ordinal. No device knows the rate of a path before it has used it, so `trial` corrects a wrong choice.

use std::num::NonZeroU64;

use reelswarm_crypto::{DeviceId, FileId};

use super::message::{DeviceReport, LinkReport};
use super::{Context, Durability};
use crate::swarm::{LearnedLink, RateLevel, TrafficLimits};

/// The rate that is assumed for a link of which nothing is known: the goodput of gigabit Ethernet.
pub(super) const NOMINAL_BYTES_PER_SECOND: f64 = 117e6;
/// A smaller file crosses any LAN in the time that a probe takes, so only the distance of its receiver matters.
const MIN_COSTLY_FILE_BYTES: u64 = 4_000_000;
/// A storage device usually has a faster link than the sharers, and a copy on it need not move again.
const STORAGE_FETCHES_PER_LOAD_LEVEL: u32 = 8;

/// Lower is cheaper. The default is that of a device that needs no transfer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TransferCost {
    pub needs_transfer: bool,
    /// A rate limit, a fetch of its user, or a missing inbound route leaves the transfer a fraction of a link.
    pub is_throttled: bool,
    /// No source of the file is in the device's site.
    pub is_remote: bool,
    /// Grows with the other transfers of the same urgency.
    pub load_level: u32,
}

/// How well the link of a device suits a transfer from this one. Higher is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LinkRank {
    /// A learned rate is that of the last transfer, which its other end may have limited, so it only breaks ties.
    speed: RelativeSpeed,
    is_same_zone: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum RelativeSpeed {
    Slower,
    #[default]
    Unknown,
    Sufficient,
}

impl LinkReport {
    pub fn new(link: LearnedLink, limits: TrafficLimits) -> Self {
        let to_level =
            |limit: Option<NonZeroU64>| limit.map_or(RateLevel::MAX, |limit| RateLevel::from_rate(limit.get() as f64));
        Self { zone: link.zone, rate: link.rate, lan_limit: to_level(limits.lan), wan_limit: to_level(limits.wan) }
    }

    fn get_known_rate(self) -> Option<RateLevel> {
        (self.rate != RateLevel::default()).then_some(self.rate)
    }

    /// Returns the rate at which this device probably sends inside its site.
    fn estimate_rate(self) -> RateLevel {
        self.get_known_rate().unwrap_or(RateLevel::from_rate(NOMINAL_BYTES_PER_SECOND)).min(self.lan_limit)
    }

    /// Returns a rate that this device's link may well reach, although no transfer has shown it.
    pub(super) fn estimate_possible_rate(self) -> RateLevel {
        self.rate.max(RateLevel::from_rate(NOMINAL_BYTES_PER_SECOND)).min(self.lan_limit)
    }
}

impl Default for LinkReport {
    fn default() -> Self {
        Self::new(LearnedLink::default(), TrafficLimits::default())
    }
}

impl DeviceReport {
    /// Stands for the report of an earlier release, which does not say whose its `fetch_count` transfers are.
    pub(super) fn from_fetch_count(fetch_count: u32, is_storage: bool) -> Self {
        let (user_fetch_count, urgent_transfer_count) = if is_storage { (0, fetch_count) } else { (fetch_count, 0) };
        Self { user_fetch_count, urgent_transfer_count, ..Self::default() }
    }
}

/// The costs of the transfers of one file.
pub(super) struct CostModel<'a> {
    pub file_id: FileId,
    pub size_bytes: u64,
    /// The other devices that can serve the file. This device is a source too.
    pub sources: &'a [DeviceId],
    pub context: Context<'a>,
}

impl CostModel<'_> {
    pub fn is_file_costly(&self) -> bool {
        self.size_bytes >= MIN_COSTLY_FILE_BYTES
    }

    pub fn is_remote(&self, device_id: DeviceId) -> bool {
        let mut sources = self.sources.iter().chain([&self.context.device_id]);
        !sources.any(|&source_id| self.context.planner.has_same_site(source_id, device_id))
    }

    /// Returns the lowest cost that the log leaves possible for a device that has not answered.
    pub fn estimate_min_cost(&self, device_id: DeviceId) -> TransferCost {
        let has_every_piece = self.context.log.get_holding(device_id, self.file_id).is_seeded;
        self.compute_cost(device_id, DeviceReport { has_every_piece, ..DeviceReport::default() })
    }

    pub fn compute_cost(&self, device_id: DeviceId, report: DeviceReport) -> TransferCost {
        let (planner, is_remote) = (self.context.planner, self.is_remote(device_id));
        if !self.is_file_costly() {
            return TransferCost { needs_transfer: true, is_remote, ..TransferCost::default() };
        }
        if report.has_every_piece {
            return TransferCost::default();
        }
        let limit = if is_remote { report.link.wan_limit } else { report.link.lan_limit };
        let fetches_per_level = if planner.is_storage(device_id) { STORAGE_FETCHES_PER_LOAD_LEVEL } else { 1 };
        TransferCost {
            needs_transfer: true,
            is_throttled: report.user_fetch_count > 0
                || limit.is_far_below(self.context.link.estimate_rate())
                || !planner.accepts_connections(device_id),
            is_remote,
            load_level: report.urgent_transfer_count / fetches_per_level,
        }
    }

    pub fn rank_link(&self, device_id: DeviceId, link: LinkReport) -> LinkRank {
        let Context { device_id: own_id, link: own_link, planner, .. } = self.context;
        // Storage devices differ in their free space, which matters for longer than one transfer.
        if planner.is_storage(device_id) {
            return LinkRank::default();
        }
        let speed = match link.get_known_rate() {
            None => RelativeSpeed::Unknown,
            Some(rate) if rate.is_far_below(own_link.estimate_rate()) => RelativeSpeed::Slower,
            Some(_) => RelativeSpeed::Sufficient,
        };
        LinkRank { speed, is_same_zone: link.zone == own_link.zone && planner.has_same_site(own_id, device_id) }
    }
}

impl Durability {
    /// Describes this device to one that asks about `file_id`.
    pub(super) fn build_report(&self, file_id: FileId, context: Context) -> DeviceReport {
        let mut report = DeviceReport {
            link: context.link,
            usage: self.get_store_usage(),
            has_every_piece: self.copies.get_copy(file_id).is_some_and(|copy| copy.has_every_piece()),
            has_recent_read: self.copies.has_read_since(file_id, self.get_min_read_time(context.now)),
            is_repairing: self.is_repairing(context.now),
            ..DeviceReport::default()
        };
        for (other_id, is_user_fetch) in self.copies.iter_transfers().filter(|&(other_id, _)| other_id != file_id) {
            if is_user_fetch {
                report.user_fetch_count += 1;
            } else if !self.requests.has_only_optional_requests(other_id) {
                report.urgent_transfer_count += 1;
            }
        }
        report
    }
}
