//! TCP options.

use std::io;

use tokio::net::TcpStream;

/// The kernel accepts writes only while fewer bytes than this are unsent, so a completed write
/// means that the piece is nearly on the wire, and a later message is not queued behind megabytes.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 16 << 10;
/// Lanes carry no messages, so their threshold only has to keep a 10 Gbit/s link busy between wakeups.
#[cfg(target_os = "linux")]
const MAX_UNSENT_LANE_BYTES: u32 = 256 << 10;

pub fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    socket.set_nodelay(true)
}

#[cfg(target_os = "linux")]
pub fn configure_lane(socket: &TcpStream, is_same_site: bool) -> io::Result<()> {
    let socket = socket2::SockRef::from(socket);
    // BBR does not treat random loss as congestion. A kernel without it keeps its default.
    if !is_same_site && let Err(error) = socket.set_tcp_congestion(b"bbr") {
        tracing::debug!(%error, "BBR is not available");
    }
    socket.set_tcp_notsent_lowat(MAX_UNSENT_LANE_BYTES)
}

#[cfg(not(target_os = "linux"))]
pub fn configure_lane(_socket: &TcpStream, _is_same_site: bool) -> io::Result<()> {
    Ok(())
}
