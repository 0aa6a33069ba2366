//! Fetches of a subset of the pieces, and of pieces with deadlines.

use std::time::Duration;

use reelswarm_proto::swarm::PieceRequest;

use crate::network::{Network, UPLOAD_BYTES_PER_SECOND};

#[test]
fn only_requested_pieces_are_fetched_and_a_later_request_resumes_the_fetch() {
    let (mut network, fetcher) = (Network::new(1, &[0; 2], 1, 4 * UPLOAD_BYTES_PER_SECOND), 1);
    network.start_fetch(fetcher);
    network.request_pieces(fetcher, &[PieceRequest { indexes: 100..130, deadline: None }]);
    network.advance_clock(Duration::from_secs(10));
    assert_eq!(network.nodes[fetcher].stored_indexes, Vec::from_iter(100..130));
    assert_eq!(network.nodes[0].upload_times.len(), 30);

    network.request_pieces(fetcher, &[PieceRequest { indexes: 0..u32::MAX, deadline: None }]);
    let duration = network.run_until(|network| network.is_complete(fetcher));
    assert!(duration < Duration::from_secs(4), "duration={duration:?}");
}

#[test]
fn pieces_arrive_in_the_order_of_their_deadlines() {
    let (mut network, fetcher) = (Network::new(1, &[0; 2], 1, 4 * UPLOAD_BYTES_PER_SECOND), 1);
    network.start_fetch(fetcher);
    let requests = [(0..u32::MAX, None), (60..70, Some(20)), (200..210, Some(10))]
        .map(|(indexes, seconds)| PieceRequest { indexes, deadline: seconds.map(Duration::from_secs) });
    network.request_pieces(fetcher, &requests);
    network.run_until(|network| network.is_complete(fetcher));
    assert_eq!(network.nodes[fetcher].stored_indexes[..20], Vec::from_iter((200..210).chain(60..70)));
}

#[test]
fn fetcher_of_a_subset_does_not_delay_its_neighbour() {
    let (partial_fetcher, fetcher) = (1, 2);
    for seed in 0..8 {
        let mut network = Network::new(seed, &[0, 1, 1], 1, 16 * UPLOAD_BYTES_PER_SECOND);
        [partial_fetcher, fetcher].into_iter().for_each(|node_index| network.start_fetch(node_index));
        network.request_pieces(partial_fetcher, &[PieceRequest { indexes: 500..900, deadline: None }]);
        let duration = network
            .run_until(|network| network.is_complete(fetcher) && network.count_stored_pieces(partial_fetcher) == 400);
        assert!(duration < Duration::from_secs(19), "seed={seed} duration={duration:?}");
    }
}
