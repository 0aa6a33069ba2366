//! Runs disk I/O and cryptography off the event loop.

use crate::error::NodeError;

/// `job` runs to its end even if the returned future is dropped.
pub(crate) async fn run_blocking<T, E>(job: impl FnOnce() -> Result<T, E> + Send + 'static) -> Result<T, NodeError>
where
    T: Send + 'static,
    E: Into<NodeError>,
{
    tokio::task::spawn_blocking(move || job().map_err(Into::into)).await.map_err(NodeError::other)?
}

/// Runs `job` on blocking threads until it returns `false`. A stopping runtime waits for only one call.
pub(crate) fn spawn_repeated(job: impl Fn() -> bool + Send + 'static) {
    tokio::task::spawn_blocking(move || job().then(|| spawn_repeated(job)));
}
