//! Fetchers that remember different zones.

use std::time::Duration;

use reelswarm_proto::swarm::ZoneId;

use crate::network::{Network, UPLOAD_BYTES_PER_SECOND};

#[test]
fn last_fetcher_of_a_site_takes_its_pieces_from_a_holder_in_another_zone() {
    let (early, late) = (1, 2);
    // The log lists the early fetcher as a holder, so the late one keeps dialing it.
    let mut network = Network::new(1, &[0, 1, 1], 2, 20 * UPLOAD_BYTES_PER_SECOND);
    network.set_zone(early, ZoneId(1));
    network.set_zone(late, ZoneId(2));
    network.start_fetch(early);
    network.run_until(|network| network.is_complete(early));
    network.start_fetch(late);
    // The holder needs 20 s for one copy.
    network.advance_clock(Duration::from_secs(23));
    assert!(network.is_complete(late), "stored_count={}", network.count_stored_pieces(late));
}
