//! Finds out whether the data directory was restored or copied since its last reconciliation.

use reelswarm_store::{DatabaseBatch, LocalRecord};

use crate::control::Control;
use crate::copies::change_times::ChangeTime;
use crate::data_directory::{DataDirectory, Record};
use crate::error::NodeError;

const RECORD_KEY: &[u8] = b"identity-change-time";

pub(crate) struct Restoration {
    /// The present ctime of the identity file, which the database does not have yet.
    change_time: ChangeTime,
    /// The database has another ctime. One without any is a backup only possibly.
    pub is_certain: bool,
}

impl Restoration {
    /// Blocks.
    pub fn detect_change(directory: &DataDirectory, local_records: &[LocalRecord]) -> Result<Option<Self>, NodeError> {
        let change_time = ChangeTime(directory.read_identity_change_time()?);
        let recorded = local_records.iter().find(|(key, _)| key == RECORD_KEY).map(|(_, value)| value);
        Ok((recorded != Some(&change_time.encode())).then_some(Self { change_time, is_certain: recorded.is_some() }))
    }
}

/// Records the end of a restoration once the log has shown which copies are pinned.
pub(crate) async fn finish_restoration(control: Control) {
    let Some(Restoration { change_time, .. }) = control.0.restoration else { return };
    control
        .wait_until(|| {
            control.read_replica(|replica| {
                (replica.has_reconciled() && replica.log().current_device_count() > 1).then_some(())
            })
        })
        .await;
    let local_records = vec![(RECORD_KEY.to_vec(), Some(change_time.encode()))];
    if let Err(error) = control.commit_batch(DatabaseBatch { local_records, ..DatabaseBatch::default() }).await {
        tracing::debug!(%error, "cannot record the ctime of the identity; the next start counts as a restore");
    }
}
