//! The errors of the piece store, sources and outputs.
//!
//! Paths are formatted with `{:?}`, which escapes control characters: a peer chooses the names in a directory share.

use std::io;
use std::path::{Path, PathBuf};

use reelswarm_crypto::{CryptoError, Digest, FileId};

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("output path {path:?} already exists; choose another path or move the existing file")]
    OutputExists { path: PathBuf },
    #[error("output path {path:?} ends with a slash, but the share is a file; add the file's name to the path")]
    OutputNamesDirectory { path: PathBuf },
    #[error("cannot {operation} {path:?}: the volume is full or over its quota; free some space and retry")]
    VolumeFull { operation: &'static str, path: PathBuf },
    #[error(
        "the directory needs {needed_bytes} bytes in blocks of {block_bytes} bytes, but the volume of {path:?} has \
         {available_bytes}; free some space and retry"
    )]
    TooFewBlocks { path: PathBuf, needed_bytes: u64, block_bytes: u64, available_bytes: u64 },
    #[error("the volume of {path:?} is not mounted; connect it")]
    VolumeUnmounted { path: PathBuf },
    #[error("the staged output {path:?} was changed or deleted during its fetch; fetch it again")]
    StagingLost { path: PathBuf },
    #[error("the volume of {path:?} does not return the bytes that were written to it; check it and fetch again")]
    ReadBackMismatch { path: PathBuf },
    #[error("the content has digest {actual}, but its sharer signed {expected}; ask for it to be shared again")]
    DigestMismatch { expected: Digest, actual: Digest },
    #[error("{path:?} differs from the digest that its sharer signed; ask for it to be shared again")]
    ItemDigestMismatch { path: PathBuf },
    #[error("output {path:?} is incomplete: {written_bytes} of {size_bytes} bytes were written")]
    IncompleteOutput { path: PathBuf, written_bytes: u64, size_bytes: u64 },
    #[error("an earlier fsync of {path:?} failed, so its content is unreliable; check the disk and retry")]
    EarlierSyncFailed { path: PathBuf },
    #[error(
        "{first:?} and {second:?} are the same name on the destination volume; \
         fetch to a volume that distinguishes case and Unicode normalization"
    )]
    NameCollision { first: PathBuf, second: PathBuf },
    #[error("the destination volume refuses the name {path:?}: {rule}; use another name or volume")]
    NameRefused { path: PathBuf, rule: String },
    #[error(
        "the share has the symbolic link {path:?}, but the destination volume has no symbolic links; use another volume"
    )]
    LinksUnsupported { path: PathBuf },
    #[error("invalid directory listing: {reason}")]
    InvalidListing { reason: String },
    #[error("range of {length} bytes at offset {offset} exceeds the size of {size_bytes} bytes")]
    OutOfRange { offset: u64, length: usize, size_bytes: u64 },

    #[error("source {path:?} changed while it was being sealed; share it again when nothing is writing to it")]
    SourceChanged { path: PathBuf },
    #[error(
        "the volume of {path:?} was disconnected or lost power before the source was synced; check it and share it again"
    )]
    SourceNotSynced { path: PathBuf },
    #[error("cannot share {path:?}: {reason}")]
    UnsupportedSource { path: PathBuf, reason: String },

    #[error("piece store {path:?} is unavailable; reconnect its volume")]
    StoreUnavailable { path: PathBuf },
    #[error(
        "piece store {path:?} belongs to another device; give each device its own store_directory, \
         or delete {owner_path:?} if that device no longer uses it"
    )]
    StoreOfOtherDevice { path: PathBuf, owner_path: PathBuf },
    #[error("the stored copy {path:?} denies access; give the store's files to the daemon's user with chown")]
    CopyAccessDenied { path: PathBuf },
    #[error("{path:?} has format version {version}, which this release cannot read; upgrade reelswarm")]
    UnsupportedVersion { path: PathBuf, version: u32 },
    #[error("stored piece {piece_index} of file {file_id:.12} is corrupt or was deleted")]
    CorruptPiece { file_id: FileId, piece_index: u32 },
    #[error("piece {piece_index} of file {file_id:.12} is not stored")]
    MissingPiece { file_id: FileId, piece_index: u32 },
    /// The handle is permanently invalid. `PieceStore::create_copy` returns a new one with whatever is still durable.
    #[error("the stored copy of file {file_id:.12} was deleted, truncated or lost to a disk error")]
    CopyLost { file_id: FileId },
    #[error("data for file {file_id:.12} does not match its stored copy: {reason}")]
    CopyMismatch { file_id: FileId, reason: String },
    #[error("the stored piece hashes have manifest root {actual}, expected {expected}")]
    ManifestMismatch { expected: Digest, actual: Digest },

    #[error("cannot write an ASC MHL manifest for {path:?}: {reason}")]
    MhlFailed { path: PathBuf, reason: String },
    #[error(transparent)]
    Crypto(#[from] CryptoError),
    #[error("cannot {operation} {path:?}: {cause}")]
    Io { operation: &'static str, path: PathBuf, cause: io::Error },
}

impl StoreError {
    pub fn is_out_of_space(&self) -> bool {
        matches!(self, Self::VolumeFull { .. } | Self::TooFewBlocks { .. })
    }

    /// Whether a stored copy lost data and needs repair.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::CorruptPiece { .. } | Self::CopyLost { .. } | Self::MissingPiece { .. })
    }
}

pub type Result<T, E = StoreError> = std::result::Result<T, E>;

pub trait IoContext<T> {
    /// Converts an I/O error. `operation` completes the phrase "cannot ... `path`".
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T>;
}

impl<T, E: Into<io::Error>> IoContext<T> for Result<T, E> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T> {
        self.map_err(|error| {
            let (cause, path) = (error.into(), path.to_owned());
            if is_out_of_space(&cause) {
                StoreError::VolumeFull { operation, path }
            } else {
                StoreError::Io { operation, path, cause }
            }
        })
    }
}

/// Maps the errors of a path that does not exist to `None`.
pub fn allow_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) fn check_range(offset: u64, length: usize, size_bytes: u64) -> Result<()> {
    if offset.checked_add(length as u64).is_none_or(|end| end > size_bytes) {
        return Err(StoreError::OutOfRange { offset, length, size_bytes });
    }
    Ok(())
}

pub fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
