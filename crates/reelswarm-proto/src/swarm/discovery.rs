//! How a fetcher finds peers: neighbours and stripes from its coordinator, and holders from the log.
//!
//! A coordinator only saves bandwidth. Without an honest one, the fetcher imports everything itself.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;
use reelswarm_crypto::DeviceId;

use super::Context;
use super::delta::DeltaMode;
use super::direct_import::{DirectImport, MAX_IMPORT_DELAY};
use super::exchange::Exchange;
use super::message::{Assignment, MAX_IMPORT_WEIGHT, MIN_IMPORT_WEIGHT, SwarmId, SwarmMessage, ZoneAssignment};
use super::peer::Peer;
use super::piece_set::Stripes;
use super::profile::{Profile, ZoneId};
use super::relay_roster::MIN_FETCHER_COUNT;
use super::rendezvous::Rendezvous;
use super::reporter::Reporter;
use super::traffic_class::TrafficClass;
use crate::version::Appended;

/// Each fetcher dials this many neighbours and is dialed by as many on average.
const INITIAL_NEIGHBOUR_COUNT: usize = 8;
const MIN_NEIGHBOUR_COUNT: usize = 12;
/// Above 8 neighbours plus 8 importers in each of 11 other sites.
const MAX_ASSIGNED_PEER_COUNT: usize = 96;
pub const IMPORTER_ANNOUNCE_INTERVAL: Duration = Duration::from_secs(1);
/// The other fetchers of a site announce this many times a second in all.
const SITE_ANNOUNCES_PER_SECOND: u32 = 8;
/// How long a fetcher waits for its first assignment. A file with few holders waits longer, since
/// a crowd that dialed them would take their uplinks from the first pieces.
const ASSIGNMENT_TIMEOUT: Duration = Duration::from_millis(90);
const SCARCE_FILE_ASSIGNMENT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_SCARCE_HOLDER_COUNT: usize = 2;
/// A fetcher without progress for this long, plus a random part that grows with the site, imports everything.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Relays are recruited only for a fetch that needs at least this much more time.
const MIN_RELAYED_SECONDS: f64 = 5.0;
const TARGET_HOLDER_COUNT: usize = 4;
/// Until a holder answers, the number of dials quadruples at this interval.
const HOLDER_RACE_INTERVAL: Duration = Duration::from_millis(90);
const MAX_HOLDER_DIAL_COUNT: usize = 32;
const HOLDER_RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub fn get_announce_interval(fetcher_count: u32) -> Duration {
    (Duration::from_secs(1) * fetcher_count / SITE_ANNOUNCES_PER_SECOND)
        .clamp(IMPORTER_ANNOUNCE_INTERVAL, Duration::from_secs(40))
}

pub struct Discovery {
    pub rendezvous: Rendezvous,
    /// Whether the file had few holders at the start, as a new one does.
    is_scarce: bool,
    assigned_stripes: Option<Stripes>,
    /// `None` until a coordinator answers that knows of zones.
    zone: Option<ZoneAssignment>,
    reporter: Reporter,
    assignment_deadline: Duration,
    fetcher_count: u32,
    last_announce_time: Option<Duration>,
    announced_weight: u8,
    /// This fetcher's position, from 0 to 1, in the order in which a stalled site starts to import.
    stall_rank: f64,
    last_stall_time: Duration,
    /// How long the fetcher imports everything after the next stall.
    stall_duration: Duration,
    direct_import: DirectImport,
    /// Holders that have not been dialed in this round, the most preferred last.
    undialed_holders: Vec<DeviceId>,
    holder_dial_count: usize,
    next_holder_dial_time: Duration,
}

impl Discovery {
    pub fn new(exchange: &Exchange, context: &mut Context<'_>) -> Self {
        let is_scarce = context.directory.list_holders(exchange.file_id).len() <= MAX_SCARCE_HOLDER_COUNT;
        // A file that would arrive within the timeout is not worth waiting for a coordinator.
        let waiting_bytes =
            context.downlink.rate().get_peak_rate(context.now) * SCARCE_FILE_ASSIGNMENT_TIMEOUT.as_secs_f64();
        let assignment_timeout = match is_scarce {
            _ if (exchange.layout.size_bytes() as f64) < waiting_bytes => Duration::ZERO,
            true if exchange.demand.class == TrafficClass::Playback => MAX_IMPORT_DELAY,
            true => SCARCE_FILE_ASSIGNMENT_TIMEOUT,
            false => ASSIGNMENT_TIMEOUT,
        };
        Self {
            rendezvous: create_rendezvous(exchange, context),
            is_scarce,
            assigned_stripes: None,
            zone: None,
            reporter: Reporter::new(context.now),
            assignment_deadline: context.now + assignment_timeout,
            fetcher_count: 1,
            last_announce_time: None,
            announced_weight: MAX_IMPORT_WEIGHT,
            stall_rank: context.rng.random(),
            last_stall_time: context.now,
            stall_duration: 2 * STALL_TIMEOUT,
            direct_import: DirectImport::default(),
            undialed_holders: Vec::new(),
            holder_dial_count: 0,
            next_holder_dial_time: context.now,
        }
    }

    pub fn handle_assignment(
        &mut self,
        exchange: &mut Exchange,
        coordinator: DeviceId,
        assignment: Assignment,
        context: &mut Context<'_>,
    ) {
        if !self.rendezvous.handle_answer(coordinator) {
            return context.send(coordinator, SwarmMessage::Leave(exchange.swarm_id));
        }
        self.assigned_stripes = Some(assignment.stripes);
        self.fetcher_count = assignment.fetcher_count.min(super::coordinator::MAX_FETCHER_COUNT as u32);
        exchange.import_stripes = assignment.stripes;
        self.zone = assignment.zone.0;
        exchange.zone_stripes = self.zone.unwrap_or_default().stripes;
        exchange.is_zone_congested = self.zone.unwrap_or_default().is_congested;
        match self.zone {
            Some(zone) => exchange.set_zone(zone.id, context),
            // The device keeps its zone for other files.
            None => exchange.profile.zone = ZoneId::REST,
        }
        exchange.demand.crowd_exponent = exchange.demand.crowd_exponent.max(assignment.crowd_size.max(1).ilog2() as u8);
        for peer in assignment.peers.into_iter().take(MAX_ASSIGNED_PEER_COUNT) {
            // The coordinator repeats the importers of other sites.
            if !exchange.is_yielding || context.directory.is_same_site(peer) {
                exchange.open_peer(peer, false, context);
                exchange.renew_probe(peer, context.now);
            }
        }
        self.advance(exchange, context);
    }

    pub fn advance(&mut self, exchange: &mut Exchange, context: &mut Context<'_>) {
        let now = context.now;
        let stall_timeout = STALL_TIMEOUT + get_announce_interval(self.fetcher_count).mul_f64(self.stall_rank);
        if now > exchange.last_progress_time.max(self.last_stall_time) + stall_timeout {
            self.last_stall_time = now;
            exchange.is_mesh_stalled = true;
            exchange.peers.iter_mut().for_each(Peer::request_offers);
        }
        // A fetcher that imports everything gets ahead of its neighbours, and would never see them recover.
        if exchange.is_mesh_stalled && now > self.last_stall_time + self.stall_duration {
            exchange.is_mesh_stalled = false;
            self.stall_duration = self.stall_duration.saturating_mul(2);
        }
        let is_direct = self.direct_import.update_state(exchange, self.fetcher_count, self.stall_rank, now);
        exchange.import_stripes = match self.assigned_stripes {
            None if now < self.assignment_deadline => Stripes::NONE,
            Some(stripes)
                if exchange
                    .peers
                    .iter()
                    .any(|peer| peer.is_mesh() && !peer.is_relay && !peer.interest.has_slow_uplink)
                    && !is_direct
                    && !exchange.is_mesh_stalled =>
            {
                stripes
            }
            _ => Stripes::ALL,
        };
        if exchange.import_stripes != Stripes::NONE && !exchange.is_yielding && now >= self.next_holder_dial_time {
            self.dial_holders(exchange, context);
        }
        self.announce(exchange, context);
    }

    pub fn leave_coordinator(&self, swarm_id: SwarmId, context: &mut Context<'_>) {
        if let Some(coordinator) = self.rendezvous.recipients().last() {
            context.send(*coordinator, SwarmMessage::Leave(swarm_id));
        }
    }

    /// An importer lets its stripes expire instead of leaving, since its site is about to finish too.
    pub fn handle_completion(&self, swarm_id: SwarmId, context: &mut Context<'_>) {
        if !self.may_be_importer() || self.fetcher_count == 1 {
            self.leave_coordinator(swarm_id, context);
        }
    }

    fn announce(&mut self, exchange: &mut Exchange, context: &mut Context<'_>) {
        let now = context.now;
        self.reporter.monitor.update_sample(exchange, now);
        let import_weight = self.get_import_weight(exchange, context);
        let missing_neighbour_count = match self.last_announce_time {
            None => INITIAL_NEIGHBOUR_COUNT,
            Some(_) => self.count_missing_neighbours(exchange),
        };
        let is_urgent = self.may_be_importer()
            || missing_neighbour_count > 0
            || import_weight.abs_diff(self.announced_weight) > MAX_IMPORT_WEIGHT / 2;
        let interval = if is_urgent { IMPORTER_ANNOUNCE_INTERVAL } else { get_announce_interval(self.fetcher_count) };
        let is_due = self.last_announce_time.is_none_or(|time| now >= time + interval)
            || (self.zone.is_some() && self.reporter.has_news(exchange, now));
        if is_due {
            (self.last_announce_time, self.announced_weight) = (Some(now), import_weight);
            // The site of a device that has just joined may have become known.
            self.rendezvous.update_candidates(create_rendezvous(exchange, context));
            exchange.peers.iter_mut().for_each(|peer| peer.is_same_site = context.directory.is_same_site(peer.id));
        }
        let (swarm_id, neighbour_count, mut report) = (exchange.swarm_id, missing_neighbour_count as u8, None);
        for coordinator in self.rendezvous.poll_recipients(is_due, now) {
            let report = Appended(Some(report.get_or_insert_with(|| self.reporter.take_report(exchange, now)).clone()));
            context.send(*coordinator, SwarmMessage::Announce { swarm_id, import_weight, neighbour_count, report });
        }
        if let Some(coordinator) =
            self.rendezvous.recipients().last().filter(|_| is_due && self.needs_relays(exchange, context))
        {
            context.send(*coordinator, SwarmMessage::RequestRelays(exchange.file_id));
        }
    }

    fn may_be_importer(&self) -> bool {
        self.assigned_stripes != Some(Stripes::NONE) || self.zone.is_some_and(|zone| zone.stripes != Stripes::NONE)
    }

    /// If the coordinator selects them so, only the neighbours count that are in this zone and can keep up.
    fn count_missing_neighbours(&self, exchange: &Exchange) -> usize {
        let is_equal = |peer: &Peer| !peer.is_in_other_zone && peer.rate_order.is_ge();
        let is_counted = |peer: &&Peer| peer.is_mesh() && !peer.is_relay && (self.zone.is_none() || is_equal(peer));
        let available_count = self.zone.map_or(self.fetcher_count.saturating_sub(1), |zone| zone.equal_count.into());
        MIN_NEIGHBOUR_COUNT
            .min(available_count as usize)
            .saturating_sub(exchange.peers.iter().filter(is_counted).count())
    }

    fn needs_relays(&self, exchange: &Exchange, context: &Context<'_>) -> bool {
        let missing_bytes = f64::from(exchange.picker.missing_count()) * exchange.layout.piece_bytes() as f64;
        self.assigned_stripes.is_some_and(|stripes| stripes != Stripes::NONE)
            && self.fetcher_count as usize >= MIN_FETCHER_COUNT
            && exchange.stored_pieces.len() > 0
            && exchange.delta_mode != DeltaMode::Rebuilding
            && missing_bytes > MIN_RELAYED_SECONDS * context.downlink.rate().get_peak_rate(context.now)
    }

    /// Returns 0 if the device would relay nothing worth a dial to another site.
    fn get_import_weight(&self, exchange: &Exchange, context: &Context<'_>) -> u8 {
        match exchange.profile {
            _ if exchange.has_slow_uplink => 0,
            // With a weight, its site asks for the importers of the other sites, which relieve the sharer.
            _ if exchange.is_partial() => self.is_scarce.into(),
            _ if exchange.layout.piece_count() == 1 => 0,
            _ if exchange.demand.class == TrafficClass::Repair && self.fetcher_count == 1 => 0,
            _ if exchange.delta_mode == DeltaMode::LackingBase => MIN_IMPORT_WEIGHT,
            _ if !exchange.should_import(context) => MIN_IMPORT_WEIGHT,
            _ if context.downlink.is_outweighed(exchange.swarm_id, context.now) => MIN_IMPORT_WEIGHT,
            Profile { is_behind: true, .. } => MIN_IMPORT_WEIGHT,
            _ => MAX_IMPORT_WEIGHT,
        }
    }

    /// Races dials to holders, those of this site first. Other sites are dialed only while no holder
    /// in this site delivers on time.
    fn dial_holders(&mut self, exchange: &mut Exchange, context: &mut Context<'_>) {
        let is_working_holder = |peer: &&Peer| {
            let is_holder = peer.is_holder(exchange.layout.piece_count());
            peer.is_open && is_holder && peer.late_claims.is_empty()
        };
        let is_stalled = context.now > exchange.last_progress_time + STALL_TIMEOUT;
        let holders = || exchange.peers.iter().filter(|_| !is_stalled).filter(is_working_holder);
        let (holder_count, has_local_holder) = (holders().count(), holders().any(|peer| peer.is_same_site));
        if holder_count >= TARGET_HOLDER_COUNT {
            return;
        }
        let is_first_dial = self.undialed_holders.is_empty();
        if is_first_dial {
            self.undialed_holders = context.directory.list_holders(exchange.file_id);
            self.undialed_holders.retain(|holder| *holder != context.own_id && exchange.find_peer(*holder).is_none());
            if self.is_scarce && !is_stalled && !self.undialed_holders.is_empty() && is_importing_from_sharer(exchange)
            {
                // The holders beside the sharer use the same site uplink, and would send the same pieces to other sites.
                let sharer_site = BTreeSet::from_iter(context.list_site_devices(exchange.file_id.device()));
                self.undialed_holders.retain(|holder| !sharer_site.contains(holder));
            }
            self.undialed_holders.shuffle(context.rng);
            self.undialed_holders.sort_by_cached_key(|holder| {
                (context.directory.is_same_site(*holder), context.directory.is_reachable(*holder))
            });
            self.holder_dial_count = TARGET_HOLDER_COUNT - holder_count;
        }
        let directory = context.directory;
        let is_next_local = self.undialed_holders.last().is_some_and(|holder| directory.is_same_site(*holder));
        let is_local_only = has_local_holder || (is_first_dial && is_next_local);
        for _ in 0..self.holder_dial_count {
            if let Some(holder) =
                self.undialed_holders.pop_if(|holder| !is_local_only || directory.is_same_site(*holder))
            {
                exchange.open_peer(holder, true, context);
            }
        }
        if holder_count == 0 && !self.undialed_holders.is_empty() {
            // A dial to a distant site takes a second, in which an unpaced race would reach hundreds of holders.
            let is_racing = self.holder_dial_count < MAX_HOLDER_DIAL_COUNT;
            self.holder_dial_count = (4 * self.holder_dial_count).min(MAX_HOLDER_DIAL_COUNT);
            self.next_holder_dial_time =
                context.now + if is_racing { HOLDER_RACE_INTERVAL } else { HOLDER_RETRY_INTERVAL };
        } else {
            self.undialed_holders.clear();
            self.next_holder_dial_time = context.now + HOLDER_RETRY_INTERVAL;
        }
    }
}

fn create_rendezvous(exchange: &Exchange, context: &Context<'_>) -> Rendezvous {
    Rendezvous::new(exchange.swarm_id, context.list_site_devices(context.own_id), context.directory)
}

/// Returns whether this fetcher exchanges pieces with the sharer and with another fetcher, both outside its site.
fn is_importing_from_sharer(exchange: &Exchange) -> bool {
    let remote_peers = || exchange.peers.iter().filter(|peer| peer.is_open && !peer.is_same_site);
    remote_peers().any(|peer| peer.id == exchange.file_id.device()) && remote_peers().any(|peer| !peer.is_source)
}
