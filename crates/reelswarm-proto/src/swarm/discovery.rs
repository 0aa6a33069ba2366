//! How a fetcher finds peers: neighbours and stripes from its coordinator, and holders from the log.
//!
//! A coordinator only saves bandwidth. Without an honest one, the fetcher imports everything itself.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;
use reelswarm_crypto::DeviceId;

use super::Context;
use super::exchange::Exchange;
use super::message::{Assignment, SLOW_UPLINK_SPEED, SwarmId, SwarmMessage};
use super::peer::Peer;
use super::piece_set::Stripes;
use super::rendezvous::Rendezvous;

/// Each fetcher dials this many neighbours and is dialed by as many on average.
const INITIAL_NEIGHBOUR_COUNT: usize = 8;
const MIN_NEIGHBOUR_COUNT: usize = 12;
/// Above 8 neighbours plus 8 importers in each of 11 other sites.
const MAX_ASSIGNED_PEER_COUNT: usize = 96;
pub const IMPORTER_ANNOUNCE_INTERVAL: Duration = Duration::from_secs(1);
/// The other fetchers of a site announce this many times a second in all.
const SITE_ANNOUNCES_PER_SECOND: u32 = 8;
/// Speeds are reported after this time, so that a coordinator never judges a fetcher by its first pieces.
const SPEED_MEASUREMENT_TIME: Duration = Duration::from_secs(3);
/// How long a fetcher waits for its first assignment. A file with few holders waits longer, since
/// a crowd that dialed them would take their uplinks from the first pieces.
const ASSIGNMENT_TIMEOUT: Duration = Duration::from_millis(90);
const SCARCE_FILE_ASSIGNMENT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_SCARCE_HOLDER_COUNT: usize = 2;
/// A fetcher without progress for this long, plus a random part that grows with the site, imports everything.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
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
    start_time: Duration,
    /// Whether the file had few holders at the start, as a new one does.
    is_scarce: bool,
    assigned_stripes: Option<Stripes>,
    assignment_deadline: Duration,
    fetcher_count: u32,
    last_announce_time: Option<Duration>,
    /// In kB/s.
    peak_speed: u32,
    announced_speed: u32,
    /// This fetcher's position, from 0 to 1, in the order in which a stalled site starts to import.
    stall_rank: f64,
    last_stall_time: Duration,
    /// How long the fetcher imports everything after the next stall.
    stall_duration: Duration,
    /// Holders that have not been dialed in this round, the most preferred last.
    undialed_holders: Vec<DeviceId>,
    holder_dial_count: usize,
    next_holder_dial_time: Duration,
}

impl Discovery {
    pub fn new(exchange: &Exchange, context: &mut Context<'_>) -> Self {
        let is_scarce = context.directory.list_holders(exchange.file_id).len() <= MAX_SCARCE_HOLDER_COUNT;
        Self {
            rendezvous: create_rendezvous(exchange, context),
            start_time: context.now,
            is_scarce,
            assigned_stripes: None,
            assignment_deadline: context.now
                + if is_scarce { SCARCE_FILE_ASSIGNMENT_TIMEOUT } else { ASSIGNMENT_TIMEOUT },
            fetcher_count: 1,
            last_announce_time: None,
            peak_speed: 0,
            announced_speed: 0,
            stall_rank: context.rng.random(),
            last_stall_time: context.now,
            stall_duration: 2 * STALL_TIMEOUT,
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
        exchange.download.import_stripes = assignment.stripes;
        for peer in assignment.peers.into_iter().take(MAX_ASSIGNED_PEER_COUNT) {
            exchange.open_peer(peer, false, context);
        }
        self.advance(exchange, context);
    }

    pub fn advance(&mut self, exchange: &mut Exchange, context: &mut Context<'_>) {
        let now = context.now;
        let neighbour_count = exchange.peers.iter().filter(|peer| peer.is_mesh()).count();
        let stall_timeout = STALL_TIMEOUT + get_announce_interval(self.fetcher_count).mul_f64(self.stall_rank);
        if now > exchange.download.last_progress_time.max(self.last_stall_time) + stall_timeout {
            self.last_stall_time = now;
            exchange.download.is_mesh_stalled = true;
            exchange.request_offers(|_| true);
        }
        // A fetcher that imports everything gets ahead of its neighbours, and would never see them recover.
        if exchange.download.is_mesh_stalled && now > self.last_stall_time + self.stall_duration {
            exchange.download.is_mesh_stalled = false;
            self.stall_duration = self.stall_duration.saturating_mul(2);
        }
        exchange.download.import_stripes = match self.assigned_stripes {
            None if now < self.assignment_deadline => Stripes::NONE,
            Some(stripes)
                if exchange.peers.iter().any(|peer| peer.is_mesh() && !peer.has_slow_uplink)
                    && !exchange.download.is_mesh_stalled =>
            {
                stripes
            }
            _ => Stripes::ALL,
        };
        if exchange.download.import_stripes != Stripes::NONE && now >= self.next_holder_dial_time {
            self.dial_holders(exchange, context);
        }
        self.announce(exchange, neighbour_count, context);
    }

    pub fn leave_coordinator(&self, swarm_id: SwarmId, context: &mut Context<'_>) {
        if let Some(coordinator) = self.rendezvous.recipients().last() {
            context.send(*coordinator, SwarmMessage::Leave(swarm_id));
        }
    }

    /// An importer lets its stripes expire instead of leaving, since its site is about to finish too.
    pub fn handle_completion(&self, swarm_id: SwarmId, context: &mut Context<'_>) {
        if self.assigned_stripes == Some(Stripes::NONE) || self.fetcher_count == 1 {
            self.leave_coordinator(swarm_id, context);
        }
    }

    fn announce(&mut self, exchange: &mut Exchange, neighbour_count: usize, context: &mut Context<'_>) {
        let now = context.now;
        // The geometric mean is low if either direction is slow, and an importer needs both.
        let download_rate = exchange.download.window.get_rate(now);
        let upload_rate = exchange.upload.window.get_rate(now).max(download_rate / 100.0);
        let speed = (download_rate * upload_rate).sqrt() * exchange.layout.piece_bytes() as f64 / 1000.0;
        self.peak_speed = self.peak_speed.max(speed as u32);
        let speed = if exchange.upload.uplink.is_slow {
            SLOW_UPLINK_SPEED
        } else if now < self.start_time + SPEED_MEASUREMENT_TIME {
            0
        } else {
            self.peak_speed.max(SLOW_UPLINK_SPEED + 1)
        };

        let missing_neighbour_count = match self.last_announce_time {
            None => INITIAL_NEIGHBOUR_COUNT,
            Some(_) => {
                MIN_NEIGHBOUR_COUNT.min(self.fetcher_count.saturating_sub(1) as usize).saturating_sub(neighbour_count)
            }
        };
        let is_urgent = self.assigned_stripes != Some(Stripes::NONE)
            || missing_neighbour_count > 0
            || speed / 2 > self.announced_speed;
        let interval = if is_urgent { IMPORTER_ANNOUNCE_INTERVAL } else { get_announce_interval(self.fetcher_count) };
        let is_due = self.last_announce_time.is_none_or(|time| now >= time + interval);
        if is_due {
            (self.last_announce_time, self.announced_speed) = (Some(now), speed);
            // The site of a device that has just joined may have become known.
            self.rendezvous.update_candidates(create_rendezvous(exchange, context));
            exchange.peers.iter_mut().for_each(|peer| peer.is_same_site = context.directory.is_same_site(peer.id));
        }
        for coordinator in self.rendezvous.poll_recipients(is_due, now) {
            let neighbour_count = missing_neighbour_count as u8;
            context.send(*coordinator, SwarmMessage::Announce { swarm_id: exchange.swarm_id, speed, neighbour_count });
        }
    }

    /// Races dials to holders, those of this site first. Other sites are dialed only while no holder
    /// in this site delivers on time.
    fn dial_holders(&mut self, exchange: &mut Exchange, context: &mut Context<'_>) {
        let is_working_holder = |peer: &&Peer| {
            let is_holder = peer.is_holder(exchange.layout.piece_count());
            peer.is_open && is_holder && peer.late_claims.is_empty()
        };
        let is_stalled = context.now > exchange.download.last_progress_time + STALL_TIMEOUT;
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
                let sharer_site = BTreeSet::from_iter(list_site_devices(exchange.file_id.device(), context));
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
            self.holder_dial_count = (4 * self.holder_dial_count).min(MAX_HOLDER_DIAL_COUNT);
            self.next_holder_dial_time = context.now + HOLDER_RACE_INTERVAL;
        } else {
            self.undialed_holders.clear();
            self.next_holder_dial_time = context.now + HOLDER_RETRY_INTERVAL;
        }
    }
}

fn create_rendezvous(exchange: &Exchange, context: &Context<'_>) -> Rendezvous {
    Rendezvous::new(exchange.swarm_id, list_site_devices(context.own_id, context))
}

/// Returns the devices in the site of `device`.
fn list_site_devices(device: DeviceId, context: &Context<'_>) -> Vec<DeviceId> {
    context.directory.list_site_devices().into_iter().find(|devices| devices.contains(&device)).unwrap_or(vec![device])
}

/// Returns whether this fetcher exchanges pieces with the sharer and with another fetcher, both outside its site.
fn is_importing_from_sharer(exchange: &Exchange) -> bool {
    let remote_peers = || exchange.peers.iter().filter(|peer| peer.is_open && !peer.is_same_site);
    remote_peers().any(|peer| peer.id == exchange.file_id.device()) && remote_peers().any(|peer| !peer.is_source)
}
