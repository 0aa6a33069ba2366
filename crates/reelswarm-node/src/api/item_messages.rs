//! Requests and replies of the routes that read a share without fetching it.

use serde::{Deserialize, Serialize};

use super::messages::{FileId, Seconds};

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListContents {
    pub file: String,
    pub timeout_seconds: Option<Seconds>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Contents {
    pub file_id: FileId,
    /// In the byte order of their paths.
    pub entries: Vec<Item>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Item {
    /// Relative to the shared directory. U+FFFD replaces bytes that are not UTF-8.
    pub path: String,
    pub kind: ItemKind,
    /// 0 unless the item is a file.
    pub size_bytes: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ItemKind {
    File,
    Directory,
    Symlink,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlayFile {
    pub file: String,
    /// Selects the latest version of `file`.
    #[serde(default)]
    pub latest: bool,
    /// The relative path of a file in a shared directory.
    pub path: Option<String>,
    /// Refuses an unconfirmed share although `file` is its full ID. For a client that took the ID from a list.
    #[serde(default)]
    pub requires_confirmation: bool,
    pub timeout_seconds: Option<Seconds>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PlaybackAddress {
    pub file_id: FileId,
    pub url: String,
    pub size_bytes: u64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}
