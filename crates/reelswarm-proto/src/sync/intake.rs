//! Decides whether a received entry is stored now. This bounds a member that floods valid entries.
//!
//! The limits apply where entries enter the group: on deliveries by the author's own member. What one correct device
//! has stored, all others take from it, so a flood cannot make their lists differ. A refusal is never final, because
//! reconciliation offers the entry again.
//!
//! A flooder can give every device different entries before they learn of each other's. Each device therefore grants
//! only its share of one burst for the whole group, and that burst shrinks with the member's unused quota.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use reelswarm_log::{AUTHORING_QUOTA_BYTES, Charge, MEMBER_QUOTA_BYTES};

use super::neighbours::DRAWN_PEER_COUNT;
use crate::rate_limit::{Rate, RateLimiter};

/// The bursts of all devices add up to the member's unused quota divided by this.
const UNUSED_QUOTA_DIVISOR: u64 = 4;
/// The bursts stop shrinking where a correct member stops sharing, so that its retractions still pass.
const MIN_UNUSED_BYTES: u64 = MEMBER_QUOTA_BYTES - AUTHORING_QUOTA_BYTES;
/// Longer than a burst needs to reach every device. The group takes about 2 MiB a second from a member at most.
const REFILL_SECONDS: u64 = 8;
/// The larger bursts for drawn peers add up to the group's burst divided by this.
const DRAWN_BURST_DIVISOR: u64 = 4;
/// Relayed entries are taken freely up to this multiple of the quota, which is reached only by members that collude,
/// or by one that floods more than two sides of a partition.
const RELAYED_QUOTA_FACTOR: u64 = 2;
/// Applies beyond that. The burst holds the largest admission with its additional cost.
const EXCESS_RATE: Rate = Rate {
    burst_tokens: reelswarm_log::MAX_ENTRY_BYTES as u64 + reelswarm_log::ADMISSION_COST_BYTES,
    tokens_per_second: 4 << 10,
};

/// How this device came to receive entries from a peer. A flooder can contact every device, but few draw it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Source {
    Unsolicited,
    /// This device recently drew the peer at random.
    Drawn,
    /// This device is catching up from a drawn peer, which delivers all that its member ever published.
    CatchUp,
}

pub(super) struct Intake {
    direct_limiter: RateLimiter,
    excess_limiter: RateLimiter,
}

fn compute_direct_rate(charge: Charge, source: Source, peer_count: u64) -> Rate {
    let unused_bytes = charge.account.quota_bytes().saturating_sub(charge.used_bytes).max(MIN_UNUSED_BYTES);
    let drawn_share_count = DRAWN_BURST_DIVISOR * DRAWN_PEER_COUNT as u64 * charge.member_device_count.max(1);
    let share_count = if source == Source::Drawn { drawn_share_count.min(peer_count) } else { peer_count };
    let burst_tokens = unused_bytes.div_ceil(UNUSED_QUOTA_DIVISOR * share_count);
    Rate { burst_tokens, tokens_per_second: burst_tokens.div_ceil(REFILL_SECONDS) }
}

impl Intake {
    pub fn new() -> Self {
        // Each charge sets the rate of `direct_limiter`.
        Self { direct_limiter: RateLimiter::new(EXCESS_RATE), excess_limiter: RateLimiter::new(EXCESS_RATE) }
    }

    pub fn accept_charge(
        &mut self,
        charge: Charge,
        source: Source,
        peer_count: u64,
        rng: &mut StdRng,
        now: Duration,
    ) -> bool {
        let (founder_id, total_bytes) = (charge.account.member_id.founder(), charge.used_bytes + charge.cost_bytes);
        let quota_bytes = charge.account.quota_bytes();
        if charge.is_relayed {
            return total_bytes <= RELAYED_QUOTA_FACTOR * quota_bytes
                || self.excess_limiter.take_tokens(founder_id, charge.cost_bytes, now);
        }
        if total_bytes > quota_bytes {
            return false;
        }
        self.direct_limiter.rate = compute_direct_rate(charge, source, peer_count);
        // An entry that exceeds the burst empties the bucket, and passes with the probability that keeps the mean rate.
        let token_count = charge.cost_bytes.min(self.direct_limiter.rate.burst_tokens);
        source == Source::CatchUp
            || (self.direct_limiter.take_tokens(founder_id, token_count, now)
                && (token_count == charge.cost_bytes || rng.random_range(0..charge.cost_bytes) < token_count))
    }

    pub fn remove_expired_records(&mut self, now: Duration) {
        self.direct_limiter.remove_full_buckets(now);
        self.excess_limiter.remove_full_buckets(now);
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use reelswarm_log::{Account, MAX_ENTRY_BYTES, MemberId};

    use super::*;

    fn create_charge(cost_bytes: u64, used_bytes: u64) -> Charge {
        let account = Account { member_id: MemberId::from_bytes([1; 32]), is_current: true };
        Charge { account, cost_bytes, used_bytes, member_device_count: 1, peer: None, is_relayed: false }
    }

    /// Returns the bytes that the devices with `sources` take from a member that sends each one different entries
    /// without pause. They learn of each other's entries after `delay_seconds`.
    fn count_accepted_bytes(
        charge: Charge,
        sources: &[Source],
        peer_count: u64,
        delay_seconds: usize,
        duration_seconds: usize,
    ) -> u64 {
        let mut rng = StdRng::seed_from_u64(1);
        let mut devices: Vec<_> = sources.iter().map(|&source| (Intake::new(), source)).collect();
        let mut totals = vec![charge.used_bytes];
        for second in 0..=duration_seconds {
            let (now, mut total_bytes) = (Duration::from_secs(second as u64), totals[second]);
            for (intake, source) in &mut devices {
                let mut charge = Charge { used_bytes: totals[second.saturating_sub(delay_seconds)], ..charge };
                while intake.accept_charge(charge, *source, peer_count, &mut rng, now) {
                    charge.used_bytes += charge.cost_bytes;
                    total_bytes += charge.cost_bytes;
                }
            }
            totals.push(total_bytes);
        }
        totals[duration_seconds + 1] - charge.used_bytes
    }

    #[test]
    fn direct_deliveries_are_limited_in_rate_and_in_total() {
        let count_bytes = |source, peer_count, duration_seconds| {
            count_accepted_bytes(create_charge(1024, 0), &[source], peer_count, 0, duration_seconds)
        };
        assert_eq!(count_bytes(Source::Unsolicited, 2000, 0), 8 << 10);
        assert_eq!(count_bytes(Source::Unsolicited, 2000, 10), 18 << 10);
        assert!((500 << 10..=512 << 10).contains(&count_bytes(Source::Drawn, 2000, 0)));
        assert_eq!(count_bytes(Source::Drawn, 2000, 10_000), MEMBER_QUOTA_BYTES);
        assert_eq!(count_bytes(Source::CatchUp, 2000, 0), MEMBER_QUOTA_BYTES);
    }

    #[test]
    fn different_floods_to_2000_devices_exceed_the_quota_by_less_than_a_fifth() {
        for (cost_bytes, member_device_count) in [(512, 1), (MAX_ENTRY_BYTES as u64, 1), (4096, 50)] {
            let mut sources = vec![Source::Unsolicited; 2000];
            sources[..DRAWN_PEER_COUNT * member_device_count as usize].fill(Source::Drawn);
            // The second flood starts with full buckets just below the quota.
            for (used_bytes, duration_seconds) in [(0, 60), (MEMBER_QUOTA_BYTES - (1 << 20), 10)] {
                let charge = Charge { member_device_count, ..create_charge(cost_bytes, used_bytes) };
                let total_bytes = used_bytes + count_accepted_bytes(charge, &sources, 2000, 5, duration_seconds);
                let expected_bytes = MEMBER_QUOTA_BYTES - cost_bytes..MEMBER_QUOTA_BYTES * 6 / 5;
                assert!(expected_bytes.contains(&total_bytes), "total_bytes={total_bytes}, {charge:?}");
            }
        }
    }

    #[test]
    fn entry_that_exceeds_the_burst_passes_at_the_mean_rate() {
        let charge = create_charge(MAX_ENTRY_BYTES as u64, 0);
        let accepted_bytes = count_accepted_bytes(charge, &[Source::Unsolicited], 2000, 0, 10_000);
        assert!((5 << 20..15 << 20).contains(&accepted_bytes), "accepted_bytes={accepted_bytes}");
    }

    #[test]
    fn entries_that_an_accomplice_relays_are_slowed_but_never_refused_for_good() {
        let count_bytes = |used_bytes, duration_seconds| {
            let charge = Charge { is_relayed: true, ..create_charge(1024, used_bytes) };
            count_accepted_bytes(charge, &[Source::Unsolicited], 2000, 0, duration_seconds)
        };
        assert_eq!(count_bytes(0, 0), 2 * MEMBER_QUOTA_BYTES + EXCESS_RATE.burst_tokens);
        assert_eq!(count_bytes(1 << 40, 100), EXCESS_RATE.burst_tokens + 100 * EXCESS_RATE.tokens_per_second);
    }
}
