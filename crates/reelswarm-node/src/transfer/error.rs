//! The failure of one step of a transfer.

use reelswarm_proto::transfer::StepFailure;
use reelswarm_store::StoreError;
use tokio_util::sync::CancellationToken;

use crate::error::NodeError;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StepError {
    pub failure: StepFailure,
    /// What the user sees if the transfer is not retried.
    pub error: NodeError,
}

impl From<StoreError> for StepError {
    fn from(error: StoreError) -> Self {
        // Pieces that do not match the manifest root, or that the volume has not kept, have been discarded.
        let has_lost_pieces = error.is_damage()
            || matches!(error, StoreError::ManifestMismatch { .. } | StoreError::ReadBackMismatch { .. });
        Self {
            failure: if has_lost_pieces { StepFailure::LostPieces } else { StepFailure::Other },
            error: error.into(),
        }
    }
}

impl From<NodeError> for StepError {
    fn from(error: NodeError) -> Self {
        Self { failure: StepFailure::Other, error }
    }
}

impl From<StepError> for NodeError {
    fn from(error: StepError) -> Self {
        error.error
    }
}

/// As `run_blocking`, but keeps the class of the failure.
pub async fn run_step<T: Send + 'static>(
    job: impl FnOnce() -> Result<T, StoreError> + Send + 'static,
) -> Result<T, StepError> {
    Ok(tokio::task::spawn_blocking(job).await.map_err(NodeError::other)??)
}

/// As [`run_step`], for a long `job`. Dropping the future cancels its token.
pub async fn run_cancellable_step(
    job: impl FnOnce(CancellationToken) -> Result<(), StoreError> + Send + 'static,
) -> Result<(), StepError> {
    let cancellation = CancellationToken::new();
    let _guard = cancellation.clone().drop_guard();
    run_step(move || job(cancellation)).await
}
