//! The directories of the mount, down to each share. It performs no I/O.
//!
//! Invariant: a node's number is never used again, and a path that has led to one file never leads to another.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;
use reelswarm_crypto::FileId;
use reelswarm_node::api::mount_messages::ReadableFile;

use crate::paths::build_path;

pub type NodeId = u64;

pub const ROOT_ID: NodeId = 1;
/// An empty file that turns indexers away. The root has it under each of `MARKER_NAMES`, and does not list it.
pub const MARKER_ID: NodeId = 2;
/// For Spotlight and for GNOME's indexer.
const MARKER_NAMES: [&str; 2] = [".metadata_never_index", ".trackerignore"];

/// A shared file or directory, for as long as it is in the tree.
pub struct Share {
    pub node_id: NodeId,
    pub file: ReadableFile,
    /// The inodes of which the kernel may have cached pages or a listing. `None` once the share has left the tree.
    pub opened_inodes: Mutex<Option<BTreeSet<u64>>>,
}

impl Share {
    /// Returns `None` if the share has ended.
    pub fn record_open(&self, inode: u64) -> Option<()> {
        self.opened_inodes.lock().as_mut().map(|inodes| _ = inodes.insert(inode))
    }

    pub fn has_ended(&self) -> bool {
        self.opened_inodes.lock().is_none()
    }
}

pub struct Node {
    pub parent_id: NodeId,
    pub name: String,
    /// In seconds since the Unix epoch. Of a directory, that of the newest file that was added below it.
    pub modified_at: u64,
    /// `None` for a directory above the shares.
    pub share: Option<Arc<Share>>,
}

/// What the kernel has to forget after a change of the tree.
#[derive(Default)]
pub struct Invalidations {
    pub removed_entries: Vec<(NodeId, String)>,
    pub changed_directories: BTreeSet<NodeId>,
    pub ended_shares: Vec<Arc<Share>>,
}

pub struct Tree {
    nodes: HashMap<NodeId, Node>,
    /// By parent and name.
    child_ids: BTreeMap<(NodeId, String), NodeId>,
    /// Parents with their children. A listing follows this order, in which new children come last.
    edges: BTreeSet<(NodeId, NodeId)>,
    share_ids: HashMap<FileId, NodeId>,
    /// The first file with each prefix. A sharer can search for two IDs that have one, and so one path.
    prefix_owners: HashMap<[u8; 6], FileId>,
    last_node_id: NodeId,
}

impl Tree {
    pub fn new() -> Self {
        let root = Node { parent_id: ROOT_ID, name: String::new(), modified_at: 0, share: None };
        let (child_ids, edges, share_ids, prefix_owners) = Default::default();
        Self { nodes: [(ROOT_ID, root)].into(), child_ids, edges, share_ids, prefix_owners, last_node_id: MARKER_ID }
    }

    pub fn iter_file_ids(&self) -> impl ExactSizeIterator<Item = FileId> {
        self.share_ids.keys().copied()
    }

    pub fn get_node(&self, node_id: NodeId) -> Option<&Node> {
        self.nodes.get(&node_id)
    }

    pub fn find_child(&self, parent_id: NodeId, name: &str) -> Option<NodeId> {
        if parent_id == ROOT_ID && MARKER_NAMES.contains(&name) {
            return Some(MARKER_ID);
        }
        self.child_ids.get(&(parent_id, name.to_owned())).copied()
    }

    /// Iterates over the children whose numbers exceed `previous_id`.
    pub fn iter_children(&self, parent_id: NodeId, previous_id: NodeId) -> impl Iterator<Item = (NodeId, &Node)> {
        let edges = self.edges.range((parent_id, previous_id.saturating_add(1))..=(parent_id, NodeId::MAX));
        edges.map(|(_, node_id)| (*node_id, &self.nodes[node_id]))
    }

    /// Returns `false`, and adds nothing, if another file has had the same prefix.
    pub fn add_file(&mut self, file: ReadableFile, invalidations: &mut Invalidations) -> bool {
        let prefix = *file.file_id.as_bytes().first_chunk().expect("an ID is longer than its prefix");
        if *self.prefix_owners.entry(prefix).or_insert(file.file_id) != file.file_id {
            return false;
        }
        if self.share_ids.contains_key(&file.file_id) {
            return true;
        }
        let (path, known_id, mut node_id) = (build_path(&file), self.last_node_id, ROOT_ID);
        for name in path.outer_components.into_iter().chain(path.own_components) {
            let (parent_id, parent) = (node_id, self.nodes.get_mut(&node_id).expect("the path has led to `node_id`"));
            let is_newest = parent.modified_at < file.shared_at;
            parent.modified_at = parent.modified_at.max(file.shared_at);
            node_id = *self.child_ids.entry((parent_id, name)).or_insert_with_key(|(_, name)| {
                self.last_node_id += 1;
                let node = Node { parent_id, name: name.clone(), modified_at: file.shared_at, share: None };
                self.nodes.insert(self.last_node_id, node);
                self.edges.insert((parent_id, self.last_node_id));
                self.last_node_id
            });
            if parent_id <= known_id && (is_newest || node_id > known_id) {
                invalidations.changed_directories.insert(parent_id);
            }
        }
        self.share_ids.insert(file.file_id, node_id);
        let share = Share { node_id, file, opened_inodes: Mutex::new(Some(BTreeSet::new())) };
        self.nodes.get_mut(&node_id).expect("the loop has added `node_id`").share = Some(Arc::new(share));
        true
    }

    /// Also removes the directories that become empty, whose names may be private.
    pub fn remove_file(&mut self, file_id: FileId, invalidations: &mut Invalidations) {
        let Some(mut node_id) = self.share_ids.remove(&file_id) else { return };
        while node_id != ROOT_ID && self.iter_children(node_id, 0).next().is_none() {
            let Node { parent_id, name, share, .. } = self.nodes.remove(&node_id).expect("a parent outlives its child");
            let entry = (parent_id, name);
            self.child_ids.remove(&entry);
            self.edges.remove(&(parent_id, node_id));
            invalidations.removed_entries.push(entry);
            invalidations.changed_directories.insert(parent_id);
            invalidations.ended_shares.extend(share);
            node_id = parent_id;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::paths::tests::build_file;

    fn find_path(tree: &Tree, path: &str) -> Option<NodeId> {
        path.split('/').try_fold(ROOT_ID, |parent_id, name| tree.find_child(parent_id, name))
    }

    #[test]
    fn removal_leaves_the_other_files_and_no_empty_directory() {
        let (mut tree, mut invalidations) = (Tree::new(), Invalidations::default());
        let files = [build_file(1, "a/b"), build_file(2, "a/b"), build_file(3, "a/c/d")];
        assert!(files.iter().all(|file| tree.add_file(file.clone(), &mut invalidations)));
        let first_id = find_path(&tree, "everyone/ana/a/b [010101010101]/a/b").unwrap();

        let mut invalidations = Invalidations::default();
        files[1..].iter().for_each(|file| tree.remove_file(file.file_id, &mut invalidations));
        let directory_id = find_path(&tree, "everyone/ana/a").unwrap();
        let names = Vec::from_iter(tree.iter_children(directory_id, 0).map(|(_, node)| &node.name));
        assert_eq!(names, ["b [010101010101]"]);
        assert!(invalidations.removed_entries.contains(&(directory_id, "c".to_owned())));
        assert_eq!(invalidations.ended_shares.len(), 2);

        tree.remove_file(files[0].file_id, &mut invalidations);
        assert_eq!((tree.nodes.len(), tree.child_ids.len(), tree.edges.len()), (1, 0, 0));
        assert!(tree.add_file(files[0].clone(), &mut invalidations));
        assert!(find_path(&tree, "everyone/ana/a/b [010101010101]/a/b").unwrap() > first_id);
    }

    #[test]
    fn path_of_a_removed_file_never_leads_to_another() {
        let (mut tree, mut invalidations, file) = (Tree::new(), Invalidations::default(), build_file(1, "cut.mov"));
        let mut id_bytes = *file.file_id.as_bytes();
        id_bytes[6] = 2;
        let other_file = ReadableFile { file_id: FileId::from_bytes(id_bytes), ..file.clone() };
        assert!(tree.add_file(file.clone(), &mut invalidations));
        tree.remove_file(file.file_id, &mut invalidations);
        assert!(!tree.add_file(other_file, &mut invalidations));
        assert_eq!(find_path(&tree, "everyone"), None);
    }
}
