//! Maintains the gossip overlay, and schedules the probes that compare roots.
//!
//! A device subscribes to a few devices of its site and renews each subscription with a probe. Gossip flows both ways
//! on a subscription, so a device that accepts no inbound connections takes part. Only a reply proves that a peer is
//! reachable: a request also arrives across a one-way partition.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::RngExt;
use reelswarm_crypto::DeviceId;

use super::Outbox;
use super::draws::DrawHistory;
use super::message::{SetSummary, SyncMessage};
use super::peers::{Peers, Presence};

/// Subscriptions that a device creates in its site. The mean degree of the overlay is twice this.
const SITE_SUBSCRIPTION_COUNT: usize = 3;
/// A device with fewer subscriptions in its site also subscribes to one device of another site.
const MIN_SITE_SUBSCRIPTION_COUNT: usize = 2;
/// Subscriptions that a device accepts. A refused device keeps searching, and each of its probes compares roots.
const MAX_SUBSCRIBER_COUNT: usize = 12;
/// The limit for subscribers that have other links. Gossip traffic is proportional to a device's number of neighbours.
const PREFERRED_SUBSCRIBER_COUNT: usize = 5;
const RENEWAL_INTERVAL: Duration = Duration::from_secs(4);
const SUBSCRIBER_TIMEOUT: Duration = Duration::from_secs(15);
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// Allows for 1,000 entries at 300 kbit/s ahead of the probe.
const BACKLOG_PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// A sample needs a dial, and so four round trips, which take over a second each on a congested link between sites.
const REMOTE_SAMPLE_TIMEOUT: Duration = Duration::from_secs(10);
/// The search interval doubles from this value after each round.
const MIN_SEARCH_INTERVAL: Duration = Duration::from_millis(250);
const MAX_SEARCH_INTERVAL: Duration = Duration::from_secs(16);
/// The longest search interval of a device without subscriptions, and the sampling interval after a failed sample.
const RETRY_INTERVAL: Duration = Duration::from_millis(1500);
/// Devices of other sites that a device without subscriptions or without a ready peer probes in one search round.
const REMOTE_SEARCH_WIDTH: usize = 4;
/// The devices of one site together probe one random device of the group in this interval.
const SITE_SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(30);
/// For a device that accepts no connection. Each of its samples may pass through a gateway, and nobody samples it.
const MIN_INDIRECT_SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
/// Randomly drawn peers that a device remembers. On average, as many devices have drawn any one peer.
pub(super) const DRAWN_PEER_COUNT: usize = 8;

struct Probe {
    send_time: Duration,
    timeout: Duration,
    /// Whether the peer was drawn at random, so that no message of it caused the probe.
    is_drawn: bool,
}

impl Probe {
    fn get_timestamp_ms(&self) -> u32 {
        self.send_time.as_millis() as u32
    }
}

struct Subscription {
    peer: DeviceId,
    renewal_time: Duration,
}

#[derive(Default)]
pub(super) struct Neighbours {
    /// Whether probes may be waiting behind a backlog. Closing a slow neighbour's link would then discard its entries.
    pub is_backlog_queued: bool,
    pub draws: DrawHistory,
    /// Oldest first.
    subscriptions: Vec<Subscription>,
    subscriber_deadlines: BTreeMap<DeviceId, Duration>,
    unanswered_probes: BTreeMap<DeviceId, Probe>,
    /// The latest randomly drawn peers that answered, oldest first.
    drawn_peers: VecDeque<DeviceId>,
    search_round: u32,
    last_search_time: Option<Duration>,
    next_sample_time: Option<Duration>,
    /// The peer of the latest sample, until it answers.
    sampled_peer: Option<DeviceId>,
    should_retry_sample: bool,
}

impl Neighbours {
    pub fn list_neighbours(&self) -> BTreeSet<DeviceId> {
        let subscribed_peers = self.subscriptions.iter().map(|subscription| subscription.peer);
        subscribed_peers.chain(self.subscriber_deadlines.keys().copied()).collect()
    }

    pub fn is_neighbour(&self, peer: DeviceId) -> bool {
        self.is_subscribed_to(peer) || self.subscriber_deadlines.contains_key(&peer)
    }

    pub fn has_subscriptions(&self) -> bool {
        !self.subscriptions.is_empty()
    }

    pub fn is_drawn(&self, peer: DeviceId) -> bool {
        self.drawn_peers.contains(&peer)
    }

    fn is_subscribed_to(&self, peer: DeviceId) -> bool {
        self.subscriptions.iter().any(|subscription| subscription.peer == peer)
    }

    fn count_site_subscriptions(&self, peers: &Peers) -> usize {
        self.subscriptions.iter().filter(|subscription| peers.is_in_own_site(subscription.peer)).count()
    }

    /// Creates or renews the subscription of `peer`, and returns false if there are too many subscribers.
    pub fn accept_subscriber(&mut self, peer: DeviceId, has_other_links: bool, now: Duration) -> bool {
        self.remove_subscriber(peer);
        let max_count = if has_other_links { PREFERRED_SUBSCRIBER_COUNT } else { MAX_SUBSCRIBER_COUNT };
        let is_accepted = self.subscriber_deadlines.len() < max_count;
        if is_accepted {
            self.subscriber_deadlines.insert(peer, now + SUBSCRIBER_TIMEOUT);
        }
        is_accepted
    }

    pub fn remove_subscriber(&mut self, peer: DeviceId) {
        self.subscriber_deadlines.remove(&peer);
    }

    pub fn remove_peer(&mut self, peer: DeviceId, now: Duration) {
        if self.is_subscribed_to(peer) {
            self.subscriptions.retain(|subscription| subscription.peer != peer);
            self.reset_search_backoff();
        }
        self.remove_subscriber(peer);
        if self.unanswered_probes.remove(&peer).is_some_and(|probe| probe.is_drawn) {
            self.draws.record_outcome(false, now);
        }
        // Failed samples suggest a partition. The smaller side fails more often, so it samples faster.
        if self.sampled_peer == Some(peer) && self.should_retry_sample {
            self.next_sample_time = self.next_sample_time.min(Some(now + RETRY_INTERVAL));
        }
    }

    pub fn reset_search_backoff(&mut self) {
        self.search_round = self.search_round.min(1);
    }

    /// Renews every subscription now, and ignores the replies to earlier probes.
    pub fn restart_probes(&mut self, now: Duration) {
        self.unanswered_probes.clear();
        self.subscriptions.iter_mut().for_each(|subscription| subscription.renewal_time = now);
        // The search starts only if no neighbour answers promptly.
        (self.search_round, self.last_search_time) = (1, self.has_subscriptions().then_some(now));
    }

    /// Sends a probe, unless one to `peer` is unanswered.
    pub fn send_probe(
        &mut self,
        peer: DeviceId,
        should_subscribe: bool,
        summary: SetSummary,
        outbox: &mut Outbox,
        now: Duration,
    ) {
        let should_subscribe = should_subscribe || self.is_subscribed_to(peer);
        let other_count = self.subscriptions.iter().filter(|subscription| subscription.peer != peer).count();
        let has_other_links = other_count >= MIN_SITE_SUBSCRIPTION_COUNT;
        self.unanswered_probes.entry(peer).or_insert_with(|| {
            let timeout = if should_subscribe { PROBE_TIMEOUT } else { REMOTE_SAMPLE_TIMEOUT };
            let probe = Probe { send_time: now, timeout, is_drawn: false };
            let timestamp_ms = probe.get_timestamp_ms();
            outbox.send_message(peer, SyncMessage::Probe { summary, should_subscribe, has_other_links, timestamp_ms });
            probe
        });
    }

    /// A peer stays drawn for as long as this device subscribes to it.
    fn record_drawn_peer(&mut self, peer: DeviceId) {
        self.drawn_peers.retain(|other| *other != peer);
        self.drawn_peers.push_back(peer);
        if self.drawn_peers.len() > DRAWN_PEER_COUNT
            && let Some(index) = self.drawn_peers.iter().position(|other| !self.is_subscribed_to(*other))
        {
            self.drawn_peers.remove(index);
        }
    }

    /// Returns whether the reply belongs to the unanswered probe to `peer`.
    pub fn handle_reply(
        &mut self,
        peer: DeviceId,
        timestamp_ms: u32,
        is_subscribed: bool,
        peers: &mut Peers,
        outbox: &mut Outbox,
        now: Duration,
    ) -> bool {
        let is_match = |_: &DeviceId, probe: &mut Probe| probe.get_timestamp_ms() == timestamp_ms;
        let Some((_, probe)) = self.unanswered_probes.extract_if(peer..=peer, is_match).next() else { return false };
        if probe.is_drawn {
            self.record_drawn_peer(peer);
            self.draws.record_outcome(true, now);
        }
        self.sampled_peer.take_if(|sampled_peer| *sampled_peer == peer);
        let renewal_time = now + RENEWAL_INTERVAL.mul_f64(peers.rng.random_range(0.75..1.25));
        match self.subscriptions.iter().position(|subscription| subscription.peer == peer) {
            Some(index) if is_subscribed => {
                // Only renewals are timed, because other probes include a dial.
                peers.record_round_trip(now.saturating_sub(probe.send_time));
                self.subscriptions[index].renewal_time = renewal_time;
            }
            Some(index) => {
                self.subscriptions.remove(index);
                self.reset_search_backoff();
            }
            None if is_subscribed => {
                self.subscriptions.push(Subscription { peer, renewal_time });
                self.remove_excess_subscriptions(peers, outbox);
            }
            None => {}
        }
        true
    }

    /// Ends the oldest subscriptions. This rotation merges the overlays that formed on the sides of a partition.
    fn remove_excess_subscriptions(&mut self, peers: &Peers, outbox: &mut Outbox) {
        let site_count = self.count_site_subscriptions(peers);
        let remote_limit = usize::from(site_count < MIN_SITE_SUBSCRIPTION_COUNT);
        let mut site_excess = site_count.saturating_sub(SITE_SUBSCRIPTION_COUNT);
        let mut remote_excess = (self.subscriptions.len() - site_count).saturating_sub(remote_limit);
        self.subscriptions.retain(|subscription| {
            let excess = if peers.is_in_own_site(subscription.peer) { &mut site_excess } else { &mut remote_excess };
            if *excess == 0 {
                return true;
            }
            *excess -= 1;
            outbox.send_message(subscription.peer, SyncMessage::Unsubscribe);
            false
        });
    }

    /// With `needs_ready_peer`, searches the whole group, because all neighbours may be as stale as this device.
    pub fn poll_timers(
        &mut self,
        summary: SetSummary,
        needs_ready_peer: bool,
        peers: &mut Peers,
        outbox: &mut Outbox,
        now: Duration,
    ) {
        let min_timeout = if self.is_backlog_queued { BACKLOG_PROBE_TIMEOUT } else { Duration::ZERO };
        let expired_probes: Vec<_> = self
            .unanswered_probes
            .extract_if(.., |_, probe| now >= probe.send_time + peers.adapt_timeout(probe.timeout.max(min_timeout)))
            .collect();
        self.draws.remove_expired_outcomes(now);
        for (peer, probe) in expired_probes {
            if probe.is_drawn {
                self.draws.record_outcome(false, now);
            }
            // A peer that accepts no inbound connection can subscribe while a dial to it is failing.
            let subscriber_deadline = self.subscriber_deadlines.get(&peer).copied();
            if !self.is_subscribed_to(peer) && subscriber_deadline > Some(probe.send_time + SUBSCRIBER_TIMEOUT) {
                continue;
            }
            self.remove_peer(peer, now);
            peers.record_presence(peer, Presence::Unreachable, now);
            // TCP's retransmission backoff would keep the old link silent for minutes after a partition heals.
            outbox.disconnect_peer(peer);
        }
        self.subscriber_deadlines.retain(|_, deadline| now < *deadline);
        for index in 0..self.subscriptions.len() {
            if now >= self.subscriptions[index].renewal_time {
                self.send_probe(self.subscriptions[index].peer, true, summary, outbox, now);
            }
        }
        let mut probe_drawn_peer = |neighbours: &mut Self, peer, should_subscribe| {
            neighbours.send_probe(peer, should_subscribe, summary, outbox, now);
            neighbours.unanswered_probes.entry(peer).and_modify(|probe| probe.is_drawn = true);
        };
        for peer in self.select_search_candidates(needs_ready_peer, peers, now) {
            probe_drawn_peer(self, peer, true);
        }
        if let Some(peer) = self.select_sample(peers, now) {
            probe_drawn_peer(self, peer, peers.is_in_own_site(peer));
        }
    }

    fn select_search_candidates(&mut self, needs_ready_peer: bool, peers: &mut Peers, now: Duration) -> Vec<DeviceId> {
        let is_urgent = needs_ready_peer || !self.has_subscriptions();
        let max_interval = if is_urgent { RETRY_INTERVAL } else { MAX_SEARCH_INTERVAL };
        let interval = max_interval.min(MIN_SEARCH_INTERVAL * 2u32.saturating_pow(self.search_round.saturating_sub(1)));
        if self.last_search_time.is_some_and(|time| now < time + interval) || peers.is_empty() {
            return Vec::new();
        }
        self.last_search_time = Some(now);
        self.search_round = self.search_round.saturating_add(1);

        let site_count = self.count_site_subscriptions(peers);
        let is_eligible = |peer| !self.is_subscribed_to(peer) && !self.unanswered_probes.contains_key(&peer);
        let mut candidates = Vec::new();
        if site_count < SITE_SUBSCRIPTION_COUNT && peers.get_own_site().is_some() {
            candidates = peers.sample_devices(peers.get_own_site(), SITE_SUBSCRIPTION_COUNT - site_count, is_eligible);
        }
        let needs_remote_peer = site_count < MIN_SITE_SUBSCRIPTION_COUNT && site_count == self.subscriptions.len();
        if (needs_remote_peer || needs_ready_peer)
            && (self.search_round > 1 || candidates.len() < MIN_SITE_SUBSCRIPTION_COUNT)
        {
            let width = if is_urgent { REMOTE_SEARCH_WIDTH } else { 1 };
            candidates.extend(peers.sample_devices(None, width, is_eligible));
        }
        // Storage devices can restart a group by themselves, and random draws would rarely find them in a large one.
        if needs_ready_peer && self.search_round > 1 {
            candidates.extend(peers.list_storage_peers().into_iter().filter(|&peer| is_eligible(peer)));
        }
        candidates
    }

    /// Periodically selects any device of the group, even one believed unreachable. This detects a healed partition.
    fn select_sample(&mut self, peers: &mut Peers, now: Duration) -> Option<DeviceId> {
        let probe = self.sampled_peer.and_then(|peer| self.unanswered_probes.get(&peer));
        let is_direct = peers.accepts_connections(peers.get_own_device());
        let is_reply_late =
            is_direct && probe.is_some_and(|probe| now >= probe.send_time + peers.adapt_timeout(MIN_SAMPLE_INTERVAL));
        if !is_reply_late && self.next_sample_time.is_some_and(|time| now < time) {
            return None;
        }
        let interval = SITE_SAMPLE_INTERVAL * peers.count_own_site_peers() as u32;
        let interval = interval
            .clamp(if is_direct { MIN_SAMPLE_INTERVAL } else { MIN_INDIRECT_SAMPLE_INTERVAL }, MAX_SAMPLE_INTERVAL);
        let jitter_range = if self.next_sample_time.is_some() { 0.5..1.5 } else { 0.0..1.0 };
        // The first call only draws a phase, so that devices that start together do not sample together.
        self.next_sample_time.replace(now + interval.mul_f64(peers.rng.random_range(jitter_range)))?;
        // A site that is cut off as a whole samples often enough. Only a fragment of one needs to keep retrying.
        let has_remote_failure = self.sampled_peer.is_some_and(|peer| !peers.is_in_own_site(peer));
        let site = peers.get_own_site().filter(|_| has_remote_failure && interval > RETRY_INTERVAL);
        let peer = peers.sample_devices(site, 1, |peer| !self.unanswered_probes.contains_key(&peer)).pop();
        let peer = peer.filter(|peer| !is_direct || peers.accepts_connections(*peer));
        (self.sampled_peer, self.should_retry_sample) = (peer, is_direct);
        peer
    }
}
