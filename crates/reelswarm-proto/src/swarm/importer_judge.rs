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
/// Each penalty divides a member's weight by this.
const PENALTY_DIVISOR: u8 = 3;
/// One penalty is revoked each time that an importer has kept up with its remaining stripes for this long. Their supplier
/// may have been the slow one, and a small site needs the paths of all its members.
const RECOVERY_DURATION: Duration = Duration::from_secs(10);

/// For a member whose stripes have lagged.
#[derive(Default)]
struct Penalties {
    count: u32,
    /// When `count` falls, if the member is an importer until then.
    recovery_time: Duration,
}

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
    penalties: BTreeMap<DeviceId, Penalties>,
    rate_limits: BTreeMap<DeviceId, RateLimit>,
    /// By importer, when its stripes are judged next.
    judgement_times: BTreeMap<DeviceId, Duration>,
}

impl ImporterJudge {
    /// Returns what `device` has announced, within the limits that it has earned.
    pub fn limit_member(&self, device: DeviceId, mut member: Member) -> Member {
        if let Some(penalties) = self.penalties.get(&device) {
            let max_weight = MAX_IMPORT_WEIGHT / PENALTY_DIVISOR.saturating_pow(penalties.count);
            member.import_weight = member.import_weight.min(max_weight.max(1));
        }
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
        for (_, penalties) in self.penalties.iter_mut().filter(|(device, _)| !self.judgement_times.contains_key(device))
        {
            penalties.recovery_time = now + RECOVERY_DURATION;
        }
        // A member that has failed with one stripe gets no further trial with all of them.
        for (device, limit) in &mut self.rate_limits {
            limit.rate.take_if(|_| now >= limit.end_time && !self.penalties.contains_key(device));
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
                let penalties = self.penalties.entry(device).or_default();
                *penalties = Penalties { count: penalties.count + 1, recovery_time: now + RECOVERY_DURATION };
                roles.insert_member(device, self.limit_member(device, member));
            } else if !is_excused
                && let Some(penalties) = self.penalties.get_mut(&device).filter(|other| now >= other.recovery_time)
            {
                // Its next announcement raises its weight.
                *penalties =
                    Penalties { count: penalties.count.saturating_sub(1), recovery_time: now + RECOVERY_DURATION };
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

    #[test]
    fn importer_recovers_from_a_penalty_only_by_keeping_up_with_other_stripes() {
        for (member_count, expected_counts) in [(2, [2, 2, 4]), (12, [0, 0, 0])] {
            let mut roles = create_roles(vec![create_member(0, 100); member_count]);
            let mut judge = ImporterJudge::default();
            let importer = roles.site_importers()[3].unwrap();
            let stripes = roles.get_duties(importer).site_stripes;
            let mut count_stripes = |now: Duration, lagging_stripes: Stripes| {
                for _ in 0..2 {
                    for device in Vec::from_iter(roles.members().keys().copied()) {
                        let member = Member { lagging_stripes, ..create_member(0, 100) };
                        roles.insert_member(device, judge.limit_member(device, member));
                    }
                    judge.judge_importers(&mut roles, now);
                    roles.assign_importers();
                }
                roles.get_duties(importer).site_stripes.iterate_indexes().count()
            };
            count_stripes(Duration::ZERO, stripes);
            let counts = [
                count_stripes(TRIAL_DURATION, stripes),
                count_stripes(TRIAL_DURATION + RECOVERY_DURATION - JUDGEMENT_INTERVAL, Stripes::NONE),
                count_stripes(TRIAL_DURATION + RECOVERY_DURATION, Stripes::NONE),
            ];
            assert_eq!(counts, expected_counts, "member_count={member_count}");
            let weight = judge.limit_member(importer, create_member(0, 100)).import_weight;
            assert_eq!(weight == 100, member_count == 2, "member_count={member_count} weight={weight}");
        }
    }
}
