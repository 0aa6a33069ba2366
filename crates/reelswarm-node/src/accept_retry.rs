//! Accepts connections while the process may be out of descriptors.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// Prevents a busy loop.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A failure is logged only if the previous one, of any listener, is older than this.
const MIN_WARNING_GAP: Duration = Duration::from_secs(60);

static FAILURE_TIME: Mutex<Option<Instant>> = Mutex::new(None);

pub(crate) async fn retry_accept<T, F: Future<Output = io::Result<T>>>(accept: impl Fn() -> F) -> T {
    loop {
        match accept().await {
            Ok(connection) => return connection,
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => continue,
            Err(error) => {
                if FAILURE_TIME.lock().replace(Instant::now()).is_none_or(|time| time.elapsed() > MIN_WARNING_GAP) {
                    tracing::warn!(%error, "cannot accept a connection");
                }
            }
        }
        sleep(RETRY_DELAY).await;
    }
}
