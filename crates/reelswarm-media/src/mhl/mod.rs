//! Adds a generation to the ASC Media Hash List history of a fetched output.
//!
//! Existing manifests are never modified. The chain file, which lists them, is replaced atomically.

mod chain_lock;
mod commit;
mod directory_hashes;
mod hashing;
mod history;
mod ignore;
mod selection;
#[cfg(test)]
mod tests;
mod xml;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use reelswarm_crypto::Digest;
use reelswarm_store::{
    EntryKind, IoContext, Result, StoreError, compute_partial_fingerprint, is_system_path, scan_whole_tree,
};
use unicode_normalization::UnicodeNormalization;

use self::commit::append_manifest;
use self::directory_hashes::{DirectoryHash, TreeHasher};
use self::hashing::{HashCache, HashFormat, HashedFile};
use self::history::History;
pub use self::history::MAX_HISTORY_BYTES;
use self::ignore::IgnoreRules;
use self::selection::verify_listed_files;
pub use self::selection::{requires_any_path, verify_selected_files};
use self::xml::FileRecord;

pub const HISTORY_DIRECTORY_NAME: &str = "ascmhl";
const MANIFEST_SUFFIX: &str = ".mhl";
const CHAIN_FILE_NAME: &str = "ascmhl_chain.xml";
/// Each further attempt follows a generation that another writer has added meanwhile.
const MAX_ATTEMPT_COUNT: usize = 200;

/// Returns the fingerprint that `content_path` has once it is at `output_path`. [`write_mhl_manifest`] does not change
/// it, even if it is interrupted. Neither do the items that a file manager or a server adds.
pub fn compute_media_fingerprint(content_path: &Path, output_path: &Path) -> Result<Digest> {
    let is_media = |path: &Path| !is_system_path(path) && !path.iter().any(|name| name == HISTORY_DIRECTORY_NAME);
    Ok(compute_partial_fingerprint(content_path, output_path, is_media)?.content)
}

/// Hashes `output_path`, records the result in a new manifest and returns the path of that manifest. Fails unless the
/// output still has `expected_fingerprint` after its last read.
///
/// The history is in `output_path/ascmhl` for a directory. For a file, it is the one that already covers the file's
/// directory, or else in `ascmhl` beside the file. A file that the history already lists is verified in its original
/// hash format; if it differs or is missing, no history is changed and the result is an error. Histories in
/// subdirectories get a generation too. Those of further ancestor directories are only compared.
pub fn write_mhl_manifest(output_path: &Path, expected_fingerprint: Digest) -> Result<PathBuf> {
    let check_fingerprint = || match compute_media_fingerprint(output_path, output_path)? == expected_fingerprint {
        true => Ok(()),
        false => Err(build_error(output_path, "it changed before its manifest was written; fetch it again")),
    };
    check_fingerprint()?;
    let path = fs::canonicalize(output_path).add_context("open", output_path)?;
    let entries = if path.is_file() { Vec::new() } else { scan_whole_tree(&path, |_| ())? };
    let (mut file_paths, mut directory_paths, mut link_paths) = (Vec::new(), Vec::new(), Vec::new());
    for (entry, ()) in entries.iter().filter(|(entry, ())| !entry.path.is_empty()) {
        let paths = match entry.kind {
            EntryKind::Directory => &mut directory_paths,
            EntryKind::Symlink { .. } if !path.join(entry.relative_path()).is_file() => &mut link_paths,
            _ => &mut file_paths,
        };
        paths.push(convert_path(&path, entry.relative_path())?);
    }
    let (root, scope) = match path.parent() {
        Some(parent) if entries.is_empty() => {
            let root = find_covering_root(parent).unwrap_or(parent);
            file_paths.push(convert_path(root, path.strip_prefix(root).expect("`root` is an ancestor of `path`"))?);
            (root, Scope::SingleFile)
        }
        _ => (path.as_path(), Scope::WholeTree),
    };
    let item_names = BTreeSet::from_iter(file_paths.iter().chain(&directory_paths).map(|path| get_name(path)));
    let mut cache = HashCache::default();
    verify_ancestor_histories(root, &file_paths, &mut cache)?;
    for _ in 0..MAX_ATTEMPT_COUNT {
        let mut generation = check_files(root.to_owned(), &file_paths, scope, &mut cache)?;
        if scope == Scope::WholeTree {
            generation.hash_directories(&file_paths, &directory_paths, &mut cache)?;
        }
        link_paths.iter().for_each(|path| generation.ignore_link(path, &item_names));
        check_fingerprint()?;
        if let Some(reference) = append_manifest(generation)? {
            return Ok(root.join(reference.path));
        }
    }
    Err(build_error(output_path, "other programs keep changing its history"))
}

/// Returns the root of the innermost history if that is above `directory` and lists a file in or below `directory`. The
/// reference tool would no longer verify that file once `directory` has a history of its own.
fn find_covering_root(directory: &Path) -> Option<&Path> {
    let root = directory.ancestors().find(|ancestor| ancestor.join(HISTORY_DIRECTORY_NAME).is_dir())?;
    let prefix = directory.strip_prefix(root).ok()?.to_str().filter(|prefix| !prefix.is_empty())?;
    let prefix = String::from_iter(prefix.nfc().chain(['/']));
    let history = History::load(&root.join(HISTORY_DIRECTORY_NAME)).ok()?;
    let ignore_rules = IgnoreRules::new(&history.ignore_patterns);
    let is_covered =
        |path: &String| String::from_iter(path.nfc()).starts_with(&prefix) && !ignore_rules.is_ignored(path);
    history.original_hashes.keys().any(is_covered).then_some(root)
}

/// Compares `file_paths`, which are relative to `root`, with the history of each ancestor of `root`. The reference tool
/// uses only the innermost history, so a new one would hide a mismatch.
fn verify_ancestor_histories(root: &Path, file_paths: &[&str], cache: &mut HashCache) -> Result<()> {
    for ancestor in root.ancestors().skip(1) {
        // A history lists only UTF-8 paths.
        let Some(prefix) = root.strip_prefix(ancestor).ok().and_then(Path::to_str) else { break };
        // An unreadable history outside the output, such as another user's, has no hash to compare.
        let Ok(history) = History::load(&ancestor.join(HISTORY_DIRECTORY_NAME)) else { continue };
        if !history.original_hashes.is_empty() {
            let paths = Vec::from_iter(file_paths.iter().map(|path| format!("{prefix}/{path}")));
            verify_listed_files(ancestor, &paths, history, cache, || false)?;
        }
    }
    Ok(())
}

/// If the relative `path` is a chain file or a manifest, returns the prefix of the paths that its history covers, and
/// its name. The prefix is empty or ends with a slash.
pub fn split_history_path(path: &str) -> Option<(&str, &str)> {
    let (directory, name) = path.rsplit_once('/')?;
    let prefix = directory.strip_suffix(HISTORY_DIRECTORY_NAME)?;
    let is_document = name == CHAIN_FILE_NAME || name.ends_with(MANIFEST_SUFFIX);
    (is_document && (prefix.is_empty() || prefix.ends_with('/'))).then_some((prefix, name))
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

    /// The reference tool rejects a tree with a dangling link or a link to a directory, unless it is ignored. Its
    /// `verify` matches only a pattern for any depth, which must not hide one of `item_names`.
    fn ignore_link(&mut self, path: &str, item_names: &BTreeSet<&str>) {
        if let Some((index, path)) = self.find_nested(path) {
            self.nested[index].1.ignore_link(path, item_names);
        } else if !self.ignore_rules.is_ignored(path) {
            let prefix = if item_names.contains(get_name(path)) { "/" } else { "**/" };
            self.history.add_link_pattern(format!("{prefix}{}", glob::Pattern::escape(path)));
        }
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
    fn hash_directories(
        &mut self,
        file_paths: &[&'a str],
        directory_paths: &[&'a str],
        cache: &mut HashCache,
    ) -> Result<()> {
        let mut formats = self.list_directory_formats();
        if formats.is_empty() {
            let first_record = file_paths.iter().find_map(|path| self.find_record(path));
            formats.insert(first_record.map_or(HashFormat::Xxh64, |record| record.format));
        }
        for format in formats {
            let included_paths = directory_paths.iter().copied().filter(|path| !self.is_ignored(&format!("{path}/")));
            let mut hasher = TreeHasher::new(format, included_paths);
            for path in file_paths.iter().filter(|path| !self.is_ignored(path)) {
                hasher.add_file(path, &cache.hash_file(&self.root.join(path), format)?.hash);
            }
            hasher.compute_hashes().into_iter().for_each(|(path, hash)| self.insert_directory_hash(path, hash));
        }
        Ok(())
    }
}

/// Writes nothing.
fn check_files<'a>(
    root: PathBuf,
    file_paths: &[&'a str],
    scope: Scope,
    cache: &mut HashCache,
) -> Result<Generation<'a>> {
    let history_directory = root.join(HISTORY_DIRECTORY_NAME);
    let mut history = History::load(&history_directory)?;
    history.list_uncommitted_manifests(&history_directory)?;
    if scope == Scope::WholeTree {
        history.remove_link_patterns();
    }
    let ignore_rules = IgnoreRules::new(&history.ignore_patterns);
    let other_paths = match (scope, file_paths) {
        (Scope::SingleFile, [path]) => list_equivalent_files(&root, path, &history),
        _ => Vec::new(),
    };
    let present_paths = BTreeSet::from_iter(file_paths.iter().copied().chain(other_paths.iter().map(String::as_str)));
    let mut previous_paths = history.rename_equivalent_paths(&present_paths);
    if scope == Scope::WholeTree {
        let is_missing = |path: &&String| {
            !present_paths.contains(path.as_str())
                && !file_paths.iter().any(|other| other.ends_with(MANIFEST_SUFFIX) && other.nfc().eq(path.nfc()))
        };
        if let Some(path) = iter_required_paths(&history, &ignore_rules).find(is_missing) {
            return Err(build_error(&root, format!("{path:?} is in the existing manifest but not in the share")));
        }
    }
    // It also covers the files below a nested history, which may be newer and lack them.
    let mut covered_paths = file_paths.iter().filter(|path| !ignore_rules.is_ignored(path));
    covered_paths.try_for_each(|path| verify_original_hash(&root, path, &history, cache))?;
    let mut path_groups = group_by_history(file_paths);
    let own_paths = path_groups.remove("").unwrap_or_default();
    let mut records = own_paths
        .into_iter()
        .filter(|path| !ignore_rules.is_ignored(path))
        .map(|path| hash_file(&root, path, previous_paths.remove(path), &history, cache))
        .collect::<Result<Vec<_>>>()?;
    records.sort_unstable_by_key(|record| record.path);
    if scope == Scope::SingleFile && records.is_empty() {
        return Err(build_error(&root, "its ignore patterns match the output; fetch to another name"));
    }
    // Every history of the tree stays in memory until the last file is checked.
    history.original_hashes.clear();
    history.nested_manifest_paths = Vec::new();
    let nested = path_groups
        .into_iter()
        .map(|(prefix, paths)| Ok((prefix, check_files(root.join(prefix), &paths, scope, cache)?)));
    Ok(Generation {
        nested: nested.collect::<Result<_>>()?,
        root,
        history,
        ignore_rules,
        records,
        directories: BTreeMap::new(),
    })
}

/// Returns the listed paths that differ from `path` only in Unicode normalization, and exist as other files. On a volume
/// that ignores normalization, such a path is the same file.
fn list_equivalent_files(root: &Path, path: &str, history: &History) -> Vec<String> {
    let read_identity =
        |path: &str| fs::metadata(root.join(path)).ok().map(|metadata| (metadata.dev(), metadata.ino()));
    let is_other_file = |other: &&String| {
        other.nfc().eq(path.nfc()) && read_identity(other).is_some_and(|identity| Some(identity) != read_identity(path))
    };
    history.original_hashes.keys().filter(is_other_file).cloned().collect()
}

/// Returns the files and nested manifests that a tree must have for another generation of `history`.
fn iter_required_paths<'a>(history: &'a History, ignore_rules: &'a IgnoreRules) -> impl Iterator<Item = &'a String> {
    // A share leaves out the items of operating systems.
    let is_required = |path: &&String| !ignore_rules.is_ignored(path) && !is_system_path(Path::new(path));
    let manifest_paths = history.nested_manifest_paths.iter().filter(|path| {
        // A history directory is always ignored, so the test uses a path beside it.
        !ignore_rules.is_ignored(&path.replace(&format!("/{HISTORY_DIRECTORY_NAME}/"), "/"))
    });
    history.original_hashes.keys().filter(is_required).chain(manifest_paths)
}

/// Groups `file_paths` by the outermost subdirectory that has its own history, and strips that prefix from them.
/// The prefix ends with a slash, or is empty for the remaining files.
fn group_by_history<'a>(file_paths: &[&'a str]) -> BTreeMap<&'a str, Vec<&'a str>> {
    let history_prefixes = BTreeSet::from_iter(file_paths.iter().filter_map(|path| Some(split_history_path(path)?.0)));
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
    cache: &mut HashCache,
) -> Result<FileRecord<'a>> {
    let original = history.original_hashes.get(path);
    let format = original.map_or(HashFormat::Xxh64, |(format, _)| *format);
    let HashedFile { size_bytes, modified_seconds, hash } = cache.hash_file(&root.join(path), format)?;
    Ok(FileRecord { path, previous_path, size_bytes, modified_seconds, format, hash, is_verified: original.is_some() })
}

/// Succeeds if `history` does not list `path`.
fn verify_original_hash(root: &Path, path: &str, history: &History, cache: &mut HashCache) -> Result<()> {
    let Some((format, expected)) = history.original_hashes.get(path) else { return Ok(()) };
    let actual = cache.hash_file(&root.join(path), *format)?.hash;
    if actual == *expected {
        return Ok(());
    }
    let reason =
        format!("its {} hash is {actual:?}, but the existing manifest has {expected:?}", format.element_name());
    Err(build_error(&root.join(path), reason))
}

fn get_name(path: &str) -> &str {
    path.rsplit_once('/').map_or(path, |(_, name)| name)
}

fn convert_path<'a>(root: &Path, path: &'a Path) -> Result<&'a str> {
    path.to_str()
        .filter(|text| xml::is_representable(text))
        .ok_or_else(|| build_error(root, format!("XML cannot represent the name {path:?}; rename it")))
}

fn build_error(path: &Path, reason: impl Into<String>) -> StoreError {
    StoreError::MhlFailed { path: path.to_owned(), reason: reason.into() }
}
