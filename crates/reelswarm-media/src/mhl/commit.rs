//! Writes a checked generation: first its manifest, and then the chain file that lists it.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use reelswarm_store::{IoContext, Result, allow_missing, create_file, sync_directory};

use super::chain_lock::ChainLock;
use super::hashing::HashFormat;
use super::history::ManifestReference;
use super::{CHAIN_FILE_NAME, Generation, HISTORY_DIRECTORY_NAME, MANIFEST_SUFFIX, convert_path, xml};

/// Leaves room for the sequence number and the date in a 255-byte manifest name.
const MAX_ROOT_NAME_BYTES: usize = 200;
const FILE_MODE: u32 = 0o666;
/// The owner of a lock only writes one manifest. If it takes longer, it starts again.
const STALE_LOCK_TIMEOUT: Duration = Duration::from_secs(20);

/// Returns `None` if another writer has changed one of the histories since its check.
pub(super) fn append_manifest(mut generation: Generation) -> Result<Option<ManifestReference>> {
    let mut nested_manifests = Vec::new();
    for (prefix, nested) in std::mem::take(&mut generation.nested) {
        let Some(reference) = append_manifest(nested)? else { return Ok(None) };
        nested_manifests.push(ManifestReference { path: format!("{prefix}{}", reference.path), ..reference });
    }
    let directory = generation.root.join(HISTORY_DIRECTORY_NAME);
    let result = fs::create_dir(&directory);
    if !directory.is_dir() {
        result.add_context("create", &directory)?;
    }
    let mut lock = ChainLock::acquire(&directory, STALE_LOCK_TIMEOUT).add_context("lock", &directory)?;
    if !generation.history.is_current(&directory)? {
        return Ok(None);
    }
    let uncommitted_paths = generation.history.list_uncommitted_manifests(&directory)?;
    if lock.is_broken() {
        return Ok(None);
    }
    // The reference tool finds manifests by name, and would load two generations with one number.
    for path in uncommitted_paths {
        allow_missing(fs::remove_file(&path)).add_context("delete", &path)?;
    }
    match write_generation(generation, &nested_manifests, &directory, &mut lock) {
        Err(_) if lock.is_broken() => Ok(None),
        result => result.map(Some),
    }
}

fn write_generation(
    generation: Generation,
    nested_manifests: &[ManifestReference],
    history_directory: &Path,
    lock: &mut ChainLock,
) -> Result<ManifestReference> {
    let Generation { ref root, mut history, records, directories, .. } = generation;
    let creation_date = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
    let host_name = hostname::get().add_context("get the host name for", root)?;
    let manifest = xml::format_manifest(
        &creation_date,
        &host_name.to_string_lossy(),
        &history.ignore_patterns,
        &records,
        &directories,
        nested_manifests,
    );
    let c4_hash = HashFormat::C4.hash_bytes(manifest.as_bytes());

    let sequence_number = history.get_next_sequence_number();
    let root_name = convert_path(root, root.file_name().unwrap_or_default().as_ref())?;
    let root_name = &root_name[..root_name.floor_char_boundary(MAX_ROOT_NAME_BYTES)];
    let name = format!(
        "{sequence_number:04}_{root_name}_{}{MANIFEST_SUFFIX}",
        creation_date.replace('T', "_").replace(':', "")
    );
    history.generations.insert(sequence_number, ManifestReference { path: name.clone(), c4_hash: c4_hash.clone() });

    let (chain_path, manifest_path) = (history_directory.join(CHAIN_FILE_NAME), history_directory.join(&name));
    let mut write_chain =
        |generations: &_| lock.replace_chain(&xml::format_chain(generations)).add_context("write", &chain_path);
    if history.generations.len() == 1 {
        // After a crash, a manifest without a chain file would make every retry fail.
        write_chain(&BTreeMap::new())?;
    }
    // The manifest is durable first, so the chain never lists a missing file.
    create_file(&manifest_path, manifest.as_bytes(), FILE_MODE).add_context("write", &manifest_path)?;
    if let Err(error) = write_chain(&history.generations) {
        // If only the final sync failed, the chain already lists the manifest.
        if fs::read_to_string(&chain_path).is_ok_and(|chain| !chain.contains(&c4_hash)) {
            drop(fs::remove_file(&manifest_path));
        }
        return Err(error);
    }
    sync_directory(root)?;
    Ok(ManifestReference { path: format!("{HISTORY_DIRECTORY_NAME}/{name}"), c4_hash })
}
