//! Adds a generation to the ASC Media Hash List history of a fetched output.
//!
//! Existing manifests are never modified. The chain file, which lists them, is replaced atomically.

mod directory_hashes;
mod hashing;
mod history;
mod ignore;
#[cfg(test)]
mod tests;
mod xml;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use reelswarm_crypto::Digest;
use reelswarm_store::{
    IoContext, Result, StoreError, compute_partial_fingerprint, create_file, replace_file, scan_whole_tree,
    sync_directory,
};
use unicode_normalization::UnicodeNormalization;

use self::directory_hashes::{DirectoryHash, TreeHasher};
use self::hashing::HashFormat;
use self::history::{History, ManifestReference};
use self::ignore::IgnoreRules;
use self::xml::FileRecord;

const HISTORY_DIRECTORY_NAME: &str = "ascmhl";
const MANIFEST_SUFFIX: &str = ".mhl";
const CHAIN_FILE_NAME: &str = "ascmhl_chain.xml";
/// Leaves room for the sequence number and the date in a 255-byte manifest name.
const MAX_ROOT_NAME_BYTES: usize = 200;
const FILE_MODE: u32 = 0o666;

/// Returns a fingerprint of `output_path` that [`write_mhl_manifest`] does not change, even if it is interrupted.
pub fn compute_media_fingerprint(output_path: &Path) -> Result<Digest> {
    let is_media = |path: &Path| !path.iter().any(|name| name == HISTORY_DIRECTORY_NAME);
    Ok(compute_partial_fingerprint(output_path, is_media)?.content)
}

/// Hashes `output_path`, records the result in a new manifest and returns the path of that manifest.
///
/// The history is in `output_path/ascmhl` for a directory, and in `ascmhl` beside a file. A file that the history
/// already lists is verified in its original hash format; if it differs or is missing, no history is changed
/// and the result is an error. Histories in subdirectories get a generation too.
pub fn write_mhl_manifest(output_path: &Path) -> Result<PathBuf> {
    let path = fs::canonicalize(output_path).add_context("open", output_path)?;
    let (root, reference) = match path.parent().zip(path.file_name()) {
        Some((parent, name)) if path.is_file() => {
            (parent, write_generations(parent, &[convert_path(parent, name.as_ref())?], &[], Scope::SingleFile)?)
        }
        _ => {
            let entries = scan_whole_tree(&path, |_| ())?;
            let list_paths = |is_included: fn(&Path) -> bool| {
                let paths = entries.iter().map(|(entry, ())| entry.relative_path());
                paths
                    .filter(|relative_path| *relative_path != Path::new(".") && is_included(&path.join(relative_path)))
                    .map(|relative_path| convert_path(&path, relative_path))
                    .collect::<Result<Vec<_>>>()
            };
            let directory_paths = list_paths(|path| path.is_dir() && !path.is_symlink())?;
            (path.as_path(), write_generations(&path, &list_paths(Path::is_file)?, &directory_paths, Scope::WholeTree)?)
        }
    };
    Ok(root.join(reference.path))
}

#[derive(Clone, Copy, PartialEq)]
enum Scope {
    SingleFile,
    WholeTree,
}

/// The checked content of the next generation of one history, and of the histories below it.
struct Generation<'a> {
    root: PathBuf,
    history: History,
    /// Left by an interrupted write of this generation.
    uncommitted_paths: Vec<PathBuf>,
    ignore_rules: IgnoreRules,
    /// Sorted by path.
    records: Vec<FileRecord<'a>>,
    directories: BTreeMap<&'a str, Vec<DirectoryHash>>,
    /// With the prefix of each, relative to `root`.
    nested: Vec<(&'a str, Generation<'a>)>,
}

impl<'a> Generation<'a> {
    /// Returns the index of the nested history that contains `path`, and the path relative to that history.
    fn find_nested<'p>(&self, path: &'p str) -> Option<(usize, &'p str)> {
        self.nested.iter().enumerate().find_map(|(index, (prefix, _))| {
            Some((index, if prefix.strip_suffix('/') == Some(path) { "" } else { path.strip_prefix(prefix)? }))
        })
    }

    fn is_ignored(&self, path: &str) -> bool {
        self.ignore_rules.is_ignored(path)
            || self.find_nested(path).is_some_and(|(index, path)| self.nested[index].1.is_ignored(path))
    }

    fn find_record(&self, path: &str) -> Option<&FileRecord<'a>> {
        match self.find_nested(path) {
            Some((index, path)) => self.nested[index].1.find_record(path),
            None => self.records.get(self.records.binary_search_by_key(&path, |record| record.path).ok()?),
        }
    }

    fn list_directory_formats(&self) -> BTreeSet<HashFormat> {
        let nested_formats = self.nested.iter().flat_map(|(_, nested)| nested.list_directory_formats());
        nested_formats.chain(self.history.directory_formats.iter().copied()).collect()
    }

    fn insert_directory_hash(&mut self, path: &'a str, hash: DirectoryHash) {
        match self.find_nested(path) {
            Some((index, path)) => self.nested[index].1.insert_directory_hash(path, hash),
            None => self.directories.entry(path).or_default().push(hash),
        }
    }

    /// Uses every format that a history of the tree has, because the reference tool computes only those of the root.
    fn hash_directories(&mut self, file_paths: &[&'a str], directory_paths: &[&'a str]) -> Result<()> {
        let mut formats = self.list_directory_formats();
        if formats.is_empty() {
            let first_record = file_paths.iter().find_map(|path| self.find_record(path));
            formats.insert(first_record.map_or(HashFormat::Xxh64, |record| record.format));
        }
        for format in formats {
            let included_paths = directory_paths.iter().copied().filter(|path| !self.is_ignored(&format!("{path}/")));
            let mut hasher = TreeHasher::new(format, included_paths);
            for path in file_paths.iter().filter(|path| !self.is_ignored(path)) {
                if let Some(record) = self.find_record(path).filter(|record| record.format == format) {
                    hasher.add_file(path, &record.hash);
                } else {
                    let absolute_path = self.root.join(path);
                    let result = File::open(&absolute_path).and_then(|file| format.compute_hash(file));
                    hasher.add_file(path, &result.add_context("read", &absolute_path)?);
                }
            }
            hasher.compute_hashes().into_iter().for_each(|(path, hash)| self.insert_directory_hash(path, hash));
        }
        Ok(())
    }
}

/// `file_paths`, `directory_paths` and the returned path are relative to `root`.
fn write_generations(
    root: &Path,
    file_paths: &[&str],
    directory_paths: &[&str],
    scope: Scope,
) -> Result<ManifestReference> {
    // Excludes other fetches into the same directory, which would drop a generation.
    let lock = File::open(root).add_context("open", root)?;
    reelswarm_sys::allow_unsupported(lock.lock()).add_context("lock", root)?;
    let mut generation = check_files(root.to_owned(), file_paths, scope)?;
    if scope == Scope::WholeTree {
        generation.hash_directories(file_paths, directory_paths)?;
    }
    append_manifest(generation)
}

/// Writes nothing.
fn check_files<'a>(root: PathBuf, file_paths: &[&'a str], scope: Scope) -> Result<Generation<'a>> {
    let history_directory = root.join(HISTORY_DIRECTORY_NAME);
    let mut history = History::load(&history_directory)?;
    let uncommitted_paths = history.list_uncommitted_manifests(&history_directory)?;
    let ignore_rules = IgnoreRules::new(&history.ignore_patterns);
    let mut previous_paths = BTreeMap::new();
    if scope == Scope::WholeTree {
        let present_paths: BTreeSet<_> = file_paths.iter().copied().collect();
        previous_paths = history.rename_equivalent_paths(&present_paths);
        let media_paths = history.original_hashes.keys().filter(|path| !ignore_rules.is_ignored(path));
        let manifest_paths = history.nested_manifest_paths.iter().filter(|path| {
            // A history directory is always ignored, so the test uses a path beside it.
            !ignore_rules.is_ignored(&path.replace(&format!("/{HISTORY_DIRECTORY_NAME}/"), "/"))
                && !file_paths.iter().any(|other| other.ends_with(MANIFEST_SUFFIX) && other.nfc().eq(path.nfc()))
        });
        if let Some(path) = media_paths.chain(manifest_paths).find(|path| !present_paths.contains(path.as_str())) {
            return Err(build_error(&root, format!("{path:?} is in the existing manifest but not in the share")));
        }
    }
    let mut path_groups = group_by_history(file_paths);
    let own_paths = path_groups.remove("").unwrap_or_default();
    let mut records = own_paths
        .into_iter()
        .filter(|path| !ignore_rules.is_ignored(path))
        .map(|path| hash_file(&root, path, previous_paths.remove(path), &history))
        .collect::<Result<Vec<_>>>()?;
    records.sort_unstable_by_key(|record| record.path);
    if scope == Scope::SingleFile && records.is_empty() {
        return Err(build_error(&root, "its ignore patterns match the output; fetch to another name"));
    }
    // Every history of the tree stays in memory until the last file is checked.
    history.original_hashes.clear();
    history.nested_manifest_paths = Vec::new();
    let nested =
        path_groups.into_iter().map(|(prefix, paths)| Ok((prefix, check_files(root.join(prefix), &paths, scope)?)));
    Ok(Generation {
        nested: nested.collect::<Result<_>>()?,
        root,
        history,
        uncommitted_paths,
        ignore_rules,
        records,
        directories: BTreeMap::new(),
    })
}

/// Groups `file_paths` by the outermost subdirectory that has its own history, and strips that prefix from them.
/// The prefix ends with a slash, or is empty for the remaining files.
fn group_by_history<'a>(file_paths: &[&'a str]) -> BTreeMap<&'a str, Vec<&'a str>> {
    let history_suffix = format!("/{HISTORY_DIRECTORY_NAME}");
    let directories = file_paths.iter().filter_map(|path| path.rsplit_once('/'));
    let history_prefixes: BTreeSet<_> = directories
        .filter(|(directory, name)| {
            directory.ends_with(&history_suffix) && (*name == CHAIN_FILE_NAME || name.ends_with(MANIFEST_SUFFIX))
        })
        .filter_map(|(directory, _)| directory.strip_suffix(HISTORY_DIRECTORY_NAME))
        .collect();
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for path in file_paths {
        let mut prefixes = path.match_indices('/').map(|(index, _)| &path[..=index]);
        let prefix = prefixes.find(|prefix| history_prefixes.contains(prefix)).unwrap_or("");
        groups.entry(prefix).or_default().push(&path[prefix.len()..]);
    }
    groups
}

fn hash_file<'a>(
    root: &Path,
    path: &'a str,
    previous_path: Option<String>,
    history: &History,
) -> Result<FileRecord<'a>> {
    let absolute_path = root.join(path);
    let original = history.original_hashes.get(path);
    let format = original.map_or(HashFormat::Xxh64, |(format, _)| *format);
    let file = File::open(&absolute_path).add_context("open", &absolute_path)?;
    let metadata = file.metadata().add_context("inspect", &absolute_path)?;
    let hash = format.compute_hash(file).add_context("read", &absolute_path)?;
    if let Some((_, expected)) = original.filter(|(_, expected)| *expected != hash) {
        let reason =
            format!("its {} hash is {hash:?}, but the existing manifest has {expected:?}", format.element_name());
        return Err(build_error(&absolute_path, reason));
    }
    let (size_bytes, modified_seconds) = (metadata.len(), metadata.mtime());
    Ok(FileRecord { path, previous_path, size_bytes, modified_seconds, format, hash, is_verified: original.is_some() })
}

fn append_manifest(generation: Generation) -> Result<ManifestReference> {
    let Generation { ref root, mut history, uncommitted_paths, records, directories, nested, .. } = generation;
    let mut nested_manifests = Vec::new();
    for (prefix, generation) in nested {
        let reference = append_manifest(generation)?;
        nested_manifests.push(ManifestReference { path: format!("{prefix}{}", reference.path), ..reference });
    }
    let creation_date = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
    let host_name = hostname::get().add_context("get the host name for", root)?;
    let manifest = xml::format_manifest(
        &creation_date,
        &host_name.to_string_lossy(),
        &history.ignore_patterns,
        &records,
        &directories,
        &nested_manifests,
    );
    let c4_hash = HashFormat::C4.compute_hash(manifest.as_bytes()).add_context("hash the manifest of", root)?;

    let sequence_number = history.get_next_sequence_number();
    let root_name = convert_path(root, root.file_name().unwrap_or_default().as_ref())?;
    let root_name = &root_name[..root_name.floor_char_boundary(MAX_ROOT_NAME_BYTES)];
    let name = format!(
        "{sequence_number:04}_{root_name}_{}{MANIFEST_SUFFIX}",
        creation_date.replace('T', "_").replace(':', "")
    );
    history.generations.insert(sequence_number, ManifestReference { path: name.clone(), c4_hash: c4_hash.clone() });

    // The manifest is durable first, so the chain never lists a missing file.
    let history_directory = root.join(HISTORY_DIRECTORY_NAME);
    if !history_directory.is_dir() {
        fs::create_dir(&history_directory).add_context("create", &history_directory)?;
    }
    // The reference tool finds manifests by name, and would load two generations with one number.
    for path in uncommitted_paths {
        fs::remove_file(&path).add_context("delete", &path)?;
    }
    let (chain_path, manifest_path) = (history_directory.join(CHAIN_FILE_NAME), history_directory.join(&name));
    let write_chain = |generations: &_| {
        replace_file(&chain_path, xml::format_chain(generations).as_bytes(), FILE_MODE)
            .add_context("write", &chain_path)
    };
    if history.generations.len() == 1 {
        // After a crash, a manifest without a chain file would make every retry fail.
        write_chain(&BTreeMap::new())?;
    }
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

fn convert_path<'a>(root: &Path, path: &'a Path) -> Result<&'a str> {
    path.to_str()
        .filter(|text| xml::is_representable(text))
        .ok_or_else(|| build_error(root, format!("XML cannot represent the name {path:?}; rename it")))
}

fn build_error(path: &Path, reason: impl Into<String>) -> StoreError {
    StoreError::MhlFailed { path: path.to_owned(), reason: reason.into() }
}
