//! A player and the daemon's reader behind it: the production [`ReadWindows`] over one file.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use reelswarm_proto::swarm::{Role, Swarm, SwarmId, TrafficClass};
use reelswarm_proto::transfer::{MAX_READER_BYTES, ReadWindows, ReaderId};

use crate::group::{Directory, File};
use crate::plan::{Viewing, to_seconds_per_byte};
use crate::report::ViewingReport;

const READER_ID: ReaderId = ReaderId(0);

/// It reads the first and the last piece, where a container has its index, and then plays in real time. After a stall it
/// catches up, as `ffmpeg -re` does.
pub struct Viewer {
    swarm_id: SwarmId,
    windows: ReadWindows,
    buffered_indexes: BTreeSet<u32>,
    /// The pieces that it waits for before it plays.
    container_indexes: Vec<u32>,
    unread_indexes: Range<u32>,
    piece_s: f64,
    start_s: f64,
    /// When the next piece is due, from the first picture on.
    due_s: Option<f64>,
    pub report: ViewingReport,
}

impl Viewer {
    pub fn start(file: &File, viewing: Viewing, swarm: &mut Swarm<Directory>, now: Duration) -> Self {
        let piece_count = file.layout.piece_count();
        let [start, end] = viewing.fractions.map(|fraction| (fraction * f64::from(piece_count)) as u32);
        let mut viewer = Self {
            swarm_id: file.swarm_id,
            windows: ReadWindows::default(),
            buffered_indexes: BTreeSet::new(),
            container_indexes: vec![0, piece_count - 1],
            unread_indexes: start..end,
            piece_s: file.layout.piece_bytes() as f64 * to_seconds_per_byte(viewing.mbit_s),
            start_s: viewing.start_s,
            due_s: None,
            report: ViewingReport::default(),
        };
        swarm.add_file(file.file_id, file.layout, &[], Role::Fetcher(TrafficClass::Playback), now);
        viewer.windows.set_capacity(MAX_READER_BYTES / file.layout.piece_bytes());
        viewer.windows.set_ranges(READER_ID, [0..1, piece_count - 1..piece_count], now);
        viewer.update_requests(swarm, now);
        viewer
    }

    pub fn store_piece(&mut self, index: u32, swarm: &mut Swarm<Directory>, now: Duration) {
        self.buffered_indexes.insert(index);
        self.windows.record_buffered_piece(index);
        swarm.handle_stored_pieces(self.swarm_id, [index], now);
        self.read_pieces(swarm, now);
    }

    /// Call it at each tick. A piece that is read up to a tick late counts as on time.
    pub fn read_pieces(&mut self, swarm: &mut Swarm<Directory>, now: Duration) {
        let now_s = now.as_secs_f64();
        if !self.container_indexes.is_empty() {
            self.container_indexes.retain(|index| !self.buffered_indexes.contains(index));
            if !self.container_indexes.is_empty() {
                return;
            }
            self.windows.set_ranges(READER_ID, [self.unread_indexes.clone()], now);
            self.update_requests(swarm, now);
        }
        while !self.unread_indexes.is_empty() && self.due_s.is_none_or(|due_s| due_s <= now_s) {
            if !self.buffered_indexes.contains(&self.unread_indexes.start) {
                self.report.stall_s = self.report.stall_s.max(now_s - self.due_s.unwrap_or(now_s));
                return;
            }
            self.report.first_picture_s.get_or_insert(now_s - self.start_s);
            *self.due_s.get_or_insert(now_s) += self.piece_s;
            self.unread_indexes.start += 1;
            self.report.is_finished = self.unread_indexes.is_empty();
            if self.windows.advance_reader(READER_ID, self.unread_indexes.start, now) {
                self.update_requests(swarm, now);
            }
        }
    }

    fn update_requests(&mut self, swarm: &mut Swarm<Directory>, now: Duration) {
        let requests = self.windows.move_windows();
        let excess_indexes = self.windows.take_excess_pieces(&requests);
        excess_indexes.iter().for_each(|index| _ = self.buffered_indexes.remove(index));
        swarm.drop_pieces(self.swarm_id, &excess_indexes, now);
        swarm.set_requested_pieces(self.swarm_id, &requests, now);
    }
}
