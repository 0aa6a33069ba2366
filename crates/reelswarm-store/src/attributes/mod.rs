//! The metadata that a share keeps beside its content. `docs/formats/pieces.md` specifies both encodings.
//!
//! Invariant: another device's attributes are applied only through [`extended::apply_attribute`], which refuses every
//! name that affects access or execution. Of a mode, only the execute bits are set.

mod extended;
mod file_record;
mod status;
mod table;
#[cfg(test)]
mod tests;

pub(crate) use extended::AttributeSnapshot;
pub(crate) use file_record::FileRecord;
pub use file_record::{FileMetadata, shorten_file_record};
pub use status::set_modified_time;
pub(crate) use status::{build_timestamps, report_losses};
pub(crate) use table::{TABLE_NAME, TableEncoder, apply_table};
