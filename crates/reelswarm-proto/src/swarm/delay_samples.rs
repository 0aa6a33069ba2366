//! Passes each measured queueing delay to the schedulers and budgets that depend on it.

use std::time::Duration;

use super::Context;
use super::delay::MAX_DELAY;
use super::link_scheduler::{Direction, LinkScheduler};
use super::message::SwarmId;
use super::peer::Peer;

impl Context<'_> {
    pub fn record_message_delay(&mut self, direction: Direction, is_same_site: bool, delay: Duration) {
        let delay_seconds = delay.min(MAX_DELAY).as_secs_f64();
        self.get_scheduler(direction).record_message_delay(is_same_site, delay_seconds);
        self.budgets.get_delay_meter(direction).record_message_delay(is_same_site, delay_seconds, self.now);
    }

    pub fn record_piece_delay(&mut self, direction: Direction, swarm_id: SwarmId, peer: &Peer, delay: Duration) {
        let (delay_seconds, link) = (delay.min(MAX_DELAY).as_secs_f64(), self.links.get_link(peer.id));
        if direction == Direction::Up {
            link.record_outbound_delay(delay_seconds);
        }
        if !peer.is_same_site {
            self.budgets.get_delay_meter(direction).record_piece_delay(
                delay_seconds,
                link.round_trip_seconds(),
                self.now,
            );
        }
        self.get_scheduler(direction).record_piece_delay(swarm_id, delay_seconds);
    }

    fn get_scheduler(&mut self, direction: Direction) -> &mut LinkScheduler {
        match direction {
            Direction::Up => self.uplink,
            Direction::Down => self.downlink,
        }
    }
}
