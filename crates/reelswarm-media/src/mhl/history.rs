//! Reads an existing ASC MHL history. It came from the sharer, so it is untrusted: its media paths are only map keys.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::path::{Path, PathBuf};

use reelswarm_store::{IoContext, Result, StoreError, open_for_reading};
use roxmltree::{Document, Node, ParsingOptions};
use unicode_normalization::UnicodeNormalization;

use super::hashing::HashFormat;
use super::xml::TOOL_NAME;
use super::{CHAIN_FILE_NAME, HISTORY_DIRECTORY_NAME, MANIFEST_SUFFIX, build_error};

/// Bounds the chain file and all manifests of one history together: about a million file records.
pub const MAX_HISTORY_BYTES: u64 = 256 << 20;
/// Bounds the tree of one parsed document: about 250,000 file records.
const MAX_XML_NODE_COUNT: u32 = 2_000_000;
/// Each path is matched against each pattern.
const MAX_IGNORE_PATTERN_COUNT: usize = 1000;
/// A gitignore comment, which marks a pattern that this program has added.
const LINK_COMMENT_PREFIX: &str = "# symbolic link: ";

/// A manifest, by its relative path and the C4 hash of its content.
pub(super) struct ManifestReference {
    pub path: String,
    pub c4_hash: String,
}

pub(super) struct History {
    /// The content of the chain file.
    chain: Option<String>,
    /// Keyed by sequence number.
    pub generations: BTreeMap<u64, ManifestReference>,
    /// The first hash recorded for each file.
    pub original_hashes: BTreeMap<String, (HashFormat, String)>,
    /// The gitignore patterns of the latest generation that has any.
    pub ignore_patterns: Vec<String>,
    /// The manifests of nested histories that the latest generation refers to.
    pub nested_manifest_paths: Vec<String>,
    /// The formats of the directory hashes of all generations.
    pub directory_formats: BTreeSet<HashFormat>,
}

impl Default for History {
    fn default() -> Self {
        let ignore_patterns = vec![".DS_Store".into(), HISTORY_DIRECTORY_NAME.into()];
        Self {
            chain: None,
            generations: BTreeMap::new(),
            original_hashes: BTreeMap::new(),
            ignore_patterns,
            nested_manifest_paths: Vec::new(),
            directory_formats: BTreeSet::new(),
        }
    }
}

impl History {
    /// Returns an empty history if there is neither a chain file nor a manifest.
    pub fn load(history_directory: &Path) -> Result<Self> {
        // A concurrent writer creates the chain file first, so it is inspected last.
        let has_manifests = !list_manifests(history_directory, "").is_empty();
        let (chain_path, mut remaining_bytes) = (history_directory.join(CHAIN_FILE_NAME), MAX_HISTORY_BYTES);
        if chain_path.try_exists().add_context("inspect", &chain_path)? {
            Self::parse(history_directory, |path| read_document(path, &mut remaining_bytes))
        } else if has_manifests {
            let reason = format!("it has manifests but no {CHAIN_FILE_NAME}; move it away to start a new history");
            Err(build_error(history_directory, reason))
        } else {
            Ok(Self::default())
        }
    }

    /// Checks each manifest against the chain file. `read_document` gets paths in `history_directory`.
    pub fn parse(history_directory: &Path, mut read_document: impl FnMut(&Path) -> Result<String>) -> Result<Self> {
        let (mut history, chain_path) = (Self::default(), history_directory.join(CHAIN_FILE_NAME));
        let chain = read_document(&chain_path)?;
        for (sequence_number, reference) in parse_chain(&chain).map_err(|reason| build_error(&chain_path, reason))? {
            let path = history_directory.join(&reference.path);
            let manifest = read_document(&path)?;
            if HashFormat::C4.hash_bytes(manifest.as_bytes()) != reference.c4_hash {
                return Err(build_error(&path, "this manifest does not match its hash in the chain file"));
            }
            history.apply_manifest(&manifest).map_err(|reason| build_error(&path, reason))?;
            history.generations.insert(sequence_number, reference);
        }
        Ok(Self { chain: Some(chain), ..history })
    }

    /// Whether the chain file is still the one that was loaded.
    pub fn is_current(&self, history_directory: &Path) -> Result<bool> {
        Ok(read_optional_document(&history_directory.join(CHAIN_FILE_NAME))? == self.chain)
    }

    /// Does nothing at the limit, beyond which the history could not be read again.
    pub fn add_link_pattern(&mut self, pattern: String) {
        if self.ignore_patterns.len() + 2 <= MAX_IGNORE_PATTERN_COUNT {
            self.ignore_patterns.extend([format!("{LINK_COMMENT_PREFIX}{pattern}"), pattern]);
        }
    }

    /// A file may have replaced such a link since.
    pub fn remove_link_patterns(&mut self) {
        let comments = self.ignore_patterns.extract_if(.., |pattern| pattern.starts_with(LINK_COMMENT_PREFIX));
        let comments = BTreeSet::from_iter(comments);
        self.ignore_patterns.retain(|pattern| !comments.contains(&format!("{LINK_COMMENT_PREFIX}{pattern}")));
    }

    pub fn get_next_sequence_number(&self) -> u64 {
        self.generations.keys().next_back().map_or(1, |last| last + 1)
    }

    /// Returns the manifests that already have the next sequence number. Fails unless this program wrote them.
    pub fn list_uncommitted_manifests(&self, history_directory: &Path) -> Result<Vec<PathBuf>> {
        let paths = list_manifests(history_directory, &format!("{:04}_", self.get_next_sequence_number()));
        for path in &paths {
            // On exFAT, a crash can leave only the reservation of the name.
            let text = read_optional_document(path)?.unwrap_or_default();
            if !text.is_empty() && !text.contains(&format!(">{TOOL_NAME}</tool>")) {
                return Err(build_error(path, "another tool wrote it, and the chain does not list it; move it away"));
            }
        }
        Ok(paths)
    }

    /// Treats a missing file as renamed if one of `present_paths` differs from it only in Unicode normalization, which
    /// some volumes change. Returns the previous path of each such file.
    pub fn rename_equivalent_paths<'a>(&mut self, present_paths: &BTreeSet<&'a str>) -> BTreeMap<&'a str, String> {
        let missing_paths = self.original_hashes.keys().filter(|path| !present_paths.contains(path.as_str()));
        let mut missing_paths: BTreeMap<String, _> =
            missing_paths.map(|path| (path.nfc().collect(), path.clone())).collect();
        let mut previous_paths = BTreeMap::new();
        for &path in present_paths {
            if !self.original_hashes.contains_key(path)
                && let Some(previous_path) = missing_paths.remove(&String::from_iter(path.nfc()))
                && let Some(hash) = self.original_hashes.remove(&previous_path)
            {
                self.original_hashes.insert(path.to_owned(), hash);
                previous_paths.insert(path, previous_path);
            }
        }
        previous_paths
    }

    pub fn apply_manifest(&mut self, text: &str) -> Result<(), String> {
        let document = parse_document(text)?;
        let pattern_nodes = document.descendants().filter(|node| node.has_tag_name("pattern"));
        let patterns: Vec<_> = pattern_nodes.filter_map(|node| node.text().map(String::from)).collect();
        match patterns.len() {
            0 => {}
            1..=MAX_IGNORE_PATTERN_COUNT => self.ignore_patterns = patterns,
            _ => return Err(format!("it has over {MAX_IGNORE_PATTERN_COUNT} ignore patterns")),
        }
        let root_hash = document.descendants().find(|node| node.has_tag_name("roothash"));
        self.directory_formats.extend(HashFormat::ALL.into_iter().filter(|format| {
            root_hash.is_some_and(|hash| hash.descendants().any(|node| node.has_tag_name(format.element_name())))
        }));
        let references = document.descendants().filter(|node| node.has_tag_name("hashlistreference"));
        self.nested_manifest_paths =
            references.filter_map(|node| get_child_text(node, "path").map(String::from)).collect();
        for node in document.descendants().filter(|node| node.has_tag_name("hash")) {
            let path = get_child_text(node, "path").ok_or("a hash element has no path")?;
            let renamed_hash = get_child_text(node, "previousPath").and_then(|path| self.original_hashes.remove(path));
            let recorded_hash = HashFormat::ALL.into_iter().find_map(|format| {
                let value = get_child_text(node, format.element_name())?.trim();
                Some((format, if format == HashFormat::C4 { value.into() } else { value.to_ascii_lowercase() }))
            });
            let hash = renamed_hash.or(recorded_hash).ok_or("a hash element has no supported hash format")?;
            self.original_hashes.entry(path.into()).or_insert(hash);
        }
        Ok(())
    }
}

pub(super) fn parse_chain(text: &str) -> Result<BTreeMap<u64, ManifestReference>, String> {
    let document = parse_document(text)?;
    let generations = document.root_element().children().filter(|node| node.has_tag_name("hashlist")).map(|node| {
        let sequence_number: u32 = node.attribute("sequencenr")?.parse().ok()?;
        let path = get_child_text(node, "path").filter(|path| !path.contains('/'))?.into();
        Some((sequence_number.into(), ManifestReference { path, c4_hash: get_child_text(node, "c4")?.trim().into() }))
    });
    generations.collect::<Option<_>>().ok_or("a generation lacks a sequence number, a file name or a C4 hash".into())
}

fn list_manifests(history_directory: &Path, prefix: &str) -> Vec<PathBuf> {
    let is_match = |name: &str| name.starts_with(prefix) && name.ends_with(MANIFEST_SUFFIX);
    let entries = std::fs::read_dir(history_directory).into_iter().flatten().flatten();
    entries.filter(|entry| is_match(&entry.file_name().to_string_lossy())).map(|entry| entry.path()).collect()
}

fn read_document(path: &Path, remaining_bytes: &mut u64) -> Result<String> {
    let mut text = String::new();
    let mut reader = open_for_reading(path).add_context("open", path)?.take(*remaining_bytes);
    reader.read_to_string(&mut text).add_context("read", path)?;
    *remaining_bytes = reader.limit();
    if *remaining_bytes == 0 {
        return Err(build_error(path, format!("the existing history exceeds {MAX_HISTORY_BYTES} bytes")));
    }
    Ok(text)
}

fn read_optional_document(path: &Path) -> Result<Option<String>> {
    let mut remaining_bytes = MAX_HISTORY_BYTES;
    match read_document(path, &mut remaining_bytes) {
        Err(StoreError::Io { cause, .. }) if cause.kind() == std::io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn parse_document(text: &str) -> Result<Document<'_>, String> {
    let options = ParsingOptions { nodes_limit: MAX_XML_NODE_COUNT, ..ParsingOptions::default() };
    Document::parse_with_options(text, options).map_err(|error| format!("invalid XML: {:?}", error.to_string()))
}

fn get_child_text<'a>(node: Node<'a, '_>, name: &str) -> Option<&'a str> {
    node.children().find(|child| child.has_tag_name(name))?.text()
}
