//! The operations of the file system, on inodes. They join the tree, the listings and the content.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use fuser::{Errno, FileAttr, FileType, INodeNo, Notifier};
use parking_lot::{Mutex, RwLock};
use reelswarm_node::api::mount_messages::ReadableChanges;
use reelswarm_node::text::abbreviate_id;
use reelswarm_node::{ErrorKind, NodeError};
use reelswarm_store::EntryKind;

use crate::cache::BLOCK_BYTES;
use crate::content::Content;
use crate::items::{Item, ItemNumber, Listing, Listings};
use crate::tree::{Invalidations, MARKER_ID, Node, NodeId, Share, Tree};

/// An inode has the number of a node in its low bits, and that of an item above them.
const NODE_ID_BITS: u32 = 40;
/// The offsets of `.` and `..` in a listing precede those of the children.
const DOT_ENTRY_COUNT: u64 = 2;

pub struct Volume {
    tree: RwLock<Tree>,
    listings: Listings,
    content: Content,
    /// The user and the group.
    owner: (u32, u32),
    print_warning: fn(&str),
    last_warning: Mutex<String>,
}

impl Volume {
    pub fn new(content: Content, print_warning: fn(&str)) -> Self {
        let owner = (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw());
        let (listings, last_warning) = Default::default();
        Self { tree: RwLock::new(Tree::new()), listings, content, owner, print_warning, last_warning }
    }

    pub fn count_files(&self) -> usize {
        self.tree.read().iter_file_ids().len()
    }

    /// Omits a repetition of the previous warning.
    pub fn report_warning(&self, message: String) {
        let mut last_warning = self.last_warning.lock();
        if *last_warning != message {
            (self.print_warning)(&message);
            *last_warning = message;
        }
    }

    /// With `is_complete`, `changes` adds all files. Blocks while the kernel has requests for what it has to forget.
    pub fn apply_changes(&self, mut changes: ReadableChanges, is_complete: bool, notifier: Option<&Notifier>) {
        let (mut tree, mut invalidations) = (self.tree.write(), Invalidations::default());
        if is_complete {
            let file_ids = HashSet::<_>::from_iter(changes.added.iter().map(|file| file.file_id));
            changes.removed.extend(tree.iter_file_ids().filter(|file_id| !file_ids.contains(file_id)));
        }
        for file in changes.added {
            let file_id = file.file_id;
            if !tree.add_file(file, &mut invalidations) {
                self.report_warning(format!("file {file_id} is not shown, because another ID has the same prefix"));
            }
        }
        changes.removed.into_iter().for_each(|file_id| tree.remove_file(file_id, &mut invalidations));
        drop(tree);

        let mut inodes = Vec::new();
        for share in &invalidations.ended_shares {
            inodes.extend(share.opened_inodes.lock().take().into_iter().flatten());
            self.content.remove_share(share.node_id);
            self.listings.remove_share(share.node_id);
        }
        let Some(notifier) = notifier else { return };
        let invalidate_inode = |inode: u64| notifier.inval_inode(INodeNo(inode), 0, 0);
        let invalidate_entry =
            |(parent_id, name): &(_, String)| notifier.inval_entry(INodeNo(*parent_id), name.as_ref());
        // Invalidating an entry waits for a running listing of its directory, which could cache the entry again.
        let results = (inodes.into_iter().map(invalidate_inode))
            .chain(invalidations.removed_entries.iter().map(invalidate_entry))
            .chain(invalidations.changed_directories.iter().copied().map(invalidate_inode));
        if let Some(error) = results.fold(Ok(()), Result::and).err() {
            self.report_warning(format!("cannot invalidate the kernel's cache: {error}"));
        }
    }

    pub async fn get_attributes(&self, inode: INodeNo) -> Result<FileAttr, Errno> {
        match split_inode(inode) {
            (MARKER_ID, _) => Ok(self.build_attributes(inode, FileType::RegularFile, 0, UNIX_EPOCH)),
            (node_id, 0) => Ok(self.describe_node(node_id, self.tree.read().get_node(node_id).ok_or(Errno::EIO)?)),
            (node_id, number) => {
                let listing = self.load_listing(&self.find_share(node_id).ok_or(Errno::EIO)?).await?;
                Ok(self.describe_item(inode, listing.get_item(number).ok_or(Errno::EIO)?))
            }
        }
    }

    pub async fn look_up_name(&self, parent: INodeNo, name: &OsStr) -> Result<FileAttr, Errno> {
        let (node_id, number) = split_inode(parent);
        let inode = match self.find_share(node_id) {
            Some(share) => {
                let listing = self.load_listing(&share).await?;
                listing.find_child(number, name.as_bytes()).map(|number| join_inode(node_id, number))
            }
            None => name.to_str().and_then(|name| self.tree.read().find_child(node_id, name)).map(INodeNo),
        };
        self.get_attributes(inode.ok_or(Errno::ENOENT)?).await
    }

    /// Passes the entries after `offset` to `add_entry`, each with its offset, until that returns `true`.
    pub async fn list_directory(
        &self,
        inode: INodeNo,
        offset: u64,
        mut add_entry: impl FnMut(u64, &OsStr, &FileAttr) -> bool,
    ) -> Result<(), Errno> {
        let (node_id, number) = split_inode(inode);
        let listing = match self.find_share(node_id) {
            Some(share) => {
                let listing = self.load_listing(&share).await?;
                share.record_open(inode.0).ok_or(Errno::ENOENT)?;
                Some(listing)
            }
            None => None,
        };
        let tree = self.tree.read();
        let node = tree.get_node(node_id).ok_or(Errno::ENOENT)?;
        let item = listing.as_ref().and_then(|listing| listing.get_item(number));
        let parent = item.map_or(INodeNo(node.parent_id), |item| join_inode(node_id, item.parent_number));
        // The kernel takes only the inode and the type from these.
        let mut dot_entries =
            [(1, ".", inode), (DOT_ENTRY_COUNT, "..", parent)].into_iter().filter(|dot| dot.0 > offset);
        let is_full = dot_entries.any(|(offset, name, inode)| {
            add_entry(offset, name.as_ref(), &self.build_attributes(inode, FileType::Directory, 0, UNIX_EPOCH))
        });
        let previous = offset.saturating_sub(DOT_ENTRY_COUNT);
        let mut add_child =
            |position, name: &OsStr, attributes| add_entry(position + DOT_ENTRY_COUNT, name, &attributes);
        let _is_full = is_full
            || match &listing {
                Some(listing) => listing.iter_children(number, previous.try_into().unwrap_or(ItemNumber::MAX)).any(
                    |(number, item)| {
                        let attributes = self.describe_item(join_inode(node_id, number), item);
                        add_child(number.into(), OsStr::from_bytes(item.get_name()), attributes)
                    },
                ),
                None => (tree.iter_children(node_id, previous)).any(|(child_id, child)| {
                    add_child(child_id, child.name.as_ref(), self.describe_node(child_id, child))
                }),
            };
        Ok(())
    }

    pub async fn read_link(&self, inode: INodeNo) -> Result<Vec<u8>, Errno> {
        let (node_id, number) = split_inode(inode);
        let listing = self.load_listing(&self.find_share(node_id).ok_or(Errno::ENOENT)?).await?;
        match listing.get_item(number).map(|item| &item.entry.kind) {
            Some(EntryKind::Symlink { target }) => Ok(target.clone()),
            _ => Err(Errno::EINVAL),
        }
    }

    pub async fn open_file(&self, inode: INodeNo, process_id: u32) -> Result<(), Errno> {
        if inode.0 == MARKER_ID {
            return Ok(());
        }
        let share = self.find_share(split_inode(inode).0).ok_or(Errno::ENOENT)?;
        if let Err(error) = self.content.check_access(&share, process_id).await {
            self.report_failure(&share, &error);
            return Err(match error.kind {
                ErrorKind::UnknownFile => Errno::ENOENT,
                ErrorKind::NotPermitted => Errno::EACCES,
                _ => Errno::EIO,
            });
        }
        share.record_open(inode.0).ok_or(Errno::ENOENT)
    }

    /// Returns fewer than `length` bytes only at the end of the file: the kernel would fill the rest with zeros.
    pub async fn read_file(&self, inode: INodeNo, offset: u64, length: u32) -> Result<Bytes, Errno> {
        let (node_id, number) = split_inode(inode);
        if node_id == MARKER_ID {
            return Ok(Bytes::new());
        }
        let share = self.find_share(node_id).ok_or(Errno::EIO)?;
        let Range { start, end } = match number {
            0 => 0..share.file.size_bytes,
            _ => self.load_listing(&share).await?.get_item(number).ok_or(Errno::EIO)?.offsets.clone(),
        };
        let start = start.saturating_add(offset).min(end);
        let result = self.content.read_range(&share, start..end.min(start + u64::from(length))).await;
        result.map_err(|error| self.report_failure(&share, &error))
    }

    fn find_share(&self, node_id: NodeId) -> Option<Arc<Share>> {
        self.tree.read().get_node(node_id)?.share.clone()
    }

    async fn load_listing(&self, share: &Arc<Share>) -> Result<Arc<Listing>, Errno> {
        self.listings.load_listing(&self.content, share).await.map_err(|error| self.report_failure(share, &error))
    }

    /// The log of a service may be readable by others, so it gets no name.
    fn report_failure(&self, share: &Share, error: &NodeError) -> Errno {
        self.report_warning(format!("cannot read file {}: {error}", abbreviate_id(share.file.file_id)));
        Errno::EIO
    }

    fn describe_node(&self, node_id: NodeId, node: &Node) -> FileAttr {
        let (kind, size) = match &node.share {
            Some(share) if !share.file.is_directory => (FileType::RegularFile, share.file.size_bytes),
            _ => (FileType::Directory, 0),
        };
        self.build_attributes(INodeNo(node_id), kind, size, convert_time(node.modified_at.cast_signed(), 0))
    }

    fn describe_item(&self, inode: INodeNo, Item { entry, .. }: &Item) -> FileAttr {
        let (kind, size) = match &entry.kind {
            EntryKind::Directory => (FileType::Directory, 0),
            EntryKind::File { size_bytes, .. } => (FileType::RegularFile, *size_bytes),
            EntryKind::Symlink { target } => (FileType::Symlink, target.len() as u64),
        };
        self.build_attributes(inode, kind, size, convert_time(entry.modified_seconds, entry.modified_nanoseconds))
    }

    fn build_attributes(&self, inode: INodeNo, kind: FileType, size: u64, time: SystemTime) -> FileAttr {
        FileAttr {
            ino: inode,
            size,
            // `cp` and `tar` take a file with fewer blocks for a sparse one.
            blocks: size.div_ceil(512),
            atime: time,
            mtime: time,
            ctime: time,
            crtime: time,
            kind,
            // The mount is read-only. Without the write permission, a copy of a directory would be too.
            perm: if kind == FileType::RegularFile { 0o600 } else { 0o700 },
            // For a directory, 1 tells `find` that the number of subdirectories is unknown.
            nlink: 1,
            uid: self.owner.0,
            gid: self.owner.1,
            rdev: 0,
            blksize: BLOCK_BYTES as u32,
            flags: 0,
        }
    }
}

fn split_inode(inode: INodeNo) -> (NodeId, ItemNumber) {
    (inode.0 & ((1 << NODE_ID_BITS) - 1), (inode.0 >> NODE_ID_BITS) as ItemNumber)
}

fn join_inode(node_id: NodeId, number: ItemNumber) -> INodeNo {
    INodeNo(node_id | u64::from(number) << NODE_ID_BITS)
}

/// Another member chose the time, so it is clamped to the years 1970 to 9999.
fn convert_time(unix_seconds: i64, nanoseconds: u32) -> SystemTime {
    UNIX_EPOCH + Duration::new(unix_seconds.clamp(0, 253_402_300_799).cast_unsigned(), nanoseconds)
}
