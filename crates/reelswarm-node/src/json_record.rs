//! The versioned JSON encoding of jobs, rules, rule states and audit records.
//!
//! A record is one line. Its line break comes first, so that a torn append cannot corrupt the next record.

use std::path::Path;

use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use crate::error::NodeError;

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    format_version: u32,
    value: T,
}

pub(crate) fn encode_json_record(value: &impl Serialize) -> Vec<u8> {
    let mut line = vec![b'\n'];
    serde_json::to_writer(&mut line, &Envelope { format_version: FORMAT_VERSION, value })
        .expect("no record type has a map whose keys are not strings");
    line
}

/// Decodes `content`, which was read from `path`. Skips damaged lines, but refuses a line of another version.
pub(crate) fn decode_json_records<T: DeserializeOwned>(content: &[u8], path: &Path) -> Result<Vec<T>, NodeError> {
    let mut values = Vec::new();
    for line in content.split(|byte| *byte == b'\n') {
        if let Ok(Envelope { format_version: FORMAT_VERSION, value }) = serde_json::from_slice(line) {
            values.push(value);
        } else if let Ok(Envelope { format_version, value: IgnoredAny }) = serde_json::from_slice(line)
            && format_version != FORMAT_VERSION
        {
            return Err(NodeError::other(format!(
                "{path:?} has format version {format_version}, expected {FORMAT_VERSION}; upgrade reelswarm"
            )));
        }
    }
    Ok(values)
}

/// Reads a file of one record. Returns `None` if it is damaged, so that it cannot keep the daemon from starting.
pub(crate) fn load_json_record<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, NodeError> {
    let content = std::fs::read(path);
    let value = decode_json_records(content.as_deref().unwrap_or_default(), path)?.pop();
    if value.is_none() {
        tracing::warn!(?path, read_error = ?content.err(), "skipping a damaged record");
    }
    Ok(value)
}
