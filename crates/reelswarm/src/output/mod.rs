//! Results on stdout, as JSON or as text, and diagnostics on stderr.

pub mod csv;
pub mod progress;
pub mod table;
pub mod text;

use std::io::{self, Write};

use reelswarm_node::NodeError;
use serde::Serialize;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Format {
    Json,
    Text,
}

/// The error of a command, with any fields that the JSON document still carries.
#[derive(Serialize)]
pub struct Failure {
    #[serde(flatten)]
    partial_result: Option<serde_json::Value>,
    pub error: NodeError,
}

impl Failure {
    pub fn with_partial_result(error: NodeError, partial_result: &impl Serialize) -> Self {
        Self { partial_result: serde_json::to_value(partial_result).ok(), error }
    }
}

impl From<NodeError> for Failure {
    fn from(error: NodeError) -> Self {
        Self { partial_result: None, error }
    }
}

impl Format {
    /// `render_text` must escape the text of users; tables do so themselves.
    pub fn print_result<T: Serialize>(self, result: &T, render_text: impl FnOnce(&T) -> String) -> Result<(), Failure> {
        match self {
            Self::Json => print_json(result),
            Self::Text => print_line(render_text(result)),
        }
    }

    /// Returns `error`. `result` is printed as text now, or later as a part of the failure's JSON document.
    pub fn fail_with_result<T: Serialize>(
        self,
        error: NodeError,
        result: &T,
        render_text: impl FnOnce(&T) -> String,
    ) -> Result<(), Failure> {
        if self == Self::Text {
            print_line(render_text(result))?;
        }
        Err(Failure::with_partial_result(error, result))
    }

    pub fn print_failure(self, failure: &Failure) {
        if self == Self::Json {
            drop(print_json(failure));
        }
        print_diagnostic(&format!("error: {}", failure.error.message));
    }
}

pub fn print_json(document: &impl Serialize) -> Result<(), Failure> {
    print_encoded_json(&serde_json::to_vec(document).map_err(NodeError::other)?)
}

/// `json` must be compact.
pub fn print_encoded_json(json: &[u8]) -> Result<(), Failure> {
    print_line(text::escape_json(str::from_utf8(json).map_err(NodeError::other)?).into_owned())
}

/// Indents continuation lines, so that a name in `message` cannot imitate another diagnostic.
pub fn print_diagnostic(message: &str) {
    let lines: Vec<_> = message.lines().map(text::escape_text).collect();
    drop(io::stderr().write_all((lines.join("\n  ") + "\n").as_bytes()));
}

pub fn print_warnings(messages: &[String]) {
    messages.iter().for_each(|message| print_diagnostic(&format!("warning: {message}")));
}

fn print_line(text: String) -> Result<(), Failure> {
    match io::stdout().write_all((text + "\n").as_bytes()) {
        // A reader such as `head` closes the pipe once it has enough.
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => {
            Err(NodeError::other(format!("cannot write to stdout: {error}")).into())
        }
        _ => Ok(()),
    }
}
