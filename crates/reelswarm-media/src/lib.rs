//! Checks whether exported media is complete, and writes ASC MHL manifests.

mod export;
mod mhl;

pub use export::{
    ExportState, FrameSequence, find_latest_sequence, group_frames, has_temporary_name, has_video_name, inspect_export,
    inspect_frames,
};
pub use mhl::{
    HISTORY_DIRECTORY_NAME, MAX_HISTORY_BYTES, compute_media_fingerprint, requires_any_path, split_history_path,
    verify_selected_files, write_mhl_manifest,
};
