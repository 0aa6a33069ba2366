//! Checks whether exported media is complete, and writes ASC MHL manifests.

mod export;
mod mhl;

pub use export::{ExportState, FrameSequence, find_latest_sequence, has_temporary_name, inspect_export};
pub use mhl::{
    HISTORY_DIRECTORY_NAME, MAX_HISTORY_BYTES, compute_media_fingerprint, requires_any_path, split_history_path,
    verify_selected_files, write_mhl_manifest,
};
