//! The receiving half of a lane. Part of a piece is of no use, so the socket reports data only once most of it has
//! arrived, and not after each packet.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use reelswarm_sys::set_receive_threshold;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::tcp::ReadHalf;

use super::record_socket::MIN_THRESHOLD_BYTES;

/// Within the default receive buffer of macOS.
const MAX_THRESHOLD_BYTES: usize = if cfg!(target_os = "macos") { 64 << 10 } else { 256 << 10 };

/// Each read must ask only for bytes that the peer is known to send, or for fewer than `MIN_THRESHOLD_BYTES`.
pub struct LaneReader<'a> {
    socket: ReadHalf<'a>,
    has_threshold: bool,
}

impl<'a> LaneReader<'a> {
    pub fn new(socket: ReadHalf<'a>) -> Self {
        Self { socket, has_threshold: false }
    }
}

impl AsyncRead for LaneReader<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.has_threshold {
            ready!(self.socket.as_ref().poll_read_ready(context))?;
            set_receive_threshold(self.socket.as_ref(), 1)?;
            self.has_threshold = false;
        }
        let result = Pin::new(&mut self.socket).poll_read(context, output);
        if result.is_pending() && output.remaining() >= MIN_THRESHOLD_BYTES {
            set_receive_threshold(self.socket.as_ref(), output.remaining().min(MAX_THRESHOLD_BYTES) as u32)?;
            self.has_threshold = true;
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn reader_waits_for_the_whole_payload_and_then_sees_a_short_frame() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut receiver = listener.accept().await.unwrap().0;
        let (mut reader, mut payload) = (LaneReader::new(receiver.split().0), vec![0; 20_000]);
        assert!(reader.read(&mut payload).now_or_never().is_none());
        sender.write_all(&[1; 5000]).await.unwrap();
        assert!(tokio::time::timeout(Duration::from_millis(50), reader.read(&mut payload)).await.is_err());
        sender.write_all(&[1; 15_000]).await.unwrap();
        reader.read_exact(&mut payload).await.unwrap();
        sender.write_u8(2).await.unwrap();
        assert_eq!(reader.read_u8().await.unwrap(), 2);
    }
}
