//! How long one read of every piece of a copy supports receipts. A seal or a fetch supports none: it hashes the pieces
//! before they reach the drive.

use std::time::Duration;

use super::state::{CopyState, RecordedVerification};
use super::verification_queue::ReadPriority;
use crate::durability::VerificationLevel;

const MIN_VALIDITY: Duration = Duration::from_secs(5);
/// Caps the validity for a large copy. Only [`Verification::new`] after a recent expiry and
/// [`Verification::extend_validity`] exceed it.
const VALIDITY_CAP: Duration = Duration::from_mins(5);
/// Bounds the sustained rate at which expiry makes this device reread one copy.
const REVERIFICATION_BYTES_PER_SECOND: u64 = 10_000_000;
/// Separates the rereads of one copy that requests demand despite a valid verification. It is below the poll interval,
/// because a releaser that waits withholds its own pin from some other releasers.
const MIN_REREAD_INTERVAL: Duration = Duration::from_secs(1);

/// What a receipt needs to know about a copy, besides its presence.
#[derive(Clone, Copy)]
pub(crate) enum Requirement {
    Level(VerificationLevel),
    /// A valid reread that began at or after this time.
    RereadSince(Duration),
    /// The same, although the reread may have expired.
    ReadSince(Duration),
}

impl Requirement {
    pub const RECENT: Self = Self::Level(VerificationLevel::Recent);

    pub(super) fn is_met(self, copy: &CopyState, now: Duration) -> bool {
        let verification = copy.verification.filter(|verification| verification.is_valid(now));
        match self {
            Self::Level(VerificationLevel::Recorded) => copy.record.verification != RecordedVerification::None,
            Self::Level(VerificationLevel::ReadFromDrive) => {
                copy.record.verification == RecordedVerification::ReadFromDrive
            }
            Self::Level(VerificationLevel::Recent) => verification.is_some(),
            Self::ReadSince(time) => copy.verification.is_some_and(|other| other.reread_start_time >= Some(time)),
            Self::RereadSince(time) => verification.is_some_and(|other| other.reread_start_time >= Some(time)),
        }
    }

    pub(super) fn get_priority(self) -> ReadPriority {
        if matches!(self, Self::Level(VerificationLevel::Recent)) {
            ReadPriority::NewPin
        } else {
            ReadPriority::Release
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Verification {
    pub reread_start_time: Option<Duration>,
    end_time: Duration,
    validity: Duration,
}

impl Verification {
    /// Doubles the validity of a recent `previous` verification. With a fixed cap, two holders that each need longer
    /// than the cap to reread their copies would never have valid verifications at the same time.
    pub fn new(previous: Option<Self>, size_bytes: u64, now: Duration) -> Self {
        let max_validity = compute_max_validity(size_bytes);
        let recent = previous.filter(|previous| now <= previous.end_time + 2 * max_validity);
        let validity = recent.map_or(VALIDITY_CAP, |recent| 2 * recent.validity).min(max_validity);
        Self { reread_start_time: None, end_time: now, validity }
    }

    pub fn get_next_reread_time(self) -> Duration {
        self.end_time + MIN_REREAD_INTERVAL
    }

    pub fn is_valid(self, now: Duration) -> bool {
        now <= self.end_time + self.validity
    }

    /// Restarts the cap at `now`, unless the verification has expired.
    pub fn extend_validity(&mut self, size_bytes: u64, now: Duration) {
        if self.is_valid(now) {
            self.validity = self.validity.max(now - self.end_time + VALIDITY_CAP).min(compute_max_validity(size_bytes));
        }
    }
}

fn compute_max_validity(size_bytes: u64) -> Duration {
    MIN_VALIDITY + Duration::from_secs(size_bytes / REVERIFICATION_BYTES_PER_SECOND)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holders_that_reread_for_longer_than_the_cap_become_valid_together() {
        let (size_bytes, read_duration) = (60_000_000_000, 3 * VALIDITY_CAP);
        let mut verifications = [None; 2];
        let read_count = (1..20).find(|&read_count| {
            let (now, verification) = (read_duration * read_count, &mut verifications[read_count as usize % 2]);
            *verification = Some(Verification::new(*verification, size_bytes, now));
            verifications.iter().all(|verification| verification.is_some_and(|verification| verification.is_valid(now)))
        });
        assert_eq!(read_count, Some(6));
    }
}
