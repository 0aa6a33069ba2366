//! The right to read one file through one address.

use std::convert::Infallible;
use std::future::pending;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reelswarm_crypto::{FileId, PieceLayout};
use reelswarm_proto::swarm::TrafficClass;
use tokio::sync::SetOnce;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::catalog::Catalog;
use crate::error::NodeError;
use crate::replica::Freshness;
use crate::transfer::{RangeReader, Transfers};

/// A player ends its request to seek. The file keeps its peers and pieces for this long afterwards.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// This much of each end of a file, where containers have their index, is downloaded while the player starts.
const PREFETCH_BYTES: u64 = 256 << 10;

/// A shared file, or one file of a shared directory.
#[derive(PartialEq)]
pub struct Media {
    pub file_id: FileId,
    pub layout: PieceLayout,
    /// In the share.
    pub offsets: Range<u64>,
    pub name: String,
    pub freshness: Freshness,
    pub accepts_unconfirmed: bool,
}

pub struct Grant {
    pub media: Media,
    /// Random. This type compares in constant time.
    pub token: blake3::Hash,
    catalog: Catalog,
    transfers: Transfers,
    end_reason: SetOnce<NodeError>,
    idle_reader: Mutex<Option<AbortOnDropHandle<()>>>,
}

impl Grant {
    /// It ends, permanently, when the file stops being readable.
    pub fn start(media: Media, catalog: Catalog, transfers: Transfers) -> Arc<Self> {
        let (token, (end_reason, idle_reader)) = (blake3::Hash::from_bytes(rand::random()), Default::default());
        let grant = Arc::new(Self { media, token, catalog, transfers, end_reason, idle_reader });
        tokio::spawn(grant.clone().watch_log());
        grant
    }

    async fn watch_log(self: Arc<Self>) {
        let Media { file_id, accepts_unconfirmed, .. } = self.media;
        let end = self.transfers.run_while_readable::<Infallible>(file_id, accepts_unconfirmed, pending());
        let Err(reason) = self.run_until_ended(end).await;
        self.end_grant(reason);
    }

    pub fn end_grant(&self, reason: NodeError) {
        let _ = self.end_reason.set(reason);
    }

    pub fn has_ended(&self) -> bool {
        self.end_reason.initialized()
    }

    pub async fn run_until_ended<T>(&self, job: impl Future<Output = Result<T, NodeError>>) -> Result<T, NodeError> {
        tokio::select! {
            biased;
            reason = self.end_reason.wait() => Err(reason.clone()),
            result = job => result,
        }
    }

    pub async fn open_reader(&self) -> Result<RangeReader, NodeError> {
        let opening = async {
            // The device may have slept through a retraction (I4).
            self.catalog.replica().wait_until_fresh(self.media.freshness).await;
            self.transfers.open_reader(self.media.file_id, TrafficClass::Playback).await
        };
        let reader = self.run_until_ended(opening).await?;
        if reader.layout() != self.media.layout {
            return Err(NodeError::other(
                "the size of the share differs from its offer; ask for it to be shared again",
            ));
        }
        *self.idle_reader.lock() = None;
        Ok(reader)
    }

    pub fn prefetch_ends(self: &Arc<Self>, reader: RangeReader) {
        let Range { start, end } = self.media.offsets;
        let length = PREFETCH_BYTES.min(end - start);
        reader.request_ranges([start..start + length, end - length..end]);
        self.retain_reader(reader);
    }

    /// Drops `reader` at the next request, or after `IDLE_TIMEOUT`.
    pub fn retain_reader(self: &Arc<Self>, reader: RangeReader) {
        let grant = self.clone();
        let task = tokio::spawn(async move {
            let _ = timeout(IDLE_TIMEOUT, grant.end_reason.wait()).await;
            drop(reader);
        });
        *self.idle_reader.lock() = Some(AbortOnDropHandle::new(task));
    }
}
