//! Finds out whether this device accepts connections, and decides what it publishes about that.
//!
//! A connection from outside is evidence, and a large group supplies it without any request. Otherwise the device asks
//! peers to dial it. Only a tester's report is evidence of a failure, never its silence, so sleeping, waking and
//! partitions change nothing (I5).

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use reelswarm_crypto::DeviceId;
use reelswarm_log::InboundAccess;

use super::{LinkSummary, Roster, TestOutcome};

/// After this time without evidence, the device tests again.
const EVIDENCE_LIFETIME: Duration = Duration::from_secs(600);
/// The delay doubles from this value while tests end without a result.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// One tester may have a firewall of its own.
const SUFFICIENT_FAILURE_COUNT: usize = 2;
const CONCLUSIVE_TESTER_COUNT: usize = 4;
/// Those of this site have links already, and their failures count. So they follow the first conclusive tester.
const OTHER_TESTER_COUNT: usize = 2;
/// The time until the next tester is asked, while too few for a failure have a link and so are known to be dialing.
const REQUEST_INTERVAL: Duration = Duration::from_millis(250);
/// Covers the dial of a tester in another site, and its own dial.
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// A failure is tested again after this time. Until it has recurred, one success withdraws it.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(30);
/// After that it stays published for this long, so a laptop that commutes between home and office writes one entry.
const FAILURE_HOLD_DURATION: Duration = Duration::from_hours(24);
/// A device that is confined for this long counts as having failed: only its gateways can dial it.
const MIN_CONFINEMENT_DURATION: Duration = Duration::from_secs(3);

struct Test {
    /// The next one is last.
    unasked_testers: Vec<DeviceId>,
    pending_testers: Vec<DeviceId>,
    failure_count: usize,
    request_time: Option<Duration>,
}

pub struct InboundMonitor {
    own_id: DeviceId,
    access: InboundAccess,
    /// The latest finding.
    accepts_connections: bool,
    has_accepted_connection: bool,
    /// The times of the first and the latest failure at the present addresses.
    failure_times: Option<(Duration, Duration)>,
    confinement_time: Option<Duration>,
    test: Option<Test>,
    next_test_time: Duration,
    retry_delay: Duration,
    /// When a connection of this device last left from each address.
    source_times: BTreeMap<IpAddr, Duration>,
}

impl InboundMonitor {
    /// `access` is what the device publishes at its start. A gateway never changes it.
    pub fn new(own_id: DeviceId, access: InboundAccess) -> Self {
        Self {
            own_id,
            access,
            accepts_connections: access != InboundAccess::Indirect,
            has_accepted_connection: false,
            failure_times: None,
            confinement_time: None,
            test: None,
            next_test_time: Duration::ZERO,
            retry_delay: MIN_RETRY_DELAY,
            source_times: BTreeMap::new(),
        }
    }

    /// What this device should publish.
    pub fn access(&self) -> InboundAccess {
        self.access
    }

    pub fn accepts_connections(&self) -> bool {
        self.accepts_connections
    }

    /// Whether a dial that fails from this device says something about the other one.
    pub fn is_reliable_tester(&self) -> bool {
        self.access == InboundAccess::Gateway || (self.accepts_connections && self.has_accepted_connection)
    }

    /// Whether a test is due or running.
    pub fn is_testing(&self, now: Duration) -> bool {
        self.access != InboundAccess::Gateway && now >= self.next_test_time
    }

    /// The published addresses have changed, so earlier failures say nothing about them.
    pub fn handle_address_change(&mut self) {
        self.failure_times = None;
        self.restart_test();
    }

    /// A connection that leaves from a new address shows that this device is in another network.
    pub fn record_source_address(&mut self, address: IpAddr, now: Duration) {
        self.source_times.retain(|_, time| now < *time + EVIDENCE_LIFETIME);
        if self.source_times.insert(address, now).is_none() && self.test.is_none() {
            self.restart_test();
        }
    }

    fn restart_test(&mut self) {
        (self.test, self.next_test_time, self.retry_delay) = (None, Duration::ZERO, MIN_RETRY_DELAY);
    }

    /// Records that `peer` has dialed one of this device's addresses.
    pub fn record_connection(&mut self, peer: DeviceId, roster: &Roster, now: Duration) {
        self.has_accepted_connection = true;
        if self.confinement_time.is_some() || !roster.is_conclusive_tester(self.own_id, peer) {
            return;
        }
        self.end_test(true, EVIDENCE_LIFETIME, now);
        let is_held = |(first, latest): (Duration, Duration)| {
            latest >= first + CONFIRMATION_DELAY && now < latest + FAILURE_HOLD_DURATION
        };
        if self.access == InboundAccess::Indirect && !self.failure_times.is_some_and(is_held) {
            (self.access, self.failure_times) = (InboundAccess::Direct, None);
        }
    }

    fn record_failure(&mut self, now: Duration) {
        if self.access == InboundAccess::Gateway {
            return;
        }
        let first_time = self.failure_times.map_or(now, |(first, _)| first);
        (self.access, self.failure_times) = (InboundAccess::Indirect, Some((first_time, now)));
        let is_confirmed = now >= first_time + CONFIRMATION_DELAY;
        self.end_test(false, if is_confirmed { EVIDENCE_LIFETIME } else { CONFIRMATION_DELAY }, now);
    }

    fn end_test(&mut self, accepts_connections: bool, next_test_delay: Duration, now: Duration) {
        self.restart_test();
        (self.accepts_connections, self.next_test_time) = (accepts_connections, now + next_test_delay);
    }

    /// A link that closes before its tester has reported is `Inconclusive`.
    pub fn handle_outcome(&mut self, tester: DeviceId, outcome: TestOutcome, roster: &Roster, now: Duration) {
        let Some(test) = &mut self.test else { return };
        if test.pending_testers.extract_if(.., |other| *other == tester).count() == 0 {
            return;
        }
        test.failure_count += usize::from(outcome == TestOutcome::Failed);
        if test.failure_count >= SUFFICIENT_FAILURE_COUNT {
            self.record_failure(now);
        } else if outcome == TestOutcome::Reached {
            self.record_connection(tester, roster, now);
        }
    }

    /// Returns a device to send `RequestTest` to. `linked_peers` are those with an open link, which are asked first.
    pub fn poll_request(
        &mut self,
        roster: &Roster,
        linked_peers: &[DeviceId],
        links: LinkSummary,
        rng: &mut impl Rng,
        now: Duration,
    ) -> Option<DeviceId> {
        if self.access == InboundAccess::Gateway {
            return None;
        }
        self.confinement_time = links.is_confined().then(|| self.confinement_time.unwrap_or(now));
        if self.confinement_time.is_some_and(|time| now >= time + MIN_CONFINEMENT_DURATION) {
            self.record_failure(now);
        }
        if self.test.is_none() && now >= self.next_test_time && !linked_peers.is_empty() {
            let unasked_testers = self.select_testers(roster, linked_peers, rng);
            self.test =
                Some(Test { unasked_testers, pending_testers: Vec::new(), failure_count: 0, request_time: None });
        }
        let test = self.test.as_mut()?;
        let dialing_count = test.pending_testers.iter().filter(|tester| linked_peers.contains(tester)).count();
        let needs_tester = test.failure_count + dialing_count < SUFFICIENT_FAILURE_COUNT;
        let delay = if needs_tester && !test.unasked_testers.is_empty() { REQUEST_INTERVAL } else { REPORT_TIMEOUT };
        if !test.pending_testers.is_empty() && test.request_time.is_some_and(|time| now < time + delay) {
            return None;
        }
        if let Some(tester) = test.unasked_testers.pop() {
            test.request_time = Some(now);
            test.pending_testers.push(tester);
            return Some(tester);
        }
        if test.failure_count > 0 {
            self.record_failure(now);
        } else {
            (self.test, self.next_test_time) = (None, now + self.retry_delay);
            self.retry_delay = (2 * self.retry_delay).min(EVIDENCE_LIFETIME);
        }
        None
    }

    fn select_testers(&self, roster: &Roster, linked_peers: &[DeviceId], rng: &mut impl Rng) -> Vec<DeviceId> {
        let mut testers = Vec::from_iter(roster.iter_testers(self.own_id));
        testers.shuffle(rng);
        testers.sort_by_cached_key(|(id, weight)| (*weight, linked_peers.contains(id)));
        let top_weight = testers.last().map_or(0, |(_, weight)| *weight);
        let select = |is_conclusive: bool, count| {
            let testers = testers.iter().rev().filter(move |(_, weight)| (*weight == top_weight) == is_conclusive);
            testers.filter(move |(_, weight)| is_conclusive || *weight > 0).map(|(id, _)| *id).take(count)
        };
        let mut selection = Vec::from_iter(select(true, CONCLUSIVE_TESTER_COUNT));
        let index = selection.len().min(1);
        selection.splice(index..index, select(false, OTHER_TESTER_COUNT));
        selection.reverse();
        selection
    }
}

#[cfg(test)]
mod tests {
    use InboundAccess::{Direct, Gateway, Indirect};
    use TestOutcome::{Failed, Inconclusive, Reached};
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::super::roster::tests::{create_roster, to_device};
    use super::*;

    /// Device 0 is the one that tests.
    struct Fixture {
        monitor: InboundMonitor,
        roster: Roster,
        links: LinkSummary,
        now: Duration,
    }

    impl Fixture {
        fn new(devices: &[(&str, InboundAccess)]) -> Self {
            let monitor = InboundMonitor::new(to_device(0), devices[0].1);
            Self { monitor, roster: create_roster(devices), links: LinkSummary::default(), now: Duration::ZERO }
        }

        /// Returns the number of requests. `get_outcome` gets the tester's index, and returns `None` if it is silent.
        fn run_for(&mut self, seconds: u64, get_outcome: impl Fn(u8) -> Option<TestOutcome>) -> usize {
            let (mut rng, mut request_count) = (StdRng::seed_from_u64(1), 0);
            for _ in 0..4 * seconds {
                self.now += Duration::from_millis(250);
                let tester = self.monitor.poll_request(&self.roster, &[to_device(1)], self.links, &mut rng, self.now);
                request_count += usize::from(tester.is_some());
                if let Some((tester, outcome)) = tester.zip(tester.and_then(|id| get_outcome(id.as_bytes()[0]))) {
                    self.monitor.handle_outcome(tester, outcome, &self.roster, self.now);
                }
            }
            request_count
        }
    }

    const TWO_SITES: [(&str, InboundAccess); 4] = [("a", Direct), ("a", Direct), ("b", Direct), ("b", Direct)];

    #[test]
    fn device_that_is_dialed_from_another_site_never_asks() {
        let mut fixture = Fixture::new(&TWO_SITES);
        for _ in 0..20 {
            fixture.monitor.record_connection(to_device(2), &fixture.roster, fixture.now);
            assert_eq!(fixture.run_for(300, |_| Some(Failed)), 0);
        }
    }

    #[test]
    fn silence_and_one_filtered_tester_change_nothing() {
        let mut fixture = Fixture::new(&TWO_SITES);
        assert!(fixture.run_for(3600, |index| (index == 2).then_some(Inconclusive)) < 50);
        assert_eq!(fixture.monitor.access(), Direct);
        fixture.run_for(3600, |index| Some(if index == 2 { Failed } else { Reached }));
        assert_eq!((fixture.monitor.access(), fixture.monitor.failure_times), (Direct, None));
    }

    #[test]
    fn neighbour_behind_the_same_nat_does_not_outweigh_the_only_gateway() {
        let mut fixture = Fixture::new(&[("a", Direct), ("a", Direct), ("a", Gateway)]);
        fixture.monitor.record_connection(to_device(1), &fixture.roster, fixture.now);
        fixture.run_for(1, |index| Some(if index == 1 { Reached } else { Failed }));
        assert_eq!(fixture.monitor.access(), Indirect);
    }

    #[test]
    fn unconfirmed_failure_is_withdrawn_and_a_commuting_laptop_publishes_once() {
        let mut fixture = Fixture::new(&TWO_SITES);
        assert_eq!((fixture.run_for(10, |_| Some(Failed)), fixture.monitor.access()), (2, Indirect));
        fixture.run_for(30, |_| Some(Reached));
        assert_eq!(fixture.monitor.access(), Direct);
        for _ in 0..2 {
            fixture.monitor.record_source_address([192, 168, 1, 5].into(), fixture.now);
            fixture.run_for(40, |_| Some(Failed));
            assert_eq!((fixture.monitor.access(), fixture.monitor.accepts_connections()), (Indirect, false));
            fixture.run_for(10 * 3600, |_| Some(Reached));
            assert_eq!((fixture.monitor.access(), fixture.monitor.accepts_connections()), (Indirect, true));
        }
        fixture.run_for(15 * 3600, |_| Some(Reached));
        assert_eq!(fixture.monitor.access(), Direct);
    }

    #[test]
    fn device_that_only_a_gateway_can_dial_is_indirect() {
        let mut fixture = Fixture::new(&[("home", Direct), ("a", Gateway), ("a", Direct)]);
        fixture.links.forwarded_count = 1;
        fixture.run_for(5, |index| (index == 1).then_some(Reached));
        assert_eq!(fixture.monitor.access(), Indirect);
    }
}
