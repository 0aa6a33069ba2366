//! The files that are in their grace period. The log has dropped their full IDs and has no clock, so both come from this
//! device's audit record.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_log::FileRef;

use super::Witnesses;
use crate::audit::{AuditAction, AuditRecord};
use crate::error::NodeError;
use crate::wall_clock::get_unix_seconds;

/// Lets each query read only the segments that have changed since the previous one.
#[derive(Default)]
pub(crate) struct RetractionCache {
    cursor: u64,
    unix_seconds_by_file: BTreeMap<FileId, u64>,
}

/// Whether the grace period of a retraction that arrived `age_seconds` ago has ended within the last `contact_age`. A pin
/// that was still announced after that end has a later one of its own.
pub(super) fn has_expired_since_contact(age_seconds: u64, grace_period: Duration, contact_age: Duration) -> bool {
    let seconds_since_expiry = age_seconds.checked_sub(grace_period.as_secs());
    seconds_since_expiry.is_some_and(|seconds| seconds <= contact_age.as_secs().saturating_add(1))
}

impl Witnesses {
    /// Returns the seconds since the latest retraction of each of `file_refs` arrived, if the audit record has one.
    pub(super) async fn read_retraction_ages(
        &self,
        file_refs: &BTreeSet<FileRef>,
    ) -> Result<BTreeMap<FileId, u64>, NodeError> {
        let now = get_unix_seconds();
        let mut ages = BTreeMap::new();
        let add_record = |record: AuditRecord| {
            let is_selected =
                |id: &FileId| record.action == AuditAction::Retract && file_refs.contains(&FileRef::new(*id));
            ages.extend(
                record.file_id.filter(is_selected).map(|file_id| (file_id, now.saturating_sub(record.recorded_at))),
            );
        };
        if !file_refs.is_empty() {
            self.audit_log.visit_records(add_record).await?;
        }
        Ok(ages)
    }

    /// Returns the files whose retractions this device has recorded within its grace period.
    pub(crate) async fn list_recent_retractions(&self) -> Result<BTreeSet<FileId>, NodeError> {
        let min_time =
            get_unix_seconds().saturating_sub(self.replica.read_replica(|replica| replica.grace_period().as_secs()));
        let mut cache = self.retractions.lock().await;
        loop {
            let (records, next_cursor) = self.audit_log.read_page(cache.cursor).await?;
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
