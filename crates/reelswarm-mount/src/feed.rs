//! Keeps the tree equal to the daemon's list of readable files, across restarts of the daemon.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;

use fuser::Notifier;
use reelswarm_node::api::Client;
use reelswarm_node::api::mount_messages::{FollowReadableFiles, ReadableChanges};
use reelswarm_node::{ErrorKind, NodeError};
use tokio::io::{AsyncBufRead, AsyncBufReadExt};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tokio_util::io::StreamReader;

use crate::download::{RETRY_INTERVAL, is_final_error};
use crate::volume::Volume;

pub struct Feed {
    lines: Pin<Box<dyn AsyncBufRead + Send>>,
    volume: Arc<Volume>,
    notifier: Option<Notifier>,
}

impl Feed {
    /// Returns once `volume` has the daemon's files.
    pub async fn connect(client: &Client, volume: Arc<Volume>, notifier: Option<Notifier>) -> Result<Self, NodeError> {
        let lines = Box::pin(StreamReader::new(client.open_stream(&FollowReadableFiles {}).await?));
        let mut feed = Self { lines, volume, notifier };
        feed.apply_next_line(true).await.map(|()| feed)
    }

    /// While the daemon is down or catches up, the tree stays as it is, and opens wait.
    pub async fn follow_changes(mut self, client: Arc<Client>, notifier: Option<Notifier>) -> Infallible {
        self.notifier = notifier;
        loop {
            let Err(mut error) = self.apply_next_line(false).await else { continue };
            self = loop {
                // A removed device may read nothing, and a daemon of an earlier release would report no retraction.
                if is_final_error(&error) {
                    self.apply_changes(ReadableChanges::default(), true).await;
                }
                self.volume.report_warning(error.message);
                sleep(RETRY_INTERVAL).await;
                match Self::connect(&client, self.volume.clone(), self.notifier.clone()).await {
                    Ok(feed) => break feed,
                    Err(next_error) => error = next_error,
                }
            };
        }
    }

    async fn apply_next_line(&mut self, is_complete: bool) -> Result<(), NodeError> {
        let mut line = Vec::new();
        if self.lines.read_until(b'\n', &mut line).await.is_err() || !line.ends_with(b"\n") {
            return Err(NodeError::new(ErrorKind::DaemonNotRunning, "the daemon has stopped"));
        }
        let changes = serde_json::from_slice(&line)
            .map_err(|error| NodeError::other(format!("cannot decode the daemon's list of files: {error}")))?;
        self.apply_changes(changes, is_complete).await;
        Ok(())
    }

    async fn apply_changes(&mut self, changes: ReadableChanges, is_complete: bool) {
        let (volume, notifier) = (self.volume.clone(), self.notifier.clone());
        let task = spawn_blocking(move || volume.apply_changes(changes, is_complete, notifier.as_ref()));
        // It fails only while the runtime stops.
        let _ = task.await;
    }
}
