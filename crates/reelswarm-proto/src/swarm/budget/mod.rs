//! Paces the files of a device, so that they obey the budget of its site's link and its own rate limits.
//!
//! A flow is the traffic of one file in one direction, either with other sites or inside this one. It claims or offers
//! a piece only while it has tokens, so nothing waits in the network. A device reports its flows with other sites to
//! the site's [`Allocator`], which answers with a rate for each. `journal/site-link-budget.md` compares the designs.

mod allocator;
mod division;
mod message;
mod pacer;
mod path_delay;
mod reporter;
mod spare_rate;
mod uplink_pace;
mod witnesses;

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use reelswarm_crypto::DeviceId;

use self::allocator::Allocator;
use self::division::{compute_contenders, divide_rate};
use self::message::FlowReport;
pub use self::message::{LinkGrant, LinkReport};
use self::pacer::Pacer;
use self::path_delay::PathDelayMeter;
use self::reporter::Reporter;
pub use self::reporter::handle_grants;
use self::uplink_pace::{MAX_PACED_SITE_SIZE, MIN_MEASURED_FLOW_AGE, UplinkPace, UplinkSample};
use super::bottleneck::Bottleneck;
use super::link_scheduler::Direction;
use super::message::{SwarmId, SwarmMessage};
use super::meter::RateMeter;
use super::traffic_class::FileDemand;
use super::{Context, SwarmDirectory};

const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// The allocator forgets a device, and the device its rates, after this long without a message.
const GRANT_LIFETIME: Duration = Duration::from_secs(3);
/// A flow exists for this long after it last asked for tokens.
const FLOW_LIFETIME: Duration = Duration::from_secs(3);
/// The direction and `is_same_site` of the flows that can have a rate.
const PACED_PATHS: [(Direction, bool); 3] = [(Direction::Up, false), (Direction::Down, false), (Direction::Down, true)];

/// The configured limits on pieces, in bytes per second and for each direction. `None` is unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TrafficLimits {
    /// Of this device inside its site, and with other sites.
    pub lan: Option<NonZeroU64>,
    pub wan: Option<NonZeroU64>,
    /// Of all devices of this site together, with other sites.
    pub site: Option<NonZeroU64>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct FlowKey {
    pub direction: Direction,
    pub is_same_site: bool,
    pub swarm_id: SwarmId,
}

struct Flow {
    /// At the rate that the allocator has granted, and at this flow's part of the device's limit.
    site_pacer: Pacer,
    device_pacer: Pacer,
    rate: RateMeter,
    start_time: Duration,
    request_time: Duration,
    /// The latest rate from the allocator. `None` is unlimited.
    granted_rate: Option<f64>,
    has_limited_grant: bool,
}

#[derive(Default)]
pub struct Budgets {
    limits: TrafficLimits,
    flows: BTreeMap<FlowKey, Flow>,
    reporter: Reporter,
    uplink_pace: UplinkPace,
    /// Both are by direction.
    delay_meters: [PathDelayMeter; 2],
    allocators: [Allocator; 2],
}

impl Budgets {
    pub fn read_limits(&mut self, directory: &dyn SwarmDirectory) {
        self.limits = directory.get_traffic_limits();
    }

    /// Returns whether the flow may claim or offer a piece. Call it only if the flow has a use for one.
    pub fn request_tokens(&mut self, key: FlowKey, now: Duration) -> bool {
        let device_limit = self.get_device_limit(key.direction, key.is_same_site);
        if key.is_same_site && device_limit.is_none() {
            return true;
        }
        // Under a limit, a new flow waits for its part of it.
        let flow = self.flows.entry(key).or_insert_with(|| Flow {
            site_pacer: Pacer::new(self.limits.site.filter(|_| !key.is_same_site).map(|_| 0.0), now),
            device_pacer: Pacer::new(device_limit.map(|_| 0.0), now),
            rate: RateMeter::default(),
            start_time: now,
            request_time: now,
            granted_rate: self.limits.site.map(|_| 0.0),
            has_limited_grant: false,
        });
        flow.request_time = now;
        flow.site_pacer.request_tokens(now) && flow.device_pacer.request_tokens(now)
    }

    /// A negative `byte_count` refunds a declined offer.
    pub fn charge_bytes(&mut self, key: FlowKey, byte_count: f64, now: Duration) {
        if let Some(flow) = self.flows.get_mut(&key) {
            flow.site_pacer.charge_bytes(byte_count, now);
            flow.device_pacer.charge_bytes(byte_count, now);
        }
    }

    /// Records a piece that was sent or has arrived.
    pub fn record_piece(&mut self, key: FlowKey, byte_count: f64, now: Duration) {
        self.flows.entry(key).and_modify(|flow| flow.rate.add_amount(byte_count, now));
    }

    pub fn get_delay_meter(&mut self, direction: Direction) -> &mut PathDelayMeter {
        &mut self.delay_meters[direction as usize]
    }

    /// Returns what the download of the file waits for, if it lacks tokens.
    pub fn find_bottleneck(&self, swarm_id: SwarmId, now: Duration) -> Option<Bottleneck> {
        [true, false].into_iter().find_map(|is_same_site| {
            let flow = self.flows.get(&FlowKey { direction: Direction::Down, is_same_site, swarm_id })?;
            if flow.site_pacer.has_waited(now) {
                Some(if self.limits.site.is_some() { Bottleneck::SiteLimit } else { Bottleneck::OtherTransfer })
            } else {
                flow.device_pacer.has_waited(now).then_some(Bottleneck::RateLimit)
            }
        })
    }

    /// The allocator learns of it at once, since other flows may be yielding to this one.
    pub fn end_download(&mut self, swarm_id: SwarmId) {
        self.flows.remove(&FlowKey { direction: Direction::Down, is_same_site: false, swarm_id });
    }

    pub fn remove_file(&mut self, swarm_id: SwarmId) {
        for (direction, is_same_site) in PACED_PATHS {
            self.flows.remove(&FlowKey { direction, is_same_site, swarm_id });
        }
    }

    pub fn handle_disconnect(&mut self, peer: DeviceId, now: Duration) {
        self.reporter.handle_disconnect(peer, now);
    }

    /// Returns the rate at which the device uploads to other sites, if a long queue has made it pace them.
    pub fn get_uplink_pace(&self) -> Option<f64> {
        self.uplink_pace.get_pace()
    }

    /// The transport applies the configured limits to uploads. It can delay a download only once that has used the link.
    fn get_device_limit(&self, direction: Direction, is_same_site: bool) -> Option<f64> {
        match (direction, is_same_site) {
            (Direction::Up, true) => None,
            (Direction::Up, false) => self.get_uplink_pace(),
            (Direction::Down, true) => self.limits.lan.map(|limit| limit.get() as f64),
            (Direction::Down, false) => self.limits.wan.map(|limit| limit.get() as f64),
        }
    }

    fn update_uplink_pace(&mut self, now: Duration) {
        let uploads = || self.flows.iter().filter(|(key, _)| key.direction == Direction::Up).map(|(_, flow)| flow);
        let rate = uploads().map(|flow| flow.rate.get_rate(now)).sum();
        let is_limited = uploads().any(|flow| flow.device_pacer.has_waited(now));
        let delay_seconds = self.delay_meters[Direction::Up as usize].get_remote_delay_seconds(now);
        let sample = delay_seconds.map(|delay_seconds| UplinkSample { delay_seconds, rate, is_limited });
        // The rate that the site's budget permits says nothing about the link.
        let is_measurable = rate > 0.0
            && (1..=MAX_PACED_SITE_SIZE).contains(&self.reporter.site_size())
            && (self.get_uplink_pace().is_some()
                || uploads().any(|flow| now >= flow.start_time + MIN_MEASURED_FLOW_AGE))
            && !uploads().any(|flow| flow.site_pacer.has_waited(now));
        self.uplink_pace.handle_tick(sample.filter(|_| is_measurable), now);
    }
}

pub fn handle_tick(context: &mut Context<'_>) {
    let now = context.now;
    context.budgets.read_limits(context.directory);
    context.budgets.flows.retain(|_, flow| now < flow.request_time + FLOW_LIFETIME);
    context.budgets.update_uplink_pace(now);
    for (direction, is_same_site) in PACED_PATHS {
        divide_device_limit(direction, is_same_site, context);
    }
    reporter::send_reports(context);
}

pub fn handle_reports(device: DeviceId, reports: [LinkReport; 2], context: &mut Context<'_>) {
    if device == context.own_id || context.directory.is_same_site(device) {
        let (limit, now) = (context.directory.get_traffic_limits().site.map(|limit| limit.get() as f64), context.now);
        let ([up_allocator, down_allocator], [up_report, down_report]) = (&mut context.budgets.allocators, reports);
        let grants = [(up_allocator, up_report), (down_allocator, down_report)]
            .map(|(allocator, report)| allocator.handle_report(device, report, limit, now));
        context.send(device, SwarmMessage::LinkGrants(Box::new(grants)));
    }
}

fn describe_flows(
    direction: Direction,
    is_same_site: bool,
    get_pacer: impl Fn(&Flow) -> &Pacer,
    context: &Context<'_>,
) -> Vec<FlowReport> {
    let scheduler = if direction == Direction::Up { &context.uplink } else { &context.downlink };
    let flows = context.budgets.flows.iter();
    let flows = flows.filter(|(key, _)| key.direction == direction && key.is_same_site == is_same_site);
    Vec::from_iter(flows.map(|(key, flow)| {
        let FileDemand { demand, size_bytes, .. } = scheduler.get_file_demand(key.swarm_id);
        let (rate, is_limited) = (flow.rate.get_rate(context.now) as u64, get_pacer(flow).has_waited(context.now));
        FlowReport { swarm_id: key.swarm_id, demand, size_bytes, rate, is_limited }
    }))
}

fn divide_device_limit(direction: Direction, is_same_site: bool, context: &mut Context<'_>) {
    let now = context.now;
    let flows = describe_flows(direction, is_same_site, |flow| &flow.device_pacer, context);
    let limit = context.budgets.get_device_limit(direction, is_same_site);
    let rates = limit.map(|limit| divide_rate(limit, &compute_contenders(&flows)));
    for (index, FlowReport { swarm_id, .. }) in flows.into_iter().enumerate() {
        let flow = context.budgets.flows.entry(FlowKey { direction, is_same_site, swarm_id });
        flow.and_modify(|flow| flow.device_pacer.set_rate(rates.as_ref().map(|rates| rates[index]), now));
    }
}
