//! The TCP socket under a TLS stream. It changes no byte, only the number of system calls, wakeups and packets.
//!
//! `rustls` reads 4 KiB at a time, so reads are buffered. It can use only complete records, so the socket reports data
//! only once the current record is complete, not after each packet.

use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use reelswarm_store::PooledBuffer;
use reelswarm_sys::set_receive_threshold;
use rustix::net::{SendAncillaryBuffer, SendFlags, sendmsg};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use super::send_queue::poll_flush_socket;

const READ_BUFFER_BYTES: usize = 64 << 10;
/// Ten Ethernet segments, which is TCP's initial window. The kernel passes a write through the network stack as one
/// packet, but a traffic shaper splits a larger burst into segments that each cost a timer and half an acknowledgement.
const MAX_WRITE_BYTES: usize = 10 * 1448;
/// Keeps the kernel from merging consecutive writes, and from raising `SIGPIPE`.
#[cfg(target_os = "linux")]
const BURST_FLAGS: SendFlags = SendFlags::EOR.union(SendFlags::NOSIGNAL);
#[cfg(not(target_os = "linux"))]
const BURST_FLAGS: SendFlags = SendFlags::empty();
/// Fewer missing bytes than this arrive in one or two packets, so a threshold would cost more than it saves.
pub const MIN_THRESHOLD_BYTES: usize = 3000;
/// The content type, the version and a 16-bit length (RFC 8446, section 5.1).
const RECORD_HEADER_BYTES: usize = 5;
/// RFC 8446, section 5.2. `rustls` rejects a longer record.
const MAX_RECORD_BYTES: usize = (1 << 14) + 256;

pub struct RecordSocket {
    socket: TcpStream,
    /// Received bytes that have not been read. An idle socket holds no buffer.
    unread: Option<(PooledBuffer, Range<usize>)>,
    position: RecordPosition,
    has_threshold: bool,
}

/// The position of the last received byte in its TLS record.
#[derive(Default)]
struct RecordPosition {
    header_bytes: usize,
    /// The last two header bytes.
    length_field: u16,
    missing_body_bytes: usize,
}

impl RecordPosition {
    fn advance(&mut self, mut bytes: &[u8]) {
        loop {
            let body_bytes = self.missing_body_bytes.min(bytes.len());
            self.missing_body_bytes -= body_bytes;
            let Some((&header_byte, remainder)) = bytes[body_bytes..].split_first() else { return };
            bytes = remainder;
            self.length_field = self.length_field << 8 | u16::from(header_byte);
            self.header_bytes = (self.header_bytes + 1) % RECORD_HEADER_BYTES;
            if self.header_bytes == 0 {
                self.missing_body_bytes = self.length_field.into();
            }
        }
    }
}

impl RecordSocket {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, unread: None, position: RecordPosition::default(), has_threshold: false }
    }

    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    pub fn into_socket(self) -> TcpStream {
        self.socket
    }

    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<(PooledBuffer, Range<usize>)>> {
        ready!(self.socket.poll_read_ready(context))?;
        // Reset before the read: bytes that arrived between a read and a later reset might never be reported.
        if std::mem::take(&mut self.has_threshold) {
            set_receive_threshold(&self.socket, 1)?;
        }
        let mut buffer = PooledBuffer::new(READ_BUFFER_BYTES);
        let mut received = ReadBuf::new(&mut buffer);
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut received))?;
        self.position.advance(received.filled());
        let range = 0..received.filled().len();
        Poll::Ready(Ok((buffer, range)))
    }
}

impl AsyncRead for RecordSocket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, output: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let unread = this.unread.take().map_or_else(|| this.poll_receive(context), |unread| Poll::Ready(Ok(unread)))?;
        let Poll::Ready((buffer, range)) = unread else {
            let missing_bytes = this.position.missing_body_bytes;
            if !this.has_threshold && (MIN_THRESHOLD_BYTES..=MAX_RECORD_BYTES).contains(&missing_bytes) {
                set_receive_threshold(&this.socket, missing_bytes as u32)?;
                this.has_threshold = true;
            }
            return Poll::Pending;
        };
        let end = range.end.min(range.start + output.remaining());
        output.put_slice(&buffer[range.start..end]);
        this.unread = (end < range.end).then_some((buffer, end..range.end));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for RecordSocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if slices.iter().map(|slice| slice.len()).sum::<usize>() < MAX_WRITE_BYTES {
            return Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        }
        let (mut burst, mut remaining_bytes) = (Vec::with_capacity(slices.len()), MAX_WRITE_BYTES);
        for slice in slices {
            let length = slice.len().min(remaining_bytes);
            burst.push(IoSlice::new(&slice[..length]));
            remaining_bytes -= length;
        }
        let send_burst = || Ok(sendmsg(&self.socket, &burst, &mut SendAncillaryBuffer::default(), BURST_FLAGS)?);
        loop {
            ready!(self.socket.poll_write_ready(context))?;
            match self.socket.try_io(Interest::WRITABLE, send_burst) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        poll_flush_socket(&self.socket, context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    fn build_record(body_bytes: u16) -> Vec<u8> {
        [&[23, 3, 3], &body_bytes.to_be_bytes()[..], &vec![0xff; body_bytes.into()]].concat()
    }

    #[test]
    fn position_is_independent_of_how_the_stream_is_split() {
        let stream = [300, 0, 1, 5000].map(build_record).concat();
        for chunk_bytes in 1..400 {
            let mut position = RecordPosition::default();
            stream[..stream.len() - 70].chunks(chunk_bytes).for_each(|chunk| position.advance(chunk));
            assert_eq!(position.missing_body_bytes, 70, "chunk_bytes={chunk_bytes}");
        }
    }

    #[tokio::test]
    async fn threshold_hides_neither_a_short_record_nor_the_end_of_the_stream() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut receiver = RecordSocket::new(listener.accept().await.unwrap().0);
        let (long_record, short_record) = (build_record(16_000), build_record(1));
        let (start, end) = long_record.split_at(1000);
        let exchange = async {
            for (expected, has_threshold) in [(start, true), (end, false), (&short_record, false), (start, true)] {
                sender.write_all(expected).await.unwrap();
                let mut actual = vec![0; expected.len()];
                receiver.read_exact(&mut actual).await.unwrap();
                assert!(actual == expected && receiver.read_u8().now_or_never().is_none());
                assert_eq!(receiver.has_threshold, has_threshold);
            }
            drop(sender);
            assert_eq!(receiver.read(&mut [0]).await.unwrap(), 0);
        };
        tokio::time::timeout(Duration::from_secs(60), exchange).await.unwrap();
    }
}
