//! The error that the daemon reports to its clients.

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
}
