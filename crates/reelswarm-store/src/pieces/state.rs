//! The in-memory metadata of a stored copy, and its conversion from and to log records.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;

use reelswarm_crypto::{Digest, FileId, PieceLayout, compute_manifest_root};

use super::format::{self, MAX_RECORD_ITEM_COUNT, PieceMetadata, Record};

#[derive(Default)]
pub(super) struct CopyState {
    pieces: Vec<Option<PieceMetadata>>,
    pub present_count: usize,
    pub is_committed: bool,
    pub was_ever_committed: bool,
    /// Indices that changed after the last marker, in order of change.
    pub dirty_pieces: Vec<u32>,
    /// Indices with a write in progress.
    pub writing_pieces: HashSet<u32>,
    /// The last metadata of each piece that became absent after a commit, or that no valid marker covers.
    pub discarded_pieces: BTreeMap<u32, PieceMetadata>,
}

pub(super) struct ReplayedLog {
    /// The state at the last marker that follows only valid, readable records.
    pub state: CopyState,
    /// The end offset of that marker.
    pub log_end: u64,
    pub has_read_error: bool,
    /// Records of pieces follow `log_end`.
    pub has_unmarked_pieces: bool,
}

impl CopyState {
    pub fn replay_log(file: &File, file_id: FileId, layout: PieceLayout) -> ReplayedLog {
        let mut state = Self { pieces: vec![None; layout.piece_count() as usize], ..Self::default() };
        let mut offset = format::get_log_offset(layout);
        let mut log_end = offset;
        let mut pending_pieces = Vec::new();
        let mut has_read_error = false;
        while let Ok(Some((record, end))) =
            format::read_record(file, file_id, offset).inspect_err(|_| has_read_error = true)
        {
            offset = end;
            match record {
                Record::Pieces(pieces) if pieces.iter().any(|(index, _)| *index >= layout.piece_count()) => break,
                Record::Pieces(pieces) => pending_pieces.push(pieces),
                Record::CheckpointMarker | Record::CommitMarker => {
                    for (piece_index, metadata) in pending_pieces.drain(..).flatten() {
                        state.set_piece(piece_index, metadata);
                    }
                    state.apply_marker(&record, state.dirty_pieces.len());
                    log_end = end;
                }
            }
        }
        let mut replay = ReplayedLog { state, log_end, has_read_error, has_unmarked_pieces: false };
        if !replay.state.is_committed {
            replay.has_unmarked_pieces = replay.state.salvage_pieces(file, file_id, log_end);
        }
        replay
    }

    /// Adds the records from `offset` on to `discarded_pieces`, whose data a repair verifies. Damaged frames are skipped.
    /// Returns whether there is such a record.
    fn salvage_pieces(&mut self, file: &File, file_id: FileId, mut offset: u64) -> bool {
        let mut has_record = false;
        while let Some((record, end)) = format::find_record(file, file_id, offset) {
            offset = end;
            let Record::Pieces(pieces) = record else { continue };
            has_record = true;
            for (piece_index, metadata) in pieces {
                if let (Some(None), Some(metadata)) = (self.pieces.get(piece_index as usize), metadata) {
                    self.discarded_pieces.insert(piece_index, metadata);
                }
            }
        }
        has_record
    }

    pub fn get_piece(&self, piece_index: u32) -> Option<&PieceMetadata> {
        self.pieces.get(piece_index as usize)?.as_ref()
    }

    pub fn set_piece(&mut self, piece_index: u32, metadata: Option<PieceMetadata>) {
        let previous = std::mem::replace(&mut self.pieces[piece_index as usize], metadata);
        if previous != metadata {
            self.present_count = self.present_count + usize::from(metadata.is_some()) - usize::from(previous.is_some());
            self.dirty_pieces.push(piece_index);
            self.is_committed = false;
            match previous.filter(|_| metadata.is_none() && self.was_ever_committed) {
                Some(previous) => self.discarded_pieces.insert(piece_index, previous),
                None => self.discarded_pieces.remove(&piece_index),
            };
        }
    }

    /// Records that `marker` is durable and covers the first `change_count` elements of `dirty_pieces`.
    pub fn apply_marker(&mut self, marker: &Record, change_count: usize) {
        self.dirty_pieces.drain(..change_count);
        self.was_ever_committed |= *marker == Record::CommitMarker;
        self.is_committed = *marker == Record::CommitMarker && self.dirty_pieces.is_empty();
    }

    pub fn is_complete(&self) -> bool {
        self.present_count == self.pieces.len()
    }

    pub fn compute_manifest_root(&self, layout: PieceLayout) -> Digest {
        compute_manifest_root(layout, self.pieces.iter().flatten().map(|metadata| metadata.signed_hash.hash))
    }

    pub fn build_dirty_records(&self) -> Vec<Record> {
        self.dirty_pieces
            .chunks(MAX_RECORD_ITEM_COUNT)
            .map(|indices| Record::Pieces(indices.iter().map(|&index| (index, self.pieces[index as usize])).collect()))
            .collect()
    }
}
