//! TCP options.

use std::io;

use reelswarm_store::limit_unsent_bytes;
use tokio::net::TcpStream;

/// The kernel accepts writes only while fewer bytes than this are unsent, so a completed write
/// means that the piece is nearly on the wire, and a later message is not queued behind megabytes.
pub const MAX_UNSENT_BYTES: u32 = 16 << 10;
/// Lanes carry no messages, so their threshold only has to keep a 10 Gbit/s link busy between wakeups.
const MAX_UNSENT_LANE_BYTES: u32 = 256 << 10;

pub fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    limit_unsent_bytes(socket, MAX_UNSENT_BYTES)?;
    // The first retransmissions of a message do not back off, so a peer is reached soon after a short outage.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(socket).set_tcp_thin_linear_timeouts(true)?;
    socket.set_nodelay(true)
}

pub fn configure_lane(socket: &TcpStream, is_same_site: bool) -> io::Result<()> {
    if !is_same_site {
        // BBR does not treat random loss as congestion. A kernel without it keeps its default.
        #[cfg(target_os = "linux")]
        if let Err(error) = socket2::SockRef::from(socket).set_tcp_congestion(b"bbr") {
            tracing::debug!(%error, "BBR is not available");
        }
    }
    limit_unsent_bytes(socket, MAX_UNSENT_LANE_BYTES)
}
