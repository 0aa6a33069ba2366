//! The versioned JSON encoding of jobs, rules, rule states and audit records.
//!
//! A record is one line. Its line break comes first, so that a torn append cannot corrupt the next record.

use std::path::{Path, PathBuf};
use std::{fs, io};

use reelswarm_store::allow_missing;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use super::damaged_records::quarantine_record;
use crate::data_directory::DataDirectory;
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

/// Decodes the appended records in `content`, which was read from `path`. Skips only an append that a crash has torn,
/// which was never acknowledged.
pub(crate) fn decode_json_records<T: DeserializeOwned>(
    content: &[u8],
    path: &Path,
    first_line_number: usize,
) -> Result<Vec<T>, NodeError> {
    let mut values = Vec::new();
    for (line, line_number) in content.split(|byte| *byte == b'\n').zip(first_line_number..) {
        // After power loss, the unwritten part of an append reads as zeros, possibly including its line break.
        let line = line.split(|byte| *byte == 0).next().unwrap_or_default();
        match decode_line(line, path)? {
            Ok(value) => values.push(value),
            Err(error) if error.is_eof() => {}
            Err(_) => {
                return Err(NodeError::other(format!("line {line_number} of {path:?} is corrupt; delete that line")));
            }
        }
    }
    Ok(values)
}

/// The outer error is a record of another version, and the inner one any other content.
pub(crate) fn decode_line<T: DeserializeOwned>(line: &[u8], path: &Path) -> Result<serde_json::Result<T>, NodeError> {
    match serde_json::from_slice::<Envelope<T>>(line) {
        Ok(Envelope { format_version: FORMAT_VERSION, value }) => Ok(Ok(value)),
        result => match serde_json::from_slice(line) {
            Ok(Envelope { format_version, value: IgnoredAny }) if format_version != FORMAT_VERSION => {
                Err(NodeError::other(format!(
                    "{path:?} has format version {format_version}, expected {FORMAT_VERSION}; upgrade reelswarm"
                )))
            }
            _ => Ok(result.map(|envelope| envelope.value)),
        },
    }
}

/// Reads a file of one record in `data_directory`. Returns `None` if it is missing, or damaged and now quarantined.
pub(crate) fn load_json_record<T: DeserializeOwned>(
    data_directory: &DataDirectory,
    path: &Path,
) -> Result<Option<T>, NodeError> {
    let Some(content) = allow_missing(fs::read(path)).map_err(describe_read_error(path))? else { return Ok(None) };
    match decode_line(&content, path)? {
        Ok(value) => Ok(Some(value)),
        Err(_) => quarantine_record(data_directory, path).map(|()| None),
    }
}

/// Returns no paths if `directory` does not exist.
pub(crate) fn list_record_paths(directory: &Path) -> Result<Vec<PathBuf>, NodeError> {
    let paths = fs::read_dir(directory).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    Ok(allow_missing(paths).map_err(describe_read_error(directory))?.unwrap_or_default())
}

/// A daemon that once ran as root leaves records that only root can read.
fn describe_read_error(path: &Path) -> impl FnOnce(io::Error) -> NodeError {
    move |error| {
        let is_denied = error.kind() == io::ErrorKind::PermissionDenied;
        let mut error = NodeError::from_io(format!("cannot read {}", path.display()), error);
        if is_denied {
            error.message += "; make this user the owner of everything in the data directory, with `chown -R`";
        }
        error
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn torn_append_is_skipped_and_any_other_damage_is_an_error() {
        let [first, second, third] = ["a", "é\"", "c"].map(|value| encode_json_record(&value));
        let decode =
            |middle: &[u8]| decode_json_records::<String>(&[&first, middle, &third].concat(), Path::new("state"), 1);
        for length in 0..second.len() {
            let zeros = vec![0; length + 1];
            let (prefix, suffix) = (&second[..length], &second[length + 1..]);
            for torn_line in [prefix.to_vec(), [prefix, &zeros].concat(), [&zeros, suffix].concat()] {
                assert_eq!(decode(&torn_line).unwrap(), ["a", "c"], "torn_line={torn_line:?}");
            }
        }
        for damaged_line in [&b"\n{\"format_version\":1,\"value\":7}"[..], b"\n{\"format_version\";"] {
            assert_eq!(decode(damaged_line).unwrap_err().message, "line 3 of \"state\" is corrupt; delete that line");
        }
    }
}
