//! What travels between two nodes. One packet stands for a batch of TCP segments.

use std::ops::Range;

use reelswarm_proto::swarm::{PieceHeader, SwarmMessage};

use super::congestion::DeliveryState;

pub enum Frame {
    Handshake { step: u8 },
    Message(Box<SwarmMessage>),
    Piece(Box<PieceHeader>),
}

pub struct Batch {
    /// Offsets in the stream of its flow.
    pub range: Range<usize>,
    /// The frame that ends with this batch.
    pub frame: Option<Frame>,
    /// `None` for a short message. It bypasses congestion control and its acknowledgement is no event, for speed.
    pub delivery_state: Option<DeliveryState>,
    pub first_send_s: f64,
    pub send_s: f64,
    /// Whether one of its segments was lost and retransmitted on the way.
    pub has_lost_segment: bool,
    pub retransmission_count: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PacketKind {
    Data,
    Acknowledgement,
    /// Returns a dropped batch to its sender.
    Loss,
    Reset,
    /// The last two are timers of the sender, and cross no link.
    Retransmission,
    Pacing,
}

/// The next step of a packet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Hop {
    Uplink,
    /// Both have an index into the chain of switches from the site's router to the source, or to the destination.
    SwitchUplink(u8),
    SwitchDownlink(u8),
    SiteUplink,
    SitePair,
    SiteDownlink,
    Downlink,
    Delivery,
}

/// One end of a link between two daemons.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Address {
    pub node: usize,
    /// Increases with each link of `node`. `None` in a dial.
    pub nonce: Option<u32>,
}

pub struct Packet {
    pub kind: PacketKind,
    pub source: Address,
    pub destination: Address,
    /// 0 is the primary connection, and the others are lanes.
    pub flow_index: usize,
    pub batch: Option<Batch>,
    pub hop: Hop,
    /// When the first and the last byte reach `hop`.
    pub head_s: f64,
    pub tail_s: f64,
}

impl Packet {
    pub fn new(kind: PacketKind, source: Address, destination: Address, flow_index: usize, time_s: f64) -> Box<Self> {
        Box::new(Self {
            kind,
            source,
            destination,
            flow_index,
            batch: None,
            hop: Hop::Uplink,
            head_s: time_s,
            tail_s: time_s,
        })
    }

    pub fn convert_to_reply(&mut self, kind: PacketKind, now_s: f64) {
        std::mem::swap(&mut self.source, &mut self.destination);
        (self.kind, self.hop, self.head_s, self.tail_s) = (kind, Hop::Uplink, now_s, now_s);
    }
}
