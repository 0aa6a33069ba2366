//! The last check before an output becomes visible (invariants I4 and I13).

use std::future::ready;
use std::path::PathBuf;

use futures_util::FutureExt;
use reelswarm_crypto::FileId;

use super::{PreparedOutput, Transfers};
use crate::control::Freshness;
use crate::error::NodeError;

impl Transfers {
    /// Prepares the output, and returns it once an index with `freshness` shows that the file is still available.
    /// The device may have been stopped or suspended since the fetch was requested, and missed a retraction.
    ///
    /// Unless `accepts_unconfirmed` is set, it also fails as soon as a removal makes the share unconfirmed.
    pub async fn prepare_publication(
        &self,
        file_id: FileId,
        output_path: PathBuf,
        freshness: Freshness,
        accepts_unconfirmed: bool,
    ) -> Result<PreparedOutput, NodeError> {
        let (control, preparation) =
            (&self.context.control, self.prepare_fresh_output(file_id, output_path, freshness));
        if accepts_unconfirmed {
            return preparation.await;
        }
        tokio::select! {
            biased;
            error = control.wait_until(|| control.require_confirmation(file_id).err()) => Err(error),
            result = preparation => control.require_confirmation(file_id).and(result),
        }
    }

    async fn prepare_fresh_output(
        &self,
        file_id: FileId,
        output_path: PathBuf,
        freshness: Freshness,
    ) -> Result<PreparedOutput, NodeError> {
        let output = self.prepare_output(file_id, output_path).await?;
        self.run_until_withdrawn(file_id, self.context.control.wait_until_fresh(freshness).map(Ok)).await?;
        // The retraction and the end of the catch-up can both arrive between the two polls of the call above.
        self.run_until_withdrawn(file_id, ready(Ok(output))).await
    }
}
