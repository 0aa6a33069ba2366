//! Finds the allocator of this site, reports the device's flows to it, and applies its grants.

use std::cmp::Reverse;
use std::time::Duration;

use rand::RngExt;
use reelswarm_crypto::DeviceId;

use super::message::{LinkGrant, LinkReport, MAX_FLOW_COUNT};
use super::witnesses::Witnesses;
use super::{Budgets, FlowKey, GRANT_LIFETIME, REPORT_INTERVAL, describe_flows};
use crate::swarm::link_scheduler::Direction;
use crate::swarm::rendezvous::Rendezvous;
use crate::swarm::{Context, SwarmId, SwarmMessage, TICK_INTERVAL, TrafficClass};

/// The devices of a site are ranked as its allocator as they would be for a file with this ID.
const ALLOCATOR_KEY: SwarmId = SwarmId([0; _]);
const RANKING_INTERVAL: Duration = Duration::from_secs(2);
/// By then every candidate was asked. If all are asleep or of an earlier release, the device is its own allocator.
const ALLOCATOR_TIMEOUT: Duration = Duration::from_secs(8);
/// Every flow gets a piece in this time unless a limit forbids it, so that no peer considers it dead.
const MAX_PIECE_INTERVAL_SECONDS: f64 = 8.0;

#[derive(Default)]
pub struct Reporter {
    /// It outlasts the flows, so that the next ones do not wait for the same silent candidates.
    rendezvous: Option<Rendezvous>,
    witnesses: Witnesses,
    site_size: usize,
    next_ranking_time: Duration,
    next_report_time: Duration,
    /// Of the first report that no candidate has answered.
    unanswered_time: Option<Duration>,
    grant_expiry_time: Duration,
    /// By direction, the highest class in the latest report.
    reported_classes: [Option<TrafficClass>; 2],
}

impl Reporter {
    /// The number of devices, or 0 before the first report.
    pub fn site_size(&self) -> usize {
        self.site_size
    }

    pub fn handle_disconnect(&mut self, peer: DeviceId, now: Duration) {
        self.rendezvous.iter_mut().for_each(|rendezvous| rendezvous.handle_disconnect(peer, now));
        self.witnesses.handle_disconnect(peer, now);
    }

    fn lacks_allocator(&self, now: Duration) -> bool {
        self.unanswered_time.is_some_and(|time| now >= time + ALLOCATOR_TIMEOUT)
    }

    fn list_recipients(&mut self, context: &Context<'_>) -> Vec<DeviceId> {
        let (now, own_id) = (context.now, context.own_id);
        if now >= self.next_ranking_time {
            let mut site_devices = context.list_site_devices(own_id);
            (self.site_size, self.next_ranking_time) = (site_devices.len(), now + RANKING_INTERVAL);
            let newer = Rendezvous::new(ALLOCATOR_KEY, site_devices.clone(), context.directory);
            match &mut self.rendezvous {
                Some(rendezvous) => rendezvous.update_candidates(newer),
                None => self.rendezvous = Some(newer),
            }
            let allocator = self.rendezvous.as_ref().and_then(|rendezvous| rendezvous.recipients().last());
            site_devices.retain(|device| Some(device) != allocator);
            self.witnesses.update_candidates(site_devices, context);
        }
        let recipients = self.rendezvous.iter_mut().flat_map(|rendezvous| rendezvous.poll_recipients(true, now));
        let mut devices = Vec::from_iter(recipients.copied());
        // Witnesses matter only beside an allocator that answers.
        if self.unanswered_time.is_none() && now < self.grant_expiry_time {
            devices.extend(self.witnesses.poll_recipients(now));
        }
        self.unanswered_time.get_or_insert(now);
        devices.extend(self.lacks_allocator(now).then_some(own_id));
        devices.sort_unstable();
        devices.dedup();
        devices
    }
}

pub fn send_reports(context: &mut Context<'_>) {
    let (budgets, now) = (&mut *context.budgets, context.now);
    let (has_limit, mut is_due) = (budgets.limits.site.is_some(), false);
    for (_, flow) in budgets.flows.iter_mut().filter(|(key, _)| !key.is_same_site) {
        if now >= budgets.reporter.grant_expiry_time {
            flow.granted_rate = has_limit.then_some(0.0);
            flow.site_pacer.set_rate(flow.granted_rate, now);
        }
        // Without a limit, a short transfer is not worth a dial. With one, a new flow waits for the answer.
        let is_reported = has_limit || now >= flow.start_time + REPORT_INTERVAL;
        is_due |= is_reported && now >= budgets.reporter.next_report_time;
        is_due |= has_limit && now < flow.start_time + TICK_INTERVAL;
    }
    let classes = [Direction::Up, Direction::Down].map(|direction| {
        describe_flows(direction, false, |flow| &flow.site_pacer, context).iter().map(|flow| flow.demand.class).max()
    });
    let reported_classes = &mut context.budgets.reporter.reported_classes;
    let has_ended = classes.iter().zip(*reported_classes).any(|(class, reported)| *class < reported);
    if !is_due && !has_ended {
        return;
    }
    *reported_classes = classes;
    let reports = [Direction::Up, Direction::Down].map(|direction| {
        let mut flows = describe_flows(direction, false, |flow| &flow.site_pacer, context);
        flows.sort_by_key(|flow| Reverse(flow.demand));
        flows.truncate(MAX_FLOW_COUNT);
        LinkReport { is_delayed: context.budgets.get_delay_meter(direction).take_verdict(), flows }
    });
    let mut reporter = std::mem::take(&mut context.budgets.reporter);
    reporter.next_report_time = now + REPORT_INTERVAL - TICK_INTERVAL / 2;
    for device in reporter.list_recipients(context) {
        context.send(device, SwarmMessage::LinkReports(Box::new(reports.clone())));
    }
    context.budgets.reporter = reporter;
}

pub fn handle_grants(device: DeviceId, grants: [LinkGrant; 2], context: &mut Context<'_>) {
    let (budgets, now) = (&mut *context.budgets, context.now);
    if budgets.reporter.rendezvous.as_mut().is_some_and(|rendezvous| rendezvous.handle_answer(device)) {
        budgets.reporter.unanswered_time = None;
    } else if device != context.own_id || !budgets.reporter.lacks_allocator(now) {
        return budgets.reporter.witnesses.handle_grants(device, grants, now);
    }
    budgets.reporter.grant_expiry_time = now + GRANT_LIFETIME;
    for (direction, grant) in [Direction::Up, Direction::Down].into_iter().zip(grants) {
        for (swarm_id, rate) in grant {
            let Some(flow) = budgets.flows.get_mut(&FlowKey { direction, is_same_site: false, swarm_id }) else {
                continue;
            };
            let piece_bytes = context.downlink.get_payload_bytes(swarm_id);
            let min_rate = if budgets.limits.site.is_some() { 0.0 } else { piece_bytes / MAX_PIECE_INTERVAL_SECONDS };
            flow.granted_rate = rate.map(|rate| min_rate.max(rate as f64));
            flow.site_pacer.set_rate(flow.granted_rate, now);
            // Flows that start together must not all borrow their first piece at once.
            if rate.is_some() && !std::mem::replace(&mut flow.has_limited_grant, true) {
                flow.site_pacer.charge_bytes(context.rng.random::<f64>() * piece_bytes, now);
            }
        }
    }
    apply_disputed_rates(budgets, now);
}

/// A flow that the allocator has left out of its grant keeps its earlier rate, which may be disputed too.
fn apply_disputed_rates(budgets: &mut Budgets, now: Duration) {
    let witnesses = &mut budgets.reporter.witnesses;
    let flows = budgets.flows.iter_mut().filter(|(key, _)| !key.is_same_site);
    let disputes = Vec::from_iter(flows.filter_map(|(key, flow)| {
        Some((witnesses.find_disputed_rate(key.direction, key.swarm_id, flow.granted_rate?, now)?, flow))
    }));
    if witnesses.record_grant(!disputes.is_empty(), now) {
        for (rate, flow) in disputes {
            flow.site_pacer.set_rate(rate.is_finite().then_some(rate), now);
        }
    }
}
