//! The tasks that run for as long as the daemon does.

use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

/// Dropping it cancels its tasks.
#[derive(Default)]
pub(crate) struct BackgroundTasks {
    tracker: TaskTracker,
    cancellation: CancellationToken,
}

impl BackgroundTasks {
    /// `task` may be cancelled at any await point.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tracker.spawn(self.cancellation.clone().run_until_cancelled_owned(task));
    }

    /// Cancels the tasks, and waits until all of them are dropped.
    pub async fn stop(self) {
        self.cancellation.cancel();
        self.tracker.close();
        self.tracker.wait().await;
    }
}

impl Drop for BackgroundTasks {
    fn drop(&mut self) {
        self.cancellation.cancel();
    }
}
