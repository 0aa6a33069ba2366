//! Checks whether exported media is complete, and writes ASC MHL manifests.

mod export;
mod mhl;

pub use export::{ExportState, FrameSequence, find_latest_sequence, has_temporary_name, inspect_export};
pub use mhl::{compute_media_fingerprint, write_mhl_manifest};
