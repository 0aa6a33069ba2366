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

    /// `fetchers` yields each fetcher, and whether its uplink is weak.
    pub fn recruit_relays(&mut self, fetchers: impl Iterator<Item = (DeviceId, bool)>, context: &mut Context<'_>) {
        let now = context.now;
        if now < self.next_recruitment_time || now > self.request_expiry_time {
            return;
        }
        self.next_recruitment_time = now + RECRUITMENT_INTERVAL;
        let fetchers = BTreeMap::from_iter(fetchers);
        self.relays.retain(|device, relay| now < relay.expiry_time && !fetchers.contains_key(device));
        self.retry_times.retain(|_, retry_time| now < *retry_time);
        let weak_count = fetchers.values().filter(|is_weak| **is_weak).count();
        let target_count = STRIPE_COUNT
            + (RELAYS_PER_FETCHER * fetchers.len() as f64 + RELAYS_PER_WEAK_FETCHER * weak_count as f64) as usize;
        if fetchers.len() < MIN_FETCHER_COUNT || self.relays.len() >= target_count {
            return;
        }
        let is_candidate = |device: &DeviceId| {
            !fetchers.contains_key(device)
                && !self.relays.contains_key(device)
                && !self.retry_times.contains_key(device)
        };
        let candidates = context.list_site_devices(context.own_id).into_iter().filter(is_candidate);
        for device in candidates.sample(context.rng, target_count - self.relays.len()) {
            let count_relays = |stripe: &u8| self.relays.values().filter(|relay| relay.stripe == *stripe).count();
            let stripe = (0..STRIPE_COUNT as u8).min_by_key(count_relays).expect("there are stripes");
            self.relays.insert(device, Relay { stripe, expiry_time: now + ANSWER_TIMEOUT });
            self.retry_times.insert(device, now + RETRY_DELAY);
            self.send_recruitment(device, stripe, fetchers.keys().copied(), MAX_INTRODUCTION_COUNT, context);
        }
    }

    pub fn renew_lease(
        &mut self,
        device: DeviceId,
        stripe: u8,
        neighbour_count: u8,
        fetchers: impl Iterator<Item = DeviceId>,
        context: &mut Context<'_>,
    ) {
        if self.relays.contains_key(&device) || self.retry_times.contains_key(&device) {
            self.relays.insert(device, Relay { stripe, expiry_time: context.now + LEASE_DURATION });
            self.send_recruitment(device, stripe, fetchers, neighbour_count.into(), context);
        }
    }

    fn send_recruitment(
        &self,
        device: DeviceId,
        stripe: u8,
        fetchers: impl Iterator<Item = DeviceId>,
        neighbour_count: usize,
        context: &mut Context<'_>,
    ) {
        let neighbours = fetchers.sample(context.rng, neighbour_count.min(MAX_INTRODUCTION_COUNT));
        context.send(device, SwarmMessage::Recruit(Recruitment { file_id: self.file_id, stripe, neighbours }));
    }
}
