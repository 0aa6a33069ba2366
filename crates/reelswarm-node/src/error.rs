//! The error that the daemon reports to its clients.

use std::io;

use reelswarm_log::{AuthorError, ResolveError, VersionError};
use reelswarm_proto::replica::{ErrorClass, ReplicaError};
use reelswarm_store::{DatabaseError, StoreError, is_out_of_space};
use serde::{Deserialize, Serialize};

/// The class of a failure. Each class has one exit code of the command line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    Other,
    Usage,
    Timeout,
    OutputExists,
    NotPermitted,
    /// The file is unknown, ambiguous, retracted or conflicted.
    UnknownFile,
    NoSpace,
    DaemonNotRunning,
}

impl ErrorKind {
    pub fn exit_code(self) -> u8 {
        match self {
            Self::Other => 1,
            Self::Usage => 2,
            Self::Timeout => 3,
            Self::OutputExists => 4,
            Self::NotPermitted => 5,
            Self::UnknownFile => 6,
            Self::NoSpace => 7,
            Self::DaemonNotRunning => 8,
        }
    }
}

/// `message` names the cause and, if there is one, the corrective action.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct NodeError {
    pub kind: ErrorKind,
    pub message: String,
    /// Known only inside the daemon.
    #[serde(skip)]
    is_transient: bool,
    #[serde(skip)]
    is_refusal: bool,
}

impl NodeError {
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        let is_transient = matches!(kind, ErrorKind::NoSpace | ErrorKind::Timeout | ErrorKind::DaemonNotRunning);
        Self { kind, message: message.into(), is_transient, is_refusal: false }
    }

    /// Whether the cause is a state of this machine that can end, so that the same operation may succeed later.
    pub(crate) fn is_transient(&self) -> bool {
        self.is_transient
    }

    pub(crate) fn into_transient(self) -> Self {
        Self { is_transient: true, ..self }
    }

    pub fn other(message: impl std::fmt::Display) -> Self {
        Self::new(ErrorKind::Other, message.to_string())
    }

    /// An [`ErrorKind::Other`] that the request has caused, and not a fault of the daemon.
    pub(crate) fn refusal(message: impl std::fmt::Display) -> Self {
        Self::other(message).into_refusal()
    }

    pub(crate) fn into_refusal(self) -> Self {
        Self { is_refusal: true, ..self }
    }

    pub(crate) fn is_refusal(&self) -> bool {
        self.is_refusal
    }

    pub(crate) fn daemon_stopping() -> Self {
        Self::new(ErrorKind::DaemonNotRunning, "the daemon is stopping")
    }

    /// Reports "`context`: `error`".
    pub fn from_io(context: impl std::fmt::Display, error: io::Error) -> Self {
        let kind = if is_out_of_space(&error) { ErrorKind::NoSpace } else { ErrorKind::Other };
        Self {
            kind,
            message: format!("{context}: {error}"),
            is_transient: is_transient_io_error(&error),
            is_refusal: is_path_error(&error),
        }
    }
}

fn is_path_error(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidFilename, NotADirectory, NotFound, PermissionDenied};
    matches!(error.kind(), InvalidFilename | NotADirectory | NotFound | PermissionDenied)
}

/// A volume that rejects a name, a size or an operation rejects it every time.
fn is_transient_io_error(error: &io::Error) -> bool {
    use io::ErrorKind::{FileTooLarge, InvalidFilename, InvalidInput, Unsupported};
    !matches!(error.kind(), FileTooLarge | InvalidFilename | InvalidInput | Unsupported)
}

impl From<ErrorClass> for ErrorKind {
    fn from(class: ErrorClass) -> Self {
        match class {
            ErrorClass::Other => Self::Other,
            ErrorClass::Usage => Self::Usage,
            ErrorClass::NotPermitted => Self::NotPermitted,
            ErrorClass::UnknownFile => Self::UnknownFile,
            ErrorClass::NoSpace => Self::NoSpace,
        }
    }
}

impl From<ReplicaError> for NodeError {
    fn from(error: ReplicaError) -> Self {
        match error.classify() {
            // These describe the state of the replica, and not the request.
            ErrorClass::Other => Self::other(error).into_transient(),
            class => Self::new(class.into(), error.to_string()),
        }
    }
}

impl From<AuthorError> for NodeError {
    fn from(error: AuthorError) -> Self {
        ReplicaError::from(error).into()
    }
}

impl From<ResolveError> for NodeError {
    fn from(error: ResolveError) -> Self {
        match error {
            ResolveError::UnreadableName { .. } => Self::new(ErrorKind::NotPermitted, error.to_string()),
            _ => Self::new(ErrorKind::UnknownFile, error.to_string()),
        }
    }
}

impl From<VersionError> for NodeError {
    fn from(error: VersionError) -> Self {
        Self::new(ErrorKind::UnknownFile, error.to_string())
    }
}

impl From<StoreError> for NodeError {
    fn from(error: StoreError) -> Self {
        let kind = match error {
            StoreError::OutputExists { .. } => ErrorKind::OutputExists,
            _ if error.is_out_of_space() => ErrorKind::NoSpace,
            _ => ErrorKind::Other,
        };
        let is_transient = match &error {
            StoreError::Io { cause, .. } => is_transient_io_error(cause),
            StoreError::StoreUnavailable { .. }
            | StoreError::VolumeUnmounted { .. }
            | StoreError::StagingLost { .. }
            | StoreError::ReadBackMismatch { .. }
            | StoreError::EarlierSyncFailed { .. } => true,
            _ => error.is_out_of_space() || error.is_damage(),
        };
        let is_refusal = match &error {
            StoreError::Io { cause, .. } => is_path_error(cause),
            StoreError::OutputNamesDirectory { .. }
            | StoreError::NameRefused { .. }
            | StoreError::UnsupportedSource { .. } => true,
            _ => false,
        };
        Self { kind, message: error.to_string(), is_transient, is_refusal }
    }
}

impl From<DatabaseError> for NodeError {
    fn from(error: DatabaseError) -> Self {
        let kind = if matches!(error, DatabaseError::NoSpace { .. }) { ErrorKind::NoSpace } else { ErrorKind::Other };
        Self::new(kind, error.to_string()).into_transient()
    }
}
