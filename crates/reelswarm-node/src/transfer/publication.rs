//! The last check before an output becomes visible (invariants I4 and I13).

use std::future::ready;
use std::path::PathBuf;

use futures_util::FutureExt;
use reelswarm_crypto::FileId;

use super::{PreparedOutput, Transfers};
use crate::data_directory::ExpectedVolume;
use crate::error::NodeError;
use crate::name_pattern::NamePattern;
use crate::replica::Freshness;

impl Transfers {
    /// Prepares the output, and returns it once an index with `freshness` shows that the file is still available.
    /// The device may have been stopped or suspended since the fetch was requested, and missed a retraction.
    ///
    /// With `patterns`, the output has only the matching items of a directory.
    pub async fn prepare_publication(
        &self,
        file_id: FileId,
        (output_path, volume): (PathBuf, ExpectedVolume),
        patterns: &[NamePattern],
        freshness: Freshness,
        accepts_unconfirmed: bool,
        should_write_mhl: bool,
    ) -> Result<PreparedOutput, NodeError> {
        let preparation = async {
            let mut output = match patterns {
                [] => self.prepare_output(file_id, output_path, volume).await?,
                _ => {
                    let preparation = self.prepare_selection(file_id, output_path, &volume, patterns, should_write_mhl);
                    self.run_until_withdrawn(file_id, preparation.boxed()).await?
                }
            };
            output.should_write_mhl = should_write_mhl;
            self.run_until_withdrawn(file_id, self.context.replica.wait_until_fresh(freshness).map(Ok)).await?;
            // The retraction and the end of the catch-up can both arrive between the two polls of the call above.
            self.run_until_withdrawn(file_id, ready(Ok(output))).await
        };
        self.run_while_confirmed(file_id, accepts_unconfirmed, preparation).await
    }

    /// Unless `accepts_unconfirmed` is set, cancels `job` as soon as a removal makes the share unconfirmed.
    pub async fn run_while_confirmed<T>(
        &self,
        file_id: FileId,
        accepts_unconfirmed: bool,
        job: impl Future<Output = Result<T, NodeError>>,
    ) -> Result<T, NodeError> {
        let catalog = &self.context.catalog;
        if accepts_unconfirmed {
            return job.await;
        }
        tokio::select! {
            biased;
            error = catalog.replica().wait_until(|| catalog.require_confirmation(file_id).err()) => Err(error),
            result = job => catalog.require_confirmation(file_id).and(result),
        }
    }
}
