//! Recovery: a device that has the key of a retracted file reads it from the devices that keep it for its grace period.
//!
//! The log has dropped the entries of such a file and lists only some of its holders, so the `search` asks every device.
//! The `server` answers with the entries that it has kept, and later with the pieces. Each connection carries one
//! [`Request`], outside any link. Release 3583b36 closes it without an answer.
//!
//! Invariant: the swarm never serves a retracted file, and a recovering device stores none of its pieces.
//! `replication` keeps its pins on two machines.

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
mod witnesses;

use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{FileRef, FileState, Log, VerifiedEntry};
use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};

pub(crate) use self::arrival_times::{Receipts, add_witnessed_receipts, read_receipts};
pub(crate) use self::pin_search::{list_recoverable_pins, resolve_references};
pub(crate) use self::pinned_files::{identify_pins, remove_expired_files};
pub(crate) use self::recent_retractions::RetractionCache;
pub(crate) use self::replication::run_retained_pin_replication;
pub(crate) use self::search::{Recovery, RecoverySearch};
pub(crate) use self::server::run_recovery_server;
pub use self::views::RecoverableFile;
pub(crate) use self::witnesses::{WitnessQuery, answer_witness_query};
use crate::control::Control;
use crate::data_directory::EntryList;
use crate::error::NodeError;
use crate::rpc::run_step;
use crate::transport::{Transport, UploadStream};

/// Fits into one message of an [`UploadStream`].
const CHUNK_BYTES: usize = 8000;
/// The entries of one file that a holder sends: at least 15 of the largest size, and all of an ordinary size.
const MAX_ENTRY_LIST_BYTES: usize = 4_000_000;
/// The encoded length of an entry.
const ENTRY_PREFIX_BYTES: usize = 3;

#[derive(Serialize, Deserialize)]
enum Request {
    /// Asks for the copies that match a selector, or else for all pinned ones. The reply is a [`HeldFile`] for each, and
    /// then `None`.
    Find(Option<String>),
    /// The reply is the pieces from `first_index` on.
    Read { file_id: FileId, first_index: u32 },
    /// A [`HeldFile`] follows, which `holders` are to pin. The receiver replies with the index of its first missing piece,
    /// receives the rest, and confirms its pin with an empty message.
    Pin { holders: Vec<DeviceId>, should_reread: bool },
    /// The sender has lost its pinned copy. An empty message confirms that two machines have pins without it.
    ReportLoss(FileRef),
}

struct HeldFile {
    remaining_grace_period: Duration,
    entries: EntryList,
}

impl HeldFile {
    /// Returns `None` unless this device's copy of `file_id` is in its grace period.
    fn load(control: &Control, file_id: FileId) -> Option<Self> {
        control.read_replica(|replica| {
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

async fn send_request(transport: &Transport, holder: DeviceId, request: Request) -> Result<UploadStream, NodeError> {
    let mut stream = run_step(transport.open_upload(holder)).await?;
    run_step(stream.write_message(request)).await?;
    Ok(stream)
}

/// Returns a stream on which `holder` sends the pieces of the retracted `file_id`, from `first_index` on.
pub(crate) async fn request_pieces(
    transport: &Transport,
    holder: DeviceId,
    file_id: FileId,
    first_index: u32,
) -> Result<UploadStream, NodeError> {
    send_request(transport, holder, Request::Read { file_id, first_index }).await
}
