//! Two further devices of the site compute the same grants as its allocator, so that a lying one slows nobody for long.
//!
//! Their grants apply only where both have been far above the allocator's for several seconds. So one false witness
//! changes nothing, and neither does the noise between three honest devices.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::DeviceId;

use super::GRANT_LIFETIME;
use super::message::{LinkGrant, MAX_FLOW_COUNT};
use crate::swarm::link_scheduler::Direction;
use crate::swarm::rendezvous::Rendezvous;
use crate::swarm::{Context, SwarmId};

const WITNESS_COUNT: usize = 2;
/// A grant is disputed if both witnesses exceed it by this factor.
const DISPUTE_FACTOR: f64 = 1.5;
/// The time constant of `disputed_fraction`, and the value above which the witnesses prevail. That takes 9 s.
const DISPUTE_SECONDS: f64 = 25.0;
const MAX_DISPUTED_FRACTION: f64 = 0.3;

struct Witness {
    rendezvous: Rendezvous,
    /// Its latest grant. An unlimited rate is infinite.
    rates: BTreeMap<(Direction, SwarmId), f64>,
    expiry_time: Duration,
}

#[derive(Default)]
pub struct Witnesses {
    witnesses: Vec<Witness>,
    /// The recent part of the time in which a grant was disputed.
    disputed_fraction: f64,
    update_time: Duration,
}

impl Witnesses {
    /// `devices` are those of the site without the allocator.
    pub fn update_candidates(&mut self, mut devices: Vec<DeviceId>, context: &Context<'_>) {
        for index in 0..WITNESS_COUNT {
            let newer = Rendezvous::new(SwarmId([index as u8 + 1; _]), devices.clone(), context.directory);
            match self.witnesses.get_mut(index) {
                Some(witness) if !witness.rendezvous.recipients().is_empty() => {
                    witness.rendezvous.update_candidates(newer)
                }
                Some(witness) => witness.rendezvous = newer,
                None => self.witnesses.push(Witness {
                    rendezvous: newer,
                    rates: BTreeMap::new(),
                    expiry_time: Duration::ZERO,
                }),
            }
            devices.retain(|device| self.witnesses[index].rendezvous.recipients().last() != Some(device));
        }
    }

    /// A site of earlier releases has no witness, so an unanswered search backs off.
    pub fn poll_recipients(&mut self, now: Duration) -> impl Iterator<Item = DeviceId> {
        self.witnesses.iter_mut().flat_map(move |witness| {
            witness.rendezvous.back_off_if_unanswered(now);
            witness.rendezvous.poll_recipients(true, now).iter().copied()
        })
    }

    /// One device answers for at most one witness.
    pub fn handle_grants(&mut self, device: DeviceId, grants: [LinkGrant; 2], now: Duration) {
        let Some(witness) =
            self.witnesses.iter_mut().find_map(|witness| witness.rendezvous.handle_answer(device).then_some(witness))
        else {
            return;
        };
        witness.expiry_time = now + GRANT_LIFETIME;
        witness.rates.clear();
        for (direction, grant) in [Direction::Up, Direction::Down].into_iter().zip(grants) {
            for (swarm_id, rate) in grant.into_iter().take(MAX_FLOW_COUNT) {
                witness.rates.insert((direction, swarm_id), rate.map_or(f64::INFINITY, |rate| rate as f64));
            }
        }
    }

    pub fn handle_disconnect(&mut self, peer: DeviceId, now: Duration) {
        self.witnesses.iter_mut().for_each(|witness| witness.rendezvous.handle_disconnect(peer, now));
    }

    /// Returns the lower rate of the two witnesses if that is far above `rate`, the allocator's.
    pub fn find_disputed_rate(&self, direction: Direction, swarm_id: SwarmId, rate: f64, now: Duration) -> Option<f64> {
        let get_rate = |witness: &Witness| {
            witness.rates.get(&(direction, swarm_id)).copied().filter(|_| now < witness.expiry_time)
        };
        let min_rate = self.witnesses.iter().map(|witness| get_rate(witness).unwrap_or(0.0)).reduce(f64::min)?;
        (min_rate > DISPUTE_FACTOR * rate).then_some(min_rate)
    }

    /// Records whether the allocator's latest grant is disputed, and returns whether the witnesses prevail.
    pub fn record_grant(&mut self, is_disputed: bool, now: Duration) -> bool {
        let seconds = (now - std::mem::replace(&mut self.update_time, now)).min(GRANT_LIFETIME).as_secs_f64();
        self.disputed_fraction += seconds / DISPUTE_SECONDS * (f64::from(is_disputed) - self.disputed_fraction);
        self.disputed_fraction > MAX_DISPUTED_FRACTION
    }
}
