//! The output of one simulation. Times are seconds from its start.

use std::collections::BTreeMap;

use reelswarm_proto::swarm::Bottleneck;
use serde::Serialize;

use crate::group::Group;

/// The progress of a fetch is recorded at this many equal fractions of its pieces.
pub const PROGRESS_STEP_COUNT: usize = 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct FetchReport {
    /// `None` if the fetch was incomplete at the timeout.
    pub completion_s: Option<f64>,
    pub progress_s: Vec<f64>,
    /// Pieces that arrived from other sites, that arrived but were not needed, and that this node sent.
    pub imported_count: u32,
    pub duplicate_count: u32,
    pub uploaded_count: u32,
    /// How long each bottleneck limited the fetch, as the swarm would name it to its user.
    pub bottlenecks_s: BTreeMap<Bottleneck, f64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct ViewingReport {
    /// From the start of the viewing.
    pub first_picture_s: Option<f64>,
    /// The longest delay of a piece, relative to the first picture.
    pub stall_s: f64,
    pub is_finished: bool,
}

#[derive(Debug, Default, PartialEq, Serialize)]
pub struct ShareReport {
    pub piece_count: u32,
    /// By node, with the replica and without killed nodes.
    pub fetches: BTreeMap<usize, FetchReport>,
    pub viewings: BTreeMap<usize, ViewingReport>,
    pub replica: Option<usize>,
    pub saved_s: Option<f64>,
    /// When the sharer had written every piece to a socket once.
    pub source_finish_s: Option<f64>,
    pub sharer_copies: f64,
    /// (sender, receiver, count) of the pieces that arrived, with duplicates and those for relays.
    pub piece_counts: Vec<(usize, usize, u32)>,
}

/// The pieces of all files that one node relayed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct RelayReport {
    pub downloaded_count: u32,
    pub uploaded_count: u32,
}

/// One direction of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct LinkReport {
    /// With all headers.
    pub carried_bytes: usize,
    /// The sum over the carried bytes of their time in the queue.
    pub queued_byte_seconds: f64,
    pub drop_count: usize,
}

#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Report {
    pub end_s: f64,
    pub shares: Vec<ShareReport>,
    /// The uplink and the downlink of each node, and of each site.
    pub node_links: Vec<[LinkReport; 2]>,
    pub site_links: Vec<[LinkReport; 2]>,
    /// The same for the switches of all sites in order. A shared medium has only a downlink.
    pub switch_links: Vec<[LinkReport; 2]>,
    pub message_count: usize,
    /// By node.
    pub relays: BTreeMap<usize, RelayReport>,
}

impl Report {
    pub(crate) fn new(group: &Group) -> Self {
        let shares = group.files.iter().map(|file| ShareReport {
            piece_count: file.layout.piece_count(),
            replica: file.replica,
            ..ShareReport::default()
        });
        Self { shares: shares.collect(), ..Self::default() }
    }
}
