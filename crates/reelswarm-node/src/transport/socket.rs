//! TCP options.

use std::io;
use std::time::Duration;

use reelswarm_proto::link::{MAX_UNSENT_BYTES, get_max_unsent_lane_bytes};
use reelswarm_sys::limit_unsent_bytes;
use socket2::TcpKeepalive;
use tokio::net::TcpStream;

/// The link's own keepalives use the primary connection, so a firewall could expire an idle lane unnoticed. These probes
/// renew its state, and fail the link within 30 s if that is gone.
const LANE_KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(10)).with_interval(Duration::from_secs(2)).with_retries(10);

pub fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    limit_unsent_bytes(socket, MAX_UNSENT_BYTES)?;
    // The first retransmissions of a message do not back off, so a peer is reached soon after a short outage.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(socket).set_tcp_thin_linear_timeouts(true)?;
    socket.set_nodelay(true)
}

pub fn configure_lane(socket: &TcpStream, is_same_site: bool) -> io::Result<()> {
    socket2::SockRef::from(socket).set_tcp_keepalive(&LANE_KEEPALIVE)?;
    // BBR does not treat random loss as congestion. But its window follows the lowest round trip, which in a LAN is far
    // below that of a loaded link. A kernel without the algorithm keeps its default.
    #[cfg(target_os = "linux")]
    {
        let algorithm = if is_same_site { "cubic" } else { "bbr" };
        if let Err(error) = socket2::SockRef::from(socket).set_tcp_congestion(algorithm.as_bytes()) {
            tracing::debug!(%error, algorithm, "the congestion control algorithm is not available");
        }
    }
    limit_unsent_bytes(socket, get_max_unsent_lane_bytes(is_same_site))
}
