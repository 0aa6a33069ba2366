//! How each piece crosses the uplink of its source's site once, even if that link is much slower than the source's.
//!
//! While pieces are unexported, the devices of that site offer only suggested pieces to other sites. A plain offer
//! lets each site pick for itself, and several would pick the same piece.

use std::time::Duration;

use rand::seq::IndexedRandom;
use reelswarm_crypto::{DeviceId, PieceLayout};

use super::Context;
use super::exchange::Exchange;
use super::message::SwarmMessage;
use super::peer::Peer;
use super::piece_set::PieceSet;

/// A reservation lapses after this time, so that the fetchers take over from a source that has gone dark.
const RESERVATION_DURATION: Duration = Duration::from_secs(3);
const NOTICE_INTERVAL: Duration = Duration::from_secs(1);
/// An importer whose exports are behind for this long has found the site's uplink saturated. For `EXPORT_PAUSE` it
/// leaves them to the source, since several windows on that link cause losses, timeouts and then duplicates.
const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(1);
const EXPORT_PAUSE: Duration = Duration::from_secs(30);

pub struct Export {
    /// On a source, the stored pieces that no peer in another site has or has been offered.
    pub unexported_pieces: PieceSet,
    reservation_end_time: Duration,
    next_notice_time: Duration,
    backlog_start_time: Option<Duration>,
    pause_end_time: Duration,
}

impl Export {
    pub fn new(layout: PieceLayout) -> Self {
        Self {
            unexported_pieces: PieceSet::new(layout.piece_count()),
            reservation_end_time: Duration::ZERO,
            next_notice_time: Duration::ZERO,
            backlog_start_time: None,
            pause_end_time: Duration::ZERO,
        }
    }

    /// Reserves the site's uplink for suggested pieces.
    pub fn reserve_uplink(&mut self, now: Duration) {
        self.reservation_end_time = now + RESERVATION_DURATION;
    }

    pub fn is_uplink_reserved(&self, now: Duration) -> bool {
        now < self.reservation_end_time
    }

    pub fn is_paused(&self, now: Duration) -> bool {
        now < self.pause_end_time
    }
}

impl Exchange {
    /// Runs at each tick.
    pub fn update_export(&mut self, context: &mut Context<'_>) {
        if self.is_source { self.renew_reservation(context) } else { self.check_backlog(context.now) }
    }

    pub fn handle_export_notice(&mut self, peer_id: DeviceId, now: Duration) {
        // A source ignores other sources, so that no peer can stop it from serving.
        if !self.is_source
            && let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == peer_id)
            && peer.is_source
            && peer.is_same_site
        {
            peer.reset_timeouts(now);
            self.export.reserve_uplink(now);
        }
    }

    /// The importers of this site export in ascending order, so a source with spare capacity starts at the end.
    pub fn select_unexported_piece(
        &mut self,
        peer_indexes: &[usize],
        context: &mut Context<'_>,
    ) -> Option<(usize, u32)> {
        // Exports hold their slots for long, and would take the whole window from this site's fetchers.
        let is_unserved = |peer: &Peer| peer.is_same_site && peer.count_upload_slots() == 0;
        if peer_indexes.iter().any(|index| is_unserved(&self.peers[*index])) {
            return None;
        }
        let index = self.export.unexported_pieces.find_last()?;
        let get_weight = |peer_index: &usize| {
            let peer = &self.peers[*peer_index];
            if peer.is_same_site { 0.0 } else { peer.compute_suggestion_weight(index) }
        };
        let peer_index = peer_indexes.choose_weighted(context.rng, get_weight).ok()?;
        self.export.unexported_pieces.remove(index);
        Some((*peer_index, index))
    }

    fn renew_reservation(&mut self, context: &mut Context<'_>) {
        let (export, now) = (&mut self.export, context.now);
        let needs_export = |peer: &Peer| {
            !peer.is_same_site
                && now < peer.last_message_time + RESERVATION_DURATION
                && peer.useful_pieces.intersects(&export.unexported_pieces)
        };
        if !self.peers.iter().any(needs_export) {
            export.reservation_end_time = now;
            return;
        }
        export.reserve_uplink(now);
        if now >= export.next_notice_time {
            export.next_notice_time = now + NOTICE_INTERVAL;
            for peer in self.peers.iter_mut().filter(|peer| peer.is_open && peer.is_mesh()) {
                peer.reset_timeouts(now);
                context.send(peer.id, SwarmMessage::Exporting(self.swarm_id));
            }
        }
    }

    fn check_backlog(&mut self, now: Duration) {
        if self.relay.unsent_pieces.len() == 0 {
            self.export.backlog_start_time = None;
        } else if now > *self.export.backlog_start_time.get_or_insert(now) + MAX_BACKLOG_DURATION {
            self.export.pause_end_time = now + EXPORT_PAUSE;
            self.relay.unsent_pieces.clear();
        }
    }
}
