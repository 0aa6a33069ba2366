//! Keeps the source of a share available: syncs it in the background, and opens it again after an interruption.

use std::sync::Arc;
use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_store::{Source, StoreError};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::seal_journal::{SealIntent, SealJournal};
use crate::blocking::run_blocking;
use crate::data_directory::VOLUME_POLL_INTERVAL;
use crate::error::NodeError;
use crate::sharing::Shares;

/// Covers the restart of a file server, and a login that mounts a drive. The fetchers wait meanwhile.
const VOLUME_TIMEOUT: Duration = Duration::from_mins(10);
/// Bounds the passes that fail although the volume seems to be present, as they do at a bad sector.
const MAX_RETRY_COUNT: u32 = 3;

pub struct SourceKeeper {
    file_id: FileId,
    shares: Shares,
    journal: Arc<SealJournal>,
    intent: SealIntent,
    /// Receives a value if the running sync succeeds.
    sync_result: Option<oneshot::Receiver<()>>,
    /// Since the volume was last absent.
    retry_count: u32,
}

impl SourceKeeper {
    pub fn new(file_id: FileId, shares: Shares, journal: Arc<SealJournal>, intent: SealIntent) -> Self {
        Self { file_id, shares, journal, intent, sync_result: None, retry_count: 0 }
    }

    /// The sync has a thread outside the runtime, because a stopping daemon need not wait for it.
    pub fn start_sync(&mut self, source: Arc<Source>) {
        if self.intent.is_source_synced {
            return;
        }
        let (journal, intent) = (self.journal.clone(), SealIntent { is_source_synced: true, ..self.intent.clone() });
        let (file_id, (sender, receiver)) = (self.file_id, oneshot::channel());
        self.sync_result = Some(receiver);
        std::thread::spawn(move || {
            match source.sync_content().map_err(NodeError::from).and_then(|()| journal.record_intent(&intent)) {
                Ok(()) => {
                    tracing::info!(%file_id, "synced the source of a share");
                    _ = sender.send(());
                }
                Err(error) => tracing::warn!(%file_id, %error, "the share cannot resume after a power loss"),
            }
        });
    }

    /// Returns the source for another pass if an outage of its volume may have caused `error`.
    pub async fn recover_source(&mut self, source: Arc<Source>, error: StoreError) -> Result<Source, NodeError> {
        let (reference, may_retry) = (self.intent.source.clone(), self.retry_count < MAX_RETRY_COUNT);
        // The source is closed here, since an open file keeps its volume from being mounted again.
        let check_cause = move || match may_retry && source.may_have_lost_volume(&reference, &error) {
            true => Ok(error),
            false => Err(error),
        };
        let error = run_blocking(check_cause).await?;
        tracing::warn!(file_id = %self.file_id, %error, "cannot read the source of a share; trying again");
        self.retry_count += 1;
        if let Some(result) = self.sync_result.take() {
            self.intent.is_source_synced = result.await.is_ok();
        }
        sleep(VOLUME_POLL_INTERVAL).await;
        self.reopen_source().await
    }

    /// Waits for an absent volume.
    pub async fn reopen_source(&mut self) -> Result<Source, NodeError> {
        let (deadline, path) = (Instant::now() + VOLUME_TIMEOUT, self.intent.source.path().to_owned());
        let timeout = humantime::format_duration(VOLUME_TIMEOUT);
        while Instant::now() < deadline {
            let SealIntent { source: reference, is_source_synced, .. } = self.intent.clone();
            let open_source = move || {
                let was_mounted = reference.is_volume_mounted();
                match reference.reopen_source(is_source_synced) {
                    Err(_) if !(was_mounted && reference.is_volume_mounted()) => Ok(None),
                    result => result.map(Some),
                }
            };
            if let Some(source) = run_blocking(open_source).await? {
                self.shares.set_sealing_delay(self.file_id, None);
                return Ok(source);
            }
            let reason =
                format!("the volume of {path:?} is not available; sealing continues if it returns in {timeout}");
            self.shares.set_sealing_delay(self.file_id, Some(reason));
            self.retry_count = 0;
            sleep(VOLUME_POLL_INTERVAL).await;
        }
        Err(NodeError::other(format!("the volume of {path:?} was not available for {timeout}; share the file again")))
    }
}
