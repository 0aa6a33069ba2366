//! The state file of a watch: a snapshot, and then one record for each change, with only the items that it concerns.
//!
//! Invariant: the appended records are never longer than the snapshot, so a change costs a constant number of bytes on average.

use std::fs;
use std::mem::{swap, take};
use std::path::{Path, PathBuf};

use reelswarm_crypto::FileId;
use serde::{Deserialize, Serialize};

use super::state::{EarlierVersion, ItemRecord, WatchState};
use crate::automation::table::{REMOVED_EXTENSION, RuleContext};
use crate::automation::tracked_map::TrackedMap;
use crate::automation::version_stacks::VersionStacks;
use crate::automation::versions::ShareVersions;
use crate::blocking::run_blocking;
use crate::catalog::Catalog;
use crate::config::{RuleDefinition, Watch};
use crate::data_directory::{
    DataDirectory, decode_json_records, decode_line, describe_io_error, encode_json_record, list_record_paths,
    replace_private_file,
};
use crate::error::NodeError;

/// A state whose tables have only the changed items. The wrapper keeps an earlier release from taking it for a whole one.
#[derive(Serialize, Deserialize)]
struct ChangeRecord<S> {
    change: S,
}

/// The parts of a state that grow with its items.
struct Tables {
    items: TrackedMap<ItemRecord>,
    earlier_versions: TrackedMap<Vec<EarlierVersion>>,
    shares: TrackedMap<Vec<FileId>>,
    stacks: TrackedMap<FileId>,
}

impl WatchState {
    fn swap_tables(&mut self, tables: &mut Tables) {
        let Self { items, earlier_versions, shares: ShareVersions(shares), stacks: VersionStacks(stacks), .. } = self;
        swap(items, &mut tables.items);
        swap(earlier_versions, &mut tables.earlier_versions);
        swap(shares, &mut tables.shares);
        swap(stacks, &mut tables.stacks);
    }

    /// Returns `None` if only a snapshot can store the changes since the previous call.
    fn encode_change(&mut self) -> Option<Vec<u8>> {
        let (items, earlier_versions) = (self.items.take_changes(), self.earlier_versions.take_changes());
        let (shares, stacks) = (self.shares.0.take_changes(), self.stacks.0.take_changes());
        let mut tables =
            Tables { items: items?, earlier_versions: earlier_versions?, shares: shares?, stacks: stacks? };
        // It changes only together with a removal of items.
        let migrated_versions = take(&mut self.migrated_versions);
        self.swap_tables(&mut tables);
        let record = encode_json_record(&ChangeRecord { change: &*self });
        self.swap_tables(&mut tables);
        self.migrated_versions = migrated_versions;
        Some(record)
    }

    fn apply_change(mut self, change: Self) -> Self {
        self.items.apply_changes(change.items);
        self.earlier_versions.apply_changes(change.earlier_versions);
        self.shares.0.apply_changes(change.shares.0);
        self.stacks.0.apply_changes(change.stacks.0);
        let Self { items, earlier_versions, shares, stacks, migrated_versions, .. } = self;
        Self { items, earlier_versions, shares, stacks, migrated_versions, ..change }
    }

    /// Returns `None` if the first record is damaged, or is the state of an earlier release.
    pub(super) fn decode_file(content: &[u8], path: &Path) -> Result<Option<Self>, NodeError> {
        let (snapshot, changes) = split_snapshot(content);
        let Ok(state) = decode_line::<Self>(snapshot, path)? else { return Ok(None) };
        let changes = decode_json_records::<ChangeRecord<Self>>(changes, path, 2)?;
        Ok(Some(changes.into_iter().fold(state, |state, record| state.apply_change(record.change))))
    }

    /// Returns `None` for a missing or damaged state, and for one of an earlier release.
    pub(super) async fn read_file(path: PathBuf) -> Option<Self> {
        let read_state = move || Self::decode_file(&fs::read(&path).map_err(NodeError::other)?, &path);
        run_blocking(read_state).await.ok()?
    }
}

/// Each record starts with a line break. The part of an append that a power loss has not written reads as zeros.
fn split_snapshot(content: &[u8]) -> (&[u8], &[u8]) {
    let content = content.trim_ascii_start();
    content.split_at(content.iter().position(|byte| matches!(byte, b'\n' | 0)).unwrap_or(content.len()))
}

/// Its first write is a snapshot.
#[derive(Default)]
pub(super) struct StateWriter {
    /// How much may be appended before the next snapshot.
    remaining_bytes: usize,
}

impl StateWriter {
    pub async fn write_state(&mut self, state: &mut WatchState, context: &RuleContext) -> Result<(), NodeError> {
        // After a failure, the file may lack this change.
        let remaining_bytes = take(&mut self.remaining_bytes);
        self.remaining_bytes = match state.encode_change().filter(|record| record.len() <= remaining_bytes) {
            Some(record) => {
                let remaining_bytes = remaining_bytes - record.len();
                context.append_state(record).await.map(|()| remaining_bytes)?
            }
            None => {
                let snapshot = encode_json_record(state);
                let snapshot_bytes = snapshot.len();
                context.replace_record("state", snapshot).await.map(|()| snapshot_bytes)?
            }
        };
        Ok(())
    }
}

/// Rewrites the state files of a stopped daemon as snapshots, which are all that an earlier release can read.
pub(crate) fn compact_watch_states(directory: &DataDirectory, catalog: &Catalog) -> Result<(), NodeError> {
    for path in list_state_paths(&directory.path().join(Watch::PLURAL_NAME))? {
        let content = fs::read(&path).map_err(describe_io_error("read", &path))?;
        if let Some(mut state) = WatchState::decode_file(&content, &path)?
            && !(split_snapshot(&content).1.is_empty() && state.sealing_intents.is_empty())
        {
            state.settle_intents(catalog);
            replace_private_file(&path, &encode_json_record(&state)).map_err(describe_io_error("write", &path))?;
        }
    }
    Ok(())
}

/// Returns the states of the watches in `directory`, removed or not, the least recently written first.
pub(super) fn list_state_paths(directory: &Path) -> Result<Vec<PathBuf>, NodeError> {
    let mut paths = list_record_paths(directory)?;
    paths.retain(|path| path.extension().is_some_and(|actual| actual == "state" || actual == REMOVED_EXTENSION));
    paths.sort_by_cached_key(|path| path.metadata().and_then(|metadata| metadata.modified()).ok());
    Ok(paths)
}
