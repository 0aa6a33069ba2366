//! Judges importers by what the other fetchers receive, so that one which is slow or lies loses its role.
//!
//! Its limits outlast a `Leave`, which a member can send at will.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reelswarm_crypto::DeviceId;

use super::message::{MAX_IMPORT_WEIGHT, MIN_IMPORT_WEIGHT};
use super::piece_set::Stripes;
use super::profile::{Profile, RateLevel};
use super::site_roles::{Member, SiteRoles};
use super::stripe_monitor::REFERENCE_RANK;

/// A stripe is judged this long after its importer has changed or was penalized, so that the reports are about the present one.
const TRIAL_DURATION: Duration = Duration::from_secs(5);
const JUDGEMENT_INTERVAL: Duration = Duration::from_millis(500);
/// The first limit on a rate is short, since the source may have been slow for a moment.
const FIRST_RATE_LIMIT_DURATION: Duration = Duration::from_secs(20);
const RATE_LIMIT_GROWTH: u32 = 8;
/// Each penalty divides a member's weight by this for the rest of the fetch.
const PENALTY_DIVISOR: u8 = 3;

/// For a member whose rate has not served its group.
#[derive(Default)]
struct RateLimit {
    /// Counts instead of its own until `end_time`.
    rate: Option<RateLevel>,
    end_time: Duration,
    duration: Duration,
}

#[derive(Default)]
pub struct ImporterJudge {
    /// The highest weight of each member whose stripes have lagged.
    weight_limits: BTreeMap<DeviceId, u8>,
    rate_limits: BTreeMap<DeviceId, RateLimit>,
    /// By importer, when its stripes are judged next.
    judgement_times: BTreeMap<DeviceId, Duration>,
}

impl ImporterJudge {
    /// Returns what `device` has announced, within the limits that it has earned.
    pub fn limit_member(&self, device: DeviceId, mut member: Member) -> Member {
        member.import_weight = member.import_weight.min(self.weight_limits.get(&device).copied().unwrap_or(u8::MAX));
        if let Some(rate) = self.rate_limits.get(&device).and_then(|limit| limit.rate) {
            member.profile.proven_rate = member.profile.proven_rate.min(rate);
        }
        member
    }

    /// Lowers the weight of each importer whose stripes all lag at most of its equals, and disregards the rate of each that
    /// leaves slower members idle.
    pub fn judge_importers(&mut self, roles: &mut SiteRoles, now: Duration) {
        let importers = BTreeSet::from_iter(roles.iterate_importers());
        self.judgement_times.retain(|device, _| importers.contains(device));
        // A member that has failed with one stripe gets no further trial with all of them.
        for (device, limit) in &mut self.rate_limits {
            limit.rate.take_if(|_| now >= limit.end_time && !self.weight_limits.contains_key(device));
        }
        for device in importers {
            let (duties, time) =
                (roles.get_duties(device), *self.judgement_times.entry(device).or_insert(now + TRIAL_DURATION));
            let Some(&member) = roles.members().get(&device).filter(|_| now >= time) else { continue };
            let stripes = duties.site_stripes.union(duties.zone_stripes);
            // Fewer stripes can be compared with the others.
            if stripes.iterate_indexes().count() > REFERENCE_RANK
                && let Some(rate) = find_idle_class(roles, member.profile)
            {
                let limit = self.rate_limits.entry(device).or_default();
                if limit.rate.replace(rate).is_none() {
                    limit.duration = (limit.duration * RATE_LIMIT_GROWTH).max(FIRST_RATE_LIMIT_DURATION);
                    limit.end_time = now + limit.duration;
                }
                roles.insert_member(device, self.limit_member(device, member));
            }
            // No zone can get a stripe faster than the site does.
            let is_late_in_site = |stripe: usize| {
                roles.site_importers()[stripe]
                    .is_some_and(|other| other != device && is_reported(roles, other, Stripes(1 << stripe)))
            };
            let is_excused = stripes.iterate_indexes().any(is_late_in_site);
            let has_failed = !is_excused && is_reported(roles, device, stripes);
            self.judgement_times
                .insert(device, now + if has_failed || is_excused { TRIAL_DURATION } else { JUDGEMENT_INTERVAL });
            if has_failed {
                let limit = self.weight_limits.entry(device).or_insert(MAX_IMPORT_WEIGHT);
                *limit = (*limit / PENALTY_DIVISOR).max(1);
                roles.insert_member(device, self.limit_member(device, member));
            }
        }
    }
}

/// Returns whether most equals of `importer` report that all of `stripes` lag.
fn is_reported(roles: &SiteRoles, importer: DeviceId, stripes: Stripes) -> bool {
    let witnesses = roles.members().get(&importer).into_iter().flat_map(|member| roles.iterate_equals(member.profile));
    has_majority(
        witnesses
            .map(|witness| roles.members()[&witness].lagging_stripes)
            .map(|reported| reported != Stripes::ALL && reported.contains_stripes(stripes)),
    )
}

/// Returns the rate of the fastest members that `importer` has displaced, if most of them are idle. Either its own rate
/// is a lie, or the supply is so slow that they can import as well.
fn find_idle_class(roles: &SiteRoles, importer: Profile) -> Option<RateLevel> {
    let members = roles.members().values().filter(|member| member.profile.zone == importer.zone);
    let displaced = members.filter(|member| member.profile.is_slower_than(importer.proven_rate));
    let fit_members = displaced.filter(|member| member.import_weight > MIN_IMPORT_WEIGHT);
    let rate = fit_members.clone().map(|member| member.profile.proven_rate).max()?;
    let class = fit_members.filter(|member| !member.profile.is_slower_than(rate));
    has_majority(class.map(|member| member.lagging_stripes == Stripes::ALL)).then_some(rate)
}

fn has_majority(votes: impl Iterator<Item = bool>) -> bool {
    votes.map(|vote| if vote { 1 } else { -1 }).sum::<i32>() > 0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::swarm::site_roles::tests::{create_member, create_roles, to_device};

    #[test]
    fn importer_loses_its_stripe_only_when_most_members_report_it() {
        for (witness_count, expected) in [(1, true), (7, false)] {
            let mut roles = create_roles([create_member(0, 100); 12]);
            let mut judge = ImporterJudge::default();
            let importer = roles.site_importers()[3].unwrap();
            let witnesses = (0..12).map(to_device).filter(|device| *device != importer).take(witness_count);
            for device in witnesses {
                roles.insert_member(device, Member { lagging_stripes: Stripes(1 << 3), ..create_member(0, 100) });
            }
            for now in [Duration::ZERO, TRIAL_DURATION] {
                judge.judge_importers(&mut roles, now);
                // The importer keeps announcing the full weight.
                roles.insert_member(importer, judge.limit_member(importer, create_member(0, 100)));
                roles.assign_importers();
            }
            assert_eq!(roles.site_importers()[3] == Some(importer), expected, "witness_count={witness_count}");
        }
    }
}
