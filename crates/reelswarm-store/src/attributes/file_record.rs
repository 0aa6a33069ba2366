//! The mtime, executable mode and extended attributes of a single file. Its `Share` entry carries them.

use std::fs::{File, Metadata, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::time::SystemTime;

use reelswarm_crypto::CryptoError;
use reelswarm_log::MAX_FILE_RECORD_BYTES;
use serde::{Deserialize, Serialize};

use super::extended::{Attribute, AttributeSnapshot, apply_attribute, describe_attribute};
use super::status::{build_timestamps, report_losses, set_modified_time};
use crate::warnings::Warnings;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileRecord {
    pub(super) modified_seconds: i64,
    pub(super) modified_nanoseconds: u32,
    pub(super) is_executable: bool,
    /// Whether the source has attributes that exceed the size of a record.
    pub(super) is_truncated: bool,
    pub(super) attributes: Vec<Attribute>,
}

impl FileRecord {
    /// Leaves out the largest attributes if the encoding would exceed [`MAX_FILE_RECORD_BYTES`].
    pub(crate) fn new(path: &Path, metadata: &Metadata, snapshot: AttributeSnapshot, warnings: &mut Warnings) -> Self {
        let mut record = Self {
            modified_seconds: metadata.mtime(),
            modified_nanoseconds: metadata.mtime_nsec() as u32,
            is_executable: metadata.mode() & 0o100 != 0,
            is_truncated: false,
            attributes: Vec::new(),
        };
        let mut attributes = snapshot.shared;
        attributes.sort_by_key(|attribute| attribute.name.len() + attribute.value.len());
        for attribute in attributes {
            record.attributes.push(attribute);
            if record.encode().len() > MAX_FILE_RECORD_BYTES
                && let Some(Attribute { name, value }) = record.attributes.pop()
            {
                record.is_truncated = true;
                warnings.add_message(format!(
                    "{} is not shared: it has {} bytes, and a single file keeps {MAX_FILE_RECORD_BYTES} bytes of \
                     attributes; share a directory that contains the file",
                    describe_attribute(&name, path),
                    value.len()
                ));
            }
        }
        record
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("encoding into a Vec cannot fail")
    }

    /// Ignores the bytes after the record, which are padding or fields of a later release.
    pub fn decode(encoded: &[u8]) -> Option<Self> {
        let record: Self = postcard::from_bytes(encoded).ok()?;
        (encoded.len() <= MAX_FILE_RECORD_BYTES && record.modified_nanoseconds < 1_000_000_000).then_some(record)
    }

    pub(super) fn apply(&self, file: &File, path: &Path, warnings: &mut Warnings) {
        if self.is_truncated {
            warnings.add_message(format!(
                "{path:?} lacks a resource fork or an attribute that is too large for the share of a single file; \
                 ask for a directory that contains it"
            ));
        }
        self.attributes.iter().for_each(|attribute| apply_attribute(file, path, attribute, warnings));
        if self.is_executable
            && let Ok(mode) = file.metadata().map(|metadata| metadata.mode() & 0o777)
        {
            let _ = file.set_permissions(Permissions::from_mode(mode | (mode & 0o444) >> 2));
        }
        let _ = rustix::fs::futimens(file, &build_timestamps(self.modified_seconds, self.modified_nanoseconds));
        if let Ok(actual) = rustix::fs::fstat(file) {
            report_losses(&actual, self.modified_seconds, self.is_executable, path, warnings);
        }
    }
}

/// Leaves the largest attributes out of the `encoded` record until it has at most `max_bytes`. Returns a warning for each.
pub fn shorten_file_record(encoded: &mut Vec<u8>, max_bytes: usize) -> Vec<String> {
    let Some(mut record) = FileRecord::decode(encoded).filter(|_| encoded.len() > max_bytes) else { return Vec::new() };
    let mut warnings = Vec::new();
    while encoded.len() > max_bytes
        && let Some(Attribute { name, value }) = record.attributes.pop()
    {
        record.is_truncated = true;
        *encoded = record.encode();
        warnings.push(format!(
            "attribute {:?} is not shared: it has {} bytes, and this share of a single file keeps {max_bytes} bytes of \
             attributes; share a directory that contains the file",
            String::from_utf8_lossy(&name),
            value.len()
        ));
    }
    warnings
}

/// What the output of a single file gets before it appears.
#[derive(Default)]
pub struct FileMetadata {
    /// The encoded record, unless the share has none.
    pub record: Option<Result<Vec<u8>, CryptoError>>,
    /// Replaces the mtime of the record.
    pub modified_time: Option<SystemTime>,
}

impl FileMetadata {
    /// Must follow the last write to `file`. `path` names it in a warning.
    pub(crate) fn apply(&self, file: &File, path: &Path, warnings: &mut Warnings) {
        match self.record.as_ref().map(|record| record.as_deref().ok().and_then(FileRecord::decode)) {
            Some(Some(record)) => record.apply(file, path, warnings),
            Some(None) => {
                warnings.add_message(format!("the shared time, mode and attributes of {path:?} are malformed"))
            }
            None => {}
        }
        // A volume that refuses the time still gets the content. The job then tries again and logs it.
        let _ = self.modified_time.map(|time| set_modified_time(file, time));
    }
}
