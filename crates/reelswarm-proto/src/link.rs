//! The parameters of a link between two devices, for the daemon's transport and the crowd simulator's model of it.

pub const FRAME_HEADER_BYTES: usize = 4;
/// Larger pieces travel on lanes, so that no message waits behind them.
pub const MAX_PRIMARY_PIECE_BYTES: usize = 33 << 10;
/// Spreads disk reads and encryption over enough cores for 10 Gbit/s.
const LAN_LANE_COUNT: usize = 3;
const INITIAL_WAN_LANE_COUNT: usize = 4;
/// With a loss of 0.3% and a round trip of 100 ms, one CUBIC flow carries about 3 Mbit/s.
pub const MAX_WAN_LANE_COUNT: usize = 128;
/// Each takes two descriptors of the gateway.
pub const MAX_FORWARDED_LANE_COUNT: usize = 16;
/// Bounds the handshakes that one peer causes at a time.
const MAX_LANE_STEP: usize = 16;
/// The kernel accepts writes only while fewer bytes than this are unsent, so a completed write
/// means that the piece is nearly on the wire, and a later message is not queued behind megabytes.
pub const MAX_UNSENT_BYTES: u32 = 16 << 10;

/// Lanes carry no messages. In a site, the threshold holds one piece of a file of 60 GB, which saves wakeups. Between
/// sites, a piece takes another lane instead of waiting in the socket of a slow one.
pub fn get_max_unsent_lane_bytes(is_same_site: bool) -> u32 {
    if is_same_site { 512 << 10 } else { 64 << 10 }
}

/// Returns how many lanes to add to `lane_count` lanes that are all busy. Between sites, each piece in flight thus gets
/// a lane, so the swarm's windows limit the rate, and TCP's reaction to random loss does not.
pub fn count_additional_lanes(is_same_site: bool, lane_count: usize) -> usize {
    match is_same_site {
        true => LAN_LANE_COUNT.saturating_sub(lane_count),
        false => {
            lane_count.clamp(INITIAL_WAN_LANE_COUNT, MAX_LANE_STEP).min(MAX_WAN_LANE_COUNT.saturating_sub(lane_count))
        }
    }
}
