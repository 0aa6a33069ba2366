//! Wire messages of synchronization, and the limits on their contents.

use reelswarm_crypto::Digest;
use reelswarm_log::EntryId;
use serde::{Deserialize, Serialize};

use super::index::{FANOUT, Partition, Prefix};
use super::peers::SiteId;
use super::{EntryReader, IndexOrigin};

/// Entries in one message, and therefore signatures in one verification batch.
pub(super) const MAX_ENTRIES_PER_MESSAGE: usize = 128;
/// Entry bytes in one message, unless it has a single entry. Limits head-of-line blocking to 10 ms at 100 Mbit/s.
pub(super) const MAX_PAYLOAD_BYTES: usize = 128 * 1024;
/// IDs in one announcement.
pub(super) const MAX_ANNOUNCED_IDS: usize = 1024;
/// Ranges in one query.
pub(super) const MAX_RANGES_PER_QUERY: usize = 64;
/// Sum of `max_listed_ids` over one query, which limits its reply to about 128 KiB.
pub(super) const MAX_LISTED_IDS_PER_QUERY: usize = 4096;
/// The reserved roots that report [`IndexOrigin::Empty`] and [`IndexOrigin::New`].
const EMPTY_INDEX_ROOT: [u8; 32] = [0; 32];
const NEW_INDEX_ROOT: [u8; 32] = [1; 32];

/// The signed encoding of an entry, not yet verified.
pub type EncodedEntry = serde_bytes::ByteBuf;

/// The first 8 bytes of an entry ID. Gossip skips an entry whose short ID collides; reconciliation then delivers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShortId(pub [u8; 8]);

impl From<EntryId> for ShortId {
    fn from(entry_id: EntryId) -> Self {
        Self(truncate_hash(entry_id.as_bytes()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PushedEntry {
    /// Lets the receiver drop a duplicate without decoding it. A false value affects only this copy of the entry.
    pub short_id: ShortId,
    pub encoding: EncodedEntry,
}

/// The state of the sender's entry set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetSummary {
    pub root: Digest,
    /// The sender is catching up, so most entries that only it has are probably superseded.
    pub is_syncing: bool,
}

impl SetSummary {
    /// Returns the summary of a syncing device. To an earlier release, a reserved root is merely a different one.
    pub(super) fn new_syncing(root: Digest, origin: IndexOrigin) -> Self {
        let root = match origin {
            IndexOrigin::Group => root,
            IndexOrigin::Empty => Digest::from_bytes(EMPTY_INDEX_ROOT),
            IndexOrigin::New => Digest::from_bytes(NEW_INDEX_ROOT),
        };
        Self { root, is_syncing: true }
    }

    pub(super) fn get_origin(self) -> IndexOrigin {
        match *self.root.as_bytes() {
            EMPTY_INDEX_ROOT if self.is_syncing => IndexOrigin::Empty,
            NEW_INDEX_ROOT if self.is_syncing => IndexOrigin::New,
            _ => IndexOrigin::Group,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeQuery {
    pub prefix: Prefix,
    /// The reply lists the IDs of the range if there are at most this many, and splits the range otherwise.
    pub max_listed_ids: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeSummary {
    pub entry_count: u32,
    /// The range's 256-bit fingerprint, hashed with the query's salt and truncated.
    pub salted_fingerprint: [u8; 8],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RangeReply {
    Ids(Vec<EntryId>),
    /// One summary for each next hexadecimal digit; `None` for an empty range.
    Children(Box<[Option<RangeSummary>; FANOUT]>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SyncMessage {
    /// Compares roots and tests reachability. With `should_subscribe`, also creates or renews a neighbour link.
    Probe {
        summary: SetSummary,
        should_subscribe: bool,
        /// The sender has enough other subscriptions, so a busy receiver may refuse this one.
        has_other_links: bool,
        /// The sender's monotonic clock. The reply repeats it, which exposes a reply from before a suspension.
        timestamp_ms: u32,
    },
    ProbeReply {
        summary: SetSummary,
        is_subscribed: bool,
        timestamp_ms: u32,
    },
    /// Ends the neighbour link that the sender created.
    Unsubscribe,
    /// The sender has entries that it did not announce.
    SetChanged {
        summary: SetSummary,
    },
    Push {
        entries: Vec<PushedEntry>,
    },
    Announce {
        short_ids: Vec<ShortId>,
    },
    /// Requests announced entries, which arrive in a `Push`.
    Pull {
        short_ids: Vec<ShortId>,
    },
    /// An acknowledged `Push` from the author to another site. Without entries, it only tests reachability.
    #[serde(rename = "Relay")]
    Submit {
        sequence: u32,
        entries: Vec<PushedEntry>,
    },
    #[serde(rename = "RelayReply")]
    SubmitReply {
        sequence: u32,
    },
    QueryRanges {
        request_id: u32,
        partition: Partition,
        salt: [u8; 8],
        ranges: Vec<RangeQuery>,
    },
    RangeReplies {
        request_id: u32,
        replies: Vec<RangeReply>,
    },
    GetEntries {
        request_id: u32,
        entry_ids: Vec<EntryId>,
    },
    /// The stored entries among the first `handled_count` requested IDs.
    Entries {
        request_id: u32,
        handled_count: u16,
        entries: Vec<PushedEntry>,
    },
    /// A device of the sender's site is pulling a backlog from `source_site`. It is flooded, and `nonce` identifies it.
    Backlog {
        nonce: u32,
        source_site: SiteId,
    },
}

impl SyncMessage {
    /// Returns whether every count and size is within the limits that a correct sender observes.
    pub(super) fn is_within_limits(&self) -> bool {
        match self {
            Self::Probe { .. }
            | Self::ProbeReply { .. }
            | Self::Unsubscribe
            | Self::SetChanged { .. }
            | Self::SubmitReply { .. }
            | Self::Backlog { .. } => true,
            Self::Push { entries } | Self::Submit { entries, .. } | Self::Entries { entries, .. } => {
                is_valid_payload(entries.len(), entries.iter().map(|entry| entry.encoding.len()).sum())
            }
            Self::Announce { short_ids } => short_ids.len() <= MAX_ANNOUNCED_IDS,
            Self::Pull { short_ids } => short_ids.len() <= MAX_ENTRIES_PER_MESSAGE,
            Self::GetEntries { entry_ids, .. } => entry_ids.len() <= MAX_ENTRIES_PER_MESSAGE,
            Self::QueryRanges { ranges, .. } => {
                let listed_id_count: usize = ranges.iter().map(|range| usize::from(range.max_listed_ids)).sum();
                ranges.len() <= MAX_RANGES_PER_QUERY
                    && listed_id_count <= MAX_LISTED_IDS_PER_QUERY
                    && ranges.iter().all(|range| range.prefix.is_valid())
            }
            Self::RangeReplies { replies, .. } => replies.len() <= MAX_RANGES_PER_QUERY,
        }
    }
}

pub(super) fn truncate_hash(hash: &[u8; 32]) -> [u8; 8] {
    *hash.first_chunk().expect("32 bytes contain 8")
}

fn is_valid_payload(entry_count: usize, size_bytes: usize) -> bool {
    entry_count == 1 || (entry_count <= MAX_ENTRIES_PER_MESSAGE && size_bytes <= MAX_PAYLOAD_BYTES)
}

/// Reads as many of `entry_ids` as fit in one message. Returns the entries and the number of IDs consumed.
pub(super) fn read_payload(reader: &impl EntryReader, entry_ids: &[EntryId]) -> (Vec<PushedEntry>, usize) {
    let mut entries = Vec::new();
    let mut size_bytes = 0;
    for (index, &entry_id) in entry_ids.iter().enumerate() {
        let Some(encoding) = reader.read_entry(entry_id) else { continue };
        size_bytes += encoding.len();
        if !is_valid_payload(entries.len() + 1, size_bytes) {
            return (entries, index);
        }
        entries.push(PushedEntry { short_id: entry_id.into(), encoding: encoding.into() });
    }
    (entries, entry_ids.len())
}
