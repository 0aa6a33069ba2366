//! The messages of the swarm protocol. `docs/protocol.md` specifies them.

use std::ops::Range;

use reelswarm_crypto::{DeviceId, FileId};
use serde::{Deserialize, Serialize};

use super::budget::{LinkGrant, LinkReport};
use super::delay::Timestamp;
use super::delta::DeltaNotice;
use super::piece_set::{PieceRuns, STRIPE_COUNT, Stripes};
use super::profile::{PathSample, Profile, ZoneId};
use super::traffic_class::Demand;
use crate::version::Appended;

/// A hash of a file ID. It replaces the ID in the messages that accompany every piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SwarmId(pub(super) [u8; 10]);

impl From<FileId> for SwarmId {
    fn from(file_id: FileId) -> Self {
        let encoded_id = postcard::to_stdvec(&file_id).expect("a file ID is serializable");
        Self(*blake3::hash(&encoded_id).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// The `import_weight` of a fetcher that keeps up with its site, and of one that should import only if no other can.
pub const MAX_IMPORT_WEIGHT: u8 = 100;
pub const MIN_IMPORT_WEIGHT: u8 = 5;

/// Opening an exchange may open a stored copy, and encodes all its pieces.
const OPEN_COST: usize = 200;
/// A coordinator scans its site's fetchers.
const COORDINATION_COST: usize = 20;
const PIECES_PER_COST_UNIT: usize = 1024;

/// The importer of each stripe in one site, or `None` if the site has no fetcher.
pub type ImporterTable = Option<Box<[DeviceId; STRIPE_COUNT]>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SwarmMessage {
    /// Starts an exchange of pieces. `is_source` marks a sharer or a seeder, as opposed to a fetcher.
    Open {
        file_id: FileId,
        is_reply: bool,
        is_source: bool,
        update: Update,
    },
    Update(SwarmId, Update),
    Close(SwarmId),
    /// From a fetcher to the coordinator of its site. It gets stripes in proportion to `import_weight`.
    Announce {
        swarm_id: SwarmId,
        import_weight: u8,
        neighbour_count: u8,
        #[serde(default, skip_serializing_if = "Appended::is_absent")]
        report: Appended<Report>,
    },
    Assignment(SwarmId, Assignment),
    Leave(SwarmId),
    /// Between the coordinators of two sites.
    Importers {
        swarm_id: SwarmId,
        is_reply: bool,
        table: ImporterTable,
        fetcher_count: u32,
    },
    /// From any device to a coordinator, and the reply.
    CountFetchers(SwarmId),
    FetcherCount(SwarmId, u32),
    /// From an importer to its coordinator, while its fetch will last long enough for relays to help.
    RequestRelays(FileId),
    /// From a coordinator to another device of its site. It also answers `Relaying`. `Leave` refuses or resigns.
    Recruit(Recruitment),
    /// Renews a relay's lease, and asks for further neighbours.
    Relaying {
        swarm_id: SwarmId,
        stripe: u8,
        neighbour_count: u8,
        #[serde(default, skip_serializing_if = "Appended::is_absent")]
        report: Appended<Report>,
    },
    /// A relay or a reader has dropped this piece. It also refuses a claim of it.
    Withdraw(SwarmId, u32),
    /// From a reader to the sharer, which seals and suggests these pieces before others.
    Prioritize(SwarmId, Range<u32>),
    /// Between the drivers.
    Delta(SwarmId, Box<DeltaNotice>),
    /// From a device to the allocator of its site's link, and the reply: the uplink, then the downlink.
    LinkReports(Box<[LinkReport; 2]>),
    LinkGrants(Box<[LinkGrant; 2]>),
    /// From a reader to each peer: the only pieces that it will claim, or `None` for all.
    Request(SwarmId, Option<PieceRuns>),
    /// From a reader to a source: the pieces of its window that it has not claimed, and that no neighbour has.
    Lacking(SwarmId, PieceRuns),
}

impl SwarmMessage {
    /// Returns how much of its sender's rate limit the message takes, in units of about one piece selection.
    pub fn compute_cost(&self) -> usize {
        match self {
            Self::Open { update, .. } => OPEN_COST + update.compute_cost(),
            Self::Update(_, update) => update.compute_cost(),
            Self::Assignment(_, assignment) => COORDINATION_COST + OPEN_COST * assignment.peers.len(),
            Self::Recruit(recruitment) => OPEN_COST * (1 + recruitment.neighbours.len()),
            Self::Announce { report, .. } | Self::Relaying { report, .. } => {
                COORDINATION_COST + report.0.as_ref().map_or(0, |report| report.paths.len())
            }
            Self::Importers { .. } | Self::RequestRelays(_) => COORDINATION_COST,
            Self::Prioritize(..) | Self::Lacking(..) | Self::Delta(..) | Self::LinkGrants(_) => COORDINATION_COST,
            Self::LinkReports(_) => OPEN_COST,
            Self::Request(_, pieces) => {
                COORDINATION_COST + pieces.as_ref().map_or(0, PieceRuns::count_pieces) / PIECES_PER_COST_UNIT
            }
            Self::Withdraw(..) => 1,
            Self::Close(_) | Self::Leave(_) | Self::CountFetchers(_) | Self::FetcherCount(..) => 0,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Update {
    /// The pieces that the sender has stored since its last message to this peer.
    pub new_pieces: PieceRuns,
    /// Also revokes the sender's earlier declines.
    pub interest: Option<Interest>,
    /// One element for each new offer, with the piece that a source suggests.
    pub offers: Vec<Option<u32>>,
    /// One element for each of the oldest unanswered offers.
    pub answers: Vec<Answer>,
    /// How far behind the sender is, in pieces. A source prefers importers with a low cost. It is 0 inside a mesh.
    pub relay_cost: u32,
    pub send_time: Timestamp,
    /// How long the receiver's latest piece waited in queues on its way to the sender, unless that was reported before.
    pub queueing_ms: Option<u16>,
    /// The same for its latest message, which unlike a piece waits only in the queues of the links.
    pub message_queueing_ms: Option<u16>,
    /// Present if it has changed.
    #[serde(default, skip_serializing_if = "Appended::is_absent")]
    pub profile: Appended<Profile>,
}

/// What a device accepts from one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Interest {
    pub stripes: Stripes,
    pub demand: Demand,
    /// Whether the device uploads much more slowly than it downloads.
    pub has_slow_uplink: bool,
}

impl Update {
    fn compute_cost(&self) -> usize {
        self.offers.len() + self.answers.len() + self.new_pieces.count_pieces() / PIECES_PER_COST_UNIT
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Claim(u32),
    /// Every piece announced so far is stored, or claimed from another peer.
    NothingNeeded,
    /// The download window is full, or another file takes precedence.
    Busy,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PieceHeader {
    pub swarm_id: SwarmId,
    pub index: u32,
    /// The piece also counts as a new offer.
    pub is_offer: bool,
    pub send_time: Timestamp,
    pub new_pieces: PieceRuns,
}

impl PieceHeader {
    /// As [`SwarmMessage::compute_cost`].
    pub fn compute_cost(&self) -> usize {
        self.new_pieces.count_pieces() / PIECES_PER_COST_UNIT
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recruitment {
    pub file_id: FileId,
    pub stripe: u8,
    /// Fetchers of this site to exchange pieces with.
    pub neighbours: Vec<DeviceId>,
    /// The zone of the relay, once it has reported its own.
    #[serde(default, skip_serializing_if = "Appended::is_absent")]
    pub zone: Appended<ZoneId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Assignment {
    /// The stripes that the fetcher imports for its site.
    pub stripes: Stripes,
    /// Importers of these stripes in other sites, and neighbours in its own, to exchange pieces with.
    pub peers: Vec<DeviceId>,
    /// In this site, and in all sites.
    pub fetcher_count: u32,
    pub crowd_size: u32,
    #[serde(default, skip_serializing_if = "Appended::is_absent")]
    pub zone: Appended<ZoneAssignment>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ZoneAssignment {
    pub id: ZoneId,
    /// The stripes that the fetcher imports from the other zones of its site.
    pub stripes: Stripes,
    /// The other fetchers of the zone that are not slower than this one, up to 16.
    pub equal_count: u8,
    /// Whether the link between the zone and the rest of the site is a bottleneck now.
    pub is_congested: bool,
}

/// What a fetcher or a relay has measured, for its coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub profile: Profile,
    /// The stripes that reach it more slowly than the others, or all if its link is mostly idle.
    pub lagging_stripes: Stripes,
    /// Whether its zone cannot supply it.
    pub needs_suppliers: bool,
    /// Of the last few seconds, in KiB/s.
    pub download_rate: u32,
    pub paths: Vec<PathSample>,
}
