//! Requests whose messages and pieces take a connection of their own. Rescue and retention use them.

use std::time::Duration;

use reelswarm_crypto::DeviceId;
use serde::Serialize;

use super::RpcClient;
use crate::error::NodeError;
use crate::transport::UploadStream;

/// For one batch or one reply. It ends a stream that is slower than 2 kB/s, or 35 kB/s with the largest pieces.
const STEP_TIMEOUT: Duration = Duration::from_secs(120);
/// A slow or busy drive syncs and reads a whole copy at least at this rate.
const MIN_COMMIT_BYTES_PER_SECOND: u64 = 2_000_000;

impl RpcClient {
    /// Connects to `peer`, and sends `request` as the first message.
    pub(crate) async fn open_stream(&self, peer: DeviceId, request: impl Serialize) -> Result<UploadStream, NodeError> {
        let mut stream = run_step(self.transport.open_upload(peer)).await?;
        run_step(stream.write_message(request)).await?;
        Ok(stream)
    }
}

/// Applies the timeout of one read or write of a stream.
pub(crate) async fn run_step<T, E: std::fmt::Display>(
    step: impl Future<Output = Result<T, E>>,
) -> Result<T, NodeError> {
    tokio::time::timeout(STEP_TIMEOUT, step).await.map_err(NodeError::other)?.map_err(NodeError::other)
}

/// As [`run_step`], for the commit of a copy of `size_bytes`.
pub(crate) async fn run_commit<T, E: std::fmt::Display>(
    size_bytes: u64,
    commit: impl Future<Output = Result<T, E>>,
) -> Result<T, NodeError> {
    tokio::time::timeout(compute_commit_timeout(size_bytes), commit)
        .await
        .map_err(NodeError::other)?
        .map_err(NodeError::other)
}

fn compute_commit_timeout(size_bytes: u64) -> Duration {
    STEP_TIMEOUT + Duration::from_secs(size_bytes / MIN_COMMIT_BYTES_PER_SECOND)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commit_timeout_covers_a_read_of_80_gb_at_20_mb_per_second() {
        assert!(compute_commit_timeout(80_000_000_000) > Duration::from_secs(4000));
        assert_eq!(compute_commit_timeout(1000), STEP_TIMEOUT);
    }
}
