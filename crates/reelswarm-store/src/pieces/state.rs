//! The in-memory metadata of a stored copy, and its conversion from and to log records.

use std::fs::File;
use std::io;

use reelswarm_crypto::{Digest, FileId, HashBatch, PIECES_PER_BATCH, PieceLayout};

use super::format::{self, MAX_RECORD_ITEM_COUNT, Record, Tag};

pub(super) struct CopyState {
    pub batches: Vec<Option<HashBatch>>,
    /// A piece is present if it has a tag.
    pub tags: Vec<Option<Tag>>,
    pub is_committed: bool,
    /// Indices that changed after the last marker, in order of change.
    pub dirty_batches: Vec<u32>,
    pub dirty_pieces: Vec<u32>,
}

impl CopyState {
    pub fn new(layout: PieceLayout) -> Self {
        Self {
            batches: vec![None; layout.batch_count() as usize],
            tags: vec![None; layout.piece_count() as usize],
            is_committed: false,
            dirty_batches: Vec::new(),
            dirty_pieces: Vec::new(),
        }
    }

    /// Returns the state at the last marker that follows only valid records, and the end offset of that marker.
    pub fn replay_log(file: &File, file_id: FileId, layout: PieceLayout) -> io::Result<(Self, u64)> {
        let mut state = Self::new(layout);
        let mut offset = format::get_log_offset(layout);
        let mut log_end = offset;
        let (mut pending_batches, mut pending_pieces) = (Vec::new(), Vec::new());
        while let Some((record, end)) = format::read_record(file, file_id, offset)? {
            offset = end;
            match record {
                Record::Batches(batches) if batches.iter().all(|batch| batch.check_length(layout).is_ok()) => {
                    pending_batches.extend(batches);
                }
                Record::Pieces(pieces) if pieces.iter().all(|(index, _)| *index < layout.piece_count()) => {
                    pending_pieces.extend(pieces);
                }
                Record::Batches(_) | Record::Pieces(_) => break,
                Record::CheckpointMarker | Record::CommitMarker => {
                    for batch in pending_batches.drain(..) {
                        let batch_index = batch.index as usize;
                        state.batches[batch_index] = Some(batch);
                    }
                    for (piece_index, tag) in pending_pieces.drain(..) {
                        state.tags[piece_index as usize] = tag;
                    }
                    state.is_committed = record == Record::CommitMarker;
                    log_end = end;
                }
            }
        }
        Ok((state, log_end))
    }

    pub fn get_tag(&self, piece_index: u32) -> Option<Tag> {
        *self.tags.get(piece_index as usize)?
    }

    pub fn set_tag(&mut self, piece_index: u32, tag: Option<Tag>) {
        if std::mem::replace(&mut self.tags[piece_index as usize], tag) != tag {
            self.dirty_pieces.push(piece_index);
            self.is_committed = false;
        }
    }

    pub fn get_batch(&self, batch_index: u32) -> Option<&HashBatch> {
        self.batches.get(batch_index as usize)?.as_ref()
    }

    pub fn get_piece_hash(&self, piece_index: u32) -> Option<Digest> {
        self.get_batch(piece_index / PIECES_PER_BATCH)?.hashes.get((piece_index % PIECES_PER_BATCH) as usize).copied()
    }

    pub fn build_dirty_records(&self) -> Vec<Record> {
        let batch_records = self.dirty_batches.chunks(MAX_RECORD_ITEM_COUNT).map(|indices| {
            Record::Batches(indices.iter().filter_map(|&index| self.get_batch(index).cloned()).collect())
        });
        let piece_records = self
            .dirty_pieces
            .chunks(MAX_RECORD_ITEM_COUNT)
            .map(|indices| Record::Pieces(indices.iter().map(|&index| (index, self.get_tag(index))).collect()));
        batch_records.chain(piece_records).collect()
    }
}
