//! An idle device's part in a crowd: it receives one stripe of a file, and sends each piece to several fetchers of its site.
//! From a neighbour that accepts no connection, it takes every stripe.
//!
//! A relay needs no key and stores nothing. It gets each piece from a fetcher and imports none, so no piece depends on it,
//! and a slow, dead or lying relay costs only the claims that are in flight.

use std::collections::VecDeque;
use std::time::Duration;

use reelswarm_crypto::DeviceId;

use super::exchange::Exchange;
use super::message::{Recruitment, SwarmMessage};
use super::relay_roster::{LEASE_DURATION, MAX_INTRODUCTION_COUNT, RENEWAL_INTERVAL};
use super::reporter::Reporter;
use super::{Context, SwarmAction};
use crate::version::Appended;

/// The oldest piece is dropped beyond this. At 1 Gbit/s, a stripe fills it in 4 s.
const MAX_HELD_BYTES: usize = 64 << 20;
/// While its uplink has room, a relay asks for this many further neighbours at each renewal, up to the maximum.
const NEIGHBOUR_STEP: usize = 2;
const MAX_NEIGHBOUR_COUNT: usize = 32;

pub struct StripeRelay {
    coordinator: DeviceId,
    stripe: u8,
    lease_end_time: Duration,
    renewal_time: Duration,
    reporter: Reporter,
    /// Oldest first.
    held_indexes: VecDeque<u32>,
}

impl StripeRelay {
    pub fn new(coordinator: DeviceId, stripe: u8, now: Duration) -> Self {
        Self {
            coordinator,
            stripe,
            lease_end_time: now,
            renewal_time: now,
            reporter: Reporter::new(now),
            held_indexes: VecDeque::new(),
        }
    }

    pub fn coordinator(&self) -> DeviceId {
        self.coordinator
    }

    pub fn has_expired(&self, now: Duration) -> bool {
        now > self.lease_end_time
    }

    pub fn handle_recruitment(&mut self, recruitment: Recruitment, exchange: &mut Exchange, context: &mut Context<'_>) {
        self.lease_end_time = context.now + LEASE_DURATION;
        recruitment.zone.0.into_iter().for_each(|zone| exchange.set_zone(zone, context));
        for neighbour in recruitment.neighbours.into_iter().take(MAX_INTRODUCTION_COUNT) {
            if context.directory.is_same_site(neighbour) {
                exchange.open_peer(neighbour, false, context);
            }
        }
    }

    pub fn renew_lease(&mut self, exchange: &mut Exchange, context: &mut Context<'_>) {
        if context.now < self.renewal_time {
            return;
        }
        self.renewal_time = context.now + RENEWAL_INTERVAL;
        let fetcher_count =
            exchange.peers.iter().filter(|peer| !peer.is_open || (peer.is_fetching() && peer.is_in_zone())).count();
        let has_room = fetcher_count < MAX_NEIGHBOUR_COUNT
            && !context.uplink.is_saturated(exchange.layout.piece_bytes() as f64, context.now);
        let step = NEIGHBOUR_STEP.max(MAX_INTRODUCTION_COUNT.saturating_sub(fetcher_count));
        let neighbour_count = if has_room { step as u8 } else { 0 };
        let report = Appended(Some(self.reporter.take_report(exchange, context.now)));
        let message =
            SwarmMessage::Relaying { swarm_id: exchange.swarm_id, stripe: self.stripe, neighbour_count, report };
        context.send(self.coordinator, message);
    }

    pub fn record_piece(&mut self, index: u32, exchange: &mut Exchange, context: &mut Context<'_>) {
        self.held_indexes.push_back(index);
        let max_count = MAX_HELD_BYTES / exchange.layout.piece_bytes();
        for index in self.held_indexes.drain(..self.held_indexes.len().saturating_sub(max_count)) {
            exchange.withdraw_piece(index, context);
            context.actions.push_back(SwarmAction::DropRelayedPiece(index));
        }
    }
}
