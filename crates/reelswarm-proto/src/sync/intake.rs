//! Decides whether a received entry is stored now. This bounds a member that floods valid entries.
//!
//! The limits apply where entries enter the group: on deliveries by the author's own member. What one correct device
//! has stored, all others take from it, so a flood cannot make their lists differ. A refusal is never final, because
//! reconciliation offers the entry again.

use std::time::Duration;

use reelswarm_log::{Charge, MAX_ENTRY_BYTES};

use super::rate_limit::{Rate, RateLimiter};

/// Bytes a second that a device takes from their author's member: 32 small entries.
const DIRECT_BYTES_PER_SECOND: u64 = 16 << 10;
/// The sum of the bursts that all devices of a group grant to one member, unless a bound below applies.
const GROUP_BURST_BYTES: u64 = 512 << 20;
/// Holds the largest admission with its additional cost.
const MIN_BURST_BYTES: u64 = MAX_ENTRY_BYTES as u64 + reelswarm_log::ADMISSION_COST_BYTES;
const MAX_BURST_BYTES: u64 = 16 << 20;
/// Applies to relayed entries beyond what one member can cause by itself, so only to members that collude.
const EXCESS_RATE: Rate = Rate { burst_tokens: MIN_BURST_BYTES, tokens_per_second: 4 << 10 };

pub(super) struct Intake {
    direct_limiter: RateLimiter,
    excess_limiter: RateLimiter,
}

fn get_direct_rate(device_count: u64) -> Rate {
    let burst_tokens = (GROUP_BURST_BYTES / device_count).clamp(MIN_BURST_BYTES, MAX_BURST_BYTES);
    Rate { burst_tokens, tokens_per_second: DIRECT_BYTES_PER_SECOND }
}

impl Intake {
    pub fn new() -> Self {
        Self { direct_limiter: RateLimiter::new(get_direct_rate(1)), excess_limiter: RateLimiter::new(EXCESS_RATE) }
    }

    /// `is_catching_up` lifts the rate but not the quota: one peer then delivers all that its member ever published.
    pub fn accept_charge(&mut self, charge: Charge, device_count: u64, is_catching_up: bool, now: Duration) -> bool {
        let (founder_id, total_bytes) = (charge.account.member_id.founder(), charge.used_bytes + charge.cost_bytes);
        let (quota_bytes, rate) = (charge.account.quota_bytes(), get_direct_rate(device_count));
        if charge.is_relayed {
            // A flooder can give every device different entries before they learn that its quota is used: one burst
            // each, and as much again during the 20 s or more in which a bucket refills.
            return total_bytes <= quota_bytes + 2 * device_count * rate.burst_tokens
                || self.excess_limiter.take_tokens(founder_id, charge.cost_bytes, now);
        }
        self.direct_limiter.rate = rate;
        total_bytes <= quota_bytes
            && (is_catching_up || self.direct_limiter.take_tokens(founder_id, charge.cost_bytes, now))
    }

    pub fn remove_expired_records(&mut self, now: Duration) {
        self.direct_limiter.remove_full_buckets(now);
        self.excess_limiter.remove_full_buckets(now);
    }
}

#[cfg(test)]
mod tests {
    use reelswarm_log::{Account, MEMBER_QUOTA_BYTES, MemberId};

    use super::*;

    /// Returns the bytes that one device takes from a member that sends without pause for `duration_seconds`.
    fn count_accepted_bytes(initial_bytes: u64, is_relayed: bool, device_count: u64, duration_seconds: u64) -> u64 {
        let account = Account { member_id: MemberId::from_bytes([1; 32]), is_current: true };
        let mut charge = Charge { account, cost_bytes: 1024, used_bytes: initial_bytes, peer: None, is_relayed };
        let mut intake = Intake::new();
        for now in (0..=duration_seconds).map(Duration::from_secs) {
            while intake.accept_charge(charge, device_count, false, now) {
                charge.used_bytes += charge.cost_bytes;
            }
        }
        charge.used_bytes - initial_bytes
    }

    #[test]
    fn direct_deliveries_are_limited_in_rate_and_in_total() {
        assert_eq!(count_accepted_bytes(0, false, 3, 0), MAX_BURST_BYTES);
        assert_eq!(count_accepted_bytes(0, false, 1024, 10), (512 << 10) + 10 * DIRECT_BYTES_PER_SECOND);
        assert_eq!(count_accepted_bytes(0, false, 2000, 10_000), MEMBER_QUOTA_BYTES);
    }

    #[test]
    fn entries_that_an_accomplice_relays_are_slowed_but_never_refused_for_good() {
        let unlimited_bytes = MEMBER_QUOTA_BYTES + 6 * MAX_BURST_BYTES;
        assert_eq!(count_accepted_bytes(0, true, 3, 0), unlimited_bytes + MIN_BURST_BYTES);
        assert_eq!(count_accepted_bytes(1 << 40, true, 3, 100), MIN_BURST_BYTES + 100 * EXCESS_RATE.tokens_per_second);
    }
}
