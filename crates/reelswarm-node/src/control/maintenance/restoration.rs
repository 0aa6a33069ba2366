//! Finds out whether the data directory was restored or copied since its last reconciliation.
//!
//! The identity file is never written again, and no program can set a ctime, so a restored one has another ctime.

use std::os::unix::fs::MetadataExt;

use reelswarm_store::{DatabaseBatch, LocalRecord};

use crate::control::Control;
use crate::control::change_times::ChangeTime;
use crate::data_directory::{DataDirectory, describe_io_error};
use crate::error::NodeError;
use crate::record::Record;

const RECORD_KEY: &[u8] = b"identity-change-time";

/// The present ctime of the identity file, which the database does not have yet.
pub(in crate::control) struct Restoration(ChangeTime);

impl Restoration {
    /// Blocks. A database without the record may be a backup too.
    pub fn detect_change(directory: &DataDirectory, local_records: &[LocalRecord]) -> Result<Option<Self>, NodeError> {
        let path = directory.identity_path();
        let metadata = path.metadata().map_err(describe_io_error("inspect", &path))?;
        let change_time = ChangeTime((metadata.ctime(), metadata.ctime_nsec()));
        let is_recorded = local_records.iter().any(|(key, value)| key == RECORD_KEY && *value == change_time.encode());
        Ok((!is_recorded).then_some(Self(change_time)))
    }
}

/// Records the end of a restoration once the log has shown which copies are pinned.
pub(super) async fn finish_restoration(control: Control) {
    let Some(Restoration(change_time)) = control.0.restoration else { return };
    control
        .wait_until(|| {
            let replica = control.lock_replica();
            (replica.has_reconciled() && replica.log().current_device_count() > 1).then_some(())
        })
        .await;
    let local_records = vec![(RECORD_KEY.to_vec(), Some(change_time.encode()))];
    if let Err(error) = control.commit_batch(DatabaseBatch { local_records, ..DatabaseBatch::default() }).await {
        tracing::debug!(%error, "cannot record the ctime of the identity; the next start counts as a restore");
    }
}
