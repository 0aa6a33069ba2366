//! Passes over all files, on a blocking thread and in batches, so that the replica keeps running.

use std::collections::BTreeSet;

use reelswarm_crypto::FileId;

use crate::blocking::run_blocking;
use crate::catalog::{CatalogFile, find_file};
use crate::error::NodeError;
use crate::replica::ReplicaHandle;

pub(super) async fn scan_index(
    replica: &ReplicaHandle,
    filter: impl Fn(&CatalogFile) -> bool + Send + 'static,
) -> Result<BTreeSet<FileId>, NodeError> {
    map_index(replica, move |file| filter(file).then_some(file.file_id)).await
}

pub(super) async fn map_index<T: Ord + Send + 'static>(
    replica: &ReplicaHandle,
    select: impl Fn(&CatalogFile) -> Option<T> + Send + 'static,
) -> Result<BTreeSet<T>, NodeError> {
    let replica = replica.clone();
    run_blocking(move || {
        let device_ids: Vec<_> = replica.read_log(|log| log.iter_member_names().map(|(id, _)| id).collect());
        let mut values = BTreeSet::new();
        for device_id in device_ids {
            let file_ids = replica.read_log(|log| log.list_device_files(device_id));
            replica.read_in_batches(&file_ids, |replica, batch| {
                values.extend(batch.iter().filter_map(|file_id| select(&find_file(replica, *file_id)?)));
            });
        }
        Ok::<_, NodeError>(values)
    })
    .await
}
