//! The error that the daemon reports to its clients.

use std::io;

use reelswarm_log::AuthorError;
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
}

impl NodeError {
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into() }
    }

    pub fn other(message: impl std::fmt::Display) -> Self {
        Self::new(ErrorKind::Other, message.to_string())
    }

    pub(crate) fn daemon_stopping() -> Self {
        Self::new(ErrorKind::DaemonNotRunning, "the daemon is stopping")
    }

    /// Reports "`context`: `error`".
    pub fn from_io(context: impl std::fmt::Display, error: io::Error) -> Self {
        Self::new(
            if is_out_of_space(&error) { ErrorKind::NoSpace } else { ErrorKind::Other },
            format!("{context}: {error}"),
        )
    }
}

impl From<ReplicaError> for NodeError {
    fn from(error: ReplicaError) -> Self {
        let kind = match error.classify() {
            ErrorClass::Other => ErrorKind::Other,
            ErrorClass::Usage => ErrorKind::Usage,
            ErrorClass::NotPermitted => ErrorKind::NotPermitted,
            ErrorClass::UnknownFile => ErrorKind::UnknownFile,
            ErrorClass::NoSpace => ErrorKind::NoSpace,
        };
        Self::new(kind, error.to_string())
    }
}

impl From<AuthorError> for NodeError {
    fn from(error: AuthorError) -> Self {
        ReplicaError::from(error).into()
    }
}

impl From<StoreError> for NodeError {
    fn from(error: StoreError) -> Self {
        let kind = match error {
            StoreError::OutputExists { .. } => ErrorKind::OutputExists,
            _ if error.is_out_of_space() => ErrorKind::NoSpace,
            _ => ErrorKind::Other,
        };
        Self::new(kind, error.to_string())
    }
}

impl From<DatabaseError> for NodeError {
    fn from(error: DatabaseError) -> Self {
        let kind = if matches!(error, DatabaseError::NoSpace { .. }) { ErrorKind::NoSpace } else { ErrorKind::Other };
        Self::new(kind, error.to_string())
    }
}
