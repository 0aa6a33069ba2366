//! The content hash and the structure hash of each directory of a tree.

use std::collections::BTreeMap;

use super::hashing::HashFormat;

pub(super) struct DirectoryHash {
    pub format: HashFormat,
    /// Covers the content of every file below the directory.
    pub content: String,
    /// Also covers the names.
    pub structure: String,
}

/// Collects the hashes of the children of each directory, in one format. Paths are relative, and that of the root is empty.
pub(super) struct TreeHasher<'a> {
    format: HashFormat,
    children: BTreeMap<&'a str, Vec<(String, String)>>,
}

impl<'a> TreeHasher<'a> {
    pub fn new(format: HashFormat, directory_paths: impl Iterator<Item = &'a str>) -> Self {
        Self { format, children: directory_paths.chain([""]).map(|path| (path, Vec::new())).collect() }
    }

    pub fn add_file(&mut self, path: &'a str, hash: &str) {
        self.add_child(path, hash, hash);
    }

    fn add_child(&mut self, path: &'a str, content: &str, structure: &str) {
        let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
        let structure = self.format.hash_bytes(&[name.as_bytes(), &self.format.decode_hash(structure)].concat());
        self.children.entry(parent).or_default().push((content.to_owned(), structure));
    }

    pub fn compute_hashes(mut self) -> Vec<(&'a str, DirectoryHash)> {
        let (format, mut hashes) = (self.format, Vec::new());
        // A path sorts after that of its parent.
        while let Some((path, children)) = self.children.pop_last() {
            let (contents, structures): (Vec<_>, Vec<_>) = children.into_iter().unzip();
            let [content, structure] = [contents, structures].map(|mut hashes| {
                hashes.sort_unstable();
                format.hash_bytes(&Vec::from_iter(hashes.iter().flat_map(|hash| format.decode_hash(hash))))
            });
            if !path.is_empty() {
                self.add_child(path, &content, &structure);
            }
            hashes.push((path, DirectoryHash { format, content, structure }));
        }
        hashes
    }
}
