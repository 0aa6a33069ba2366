//! Lets the importers of a zone take over the backlog of one that is slow, without any message between them.
//!
//! Each piece has a deputy, which is the importer of another stripe. It imports the piece while its stripe lags behind the
//! deputy's own, although a supplier has it. No two deputies claim the same piece, and the backlog makes it unlikely that the
//! slow importer does. Between sites, claims stay open for so long that deputies duplicated up to 13% of the pieces.

use super::exchange::Exchange;
use super::peer::Peer;
use super::piece_set::{PieceSet, STRIPE_COUNT, Stripes};

/// A stripe has a backlog beyond this time at the present rate, and beyond this many pieces.
const MIN_BACKLOG_SECONDS: f64 = 3.0;
const MIN_BACKLOG_PIECES: f64 = 32.0;
/// A deputy whose own stripes are complete has nothing else to do, so this part of a backlog suffices.
const IDLE_BACKLOG_FRACTION: f64 = 0.25;

/// The pieces that an importer of `stripes` leaves to the others.
pub struct ForeignPieces {
    stripes: Stripes,
    pieces: PieceSet,
}

impl ForeignPieces {
    fn new(stripes: Stripes, piece_count: u32) -> Self {
        let mut pieces = PieceSet::new(piece_count);
        let is_foreign = |index: &u32| !stripes.contains_piece(*index) && !stripes.contains_piece(find_deputy(*index));
        (0..piece_count).filter(is_foreign).for_each(|index| _ = pieces.insert(index));
        Self { stripes, pieces }
    }
}

/// Returns a piece of the stripe whose importer is the deputy for `index`.
fn find_deputy(index: u32) -> u32 {
    let stripe_count = STRIPE_COUNT as u32;
    index + 1 + index / stripe_count % (stripe_count - 1)
}

impl Exchange {
    /// Sets the stripes that this device accepts from each supplier as a deputy.
    pub fn update_backlogs(&mut self) {
        let duty = self.zone_stripes;
        self.foreign_pieces.take_if(|pieces| pieces.stripes != duty);
        let counts: [u32; STRIPE_COUNT] =
            std::array::from_fn(|stripe| self.stored_pieces.count_pieces(Stripes(1 << stripe)));
        let own_count = duty.iterate_indexes().map(|stripe| counts[stripe]).min().filter(|_| !self.profile.is_behind);
        let is_idle = own_count >= Some(self.layout.piece_count() / STRIPE_COUNT as u32);
        let backlog_pieces = MIN_BACKLOG_PIECES.max(MIN_BACKLOG_SECONDS * self.pace.rate() / STRIPE_COUNT as f64);
        let min_count = (backlog_pieces * if is_idle { IDLE_BACKLOG_FRACTION } else { 1.0 }) as u32;
        let update_backlog = |peer: &mut Peer| {
            peer.backlog_stripes = Stripes::from_fn(|stripe| {
                let max_count = counts[stripe] + min_count;
                own_count > Some(max_count) && peer.pieces.count_pieces(Stripes(1 << stripe)) > max_count
            });
        };
        self.peers.update_peers(|peer| peer.is_in_other_zone, update_backlog);
        if self.peers.iter().any(|peer| peer.backlog_stripes != Stripes::NONE) {
            self.foreign_pieces.get_or_insert_with(|| ForeignPieces::new(duty, self.layout.piece_count()));
        }
    }

    /// Returns the pieces that this device does not claim from `sender`, if it accepts their stripes only as a deputy.
    pub fn get_foreign_pieces(&self, sender: &Peer) -> Option<&PieceSet> {
        let is_deputy = sender.is_in_other_zone && sender.backlog_stripes != Stripes::NONE && !self.ignores_zones();
        self.foreign_pieces.as_ref().filter(|_| is_deputy).map(|foreign| &foreign.pieces)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deputies_divide_each_stripe_evenly_and_without_overlap() {
        let deputies = Vec::from_iter((0..STRIPE_COUNT).map(|stripe| ForeignPieces::new(Stripes(1 << stripe), 560)));
        assert!((0..560).all(|index| deputies.iter().filter(|deputy| !deputy.pieces.contains(index)).count() == 2));
        assert_eq!(deputies[0].pieces.count_pieces(Stripes(1 << 3)), 60);
    }
}
