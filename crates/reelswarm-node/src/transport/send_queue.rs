//! Keeps the kernel's queue of unsent bytes short on macOS.
//!
//! Linux refuses a write while more than `TCP_NOTSENT_LOWAT` bytes are unsent. macOS only withholds the readiness
//! event, and accepts writes until the send buffer is full. So there a flush waits for that event.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::{AsyncWrite, Interest};
use tokio::net::TcpStream;
use tokio::net::tcp::WriteHalf;

/// The `poll_flush` of a socket.
pub fn poll_flush_socket(socket: &TcpStream, context: &mut Context<'_>) -> Poll<io::Result<()>> {
    if cfg!(target_os = "macos") { poll_short_queue(socket, context) } else { Poll::Ready(Ok(())) }
}

/// Tokio considers a socket writable until a call reports otherwise, so this asks the kernel.
fn poll_short_queue(socket: &TcpStream, context: &mut Context<'_>) -> Poll<io::Result<()>> {
    let check_readiness = || {
        let poll_socket = || poll(&mut [PollFd::new(socket, PollFlags::OUT)], Some(&Timespec::default()));
        if rustix::io::retry_on_intr(poll_socket)? > 0 { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
    };
    loop {
        ready!(socket.poll_write_ready(context))?;
        match socket.try_io(Interest::WRITABLE, check_readiness) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            result => return Poll::Ready(result),
        }
    }
}

/// The sending half of a lane.
pub struct LaneWriter<'a>(pub WriteHalf<'a>);

impl AsyncWrite for LaneWriter<'_> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        poll_flush_socket(self.0.as_ref(), context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::time::Duration;

    use futures_util::FutureExt;
    use reelswarm_sys::limit_unsent_bytes;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpSocket;
    use tokio::time::timeout;

    use super::*;

    /// The limit is set after the write, so Linux has accepted more than it, as macOS always does.
    #[tokio::test]
    async fn flush_waits_until_the_peer_has_drained_the_queue() {
        let (server, client) = (TcpSocket::new_v4().unwrap(), TcpSocket::new_v4().unwrap());
        server.set_recv_buffer_size(16 << 10).and_then(|()| client.set_send_buffer_size(1 << 20)).unwrap();
        server.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let listener = server.listen(1).unwrap();
        let mut sender = client.connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut receiver, mut bytes) = (listener.accept().await.unwrap().0, vec![0; 128 << 10]);
        sender.write_all(&bytes).await.unwrap();
        limit_unsent_bytes(&sender, 16 << 10).unwrap();
        let flush = || poll_fn(|context| poll_short_queue(&sender, context));
        assert!(flush().now_or_never().is_none());
        let exchange = async { tokio::try_join!(flush(), receiver.read_exact(&mut bytes)) };
        timeout(Duration::from_secs(60), exchange).await.unwrap().unwrap();
    }
}
