//! Retracted files in their grace period, which the log has dropped and their holders still keep.
//!
//! [`Retention`] keeps their pins on two machines, and answers a [`RetentionRequest`] on each stream. A recovery reads such
//! a file again: [`RecoverySearch`] asks every device for the entries that it has kept, because the log lists only some
//! holders. [`Witnesses`] finds the IDs of these files, and the times of their retractions, in audit records.
//!
//! Invariant: the swarm never serves a retracted file, and a recovering device stores none of its pieces.

mod arrival_times;
mod dialer;
mod loss_reports;
mod pin_search;
mod pinned_files;
mod recent_retractions;
mod replication;
mod search;
mod server;
mod views;
mod witness_answers;
mod witnesses;

use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_log::{FileState, Log, VerifiedEntry};
use serde_bytes::{ByteBuf, Bytes};

pub(crate) use self::arrival_times::{Arrivals, add_witnessed_arrivals, read_arrivals};
pub(crate) use self::pin_search::{list_recoverable_pins, resolve_references};
pub(crate) use self::pinned_files::{identify_pins, remove_expired_files};
pub(crate) use self::replication::run_retained_pin_replication;
pub(crate) use self::search::RecoverySearch;
pub(crate) use self::server::run_retention_server;
pub use self::views::RecoverableFile;
pub use self::witnesses::Witnesses;
use crate::copies::Copies;
use crate::data_directory::EntryList;
use crate::error::NodeError;
use crate::replica::ReplicaHandle;
use crate::rpc::{RpcClient, run_step};
use crate::transfer::PieceSender;
use crate::transport::UploadStream;

/// Fits into one message of an [`UploadStream`].
const CHUNK_BYTES: usize = 8000;
/// The entries of one file that a holder sends: at least 15 of the largest size, and all of an ordinary size.
const MAX_ENTRY_LIST_BYTES: usize = 4_000_000;
/// The encoded length of an entry.
const ENTRY_PREFIX_BYTES: usize = 3;

/// Repairs, hands over and serves the copies of retracted files.
#[derive(Clone)]
pub(crate) struct Retention {
    replica: ReplicaHandle,
    rpc: RpcClient,
    copies: Copies,
    piece_sender: PieceSender,
}

impl Retention {
    pub(crate) fn new(rpc: RpcClient, copies: Copies, piece_sender: PieceSender) -> Self {
        Self { replica: rpc.replica().clone(), rpc, copies, piece_sender }
    }
}

struct HeldFile {
    remaining_grace_period: Duration,
    entries: EntryList,
}

impl HeldFile {
    /// Returns `None` unless this device's copy of `file_id` is in its grace period.
    fn load(replica: &ReplicaHandle, file_id: FileId) -> Option<Self> {
        replica.read_replica(|replica| {
            let (mut entries, mut total_bytes) = (replica.list_recovery_entries(file_id)?, 0);
            entries.sort_by_key(VerifiedEntry::kind);
            entries.retain(|entry| {
                total_bytes += entry.as_bytes().len() + ENTRY_PREFIX_BYTES;
                total_bytes <= MAX_ENTRY_LIST_BYTES
            });
            let remaining_grace_period = replica.get_remaining_grace_period(file_id)?;
            Some(Self { remaining_grace_period, entries: entries.into_iter().collect() })
        })
    }

    /// Sends the grace period and the length of the encoded entries, and then those in chunks.
    async fn write_to(&self, stream: &mut UploadStream) -> Result<(), NodeError> {
        let encoding = postcard::to_stdvec(&self.entries).map_err(NodeError::other)?;
        run_step(stream.write_message(Some((self.remaining_grace_period, encoding.len())))).await?;
        for chunk in encoding.chunks(CHUNK_BYTES) {
            run_step(stream.write_message(Bytes::new(chunk))).await?;
        }
        Ok(())
    }

    /// Returns `None` at the end of the reply.
    async fn read_from(stream: &mut UploadStream) -> Result<Option<Self>, NodeError> {
        let header: Option<(Duration, usize)> = run_step(stream.read_message()).await?;
        let Some((remaining_grace_period, length)) = header else { return Ok(None) };
        let max_length = MAX_ENTRY_LIST_BYTES + CHUNK_BYTES;
        if length > max_length {
            return Err(NodeError::other(format!("entry list has {length} bytes, expected at most {max_length}")));
        }
        let mut encoding = Vec::new();
        for _ in 0..length.div_ceil(CHUNK_BYTES) {
            encoding.extend(run_step(stream.read_message::<ByteBuf>()).await?);
        }
        Ok(Some(Self { remaining_grace_period, entries: postcard::from_bytes(&encoding).map_err(NodeError::other)? }))
    }
}

/// Whether all of `entries` concern `file_id`, and `log` agrees that it is retracted.
fn is_retracted_file(log: &Log, file_id: FileId, entries: &[VerifiedEntry]) -> bool {
    entries.iter().all(|entry| entry.file_id() == Some(file_id)) && log.get_file_state(file_id) == FileState::Retracted
}
