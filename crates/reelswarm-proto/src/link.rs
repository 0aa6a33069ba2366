//! The parameters of a link between two devices, for the daemon's transport and the crowd simulator's model of it.

pub const FRAME_HEADER_BYTES: usize = 4;
/// Larger pieces travel on lanes, so that no message waits behind them.
pub const MAX_PRIMARY_PIECE_BYTES: usize = 33 << 10;
/// Spreads disk reads and encryption over enough cores for 10 Gbit/s.
pub const LAN_LANE_COUNT: usize = 3;
/// One TCP flow collapses under delay plus loss.
pub const WAN_LANE_COUNT: usize = 12;
/// The kernel accepts writes only while fewer bytes than this are unsent, so a completed write
/// means that the piece is nearly on the wire, and a later message is not queued behind megabytes.
pub const MAX_UNSENT_BYTES: u32 = 16 << 10;
/// Lanes carry no messages. Their threshold holds one piece of a file of 60 GB, whose write would otherwise block for
/// several round trips of a new lane.
pub const MAX_UNSENT_LANE_BYTES: u32 = 512 << 10;
