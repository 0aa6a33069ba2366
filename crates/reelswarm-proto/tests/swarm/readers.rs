//! Viewers, which keep only a window of pieces in memory.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use reelswarm_proto::swarm::TrafficClass;
use reelswarm_proto::transfer::{ReadWindows, ReaderId};

use crate::network::Network;

const SIZE_BYTES: u64 = 14_000_000;
const LINK_BYTES_PER_SECOND: u64 = 2_000_000;
/// The daemon's, for a file of 4 to 32 GB.
const CAPACITY: usize = 256;
const READER_ID: ReaderId = ReaderId(0);

/// Plays at half the link rate.
struct Viewer {
    node_index: usize,
    windows: ReadWindows,
    buffered_indexes: BTreeSet<u32>,
    unread_indexes: Range<u32>,
    waiting_time: Duration,
}

impl Viewer {
    fn start(network: &mut Network, node_index: usize, indexes: Range<u32>) -> Self {
        network.start_fetch_in_class(node_index, TrafficClass::Playback);
        let (windows, buffered_indexes, unread_indexes, waiting_time) = Default::default();
        let mut viewer = Self { node_index, windows, buffered_indexes, unread_indexes, waiting_time };
        viewer.windows.set_capacity(CAPACITY);
        viewer.seek_range(network, indexes);
        viewer
    }

    fn seek_range(&mut self, network: &mut Network, indexes: Range<u32>) {
        self.windows.set_ranges(READER_ID, [indexes.clone()], network.now);
        (self.unread_indexes, self.waiting_time) = (indexes, Duration::ZERO);
        self.update_requests(network);
    }

    fn update_requests(&mut self, network: &mut Network) {
        let requests = self.windows.move_windows();
        let excess_indexes = self.windows.take_excess_pieces(&requests);
        assert!(excess_indexes.iter().all(|index| self.buffered_indexes.remove(index)));
        network.drop_pieces(self.node_index, &excess_indexes);
        network.request_pieces(self.node_index, &requests);
    }

    fn read_piece(&mut self, network: &mut Network, piece_time: Duration) {
        for index in network.nodes[self.node_index].stored_indexes.drain(..) {
            self.buffered_indexes.insert(index);
            self.windows.record_buffered_piece(index);
        }
        assert!(self.buffered_indexes.len() <= CAPACITY);
        if self.unread_indexes.is_empty() {
            return;
        } else if !self.buffered_indexes.contains(&self.unread_indexes.start) {
            return self.waiting_time += piece_time;
        }
        self.unread_indexes.start += 1;
        if self.windows.advance_reader(READER_ID, self.unread_indexes.start, network.now) {
            self.update_requests(network);
        }
    }
}

/// Node 0 is the sharer.
fn create_network(node_count: usize) -> Network {
    let mut network = Network::new(1, &vec![0; node_count], 1, SIZE_BYTES);
    network.nodes.iter_mut().for_each(|node| node.upload_bytes_per_second = LINK_BYTES_PER_SECOND);
    network
}

#[track_caller]
fn play_until(network: &mut Network, viewers: &mut [Viewer], predicate: impl Fn(&Network, &[Viewer]) -> bool) {
    let piece_time = Duration::from_secs_f64(2.0 * network.layout.piece_bytes() as f64 / LINK_BYTES_PER_SECOND as f64);
    while !predicate(network, viewers) {
        assert!(network.now < Duration::from_secs(100), "predicate is still false");
        network.advance_clock(piece_time);
        viewers.iter_mut().for_each(|viewer| viewer.read_piece(network, piece_time));
    }
}

/// Returns the longest total time that a viewer has waited for pieces.
#[track_caller]
fn play_to_end(network: &mut Network, viewers: &mut [Viewer]) -> Duration {
    play_until(network, viewers, |_, viewers| viewers.iter().all(|viewer| viewer.unread_indexes.is_empty()));
    viewers.iter().map(|viewer| viewer.waiting_time).max().unwrap_or_default()
}

fn count_sharer_copies(network: &Network) -> f64 {
    network.nodes[0].upload_times.len() as f64 / f64::from(network.layout.piece_count())
}

#[test]
fn viewer_gets_dropped_pieces_again_after_a_pause() {
    let mut network = create_network(2);
    let indexes = 0..network.layout.piece_count();
    let mut viewers = [Viewer::start(&mut network, 1, indexes.clone())];
    for _ in 0..2 {
        let waiting_time = play_to_end(&mut network, &mut viewers);
        assert!(waiting_time < Duration::from_millis(100), "waiting_time={waiting_time:?}");
        network.advance_clock(Duration::from_secs(10));
        viewers[0].seek_range(&mut network, indexes.clone());
    }
}

#[test]
fn crowd_of_viewers_takes_few_copies_from_the_sharer() {
    let mut network = create_network(17);
    let indexes = 0..network.layout.piece_count();
    let mut viewers = Vec::from_iter((1..17).map(|index| Viewer::start(&mut network, index, indexes.clone())));
    let (waiting_time, copy_count) = (play_to_end(&mut network, &mut viewers), count_sharer_copies(&network));
    assert!(
        waiting_time < Duration::from_secs(1) && copy_count < 1.5,
        "waiting_time={waiting_time:?} copy_count={copy_count}"
    );
}

#[test]
fn viewers_behind_or_ahead_of_a_crowd_start_at_once_and_spare_the_sharer() {
    for (indexes, max_copy_count) in [(0..400, 1.01), (600..800, 1.1)] {
        let mut network = create_network(12);
        (1..10).for_each(|index| network.start_fetch(index));
        network.advance_clock(Duration::from_secs(1));
        let mut viewers = [10, 11].map(|index| Viewer::start(&mut network, index, indexes.clone()));
        let waiting_time = play_to_end(&mut network, &mut viewers);
        network.run_until(|network| (1..10).all(|index| network.is_complete(index)));
        let copy_count = count_sharer_copies(&network);
        assert!(
            waiting_time < Duration::from_secs(1) && copy_count < max_copy_count,
            "indexes={indexes:?} waiting_time={waiting_time:?} copy_count={copy_count}"
        );
    }
}

#[test]
fn piece_whose_first_copy_is_lost_precedes_the_suggestions_of_a_slow_sharer() {
    let mut network = create_network(4);
    network.start_fetch(1);
    network.run_until(|network| network.count_stored_pieces(1) > 0);
    network.request_pieces(1, &[]);
    network.drop_pieces(1, &[0]);
    network.nodes[0].upload_bytes_per_second /= 4;
    network.start_fetch(2);
    let mut viewers = [Viewer::start(&mut network, 3, 0..800)];
    play_until(&mut network, &mut viewers, |_, viewers| viewers[0].unread_indexes.start > 0);
    assert!(viewers[0].waiting_time < Duration::from_millis(1500), "waiting_time={:?}", viewers[0].waiting_time);
}
