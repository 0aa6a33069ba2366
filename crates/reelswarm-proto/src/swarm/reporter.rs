//! Decides when a fetcher's or a relay's measurements are worth a message to its coordinator.

use std::time::Duration;

use super::exchange::Exchange;
use super::message::Report;
use super::piece_set::Stripes;
use super::profile::Profile;
use super::stripe_monitor::StripeMonitor;
use super::zone_learner::MAX_SAMPLE_COUNT;

/// The least time between two reports: of a much higher rate, which may move the stripes, and of anything else.
const RATE_INTERVAL: Duration = Duration::from_millis(250);
const NEWS_INTERVAL: Duration = Duration::from_millis(500);
/// Latencies are reported once they cover this many pieces, or this time.
const MIN_PIECE_COUNT: u32 = 8;
const MAX_SAMPLE_DURATION: Duration = Duration::from_secs(3);
/// This many reports of latencies follow each other at once: at the start, in a new zone, and after a new path.
const EAGER_REPORT_COUNT: u32 = 4;

pub struct Reporter {
    pub monitor: StripeMonitor,
    reported_profile: Profile,
    reported_stripes: Stripes,
    needed_suppliers: bool,
    report_time: Duration,
    sample_time: Duration,
    eager_count: u32,
}

impl Reporter {
    pub fn new(now: Duration) -> Self {
        Self {
            monitor: StripeMonitor::default(),
            reported_stripes: Stripes::NONE,
            reported_profile: Profile::UNKNOWN,
            needed_suppliers: false,
            report_time: now,
            sample_time: now,
            eager_count: EAGER_REPORT_COUNT,
        }
    }

    /// Returns whether a report should precede the next regular announcement.
    pub fn has_news(&self, exchange: &Exchange, now: Duration) -> bool {
        let has_new_path = || exchange.peers.iter().any(|peer| peer.is_mesh() && peer.path.has_first_sample());
        let has_new_samples = || self.has_samples(exchange, now) && (self.eager_count > 0 || has_new_path());
        match now.saturating_sub(self.report_time) {
            age if age < RATE_INTERVAL => false,
            age if age < NEWS_INTERVAL => self.reported_profile.proven_rate.is_far_below(exchange.profile.proven_rate),
            _ => {
                exchange.profile != self.reported_profile
                    || self.monitor.get_lagging_stripes() != self.reported_stripes
                    || exchange.supply.needs_suppliers != self.needed_suppliers
                    || has_new_samples()
            }
        }
    }

    pub fn take_report(&mut self, exchange: &mut Exchange, now: Duration) -> Report {
        let (profile, mut paths) = (exchange.profile, Vec::new());
        if profile.zone != self.reported_profile.zone {
            self.eager_count = EAGER_REPORT_COUNT;
        }
        if self.has_samples(exchange, now) {
            let neighbours = exchange.peers.iter_mut().filter(|peer| peer.is_mesh());
            paths.extend(neighbours.filter_map(|peer| {
                let oldest_claim = peer.late_claims.front().or(peer.claims.front());
                peer.path.take_sample(peer.id, oldest_claim.map_or(Duration::ZERO, |claim| now - claim.time))
            }));
            paths.truncate(MAX_SAMPLE_COUNT);
            (self.sample_time, self.eager_count) = (now, self.eager_count.saturating_sub(1));
        }
        (self.reported_profile, self.report_time) = (profile, now);
        self.reported_stripes = self.monitor.get_lagging_stripes();
        self.needed_suppliers = exchange.supply.needs_suppliers;
        let download_rate = (exchange.pace.rate() * (exchange.layout.piece_bytes() >> 10) as f64) as u32;
        Report {
            profile,
            lagging_stripes: self.reported_stripes,
            needs_suppliers: self.needed_suppliers,
            download_rate,
            paths,
        }
    }

    fn has_samples(&self, exchange: &Exchange, now: Duration) -> bool {
        let neighbours = exchange.peers.iter().filter(|peer| peer.is_mesh());
        let min_count = match now.saturating_sub(self.sample_time) {
            age if age < NEWS_INTERVAL => return false,
            age if age < MAX_SAMPLE_DURATION => MIN_PIECE_COUNT,
            _ => 1,
        };
        neighbours.map(|peer| peer.path.piece_count()).sum::<u32>() >= min_count
    }
}
