//! Requests of the routes that `reelswarm mount` uses. A mount outlives an upgrade of the daemon, so a later release
//! may only add fields to them.

use serde::{Deserialize, Serialize};

use super::messages::FileId;
pub use crate::catalog::{ReadableChanges, ReadableFile};

/// The reply is one [`ReadableChanges`] on each line, without end. The first has all files.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FollowReadableFiles {}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OpenMountedFile {
    pub file_id: FileId,
    /// The process that opens the file, or on Linux its thread.
    pub process_id: Option<u32>,
}

/// The reply is the plaintext. An error during the reply closes the connection before the last byte.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReadMountedFile {
    pub file_id: FileId,
    /// Of a directory, in its packed stream.
    pub offset: u64,
    pub length: u64,
    /// A sequential read has the rank of a fetch. Any other yields to fetches.
    #[serde(default)]
    pub is_sequential: bool,
}

/// The reply of a route whose body is not one JSON document. Read it with [`Client::open_stream`](super::Client::open_stream).
#[derive(Debug, Serialize, Deserialize)]
pub enum StreamedReply {}
