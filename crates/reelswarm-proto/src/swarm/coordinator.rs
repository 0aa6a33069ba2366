//! Soft state about the fetchers of one file in this site. It introduces neighbours, assigns an
//! importer to each stripe, and exchanges importer tables with the coordinators of the other sites.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::IteratorRandom;
use reelswarm_crypto::{DeviceId, FileId};

use super::Context;
use super::discovery::{IMPORTER_ANNOUNCE_INTERVAL, get_announce_interval};
use super::message::{Assignment, ImporterTable, MAX_IMPORT_WEIGHT, SwarmId, SwarmMessage};
use super::piece_set::{STRIPE_COUNT, Stripes};
use super::relay_roster::RelayRoster;
use super::rendezvous::Rendezvous;

/// Further fetchers of one file in one site get no answer, and turn to the next candidate.
pub const MAX_FETCHER_COUNT: usize = 4096;
const MAX_INTRODUCTION_COUNT: usize = 16;
/// Added to a fetcher's announce interval to give its expiry.
const ANNOUNCE_TIMEOUT: Duration = Duration::from_millis(2000);
const TABLE_INTERVAL: Duration = Duration::from_secs(5);
const TABLE_LIFETIME: Duration = Duration::from_secs(12);
/// A stripe moves only if that divides its importer's stripes per weight by more than this.
const MIN_REASSIGNMENT_GAIN: f64 = 1.2;

struct Fetcher {
    import_weight: u8,
    expiry_time: Duration,
    /// The stripes and remote importers that it was last sent, and when.
    sent_stripes: Stripes,
    sent_importers: BTreeSet<DeviceId>,
    sent_time: Duration,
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
    importers: [Option<DeviceId>; STRIPE_COUNT],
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
            importers: [None; STRIPE_COUNT],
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
        context: &mut Context<'_>,
    ) {
        if self.fetchers.len() >= MAX_FETCHER_COUNT && !self.fetchers.contains_key(&device) {
            return;
        }
        let fetcher = self.fetchers.entry(device).or_insert(Fetcher {
            import_weight,
            expiry_time: Duration::MAX,
            sent_stripes: Stripes::NONE,
            sent_importers: BTreeSet::new(),
            sent_time: context.now,
        });
        (fetcher.import_weight, fetcher.expiry_time) = (import_weight, Duration::MAX);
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

    pub fn renew_relay(&mut self, device: DeviceId, stripe: u8, neighbour_count: u8, context: &mut Context<'_>) {
        if let Some(roster) = self.roster.as_mut().filter(|_| !self.fetchers.is_empty()) {
            roster.renew_lease(device, stripe, neighbour_count, self.fetchers.keys().copied(), context);
        }
    }

    /// Removes a fetcher or a relay.
    pub fn remove_device(&mut self, device: DeviceId) {
        self.fetchers.remove(&device);
        self.roster.iter_mut().for_each(|roster| roster.remove_relay(device));
    }

    pub fn handle_disconnect(&mut self, device: DeviceId, now: Duration) {
        self.remove_device(device);
        self.remote_sites.iter_mut().flatten().for_each(|rendezvous| rendezvous.handle_disconnect(device, now));
    }

    pub fn handle_tick(&mut self, context: &mut Context<'_>) {
        self.fetchers.retain(|_, fetcher| context.now < fetcher.expiry_time);
        self.remote_tables.retain(|_, table| context.now < table.expiry_time);
        if let Some(roster) = &mut self.roster {
            roster.recruit_relays(
                self.fetchers.iter().map(|(device, fetcher)| (*device, fetcher.import_weight == 0)),
                context,
            );
        }
        self.assign_stripes();
        self.send_changes(context);
    }

    /// Spreads the stripes over the fetchers in proportion to their weights, moving as few as possible.
    fn assign_stripes(&mut self) {
        for stripe in 0..STRIPE_COUNT {
            let compute_load = |device: DeviceId, added_count: u32| {
                let weight = f64::from(self.fetchers.get(&device)?.import_weight.clamp(1, MAX_IMPORT_WEIGHT));
                let stripe_count = self.get_stripes(device).0.count_ones() + added_count;
                Some((f64::from(stripe_count) * f64::from(MAX_IMPORT_WEIGHT) / weight, device))
            };
            let current = self.importers[stripe].and_then(|device| compute_load(device, 0));
            if current.is_some_and(|(load, _)| load <= MIN_REASSIGNMENT_GAIN) {
                continue;
            }
            let others = self.fetchers.keys().filter_map(|device| compute_load(*device, 1));
            let candidates =
                current.into_iter().chain(others.map(|(load, device)| (load * MIN_REASSIGNMENT_GAIN, device)));
            let importer = candidates.min_by(|first, second| first.0.total_cmp(&second.0)).map(|(_, device)| device);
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
        // A site without a fetcher that can relay only answers the others.
        if context.directory.has_log_backlog() || self.fetchers.values().all(|fetcher| fetcher.import_weight == 0) {
            return;
        }
        let (is_due, fetcher_count) = (context.now >= self.next_table_time, self.fetcher_count());
        if is_due {
            self.next_table_time = context.now + TABLE_INTERVAL;
        }
        let remote_sites = self.remote_sites.get_or_insert_with(|| {
            let sites = context.directory.list_site_devices().into_iter();
            let sites = sites.filter(|devices| !devices.contains(&context.own_id));
            sites.map(|devices| Rendezvous::new(self.swarm_id, devices)).collect()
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

    /// Sends the reply to an announcement if `neighbours` is given, and otherwise only a change.
    fn send_assignment(&mut self, device: DeviceId, neighbours: Option<Vec<DeviceId>>, context: &mut Context<'_>) {
        let (stripes, fetcher_count) = (self.get_stripes(device), self.fetcher_count());
        let Some(fetcher) = self.fetchers.get_mut(&device) else { return };
        let importers: BTreeSet<DeviceId> = self
            .remote_tables
            .values()
            .flat_map(|table| stripes.iterate_indexes().map(|stripe| table.importers[stripe]))
            .collect();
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
        let crowd_size =
            self.remote_tables.values().map(|table| table.fetcher_count).fold(fetcher_count, u32::saturating_add);
        let assignment = Assignment { stripes, peers, fetcher_count, crowd_size };
        context.send(device, SwarmMessage::Assignment(self.swarm_id, assignment));
    }
}
