//! Explores every interleaving of releases that use the real [`ReceiptRound`], in small groups.
//!
//! A step is an answered request, a pin whose receipt is lost, a decision or a restart. No step is obligatory, which
//! covers lost messages and partitions. A reply arrives in the step that issues it. That loses no behaviour: a late
//! reply is either dropped for its old nonce, or delays a decision, and any decision can be delayed here.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::time::Duration;

use super::{Claim, Decision, Nonce, PinId, ReceiptRound, count_missing_successors};

/// Time stands still, so no round expires. The model tracks only whether a nonce is still the present one.
const NOW: Duration = Duration::ZERO;
const NONCE: Nonce = Nonce([0; 16]);

#[derive(Clone, Copy, Debug)]
struct Scenario {
    /// The device of each process. A device that occurs twice has a clone.
    devices: &'static [u8],
    copy_count: usize,
    /// The first processes, which start with a pin.
    holder_count: usize,
    /// The processes that try to release every pin that they have or get.
    releasers: &'static [usize],
    /// Bounds the number of new pins, and so the state space.
    max_takeover_count: u8,
}

const SCENARIOS: [Scenario; 6] = [
    // Three holders release at once, and can succeed each other.
    Scenario { devices: &[0, 1, 2], copy_count: 2, holder_count: 3, releasers: &[0, 1, 2], max_takeover_count: 1 },
    // A pin returns to a device that has released one.
    Scenario { devices: &[0, 1, 2], copy_count: 2, holder_count: 2, releasers: &[0, 1, 2], max_takeover_count: 2 },
    // Two holders hand over to a device and its clone.
    Scenario { devices: &[0, 1, 2, 2], copy_count: 2, holder_count: 2, releasers: &[0, 1], max_takeover_count: 2 },
    // A handover overlaps a surplus release, and needs fewer receipts than the file has copies.
    Scenario { devices: &[0, 1, 2, 3], copy_count: 3, holder_count: 3, releasers: &[0, 1], max_takeover_count: 1 },
    // A successor releases while its predecessor still does.
    Scenario { devices: &[0, 1, 2, 3], copy_count: 3, holder_count: 3, releasers: &[0, 3], max_takeover_count: 1 },
    // Two holders compete for one surplus pin.
    Scenario { devices: &[0, 1, 2, 3], copy_count: 3, holder_count: 4, releasers: &[0, 1], max_takeover_count: 1 },
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum PlantedBug {
    OwnConfirmationKeepsNonce,
    OwnConfirmationKeepsTakeover,
    PinCountsWithoutPriorReceipt,
    PinCountsWithoutFreshReceipt,
    TakeoverSufficesAlone,
    TakeoverIsConfirmedToAnyRequester,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Pin {
    pin_id: PinId,
    /// The process that this pin succeeds, for as long as that keeps the nonce of its request.
    predecessor: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    pins: Vec<Option<Pin>>,
    rounds: Vec<ReceiptRound<u8>>,
    takeover_count: u8,
}

impl State {
    fn expire_nonce(&mut self, index: usize) {
        for pin in self.pins.iter_mut().flatten() {
            pin.predecessor.take_if(|predecessor| *predecessor == index);
        }
    }

    fn restart_process(&mut self, index: usize) {
        self.rounds[index] = ReceiptRound::new(NONCE, NOW);
        self.expire_nonce(index);
    }
}

struct Model {
    scenario: Scenario,
    bug: Option<PlantedBug>,
}

impl Model {
    /// Returns the number of reachable states, or one in which too few pins remain.
    fn explore_states(&self) -> Result<usize, State> {
        let Scenario { devices, copy_count, holder_count, releasers, .. } = self.scenario;
        let pin = Pin { pin_id: PinId([0; 8]), predecessor: None };
        let initial_state = State {
            pins: (0..devices.len()).map(|index| (index < holder_count).then_some(pin)).collect(),
            rounds: vec![ReceiptRound::new(NONCE, NOW); devices.len()],
            takeover_count: 0,
        };
        let (mut visited, mut queue) = (HashSet::from([initial_state.clone()]), VecDeque::from([initial_state]));
        while let Some(state) = queue.pop_front() {
            let pinners: Vec<_> = devices.iter().zip(&state.pins).filter_map(|(id, pin)| pin.map(|_| id)).collect();
            if pinners.len() < copy_count || BTreeSet::from_iter(pinners).len() < 2 {
                return Err(state);
            }
            for &releaser in releasers.iter().filter(|&&index| state.pins[index].is_some()) {
                let next_states = self.list_next_states(&state, releaser).into_iter();
                queue.extend(next_states.filter(|next| *next != state && visited.insert(next.clone())));
            }
        }
        assert!(visited.iter().any(|state| state.pins[0].is_none()), "no release succeeds in {:?}", self.scenario);
        Ok(visited.len())
    }

    fn list_next_states(&self, state: &State, releaser: usize) -> Vec<State> {
        let mut restarted_state = state.clone();
        restarted_state.restart_process(releaser);
        let mut next_states = vec![restarted_state, self.decide_release(state.clone(), releaser)];
        for responder in (0..state.pins.len()).filter(|&index| index != releaser) {
            if let Some(pin) = state.pins[responder] {
                next_states.push(self.confirm_pin(state.clone(), releaser, responder, pin));
            } else if state.takeover_count < self.scenario.max_takeover_count {
                let mut next = state.clone();
                next.takeover_count += 1;
                next.pins[responder] =
                    Some(Pin { pin_id: PinId([next.takeover_count; 8]), predecessor: Some(releaser) });
                next_states.push(next);
            }
        }
        next_states
    }

    fn confirm_pin(&self, mut state: State, releaser: usize, responder: usize, pin: Pin) -> State {
        let is_takeover = pin.predecessor == Some(releaser)
            || (self.bug == Some(PlantedBug::TakeoverIsConfirmedToAnyRequester) && pin.predecessor.is_some());
        let claim = Claim { has_key: true, pin_id: Some(pin.pin_id), is_takeover };
        state.rounds[releaser].record_claim(self.scenario.devices[responder], Some(claim));
        match self.bug {
            Some(PlantedBug::OwnConfirmationKeepsNonce) => return state,
            Some(PlantedBug::OwnConfirmationKeepsTakeover) => state.rounds[responder].renew_nonce(NONCE, NOW),
            _ => state.rounds[responder].handle_own_confirmation(NONCE, NOW),
        }
        state.expire_nonce(responder);
        state
    }

    fn decide_release(&self, mut state: State, releaser: usize) -> State {
        let is_sufficient = |claims: &[(u8, Claim)]| {
            let pin_count = claims.iter().filter(|(_, claim)| claim.pin_id.is_some()).count();
            let has_takeover = claims.iter().any(|(_, claim)| claim.is_takeover);
            pin_count >= self.scenario.copy_count
                || count_missing_successors(pin_count, has_takeover) == 0
                || (self.bug == Some(PlantedBug::TakeoverSufficesAlone) && has_takeover)
        };
        let round = &mut state.rounds[releaser];
        let wrong_claims = match self.bug {
            Some(PlantedBug::PinCountsWithoutPriorReceipt) => round.list_claims(false, true),
            Some(PlantedBug::PinCountsWithoutFreshReceipt) => round.list_claims(true, false),
            _ => Vec::new(),
        };
        let decision = round.evaluate_claims(is_sufficient, NOW);
        if matches!(decision, Decision::Confirm(_)) || is_sufficient(&wrong_claims) {
            state.pins[releaser] = None;
            state.restart_process(releaser);
        } else if matches!(decision, Decision::RenewNonce) {
            round.renew_nonce(NONCE, NOW);
            state.expire_nonce(releaser);
        }
        state
    }
}

#[test]
fn releases_keep_enough_pins_in_every_interleaving() {
    for scenario in SCENARIOS {
        let result = Model { scenario, bug: None }.explore_states();
        let state_count = result.unwrap_or_else(|state| panic!("too few pins in {scenario:?}: {state:?}"));
        println!("state_count={state_count} in {scenario:?}");
    }
}

#[test]
fn every_planted_bug_loses_a_pin() {
    for (bug, scenario_index) in [
        (PlantedBug::OwnConfirmationKeepsNonce, 0),
        (PlantedBug::OwnConfirmationKeepsTakeover, 3),
        (PlantedBug::PinCountsWithoutPriorReceipt, 3),
        (PlantedBug::PinCountsWithoutFreshReceipt, 0),
        (PlantedBug::TakeoverSufficesAlone, 2),
        (PlantedBug::TakeoverIsConfirmedToAnyRequester, 3),
    ] {
        let result = Model { scenario: SCENARIOS[scenario_index], bug: Some(bug) }.explore_states();
        assert!(result.is_err(), "{bug:?} is not detected");
    }
}
