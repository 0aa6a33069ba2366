//! What a handler knows about its request besides the parameters, and the one gate that every request passes.

use std::ops::Deref;
use std::sync::Arc;

use reelswarm_crypto::FileId;
use reelswarm_proto::replica::Replica;
use tokio::time::{Instant, timeout_at};

use super::Services;
use super::messages::Seconds;
use crate::catalog::{FileLookup, FileVersions};
use crate::error::{ErrorKind, NodeError};
use crate::replica::Freshness;
use crate::retention::identify_pins;

/// The time limit of one request, across all of its steps.
#[derive(Clone, Copy)]
pub(super) struct Deadline(Option<Instant>);

impl Deadline {
    pub fn new(timeout: Option<Seconds>) -> Self {
        Self(timeout.map(|timeout| Instant::now() + timeout.0))
    }

    /// Returns `None` if the deadline passes first.
    pub async fn run_future<T>(self, future: impl Future<Output = T>) -> Option<T> {
        match self.0 {
            Some(deadline) => timeout_at(deadline, future).await.ok(),
            None => Some(future.await),
        }
    }
}

/// Exists only once the index has the `freshness` that the request needs. Most handlers take it as [`Services`].
pub(crate) struct RequestContext {
    services: Arc<Services>,
    pub(super) freshness: Freshness,
    pub(super) deadline: Deadline,
}

impl RequestContext {
    pub(super) async fn admit_request(
        services: Arc<Services>,
        freshness: Freshness,
        timeout: Option<Seconds>,
    ) -> Result<Self, NodeError> {
        let deadline = Deadline::new(timeout);
        services.replica.require_freshness(freshness, deadline.0).await?;
        Ok(Self { services, freshness, deadline })
    }

    /// A [`Freshness::BestEffort`] request must not give a key to the rosters of a backup.
    pub(super) async fn require_present_rosters(&self) -> Result<(), NodeError> {
        if self.freshness == Freshness::Local || !self.replica.read_replica(Replica::may_have_restored_rosters) {
            return Ok(());
        }
        self.replica.require_freshness(Freshness::Reconciled, self.deadline.0).await
    }

    /// A [`Freshness::BestEffort`] request acts on a file that an old index has, but reports none as unknown from it.
    pub(super) async fn resolve_file(&self, selector: &str) -> Result<FileId, NodeError> {
        self.resolve_with(|| self.catalog.resolve_file(selector)).await
    }

    /// As [`FileVersions::resolve_fetched`], within the deadline.
    pub(super) async fn resolve_fetched(&self, selector: &str, is_latest: bool) -> Result<FileId, NodeError> {
        let versions = FileVersions(&self.catalog);
        let identify_pins = |pins| async move { identify_pins(&self.witnesses, &pins).await };
        self.deadline.run_future(versions.resolve_fetched(selector, is_latest, identify_pins)).await.unwrap_or_else(
            || {
                let message = format!(
                    "timed out: the entries that decide which file {selector:?} means have not reached this device"
                );
                Err(NodeError::new(ErrorKind::Timeout, message))
            },
        )
    }

    /// As [`Self::resolve_file`], with another rule for selecting the file.
    pub(super) async fn resolve_with(
        &self,
        select_file: impl Fn() -> Result<FileId, NodeError>,
    ) -> Result<FileId, NodeError> {
        let result = select_file();
        let is_known =
            result.as_ref().is_ok_and(|&file_id| !matches!(self.catalog.get_file(file_id), FileLookup::Unknown));
        if is_known || self.freshness != Freshness::BestEffort {
            return result;
        }
        self.replica.require_freshness(Freshness::Reconciled, self.deadline.0).await?;
        select_file()
    }
}

impl Deref for RequestContext {
    type Target = Services;

    fn deref(&self) -> &Services {
        &self.services
    }
}
