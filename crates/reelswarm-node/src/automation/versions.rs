//! Retracts a share of a watch that turns out to be the start of a longer export.
//!
//! Invariant: a share is retracted only after a `saved` share has been found to contain every byte of it.

use reelswarm_crypto::FileId;
use reelswarm_store::{PlaintextReader, is_continuation};
use serde::{Deserialize, Serialize};

use super::Environment;
use super::tracked_map::TrackedMap;
use super::version_stacks::build_key;
use crate::blocking::run_blocking;
use crate::catalog::{Catalog, FileLookup};
use crate::error::NodeError;
use crate::sharing::ShareState;

/// For each name, the shares that have not been compared with their successors, oldest first.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ShareVersions(pub TrackedMap<Vec<FileId>>);

impl ShareVersions {
    /// Without `has_same_files`, the share is a separate export whatever its bytes are, and no earlier one is retracted.
    pub fn add_share(&mut self, catalog: &Catalog, file_id: FileId, has_same_files: bool) {
        if let FileLookup::Shared(info) = catalog.get_file(file_id) {
            let file_ids = self.0.get_or_insert_default(info.name);
            if !has_same_files {
                file_ids.clear();
            }
            file_ids.push(file_id);
        }
    }

    pub fn get_last_share(&self, name: &str) -> Option<FileId> {
        self.0.get(name)?.last().copied()
    }

    /// Iterates over the shares with the keys of their items. A name that is not UTF-8 does not identify its item.
    pub fn iter_shares(&self) -> impl Iterator<Item = (String, FileId)> {
        let entries = self.0.iter().filter(|(name, _)| !name.contains(char::REPLACEMENT_CHARACTER));
        entries.flat_map(|(name, file_ids)| file_ids.iter().map(|file_id| (build_key(name.as_ref()), *file_id)))
    }

    pub fn retain_names(&mut self, is_present: impl Fn(&str) -> bool) {
        self.0.retain(|name, file_ids| file_ids.len() > 1 || is_present(name));
    }

    /// Compares each share with its successor once that is saved. Returns whether `self` has changed.
    pub async fn retract_premature_shares(
        &mut self,
        environment: &Environment,
        mut on_retraction: impl FnMut(FileId),
    ) -> Result<bool, NodeError> {
        let mut has_changed = false;
        for name in Vec::from_iter(self.0.iter().filter(|(_, ids)| ids.len() > 1).map(|(name, _)| name.clone())) {
            while let [earlier_id, later_id, ..] = self.0[&name][..] {
                if matches!(
                    environment.catalog.get_file(later_id),
                    FileLookup::Withdrawn | FileLookup::Conflicted | FileLookup::Unknown
                ) {
                    self.0.get_or_insert_default(name.clone()).remove(1);
                } else if environment
                    .shares
                    .get_share_status(later_id)
                    .is_ok_and(|status| status.state == ShareState::Saved)
                {
                    // A copy that stays unreadable must not stop the watch.
                    let result = is_premature(environment, earlier_id, later_id).await.inspect_err(|error| {
                        tracing::warn!(%earlier_id, %later_id, %error, "a watch cannot compare two shares");
                    });
                    if result == Ok(true) {
                        environment.shares.retract_file(earlier_id).await?;
                        on_retraction(earlier_id);
                        tracing::info!(%earlier_id, %later_id, "a watch retracted a share whose export had continued");
                    }
                    self.0.get_or_insert_default(name.clone()).remove(0);
                } else {
                    break;
                }
                has_changed = true;
            }
        }
        Ok(has_changed)
    }
}

/// Reads this device's copies, since the source may have changed again. Returns false if one is missing.
async fn is_premature(environment: &Environment, earlier_id: FileId, later_id: FileId) -> Result<bool, NodeError> {
    let kind = match [earlier_id, later_id].map(|file_id| environment.catalog.get_file(file_id)) {
        [FileLookup::Shared(earlier), FileLookup::Shared(later)] if earlier.kind == later.kind => later.kind,
        _ => return Ok(false),
    };
    let (catalog, copies) = (&environment.catalog, environment.copies.clone());
    let keys = catalog.unwrap_file_key(earlier_id)?.zip(catalog.unwrap_file_key(later_id)?);
    run_blocking(move || {
        let copies = copies.open_whole_copy(earlier_id).zip(copies.open_whole_copy(later_id));
        let Some(((earlier, later), (earlier_key, later_key))) = copies.zip(keys) else { return Ok(false) };
        let (earlier, later) = (PlaintextReader::new(&earlier, &earlier_key), PlaintextReader::new(&later, &later_key));
        is_continuation(kind, earlier, later)
    })
    .await
}
