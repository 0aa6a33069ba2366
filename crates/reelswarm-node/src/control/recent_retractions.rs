//! The files that are in their grace period. The log has dropped their full IDs and has no clock, so both come from this
//! device's audit record.

use std::collections::{BTreeMap, BTreeSet};

use reelswarm_crypto::FileId;
use reelswarm_log::FileRef;

use super::Control;
use crate::audit::AuditAction;
use crate::error::NodeError;
use crate::wall_clock::get_unix_seconds;

/// Lets each query read only the segments that have changed since the previous one.
#[derive(Default)]
pub(super) struct RetractionCache {
    cursor: u64,
    unix_seconds_by_file: BTreeMap<FileId, u64>,
}

impl Control {
    /// Returns the files among `file_refs` whose last recorded retraction is older than this device's grace period.
    pub(super) async fn list_expired_files(&self, file_refs: &BTreeSet<FileRef>) -> Result<Vec<FileId>, NodeError> {
        let (mut file_ids, mut next_cursor) = (BTreeSet::new(), Some(0));
        while let Some(cursor) = next_cursor {
            let records;
            (records, next_cursor) = self.read_audit_page(cursor).await?;
            let retractions = records.iter().filter(|record| record.action == AuditAction::Retract);
            let retracted_ids = retractions.filter_map(|record| record.file_id);
            file_ids.extend(retracted_ids.filter(|&file_id| file_refs.contains(&FileRef::new(file_id))));
        }
        Ok(Vec::from_iter(&file_ids - &self.list_recent_retractions().await?))
    }

    /// Returns the files whose retractions this device has recorded within its grace period.
    pub(super) async fn list_recent_retractions(&self) -> Result<BTreeSet<FileId>, NodeError> {
        let min_time = get_unix_seconds().saturating_sub(self.lock_replica().grace_period().as_secs());
        let mut cache = self.0.removals.retractions.lock().await;
        loop {
            let (records, next_cursor) = self.read_audit_page(cache.cursor).await?;
            let retractions = records.iter().filter(|record| record.action == AuditAction::Retract);
            cache
                .unix_seconds_by_file
                .extend(retractions.filter_map(|record| Some((record.file_id?, record.recorded_at))));
            cache.unix_seconds_by_file.retain(|_, time| *time > min_time);
            match next_cursor {
                Some(cursor) => cache.cursor = cursor,
                None => return Ok(cache.unix_seconds_by_file.keys().copied().collect()),
            }
        }
    }
}
