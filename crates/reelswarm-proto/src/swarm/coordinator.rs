//! Soft state about the fetchers of one file in this site. It introduces neighbours, assigns an
//! importer to each stripe, and exchanges importer tables with the coordinators of the other sites.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};

use super::Context;
use super::discovery::{IMPORTER_ANNOUNCE_INTERVAL, get_announce_interval};
use super::importer_judge::ImporterJudge;
use super::message::{Assignment, ImporterTable, Report, SwarmId, SwarmMessage, ZoneAssignment};
use super::piece_set::{STRIPE_COUNT, Stripes};
use super::profile::Profile;
use super::relay_roster::RelayRoster;
use super::rendezvous::Rendezvous;
use super::site_roles::{Duties, Member, SiteRoles};
use super::zone_learner::ZoneLearner;
use crate::version::Appended;

/// Further fetchers of one file in one site get no answer, and turn to the next candidate.
pub const MAX_FETCHER_COUNT: usize = 4096;
const MAX_INTRODUCTION_COUNT: usize = 16;
/// Added to a fetcher's announce interval to give its expiry.
const ANNOUNCE_TIMEOUT: Duration = Duration::from_millis(2000);
const TABLE_INTERVAL: Duration = Duration::from_secs(5);
const TABLE_LIFETIME: Duration = Duration::from_secs(12);
/// A fetcher that moves to another zone gets this many neighbours there.
const MOVE_INTRODUCTION_COUNT: usize = 8;

#[derive(Default)]
struct Fetcher {
    expiry_time: Duration,
    /// The duties and the importers of other sites and zones that it was last sent, and when.
    sent_duties: Duties,
    sent_importers: BTreeSet<DeviceId>,
    sent_time: Duration,
    was_zone_congested: bool,
}

struct RemoteTable {
    importers: Box<[DeviceId; STRIPE_COUNT]>,
    fetcher_count: u32,
    expiry_time: Duration,
}

pub struct Coordinator {
    /// The device whose message created this state.
    pub creator: DeviceId,
    swarm_id: SwarmId,
    fetchers: BTreeMap<DeviceId, Fetcher>,
    /// Has the devices of `fetchers`.
    roles: SiteRoles,
    judge: ImporterJudge,
    learner: ZoneLearner,
    /// One for each other site. Created with the first table that is sent.
    remote_sites: Option<Vec<Rendezvous>>,
    /// By remote coordinator.
    remote_tables: BTreeMap<DeviceId, RemoteTable>,
    next_table_time: Duration,
    /// Created by the first request for relays.
    roster: Option<RelayRoster>,
}

impl Coordinator {
    pub fn new(swarm_id: SwarmId, creator: DeviceId) -> Self {
        Self {
            creator,
            swarm_id,
            fetchers: BTreeMap::new(),
            roles: SiteRoles::default(),
            judge: ImporterJudge::default(),
            learner: ZoneLearner::default(),
            remote_sites: None,
            remote_tables: BTreeMap::new(),
            next_table_time: Duration::ZERO,
            roster: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.fetchers.is_empty() && self.remote_tables.is_empty()
    }

    pub fn fetcher_count(&self) -> u32 {
        self.fetchers.len() as u32
    }

    pub fn handle_announce(
        &mut self,
        device: DeviceId,
        import_weight: u8,
        neighbour_count: u8,
        report: Option<Report>,
        context: &mut Context<'_>,
    ) {
        if self.fetchers.len() >= MAX_FETCHER_COUNT && !self.fetchers.contains_key(&device) {
            return;
        }
        let known_zone = self.roles.members().get(&device).map(|member| member.profile.zone);
        let mut profile = report.as_ref().map_or(Profile::UNKNOWN, |report| report.profile);
        let lagging_stripes = report.as_ref().map_or(Stripes::NONE, |report| report.lagging_stripes);
        let needs_suppliers = report.as_ref().is_some_and(|report| report.needs_suppliers);
        // A report that was sent before its sender learned of a move has the latencies of the previous zone.
        if let Some(report) = report.filter(|_| known_zone.is_none_or(|zone| zone == profile.zone)) {
            self.learner.record_report(device, &report.paths);
            self.learner.record_rate(device, report.download_rate);
        }
        profile.zone = known_zone.unwrap_or(profile.zone);
        self.roles.insert_member(
            device,
            self.judge.limit_member(device, Member { import_weight, profile, lagging_stripes, needs_suppliers }),
        );
        let fetcher = self.fetchers.entry(device).or_insert(Fetcher { sent_time: context.now, ..Fetcher::default() });
        // Repeating the importers lets the fetcher reopen the exchanges that a partition closed.
        if context.now > fetcher.sent_time + TABLE_INTERVAL {
            fetcher.sent_importers.clear();
            fetcher.sent_time = context.now;
        }
        // Other changes wait for the next tick, so that the work of a large site does not grow with its square.
        if known_zone.is_none() {
            self.assign_importers();
        }
        let neighbour_count = usize::from(neighbour_count).min(MAX_INTRODUCTION_COUNT);
        let neighbours = self.roles.sample_neighbours(device, profile, neighbour_count, context.rng);
        self.send_assignment(device, neighbours, true, context);
        if known_zone.is_none() {
            self.send_changes(context);
        }
    }

    pub fn handle_table(
        &mut self,
        device: DeviceId,
        is_reply: bool,
        table: ImporterTable,
        fetcher_count: u32,
        context: &mut Context<'_>,
    ) {
        if is_reply {
            self.remote_sites.iter_mut().flatten().any(|rendezvous| rendezvous.handle_answer(device));
        } else {
            let (table, fetcher_count) = (self.build_table(), self.fetcher_count());
            context.send(
                device,
                SwarmMessage::Importers { swarm_id: self.swarm_id, is_reply: true, table, fetcher_count },
            );
        }
        match table {
            Some(importers) => self
                .remote_tables
                .insert(device, RemoteTable { importers, fetcher_count, expiry_time: context.now + TABLE_LIFETIME }),
            None => self.remote_tables.remove(&device),
        };
        self.send_changes(context);
    }

    pub fn handle_relay_request(&mut self, device: DeviceId, file_id: FileId, context: &mut Context<'_>) {
        if self.fetchers.contains_key(&device) {
            self.roster.get_or_insert_with(|| RelayRoster::new(file_id)).record_request(context.now);
        }
    }

    pub fn renew_relay(
        &mut self,
        device: DeviceId,
        stripe: u8,
        neighbour_count: u8,
        report: Option<Report>,
        context: &mut Context<'_>,
    ) {
        let profile = report.as_ref().map(|report| report.profile);
        if let Some(roster) = self.roster.as_mut().filter(|_| !self.fetchers.is_empty())
            && roster.renew_lease(device, stripe, neighbour_count, profile, &self.roles, context)
            && let Some(report) = report
        {
            self.learner.record_report(device, &report.paths);
        }
    }

    /// Removes a fetcher or a relay.
    pub fn remove_device(&mut self, device: DeviceId) {
        self.fetchers.remove(&device);
        self.roles.remove_member(device);
        self.roster.iter_mut().for_each(|roster| roster.remove_relay(device));
    }

    pub fn handle_disconnect(&mut self, device: DeviceId, now: Duration) {
        self.remove_device(device);
        self.remote_sites.iter_mut().flatten().for_each(|rendezvous| rendezvous.handle_disconnect(device, now));
    }

    pub fn handle_tick(&mut self, context: &mut Context<'_>) {
        for (device, _) in self.fetchers.extract_if(.., |_, fetcher| context.now >= fetcher.expiry_time) {
            self.roles.remove_member(device);
        }
        self.remote_tables.retain(|_, table| context.now < table.expiry_time);
        if let Some(roster) = &mut self.roster {
            roster.recruit_relays(&self.roles, context);
        }
        self.judge.judge_importers(&mut self.roles, context.now);
        if self.learner.is_round_due(context.now) {
            self.learn_zones(context);
        }
        self.assign_importers();
        self.send_changes(context);
    }

    fn learn_zones(&mut self, context: &mut Context<'_>) {
        let members = self.roles.members().iter().filter(|(_, member)| member.profile != Profile::UNKNOWN);
        let fetchers = members.map(|(device, member)| (*device, member.profile));
        let nodes = self.roster.iter().flat_map(RelayRoster::iterate_profiles).chain(fetchers).collect();
        let round = self.learner.run_round(&nodes, context.rng, context.now);
        round.moves.iter().for_each(|(device, zone)| self.roles.set_zone(*device, *zone));
        self.assign_importers();
        // Each fetcher is listed, so that it learns of a change in its zone's congestion.
        let mut introductions = BTreeMap::from_iter(self.fetchers.keys().map(|device| (*device, Vec::new())));
        for (device, zone) in round.moves {
            if let Some(Member { profile, .. }) = self.roles.members().get(&device) {
                introductions.insert(
                    device,
                    self.roles.sample_neighbours(device, *profile, MOVE_INTRODUCTION_COUNT, context.rng),
                );
            } else if let Some(roster) = &mut self.roster {
                roster.move_relay(device, zone, &self.roles, context);
            }
        }
        round.probes.into_iter().for_each(|[device, target]| introductions.entry(device).or_default().push(target));
        for (device, neighbours) in introductions {
            match &self.roster {
                Some(roster) if !self.fetchers.contains_key(&device) => {
                    roster.send_recruitment(device, neighbours, context)
                }
                _ => self.send_assignment(device, neighbours, false, context),
            }
        }
    }

    fn assign_importers(&mut self) {
        if self.roles.assign_importers() {
            self.next_table_time = Duration::ZERO;
        }
    }

    fn build_table(&self) -> ImporterTable {
        self.roles.site_importers().iter().copied().collect::<Option<Box<[_]>>>()?.try_into().ok()
    }

    fn send_changes(&mut self, context: &mut Context<'_>) {
        let sent_importers = self.fetchers.iter().filter(|(_, fetcher)| fetcher.sent_duties.is_importer());
        let devices: BTreeSet<DeviceId> =
            sent_importers.map(|(device, _)| *device).chain(self.roles.iterate_importers()).collect();
        devices.into_iter().for_each(|device| self.send_assignment(device, Vec::new(), false, context));

        let table @ Some(_) = self.build_table() else { return };
        // A site without a fetcher that can relay only answers the others.
        if context.directory.has_log_backlog() || self.roles.members().values().all(|member| member.import_weight == 0)
        {
            return;
        }
        let (is_due, fetcher_count) = (context.now >= self.next_table_time, self.fetcher_count());
        if is_due {
            self.next_table_time = context.now + TABLE_INTERVAL;
        }
        let remote_sites = self.remote_sites.get_or_insert_with(|| {
            let sites = context.directory.list_site_devices().into_iter();
            let sites = sites.filter(|devices| !devices.contains(&context.own_id));
            sites.map(|devices| Rendezvous::new(self.swarm_id, devices, context.directory)).collect()
        });
        for rendezvous in remote_sites {
            rendezvous.back_off_if_unanswered(context.now);
            for device in rendezvous.poll_recipients(is_due, context.now) {
                let table = table.clone();
                context.send(
                    *device,
                    SwarmMessage::Importers { swarm_id: self.swarm_id, is_reply: false, table, fetcher_count },
                );
            }
        }
    }

    /// Unless it is the reply to an announcement, it sends only a change.
    fn send_assignment(
        &mut self,
        device: DeviceId,
        neighbours: Vec<DeviceId>,
        is_reply: bool,
        context: &mut Context<'_>,
    ) {
        let (duties, fetcher_count) = (self.roles.get_duties(device), self.fetcher_count());
        let Some(fetcher) = self.fetchers.get_mut(&device) else { return };
        let (stripes, mut importers) = (duties.site_stripes, self.roles.list_suppliers(device, duties.zone_stripes));
        importers.extend(self.roles.iterate_predecessors(device, stripes));
        importers.extend(
            self.remote_tables
                .values()
                .flat_map(|table| stripes.iterate_indexes().map(|stripe| table.importers[stripe])),
        );
        let peers = Vec::from_iter(importers.difference(&fetcher.sent_importers).copied().chain(neighbours));
        let is_congested = self.learner.is_congested(duties.zone);
        let has_same_zone_state = std::mem::replace(&mut fetcher.was_zone_congested, is_congested) == is_congested;
        if !is_reply && peers.is_empty() && duties == fetcher.sent_duties && has_same_zone_state {
            return;
        }
        let interval =
            if duties.is_importer() { IMPORTER_ANNOUNCE_INTERVAL } else { get_announce_interval(fetcher_count) };
        if is_reply || duties.is_importer() != fetcher.sent_duties.is_importer() {
            fetcher.expiry_time = context.now + interval + ANNOUNCE_TIMEOUT;
        }
        (fetcher.sent_duties, fetcher.sent_importers) = (duties, importers);
        let equals = self.roles.iterate_equals(self.roles.members()[&device].profile).filter(|other| *other != device);
        let equal_count = equals.take(MAX_INTRODUCTION_COUNT).count() as u8;
        let zone =
            Appended(Some(ZoneAssignment { id: duties.zone, stripes: duties.zone_stripes, equal_count, is_congested }));
        let crowd_size =
            self.remote_tables.values().map(|table| table.fetcher_count).fold(fetcher_count, u32::saturating_add);
        let assignment = Assignment { stripes, peers, fetcher_count, crowd_size, zone };
        context.send(device, SwarmMessage::Assignment(self.swarm_id, assignment));
    }
}
