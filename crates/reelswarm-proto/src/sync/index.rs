//! The set of entry IDs, as two 16-way Merkle tries with lazily cached fingerprints.
//!
//! Invariant: a node is a leaf exactly if it has at most `MAX_LEAF_IDS` IDs or is at `MAX_DEPTH`. The shape of a trie,
//! and therefore every fingerprint, is a function of the set and not of the order of insertions and removals.

use std::sync::{Arc, OnceLock};

use reelswarm_crypto::Digest;
use reelswarm_log::EntryId;
use serde::{Deserialize, Serialize};

use super::message::{RangeQuery, RangeReply, RangeSummary, ShortId, truncate_hash};

pub(super) const FANOUT: usize = 16;
/// Hexadecimal digits in the longest prefix.
pub(super) const MAX_DEPTH: u8 = 16;
const MAX_LEAF_IDS: usize = 64;
/// A leaf grows by this many IDs. Doubling would leave a third of the index unused.
const LEAF_GROWTH: usize = 4;
const LEAF_TAG: u8 = 0;
const BRANCH_TAG: u8 = 1;
const ROOT_TAG: u8 = 2;

/// A part of the entry set that is reconciled separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Partition {
    Membership,
    Content,
}

/// The range of IDs whose first `depth` hexadecimal digits, read as a number, equal `digits`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefix {
    pub depth: u8,
    pub digits: u64,
}

impl Prefix {
    pub(super) const ROOT: Self = Self { depth: 0, digits: 0 };

    pub(super) fn is_valid(self) -> bool {
        self.depth == MAX_DEPTH || (self.depth < MAX_DEPTH && self.digits >> (4 * self.depth) == 0)
    }

    pub(super) fn append_digit(self, digit: usize) -> Self {
        Self { depth: self.depth + 1, digits: self.digits << 4 | digit as u64 }
    }

    fn from_id(id: impl Into<ShortId>) -> Self {
        Self { depth: MAX_DEPTH, digits: u64::from_be_bytes(id.into().0) }
    }

    fn get_leading_digits(self, depth: u8) -> u64 {
        self.digits.unbounded_shr(4 * u32::from(self.depth - depth))
    }

    fn get_digit(self, index: u8) -> usize {
        self.get_leading_digits(index + 1) as usize % FANOUT
    }
}

#[derive(Clone, Default)]
struct Node {
    id_count: usize,
    cached_fingerprint: OnceLock<Digest>,
    /// Sorted. Empty in a branch.
    ids: Vec<EntryId>,
    /// Copied on write, so a clone of the index is cheap.
    children: Option<Arc<[Node; FANOUT]>>,
}

fn hash_ids(ids: &[EntryId]) -> Digest {
    hash_sequence(LEAF_TAG, ids.iter().map(EntryId::as_bytes))
}

fn hash_digests(tag: u8, digests: &[Digest]) -> Digest {
    hash_sequence(tag, digests.iter().map(Digest::as_bytes))
}

fn hash_sequence<'a>(tag: u8, hashes: impl Iterator<Item = &'a [u8; 32]>) -> Digest {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&[tag]);
    for hash in hashes {
        hasher.update(hash);
    }
    Digest::from_bytes(hasher.finalize().into())
}

fn select_range(sorted_ids: &[EntryId], prefix: Prefix) -> &[EntryId] {
    let get_digits = |id: &EntryId| Prefix::from_id(*id).get_leading_digits(prefix.depth);
    let start = sorted_ids.partition_point(|id| get_digits(id) < prefix.digits);
    let end = sorted_ids.partition_point(|id| get_digits(id) <= prefix.digits);
    &sorted_ids[start..end]
}

impl Node {
    /// Inserts `id`, which must be absent.
    fn insert(&mut self, id: EntryId, depth: u8) {
        self.id_count += 1;
        self.cached_fingerprint.take();
        if self.id_count <= MAX_LEAF_IDS || depth == MAX_DEPTH {
            self.ids.reserve_exact(self.id_count.next_multiple_of(LEAF_GROWTH) - self.ids.len());
            self.ids.insert(self.ids.partition_point(|other| *other < id), id);
            return;
        }
        let children = Arc::make_mut(self.children.get_or_insert_default());
        for id in std::mem::take(&mut self.ids).into_iter().chain([id]) {
            children[Prefix::from_id(id).get_digit(depth)].insert(id, depth + 1);
        }
    }

    /// Removes `id`, which must be present.
    fn remove(&mut self, id: EntryId, depth: u8) {
        self.id_count -= 1;
        self.cached_fingerprint.take();
        if self.id_count <= MAX_LEAF_IDS
            && let Some(children) = self.children.take()
        {
            children.iter().for_each(|child| child.collect_ids(&mut self.ids));
        }
        match &mut self.children {
            Some(children) => Arc::make_mut(children)[Prefix::from_id(id).get_digit(depth)].remove(id, depth + 1),
            None => self.ids.retain(|other| *other != id),
        }
    }

    fn collect_ids(&self, output: &mut Vec<EntryId>) {
        output.extend(&self.ids);
        self.children.iter().flat_map(|children| children.iter()).for_each(|child| child.collect_ids(output));
    }

    /// Returns the node of `prefix`, or the leaf above it.
    fn find_node(&self, prefix: Prefix, depth: u8) -> &Node {
        match &self.children {
            Some(children) if depth < prefix.depth => children[prefix.get_digit(depth)].find_node(prefix, depth + 1),
            _ => self,
        }
    }

    fn find_ids(&self, short_id: ShortId) -> &[EntryId] {
        let prefix = Prefix::from_id(short_id);
        select_range(&self.find_node(prefix, 0).ids, prefix)
    }

    fn get_fingerprint(&self) -> Digest {
        *self.cached_fingerprint.get_or_init(|| match &self.children {
            Some(children) => hash_digests(BRANCH_TAG, &children.each_ref().map(Node::get_fingerprint)),
            None => hash_ids(&self.ids),
        })
    }

    /// Returns the ID count and the fingerprint of `prefix`, unless the range is empty.
    fn fingerprint_range(&self, prefix: Prefix, depth: u8) -> Option<(usize, Digest)> {
        if depth == prefix.depth {
            return (self.id_count > 0).then(|| (self.id_count, self.get_fingerprint()));
        }
        if let Some(children) = &self.children {
            return children[prefix.get_digit(depth)].fingerprint_range(prefix, depth + 1);
        }
        let ids = select_range(&self.ids, prefix);
        (!ids.is_empty()).then(|| (ids.len(), hash_ids(ids)))
    }
}

#[derive(Clone, Default)]
pub(super) struct EntryIndex {
    tries: [Node; 2],
    cached_root: OnceLock<Digest>,
}

impl EntryIndex {
    /// Returns whether `id` was absent.
    pub fn insert(&mut self, partition: Partition, id: EntryId) -> bool {
        let is_absent = !self.contains(id);
        if is_absent {
            self.tries[partition as usize].insert(id, 0);
            self.cached_root.take();
        }
        is_absent
    }

    pub fn remove(&mut self, id: EntryId) {
        if let Some(trie) = self.tries.iter_mut().find(|trie| trie.find_ids(id.into()).contains(&id)) {
            trie.remove(id, 0);
            self.cached_root.take();
        }
    }

    pub fn contains(&self, id: EntryId) -> bool {
        self.tries.iter().any(|trie| trie.find_ids(id.into()).contains(&id))
    }

    pub fn resolve_short_id(&self, short_id: ShortId) -> Option<EntryId> {
        self.tries.iter().find_map(|trie| trie.find_ids(short_id).first().copied())
    }

    pub fn get_root(&self) -> Digest {
        *self.cached_root.get_or_init(|| hash_digests(ROOT_TAG, &self.tries.each_ref().map(Node::get_fingerprint)))
    }

    /// Returns `None` for an empty range. The salt is drawn after the entries exist, so that an author cannot search
    /// for entries whose truncated fingerprints collide.
    pub fn summarize_range(&self, partition: Partition, prefix: Prefix, salt: [u8; 8]) -> Option<RangeSummary> {
        let (id_count, fingerprint) = self.tries[partition as usize].fingerprint_range(prefix, 0)?;
        let hash = blake3::Hasher::new().update(&salt).update(fingerprint.as_bytes()).finalize();
        let salted_fingerprint = truncate_hash(hash.as_bytes());
        Some(RangeSummary { entry_count: id_count as u32, salted_fingerprint })
    }

    pub fn answer_query(&self, partition: Partition, query: RangeQuery, salt: [u8; 8]) -> RangeReply {
        let max_id_count = usize::from(query.max_listed_ids);
        let node = self.tries[partition as usize].find_node(query.prefix, 0);
        if node.children.is_none() {
            let ids = select_range(&node.ids, query.prefix);
            if ids.len() <= max_id_count || query.prefix.depth == MAX_DEPTH {
                return RangeReply::Ids(ids.iter().copied().take(max_id_count).collect());
            }
        } else if node.id_count <= max_id_count {
            let mut ids = Vec::with_capacity(node.id_count);
            node.collect_ids(&mut ids);
            return RangeReply::Ids(ids);
        }
        let summarize_child = |digit| self.summarize_range(partition, query.prefix.append_digit(digit), salt);
        RangeReply::Children(Box::new(std::array::from_fn(summarize_child)))
    }
}
