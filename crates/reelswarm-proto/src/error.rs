//! Errors of a replica's commands, queries and startup.

use bytesize::ByteSize;
use reelswarm_crypto::{FileId, MAX_FILE_BYTES};
use reelswarm_log::{AuthorError, FileState, MAX_COPY_COUNT, MIN_COPY_COUNT};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplicaError {
    #[error(transparent)]
    Author(#[from] AuthorError),
    #[error("copy count is {0}, but the minimum is {MIN_COPY_COUNT} and the maximum {MAX_COPY_COUNT}")]
    InvalidCopyCount(u8),
    #[error("file size is {}, expected at most {}", format_size(*size_bytes), format_size(MAX_FILE_BYTES))]
    FileTooLarge { size_bytes: u64 },
    #[error("file {file_id} is {state}")]
    FileNotLive { file_id: FileId, state: FileState },
    #[error("this device has no key for file {0}; ask its sharer to run `reelswarm reshare`")]
    NoFileKey(FileId),
    #[error(
        "this device has no key for file {file_id}, because this member is not in its project {project:?}; an admin \
         decides that with `reelswarm project add`"
    )]
    OutsideProject { file_id: FileId, project: String },
    #[error(
        "the project has gained a member, so the remaining files were not reshared; run `reelswarm requests` again"
    )]
    UnreviewedMember,
    #[error(
        "a copy of {} exceeds the quota of {} by {}, even without \
         the cached copies; raise the quota or unseed pinned files",
        format_size(*size_bytes),
        format_size(*quota_bytes),
        format_size(*missing_bytes)
    )]
    QuotaExceeded { size_bytes: u64, missing_bytes: u64, quota_bytes: u64 },
    #[error(
        "not enough space on the store's volume: {} needed, {} available after \
         evicting the cache and leaving {} free; free some space, or run `reelswarm drain` to move \
         the pinned copies to other devices",
        format_size(*needed_bytes),
        format_size(*available_bytes),
        format_size(*margin_bytes)
    )]
    VolumeFull { needed_bytes: u64, available_bytes: u64, margin_bytes: u64 },
    #[error(
        "not enough space on the store's volume: {} needed, and the file system has not freed the \
         {} of copies that were already deleted; delete a snapshot of the volume, or free other space",
        format_size(*needed_bytes),
        format_size(*pending_bytes)
    )]
    SpaceNotFreed { needed_bytes: u64, pending_bytes: u64 },
    /// The driver repeats the reservation after the next measurement of the volume.
    #[error("the file system has yet to free the space of evicted copies; try again")]
    EvictionPending,
    #[error(
        "not enough space on the output's volume: {} needed, {} available; \
         free some space and retry",
        format_size(*needed_bytes),
        format_size(*available_bytes)
    )]
    OutputVolumeFull { needed_bytes: u64, available_bytes: u64 },
    #[error("the entry database cannot be written: {reason}")]
    WriteFailed { reason: String, is_out_of_space: bool },
    #[error("{0} commands are waiting for the disk; try again later")]
    TooManyCommands(usize),
    #[error("a local record cannot be decoded ({0}); a later version of reelswarm may have written it")]
    InvalidRecord(postcard::Error),
}

fn format_size(size_bytes: u64) -> impl std::fmt::Display {
    ByteSize(size_bytes).display().si()
}

/// The categories that the command line maps to exit codes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorClass {
    Other,
    Usage,
    NotPermitted,
    UnknownFile,
    NoSpace,
}

impl ReplicaError {
    pub fn classify(&self) -> ErrorClass {
        match self {
            Self::Author(error) if error.is_permission_error() => ErrorClass::NotPermitted,
            Self::NoFileKey(_) | Self::OutsideProject { .. } => ErrorClass::NotPermitted,
            Self::Author(
                AuthorError::Invalid(_)
                | AuthorError::AudienceRequired
                | AuthorError::GroupAdoptionNotRequested(_)
                | AuthorError::OtherAudience(_)
                | AuthorError::DescriptionTooLong { .. },
            )
            | Self::InvalidCopyCount(_) => ErrorClass::Usage,
            Self::Author(AuthorError::UnexpectedFileState { .. } | AuthorError::UnconfirmedFile(_))
            | Self::FileNotLive { .. } => ErrorClass::UnknownFile,
            Self::QuotaExceeded { .. }
            | Self::VolumeFull { .. }
            | Self::SpaceNotFreed { .. }
            | Self::OutputVolumeFull { .. }
            | Self::WriteFailed { is_out_of_space: true, .. } => ErrorClass::NoSpace,
            _ => ErrorClass::Other,
        }
    }
}
