//! The relays that a coordinator has recruited for one file among the other devices of its site.
//!
//! Each device is asked at most once in `RETRY_DELAY`, and each relay renews its lease with one message, so the traffic
//! is proportional to the site.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IteratorRandom;
use reelswarm_crypto::{DeviceId, FileId};

use super::Context;
use super::message::{Recruitment, SwarmMessage};
use super::piece_set::STRIPE_COUNT;
use super::profile::{Profile, RateLevel, ZoneId};
use super::site_roles::SiteRoles;
use crate::version::Appended;

pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
pub const LEASE_DURATION: Duration = Duration::from_secs(5);
pub const MAX_INTRODUCTION_COUNT: usize = 12;
/// A relay takes one copy of a piece from a fetcher, so it gains nothing unless several others need it.
pub const MIN_FETCHER_COUNT: usize = 4;
const RECRUITMENT_INTERVAL: Duration = Duration::from_millis(300);
/// A device that has not answered by then is probably asleep, and another is asked.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(60);
/// A site has one relay for each stripe, and this many more for each fetcher, and for each one with a weak uplink.
const RELAYS_PER_FETCHER: f64 = 0.25;
const RELAYS_PER_WEAK_FETCHER: f64 = 1.5;

struct Relay {
    stripe: u8,
    /// `None` until it has reported one.
    zone: Option<ZoneId>,
    proven_rate: RateLevel,
    expiry_time: Duration,
}

pub struct RelayRoster {
    file_id: FileId,
    /// No device is asked after this time, since the crowd is about to finish. The relays stay.
    request_expiry_time: Duration,
    next_recruitment_time: Duration,
    /// Includes the devices whose answer is awaited.
    relays: BTreeMap<DeviceId, Relay>,
    retry_times: BTreeMap<DeviceId, Duration>,
}

impl RelayRoster {
    pub fn new(file_id: FileId) -> Self {
        let (request_expiry_time, next_recruitment_time, relays, retry_times) = Default::default();
        Self { file_id, request_expiry_time, next_recruitment_time, relays, retry_times }
    }

    pub fn record_request(&mut self, now: Duration) {
        self.request_expiry_time = now + LEASE_DURATION;
    }

    pub fn remove_relay(&mut self, device: DeviceId) {
        self.relays.remove(&device);
    }

    pub fn iterate_profiles(&self) -> impl Iterator<Item = (DeviceId, Profile)> {
        self.relays.iter().filter_map(|(device, relay)| {
            Some((
                *device,
                Profile { zone: relay.zone?, proven_rate: relay.proven_rate, is_relay: true, ..Profile::UNKNOWN },
            ))
        })
    }

    /// Returns whether `device` is a relay.
    pub fn move_relay(&mut self, device: DeviceId, zone: ZoneId, roles: &SiteRoles, context: &mut Context<'_>) -> bool {
        let Some(relay) = self.relays.get_mut(&device) else { return false };
        relay.zone = Some(zone);
        self.send_recruitment(
            device,
            roles.sample_neighbours(device, Profile { zone, ..Profile::UNKNOWN }, MAX_INTRODUCTION_COUNT, context.rng),
            context,
        );
        true
    }

    pub fn recruit_relays(&mut self, roles: &SiteRoles, context: &mut Context<'_>) {
        let now = context.now;
        if now < self.next_recruitment_time || now > self.request_expiry_time {
            return;
        }
        self.next_recruitment_time = now + RECRUITMENT_INTERVAL;
        let fetchers = roles.members();
        self.relays.retain(|device, relay| now < relay.expiry_time && !fetchers.contains_key(device));
        self.retry_times.retain(|_, retry_time| now < *retry_time);
        let weak_count = fetchers.values().filter(|member| member.import_weight == 0).count();
        let target_count = STRIPE_COUNT
            + (RELAYS_PER_FETCHER * fetchers.len() as f64 + RELAYS_PER_WEAK_FETCHER * weak_count as f64) as usize;
        if fetchers.len() < MIN_FETCHER_COUNT || self.relays.len() >= target_count {
            return;
        }
        let is_candidate = |device: &DeviceId| {
            !fetchers.contains_key(device)
                && !self.relays.contains_key(device)
                && !self.retry_times.contains_key(device)
                && context.directory.accepts_connections(*device)
        };
        let candidates = context.list_site_devices(context.own_id).into_iter().filter(is_candidate);
        for device in candidates.sample(context.rng, target_count - self.relays.len()) {
            let count_relays = |stripe: &u8| self.relays.values().filter(|relay| relay.stripe == *stripe).count();
            let stripe = (0..STRIPE_COUNT as u8).min_by_key(count_relays).expect("there are stripes");
            self.relays.insert(
                device,
                Relay { stripe, zone: None, proven_rate: RateLevel(0), expiry_time: now + ANSWER_TIMEOUT },
            );
            self.retry_times.insert(device, now + RETRY_DELAY);
            // In a site with several zones, the answer tells from which one the neighbours come.
            let count = if roles.has_zones() { 0 } else { MAX_INTRODUCTION_COUNT };
            self.send_recruitment(device, fetchers.keys().copied().sample(context.rng, count), context);
        }
    }

    /// Returns whether `device` was recruited.
    pub fn renew_lease(
        &mut self,
        device: DeviceId,
        stripe: u8,
        neighbour_count: u8,
        reported_profile: Option<Profile>,
        roles: &SiteRoles,
        context: &mut Context<'_>,
    ) -> bool {
        let is_recruited = self.relays.contains_key(&device) || self.retry_times.contains_key(&device);
        if is_recruited {
            let zone =
                self.relays.get(&device).and_then(|relay| relay.zone).or(reported_profile.map(|profile| profile.zone));
            let proven_rate = reported_profile.unwrap_or(Profile::UNKNOWN).proven_rate;
            self.relays.insert(device, Relay { stripe, zone, proven_rate, expiry_time: context.now + LEASE_DURATION });
            let profile = Profile { zone: zone.unwrap_or(ZoneId::REST), ..Profile::UNKNOWN };
            let count = usize::from(neighbour_count).min(MAX_INTRODUCTION_COUNT);
            self.send_recruitment(device, roles.sample_neighbours(device, profile, count, context.rng), context);
        }
        is_recruited
    }

    /// Has no effect unless `device` is a relay.
    pub fn send_recruitment(&self, device: DeviceId, neighbours: Vec<DeviceId>, context: &mut Context<'_>) {
        if let Some(&Relay { stripe, zone, .. }) = self.relays.get(&device) {
            let recruitment = Recruitment { file_id: self.file_id, stripe, neighbours, zone: Appended(zone) };
            context.send(device, SwarmMessage::Recruit(recruitment));
        }
    }
}
