//! The extended attributes of the items of a directory.
//!
//! The table is the content of the listed file [`TABLE_NAME`], so a release that does not know it still unpacks the stream.

use std::fs::File;
use std::io;

use super::extended::{Attribute, AttributeSnapshot, apply_attribute, describe_attribute};
use crate::listing::{Entry, EntryKind, Listing};
use crate::warnings::Warnings;

pub(crate) const TABLE_NAME: &str = ".reelswarm-attributes";
/// The sharer and the fetcher hold the table in memory.
const MAX_TABLE_BYTES: usize = 64 << 20;
/// Bounds the system calls of a fetcher.
const MAX_ROW_COUNT: usize = 2_000_000;
const MAGIC: &[u8; 8] = b"RSWMATTR";

impl Entry {
    pub(crate) fn is_attribute_table(&self) -> bool {
        matches!(self.kind, EntryKind::File { size_bytes, .. } if size_bytes <= MAX_TABLE_BYTES as u64)
            && self.path == TABLE_NAME.as_bytes()
    }
}

#[derive(Default)]
pub(crate) struct TableEncoder {
    rows: Vec<u8>,
    row_count: usize,
}

impl TableEncoder {
    pub fn add_entry(&mut self, entry: &Entry, snapshot: AttributeSnapshot, warnings: &mut Warnings) {
        for attribute in snapshot.shared {
            let row = postcard::to_stdvec(&(serde_bytes::Bytes::new(&entry.path), &attribute))
                .expect("encoding into a Vec cannot fail");
            let reason = if matches!(entry.kind, EntryKind::Symlink { .. }) {
                "it belongs to a symbolic link".into()
            } else if MAGIC.len() + self.rows.len() + row.len() > MAX_TABLE_BYTES || self.row_count == MAX_ROW_COUNT {
                format!("a directory keeps {MAX_ROW_COUNT} attributes in {} MiB", MAX_TABLE_BYTES >> 20)
            } else {
                self.rows.extend(row);
                self.row_count += 1;
                continue;
            };
            let description = describe_attribute(&attribute.name, entry.relative_path());
            warnings.add_message(format!("{description} is not shared: {reason}"));
        }
    }

    /// Returns `None` if there are no attributes.
    pub fn finish(self) -> Option<Vec<u8>> {
        (self.row_count > 0).then(|| [MAGIC, &self.rows[..]].concat())
    }
}

/// Applies another device's `table` to the files and directories of `listing`. It never fails a fetch, whose content is
/// verified without it.
pub(crate) fn apply_table(
    table: &[u8],
    listing: &Listing,
    open_entry: impl Fn(&Entry) -> io::Result<File>,
    warnings: &mut Warnings,
) {
    let mut remainder = table.strip_prefix(MAGIC);
    for _ in 0..MAX_ROW_COUNT {
        let Some(rows) = remainder.filter(|rows| !rows.is_empty()) else { break };
        let Ok(((path, attribute), rows)) = postcard::take_from_bytes::<(&[u8], Attribute)>(rows) else { break };
        remainder = Some(rows);
        let entry = listing.find_entry(path).map(|index| &listing.entries()[index]);
        // A device of an earlier release can share a table again after some of its items were deleted.
        let Some(entry) = entry.filter(|entry| !matches!(entry.kind, EntryKind::Symlink { .. }) && !entry.is_table())
        else {
            continue;
        };
        let path = entry.relative_path();
        match open_entry(entry) {
            Ok(file) => apply_attribute(&file, path, &attribute, warnings),
            Err(error) => warnings.add_message(format!("cannot set the attributes of {path:?}: {error}")),
        }
    }
    if remainder != Some(&[]) {
        warnings.add_message("the share's table of extended attributes is malformed; some were not applied".into());
    }
}
