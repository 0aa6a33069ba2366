//! The routes that exist for the web page.

use std::collections::BinaryHeap;
use std::path::PathBuf;
use std::{env, fs, io};

use crate::api::Services;
use crate::api::messages::{DirectoryEntry, DirectoryListing, ListDirectory, OpenWebPage, WebPageAddress};
use crate::blocking::run_blocking;
use crate::error::{ErrorKind, NodeError};
use crate::local_path::LocalPath;

/// Bounds the reply for a frame sequence. The page accepts a typed path for an entry that is not listed.
const MAX_DIRECTORY_ENTRY_COUNT: usize = 2_000;

pub async fn open_web_page(services: &Services, _: OpenWebPage) -> Result<WebPageAddress, NodeError> {
    services.web_page.open_port(&services.catalog).await
}

/// A browser's own file dialog does not reveal paths, so the page has a picker that lists directories through the API.
pub async fn list_directory(_: &Services, request: ListDirectory) -> Result<DirectoryListing, NodeError> {
    let path = request.path.map(|path| path.to_path_buf()).or_else(env::home_dir).unwrap_or_else(|| PathBuf::from("/"));
    run_blocking(move || {
        let describe_error = |error| NodeError::new(ErrorKind::Usage, format!("cannot list {path:?}: {error}"));
        LocalPath::resolve(&path).and_then(read_listing).map_err(describe_error)
    })
    .await
}

/// Omits names that start with a dot or are not UTF-8, and entries that are neither regular files nor directories.
fn read_listing(path: LocalPath) -> io::Result<DirectoryListing> {
    let (mut first_entries, mut entry_count) = (BinaryHeap::new(), 0);
    for entry in fs::read_dir(&*path)? {
        let entry = entry?;
        if let Ok(name) = entry.file_name().into_string()
            && !name.starts_with('.')
            && let Ok(metadata) = fs::metadata(entry.path())
            && (metadata.is_file() || metadata.is_dir())
        {
            entry_count += 1;
            first_entries.push((metadata.is_file(), name.to_lowercase(), name, metadata.len()));
            if first_entries.len() > MAX_DIRECTORY_ENTRY_COUNT {
                first_entries.pop();
            }
        }
    }
    let entries = first_entries.into_sorted_vec().into_iter().map(|(is_file, _, name, size_bytes)| DirectoryEntry {
        name,
        is_directory: !is_file,
        size_bytes: is_file.then_some(size_bytes),
    });
    Ok(DirectoryListing { path, entries: entries.collect(), entry_count })
}
