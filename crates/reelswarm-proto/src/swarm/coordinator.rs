//! Soft state about the fetchers of one file in this site. It introduces neighbours, assigns an
//! importer to each stripe, and exchanges importer tables with the coordinators of the other sites.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::IteratorRandom;
use reelswarm_crypto::DeviceId;

use super::Context;
use super::discovery::{IMPORTER_ANNOUNCE_INTERVAL, get_announce_interval};
use super::message::{Assignment, ImporterTable, SLOW_UPLINK_SPEED, SwarmId, SwarmMessage};
use super::piece_set::{STRIPE_COUNT, Stripes};
use super::rendezvous::Rendezvous;

/// Further fetchers of one file in one site get no answer, and turn to the next candidate.
pub const MAX_FETCHER_COUNT: usize = 4096;
const MAX_INTRODUCTION_COUNT: usize = 16;
/// Added to a fetcher's announce interval to give its expiry.
const ANNOUNCE_TIMEOUT: Duration = Duration::from_millis(2000);
const TABLE_INTERVAL: Duration = Duration::from_secs(5);
const TABLE_LIFETIME: Duration = Duration::from_secs(12);
/// An importer is replaced if the fastest fetcher has more than this many times its speed.
const MAX_SPEED_RATIO: u32 = 3;

struct Fetcher {
    speed: u32,
    expiry_time: Duration,
    /// The stripes and remote importers that it was last sent, and when.
    sent_stripes: Stripes,
    sent_importers: BTreeSet<DeviceId>,
    sent_time: Duration,
}

pub struct Coordinator {
    /// The device whose message created this state.
    pub creator: DeviceId,
    swarm_id: SwarmId,
    fetchers: BTreeMap<DeviceId, Fetcher>,
    importers: [Option<DeviceId>; STRIPE_COUNT],
    /// One for each other site. Created with the first table that is sent.
    remote_sites: Option<Vec<Rendezvous>>,
    /// By remote coordinator, with the expiry time.
    remote_tables: BTreeMap<DeviceId, (Box<[DeviceId; STRIPE_COUNT]>, Duration)>,
    next_table_time: Duration,
}

impl Coordinator {
    pub fn new(swarm_id: SwarmId, creator: DeviceId) -> Self {
        Self {
            creator,
            swarm_id,
            fetchers: BTreeMap::new(),
            importers: [None; STRIPE_COUNT],
            remote_sites: None,
            remote_tables: BTreeMap::new(),
            next_table_time: Duration::ZERO,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.fetchers.is_empty() && self.remote_tables.is_empty()
    }

    pub fn fetcher_count(&self) -> u32 {
        self.fetchers.len() as u32
    }

    pub fn handle_announce(&mut self, device: DeviceId, speed: u32, neighbour_count: u8, context: &mut Context<'_>) {
        if self.fetchers.len() >= MAX_FETCHER_COUNT && !self.fetchers.contains_key(&device) {
            return;
        }
        let fetcher = self.fetchers.entry(device).or_insert(Fetcher {
            speed,
            expiry_time: Duration::MAX,
            sent_stripes: Stripes::NONE,
            sent_importers: BTreeSet::new(),
            sent_time: context.now,
        });
        (fetcher.speed, fetcher.expiry_time) = (speed, Duration::MAX);
        // Repeating the importers lets the fetcher reopen the exchanges that a partition closed.
        if context.now > fetcher.sent_time + TABLE_INTERVAL {
            fetcher.sent_importers.clear();
            fetcher.sent_time = context.now;
        }
        self.assign_stripes();
        let others = self.fetchers.keys().copied().filter(|other| *other != device);
        let neighbours = others.sample(context.rng, usize::from(neighbour_count).min(MAX_INTRODUCTION_COUNT));
        self.send_assignment(device, Some(neighbours), context);
        self.send_changes(context);
    }

    pub fn handle_table(&mut self, device: DeviceId, is_reply: bool, table: ImporterTable, context: &mut Context<'_>) {
        if is_reply {
            self.remote_sites.iter_mut().flatten().any(|rendezvous| rendezvous.handle_answer(device));
        } else {
            let table = self.build_table();
            context.send(device, SwarmMessage::Importers { swarm_id: self.swarm_id, is_reply: true, table });
        }
        match table {
            Some(table) => self.remote_tables.insert(device, (table, context.now + TABLE_LIFETIME)),
            None => self.remote_tables.remove(&device),
        };
        self.send_changes(context);
    }

    pub fn remove_fetcher(&mut self, device: DeviceId) {
        self.fetchers.remove(&device);
    }

    pub fn handle_disconnect(&mut self, device: DeviceId, now: Duration) {
        self.remove_fetcher(device);
        self.remote_sites.iter_mut().flatten().for_each(|rendezvous| rendezvous.handle_disconnect(device, now));
    }

    pub fn handle_tick(&mut self, context: &mut Context<'_>) {
        self.fetchers.retain(|_, fetcher| context.now < fetcher.expiry_time);
        self.remote_tables.retain(|_, (_, expiry_time)| context.now < *expiry_time);
        self.assign_stripes();
        self.send_changes(context);
    }

    /// Spreads the stripes evenly over the fetchers that are not slow, moving as few as possible.
    fn assign_stripes(&mut self) {
        let min_speed = self.fetchers.values().map(|fetcher| fetcher.speed).max().unwrap_or(0) / MAX_SPEED_RATIO;
        let has_fast_uplink = self.fetchers.values().any(|fetcher| fetcher.speed != SLOW_UPLINK_SPEED);
        let min_speed = if has_fast_uplink { min_speed.max(SLOW_UPLINK_SPEED + 1) } else { 0 };
        let is_eligible = |fetcher: &Fetcher| fetcher.speed == 0 || fetcher.speed >= min_speed;
        for stripe in 0..STRIPE_COUNT {
            let count_stripes = |device: DeviceId| self.get_stripes(device).0.count_ones();
            let current = self.importers[stripe].filter(|device| self.fetchers.get(device).is_some_and(is_eligible));
            let current_count = current.map_or(u32::MAX, count_stripes);
            if current_count == 1 {
                continue;
            }
            let eligible_fetchers = self.fetchers.iter().filter(|(_, fetcher)| is_eligible(fetcher));
            let best = eligible_fetchers
                .map(|(device, fetcher)| (count_stripes(*device), Reverse(fetcher.speed), *device))
                .min();
            let importer = best.filter(|(count, ..)| count + 1 < current_count).map(|(.., device)| device).or(current);
            if std::mem::replace(&mut self.importers[stripe], importer) != importer {
                self.next_table_time = Duration::ZERO;
            }
        }
    }

    fn get_stripes(&self, device: DeviceId) -> Stripes {
        Stripes(self.importers.iter().rev().fold(0, |bits, importer| bits << 1 | u8::from(*importer == Some(device))))
    }

    fn build_table(&self) -> ImporterTable {
        self.importers.iter().copied().collect::<Option<Box<[_]>>>()?.try_into().ok()
    }

    fn send_changes(&mut self, context: &mut Context<'_>) {
        let sent_importers = self.fetchers.iter().filter(|(_, fetcher)| fetcher.sent_stripes != Stripes::NONE);
        let devices: BTreeSet<DeviceId> =
            sent_importers.map(|(device, _)| *device).chain(self.importers.into_iter().flatten()).collect();
        devices.into_iter().for_each(|device| self.send_assignment(device, None, context));

        let table @ Some(_) = self.build_table() else { return };
        let is_due = context.now >= self.next_table_time;
        if is_due {
            self.next_table_time = context.now + TABLE_INTERVAL;
        }
        let remote_sites = self.remote_sites.get_or_insert_with(|| {
            let sites = context.directory.list_site_devices().into_iter();
            let sites = sites.filter(|devices| !devices.contains(&context.own_id));
            sites.map(|devices| Rendezvous::new(self.swarm_id, devices)).collect()
        });
        for rendezvous in remote_sites {
            for device in rendezvous.poll_recipients(is_due, context.now) {
                let table = table.clone();
                context.send(*device, SwarmMessage::Importers { swarm_id: self.swarm_id, is_reply: false, table });
            }
        }
    }

    /// Sends the reply to an announcement if `neighbours` is given, and otherwise only a change.
    fn send_assignment(&mut self, device: DeviceId, neighbours: Option<Vec<DeviceId>>, context: &mut Context<'_>) {
        let (stripes, fetcher_count) = (self.get_stripes(device), self.fetcher_count());
        let Some(fetcher) = self.fetchers.get_mut(&device) else { return };
        let own_stripes = || (0..STRIPE_COUNT).filter(|stripe| stripes.contains_piece(*stripe as u32));
        let importers: BTreeSet<DeviceId> =
            self.remote_tables.values().flat_map(|(table, _)| own_stripes().map(|stripe| table[stripe])).collect();
        let mut peers: Vec<DeviceId> = importers.difference(&fetcher.sent_importers).copied().collect();
        if neighbours.is_none() && peers.is_empty() && stripes == fetcher.sent_stripes {
            return;
        }
        let interval =
            if stripes == Stripes::NONE { get_announce_interval(fetcher_count) } else { IMPORTER_ANNOUNCE_INTERVAL };
        if neighbours.is_some() || (stripes == Stripes::NONE) != (fetcher.sent_stripes == Stripes::NONE) {
            fetcher.expiry_time = context.now + interval + ANNOUNCE_TIMEOUT;
        }
        (fetcher.sent_stripes, fetcher.sent_importers) = (stripes, importers);
        peers.extend(neighbours.into_iter().flatten());
        context.send(device, SwarmMessage::Assignment(self.swarm_id, Assignment { stripes, peers, fetcher_count }));
    }
}
