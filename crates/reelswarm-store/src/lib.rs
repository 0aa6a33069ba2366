//! Entry database, piece store, source reading and output staging.

mod attributes;
mod buffer;
mod bulk_writer;
mod continuation;
mod database;
mod error;
mod export;
mod file_io;
mod fingerprint;
mod frame;
mod listing;
mod mhl;
mod mounts;
mod name_rules;
mod output;
mod piece_copy;
mod pieces;
mod plaintext;
mod platform;
mod scan;
mod source;
mod system_names;
#[cfg(test)]
mod test_support;
mod warnings;

pub use attributes::{FileMetadata, set_modified_time};
pub use buffer::PooledBuffer;
pub use continuation::{PlaintextReader, is_continuation};
pub use database::{DatabaseBatch, DatabaseError, EntryDatabase, LocalRecord};
pub use error::{StoreError, allow_missing, is_out_of_space};
pub use export::{ExportState, FrameSequence, find_latest_sequence, has_temporary_name, inspect_export};
pub use file_io::{create_file, delete_file, replace_file, sync_parent_directory};
pub use fingerprint::{Fingerprint, compute_fingerprint, compute_whole_fingerprint};
pub use mhl::{compute_media_fingerprint, write_mhl_manifest};
pub use mounts::{find_device_root, find_mount_point, read_mount_table};
pub use piece_copy::PieceCopy;
pub use pieces::{CopySummary, OutputAllocation, PieceStore, StoredCopy, VolumeUsage};
pub use plaintext::{OutputCondition, OutputRequest, OutputStore, OutputSummary, PlaintextCopy, Staging, StreamReader};
pub use platform::{limit_unsent_bytes, read_volume_size, set_receive_threshold, sync_file};
pub use scan::LinkPolicy;
pub use source::Source;
pub use system_names::is_system_path;
