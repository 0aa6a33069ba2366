//! Decides whether a received entry is stored now. This bounds a member that floods valid entries.
//!
//! The limits apply where entries enter the group: on deliveries by the author's own member. What one correct device
//! has stored, all others take from it, so a flood cannot make their lists differ. A refusal is never final, because
//! reconciliation offers the entry again.
//!
//! A flooder can give every device different entries before they learn of each other's. Each device therefore grants
//! only its share of one burst for the whole group, and that burst shrinks with the member's unused quota. A rate
//! alone exceeds the quota once entries spread slowly, so [`GrowthRecord`] also limits each device to its share of the rest.
//! Only running devices take entries, so the shares are divided among those.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use reelswarm_log::{AUTHORING_QUOTA_BYTES, Account, Charge, EntryKind, MEMBER_QUOTA_BYTES};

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
/// The growth allowances of all devices add up to the unused quota divided by this. Drawn peers add a quarter, and a
/// device can spend its allowance once on entries that fit and once on random acceptance, so it has to exceed 2.5
/// times the sum of the [`Budget`]s.
const GROWTH_DIVISOR: u64 = 3;
/// A device remembers what it took for one to two periods. The quota holds if entries spread within half a period.
const GROWTH_PERIOD: Duration = Duration::from_secs(120);
/// The end of the quota that is part of no allowance, for the variance of random acceptance: 8 of the largest entries.
const QUOTA_MARGIN_BYTES: u64 = 2 << 20;
/// Forwarded entries are taken freely up to this multiple of the quota, which is reached only by members that collude,
/// or by one that floods more than two sides of a partition.
const FORWARDED_QUOTA_FACTOR: u64 = 2;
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

/// A burst and an allowance. A reserve takes what `General` refuses, so that a member's backlog of grants or admissions
/// does not delay its later shares, and no backlog delays its retractions.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Budget {
    General,
    RetractionReserve,
    ShareReserve,
}

impl Budget {
    fn find_reserve(kind: EntryKind) -> Option<Self> {
        use EntryKind::*;
        match kind {
            Retract | PersistentRetract | Remove | Abandon | Loss | Unwatch => Some(Self::RetractionReserve),
            Offer | Share | Rekey | Withhold | Holdings => Some(Self::ShareReserve),
            _ => None,
        }
    }

    /// Returns how many times smaller than `General` this budget is.
    fn get_divisor(self) -> u64 {
        match self {
            Self::General => 1,
            Self::RetractionReserve => 8,
            Self::ShareReserve => 16,
        }
    }
}

/// What this device took directly from one account in one period.
#[derive(Clone, Copy)]
struct GrowthPeriod {
    min_used_bytes: u64,
    accepted_bytes: u64,
    /// The sum of size times probability over the entries that exceeded the allowance.
    expected_bytes: u64,
}

impl Default for GrowthPeriod {
    fn default() -> Self {
        Self { min_used_bytes: u64::MAX, accepted_bytes: 0, expected_bytes: 0 }
    }
}

/// How much this device has recently added to one account. Every other device may have added as much, unseen so far.
#[derive(Default)]
struct GrowthRecord {
    current: GrowthPeriod,
    previous: GrowthPeriod,
}

impl GrowthRecord {
    /// Accepts `charge` with probability `expected_bytes / retained_bytes`, or less if `allowance_bytes` is used up.
    fn accept_charge(
        &mut self,
        charge: Charge,
        mut expected_bytes: u64,
        allowance_bytes: u64,
        rng: &mut StdRng,
    ) -> bool {
        let Self { current, previous } = self;
        current.min_used_bytes = current.min_used_bytes.min(charge.used_bytes);
        // Entries that supersede others, as holdings do, add nothing to the account.
        let account_growth_bytes = charge.used_bytes - current.min_used_bytes.min(previous.min_used_bytes);
        let growth_bytes = account_growth_bytes.min(current.accepted_bytes + previous.accepted_bytes);
        let remaining_bytes = allowance_bytes.saturating_sub(growth_bytes);
        if charge.retained_bytes > remaining_bytes {
            let unspent_bytes = remaining_bytes.saturating_sub(current.expected_bytes + previous.expected_bytes);
            expected_bytes = expected_bytes.min(unspent_bytes);
            current.expected_bytes += expected_bytes;
        }
        let is_accepted =
            expected_bytes == charge.retained_bytes || rng.random_range(0..charge.retained_bytes) < expected_bytes;
        if is_accepted {
            current.accepted_bytes += charge.retained_bytes;
        }
        is_accepted
    }

    /// Returns whether the period that ends had a delivery.
    fn start_period(&mut self) -> bool {
        self.previous = std::mem::take(&mut self.current);
        self.previous.min_used_bytes < u64::MAX
    }
}

pub(super) struct Intake {
    direct_limiters: BTreeMap<Budget, RateLimiter>,
    excess_limiter: RateLimiter,
    growth_records: BTreeMap<(Account, Budget), GrowthRecord>,
    period_end_time: Duration,
}

/// Returns the number of parts of the group's burst and allowance, of which this device grants one to `source`.
fn count_shares(charge: Charge, source: Source, running_count: u64) -> u64 {
    let drawn_share_count = DRAWN_BURST_DIVISOR * DRAWN_PEER_COUNT as u64 * charge.member_device_count.max(1);
    if source == Source::Drawn { drawn_share_count.min(running_count) } else { running_count }
}

impl Intake {
    pub fn new() -> Self {
        Self {
            direct_limiters: BTreeMap::new(),
            excess_limiter: RateLimiter::new(EXCESS_RATE),
            growth_records: BTreeMap::new(),
            period_end_time: GROWTH_PERIOD,
        }
    }

    pub fn accept_charge(
        &mut self,
        charge: Charge,
        source: Source,
        running_count: u64,
        rng: &mut StdRng,
        now: Duration,
    ) -> bool {
        let (founder_id, total_bytes) = (charge.account.member_id.founder(), charge.used_bytes + charge.cost_bytes);
        let quota_bytes = charge.account.quota_bytes();
        if charge.is_forwarded {
            return total_bytes <= FORWARDED_QUOTA_FACTOR * quota_bytes
                || self.excess_limiter.take_tokens(founder_id, charge.cost_bytes, now);
        }
        if total_bytes > quota_bytes {
            return false;
        }
        if source == Source::CatchUp {
            return true;
        }
        let share_count = count_shares(charge, source, running_count);
        let mut budgets = [Budget::General].into_iter().chain(Budget::find_reserve(charge.kind));
        budgets.any(|budget| self.charge_budget(budget, charge, share_count * budget.get_divisor(), rng, now))
    }

    fn charge_budget(
        &mut self,
        budget: Budget,
        charge: Charge,
        share_count: u64,
        rng: &mut StdRng,
        now: Duration,
    ) -> bool {
        let unused_bytes = charge.account.quota_bytes() - charge.used_bytes;
        let burst_tokens = unused_bytes.max(MIN_UNUSED_BYTES).div_ceil(UNUSED_QUOTA_DIVISOR * share_count);
        let rate = Rate { burst_tokens, tokens_per_second: burst_tokens.div_ceil(REFILL_SECONDS) };
        let limiter = self.direct_limiters.entry(budget).or_insert_with(|| RateLimiter::new(rate));
        limiter.rate = rate;
        // An entry that exceeds the burst empties the bucket, and passes with the probability that keeps the mean rate.
        let token_count = charge.cost_bytes.min(burst_tokens);
        let expected_bytes = charge.retained_bytes * token_count / charge.cost_bytes;
        let allowance_bytes = unused_bytes.saturating_sub(QUOTA_MARGIN_BYTES) / (GROWTH_DIVISOR * share_count);
        let growth_record = self.growth_records.entry((charge.account, budget)).or_default();
        limiter.take_tokens(charge.account.member_id.founder(), token_count, now)
            && growth_record.accept_charge(charge, expected_bytes, allowance_bytes, rng)
    }

    pub fn remove_expired_records(&mut self, now: Duration) {
        if now >= self.period_end_time {
            self.period_end_time = now + GROWTH_PERIOD;
            self.growth_records.retain(|_, record| record.start_period());
        }
        self.direct_limiters.values_mut().for_each(|limiter| limiter.remove_full_buckets(now));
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
        Charge {
            kind: EntryKind::Grant,
            account,
            cost_bytes,
            retained_bytes: cost_bytes,
            used_bytes,
            member_device_count: 1,
            peer: None,
            is_forwarded: false,
        }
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
        let mut devices: Vec<_> = sources.iter().map(|&source| (Intake::new(), source, vec![0])).collect();
        let mut totals = vec![charge.used_bytes];
        for second in 0..=duration_seconds {
            let (now, mut total_bytes) = (Duration::from_secs(second as u64), totals[second]);
            for (intake, source, own_totals) in &mut devices {
                intake.remove_expired_records(now);
                let (visible_second, mut own_bytes) = (second.saturating_sub(delay_seconds), own_totals[second]);
                let used_bytes = totals[visible_second] + own_bytes - own_totals[visible_second];
                let mut charge = Charge { used_bytes, ..charge };
                while intake.accept_charge(charge, *source, peer_count, &mut rng, now) {
                    charge.used_bytes += charge.retained_bytes;
                    own_bytes += charge.retained_bytes;
                    total_bytes += charge.retained_bytes;
                }
                own_totals.push(own_bytes);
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
        assert_eq!(count_bytes(Source::Unsolicited, 2000, 1), 9 << 10);
        assert_eq!(count_bytes(Source::Unsolicited, 2000, 2), 10 << 10);
        assert!(count_bytes(Source::Unsolicited, 2000, 100) <= 11 << 10);
        assert!((500 << 10..=512 << 10).contains(&count_bytes(Source::Drawn, 2000, 0)));
        assert!((AUTHORING_QUOTA_BYTES..=MEMBER_QUOTA_BYTES).contains(&count_bytes(Source::Drawn, 2000, 100_000)));
        assert_eq!(count_bytes(Source::CatchUp, 2000, 0), MEMBER_QUOTA_BYTES);
    }

    #[test]
    fn different_floods_to_all_devices_stay_within_the_quota() {
        let max_bytes = MAX_ENTRY_BYTES as u64;
        let floods = [(512, 512, 1), (512, 4608, 1), (max_bytes, max_bytes, 1), (4096, 4096, 15)];
        for (cost_bytes, retained_bytes, member_device_count) in floods {
            for (device_count, used_bytes, delay_seconds, duration_seconds) in [
                (150, 0, 5, 100),
                (150, 0, 20, 100),
                (150, 0, 60, 800),
                (2000, 0, 20, 45),
                (2000, AUTHORING_QUOTA_BYTES, 60, 65),
            ] {
                let mut sources = vec![Source::Unsolicited; device_count];
                sources[..DRAWN_PEER_COUNT * member_device_count as usize].fill(Source::Drawn);
                let charge = Charge { retained_bytes, member_device_count, ..create_charge(cost_bytes, used_bytes) };
                let accepted_bytes =
                    count_accepted_bytes(charge, &sources, device_count as u64, delay_seconds, duration_seconds);
                let unused_bytes = MEMBER_QUOTA_BYTES - used_bytes;
                assert!(
                    (unused_bytes / 8..=unused_bytes).contains(&accepted_bytes),
                    "accepted_bytes={accepted_bytes}, device_count={device_count}, delay_seconds={delay_seconds}, {charge:?}"
                );
            }
        }
    }

    #[test]
    fn backlog_leaves_reserves_for_shares_and_retractions() {
        let (mut intake, mut rng, mut used_bytes) = (Intake::new(), StdRng::seed_from_u64(1), 0);
        let accepted_bytes = [EntryKind::Grant, EntryKind::Share, EntryKind::Retract].map(|kind| {
            let initial_bytes = used_bytes;
            let build_charge = |used_bytes| Charge { kind, ..create_charge(512, used_bytes) };
            while intake.accept_charge(build_charge(used_bytes), Source::Drawn, 2000, &mut rng, Duration::ZERO) {
                used_bytes += 512;
            }
            used_bytes - initial_bytes
        });
        assert!(accepted_bytes[1] > 30 << 10 && accepted_bytes[2] > 60 << 10, "{accepted_bytes:?}");
        assert!(accepted_bytes[1] + accepted_bytes[2] < accepted_bytes[0] / 5, "{accepted_bytes:?}");
    }

    #[test]
    fn entries_that_supersede_others_use_no_allowance() {
        let (mut intake, mut rng) = (Intake::new(), StdRng::seed_from_u64(1));
        let charge = create_charge(512, AUTHORING_QUOTA_BYTES);
        for now in (0..1000).step_by(2).map(Duration::from_secs) {
            intake.remove_expired_records(now);
            assert!(intake.accept_charge(charge, Source::Unsolicited, 2000, &mut rng, now), "now={now:?}");
        }
    }

    #[test]
    fn entry_that_exceeds_the_allowance_passes_at_the_mean_rate() {
        let count_bytes =
            |cost_bytes| count_accepted_bytes(create_charge(cost_bytes, 0), &[Source::Unsolicited; 100], 2000, 0, 2400);
        let (large_bytes, small_bytes) = (count_bytes(MAX_ENTRY_BYTES as u64), count_bytes(512));
        assert!((small_bytes / 2..small_bytes * 3 / 2).contains(&large_bytes), "{large_bytes} and {small_bytes} bytes");
    }

    #[test]
    fn entries_that_an_accomplice_forwards_are_slowed_but_never_refused_for_good() {
        let count_bytes = |used_bytes, duration_seconds| {
            let charge = Charge { is_forwarded: true, ..create_charge(1024, used_bytes) };
            count_accepted_bytes(charge, &[Source::Unsolicited], 2000, 0, duration_seconds)
        };
        assert_eq!(count_bytes(0, 0), 2 * MEMBER_QUOTA_BYTES + EXCESS_RATE.burst_tokens);
        assert_eq!(count_bytes(1 << 40, 100), EXCESS_RATE.burst_tokens + 100 * EXCESS_RATE.tokens_per_second);
    }
}
