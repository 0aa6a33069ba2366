//! Entry database, piece store, source reading and output staging.

mod attributes;
mod buffer;
mod bulk_writer;
mod continuation;
mod database;
mod digests;
mod error;
mod file_io;
mod fingerprint;
mod frame;
mod listing;
mod name_rules;
mod output;
mod parallel;
mod piece_copy;
mod pieces;
mod plaintext;
mod private_files;
mod ranges;
mod read_back;
mod recipes;
mod scan;
mod selection;
mod source;
mod system_names;
#[cfg(any(test, feature = "test-support"))]
pub mod test_support;
mod warnings;

pub use attributes::{FileMetadata, set_modified_time, shorten_file_record};
pub use buffer::PooledBuffer;
pub use continuation::{PlaintextReader, is_continuation};
pub use database::{DatabaseBatch, DatabaseError, EntryDatabase, LocalRecord};
pub use error::{IoContext, Result, StoreError, allow_missing, is_out_of_space};
pub use file_io::{
    create_file, delete_file, open_for_reading, read_volume_size, replace_file, sync_directory, sync_parent_directory,
};
pub use fingerprint::{
    FileIdentities, Fingerprint, compute_content_digest, compute_fingerprint, compute_partial_fingerprint,
    compute_whole_fingerprint,
};
pub use listing::{Entry, EntryKind, MAX_DIRECTORY_ENTRY_COUNT};
pub use piece_copy::PieceCopy;
pub use pieces::{CopySummary, CopyVerification, OutputAllocation, PieceStore, StoredCopy, VerifiedCopy, VolumeUsage};
pub use plaintext::{OutputCondition, OutputRequest, OutputStore, OutputSummary, PlaintextCopy, Staging, StreamReader};
pub use private_files::check_not_private;
pub use read_back::{ProgressCheck, ProgressTable, ReadBackProgress};
pub use recipes::RecipeTable;
pub use scan::{LinkPolicy, scan_tree, scan_whole_tree};
pub use selection::{ExpectedDigests, Selection, SelectionWriter, ShareListing};
pub use source::{Source, SourceReference};
pub use system_names::{is_system_path, is_table_name};
