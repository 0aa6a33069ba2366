//! Frames: one byte for the kind, a 24-bit big-endian length, then the payload.

use std::io;

use reelswarm_crypto::{MAX_PIECE_BYTES, TAG_BYTES};
use reelswarm_store::PooledBuffer;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// Holds the largest entry, and limits the memory that one connection can occupy.
pub const MAX_CONTROL_MESSAGE_BYTES: usize = 1 << 20;
/// Holds an admission chain. Anyone who can reach the port may send this much.
pub const MAX_GUEST_REQUEST_BYTES: usize = 256 << 10;
pub const MAX_GUEST_RESPONSE_BYTES: usize = 4 << 20;
/// Leaves room for the fields that later wire versions append.
const MAX_HANDSHAKE_BYTES: usize = 1024;
/// Holds the most fragmented piece set of the largest file.
const MAX_SWARM_MESSAGE_BYTES: usize = 1 << 20;
/// Holds an offer of file IDs.
const MAX_UPLOAD_MESSAGE_BYTES: usize = 8 << 10;

pub use reelswarm_proto::link::FRAME_HEADER_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameKind {
    Handshake = 0,
    GuestRequest = 1,
    GuestResponse = 2,
    Keepalive = 3,
    Control = 4,
    Swarm = 5,
    /// Always followed by `PiecePayload` on the same connection.
    PieceHeader = 6,
    PiecePayload = 7,
    /// A message of an `UploadStream`.
    Upload = 8,
}

impl FrameKind {
    fn max_payload_bytes(self) -> usize {
        match self {
            Self::Handshake => MAX_HANDSHAKE_BYTES,
            Self::GuestRequest => MAX_GUEST_REQUEST_BYTES,
            Self::GuestResponse => MAX_GUEST_RESPONSE_BYTES,
            Self::Keepalive => 0,
            Self::Control => MAX_CONTROL_MESSAGE_BYTES,
            Self::Swarm | Self::PieceHeader => MAX_SWARM_MESSAGE_BYTES,
            Self::PiecePayload => MAX_PIECE_BYTES + TAG_BYTES,
            Self::Upload => MAX_UPLOAD_MESSAGE_BYTES,
        }
    }

    fn check_length(self, payload_bytes: usize) -> io::Result<()> {
        match self.max_payload_bytes() {
            limit if payload_bytes <= limit => Ok(()),
            limit => Err(io::Error::other(format!("{self:?} frame has {payload_bytes} bytes, the limit is {limit}"))),
        }
    }
}

pub fn encode_frame_header(kind: FrameKind, payload_bytes: usize) -> io::Result<[u8; FRAME_HEADER_BYTES]> {
    kind.check_length(payload_bytes)?;
    Ok(((kind as u32) << 24 | payload_bytes as u32).to_be_bytes())
}

pub fn append_frame(buffer: &mut Vec<u8>, kind: FrameKind, payload: &[u8]) -> io::Result<()> {
    buffer.extend(encode_frame_header(kind, payload.len())?);
    buffer.extend(payload);
    Ok(())
}

pub async fn write_frame(writer: &mut (impl AsyncWrite + Unpin), kind: FrameKind, payload: &[u8]) -> io::Result<()> {
    let mut buffer = Vec::new();
    append_frame(&mut buffer, kind, payload)?;
    writer.write_all(&buffer).await?;
    writer.flush().await
}

/// Reads one frame of one of `expected_kinds`, and calls `on_progress` whenever payload bytes arrive.
pub async fn read_frame(
    reader: &mut (impl AsyncRead + Unpin),
    expected_kinds: &[FrameKind],
    on_progress: impl Fn(),
) -> io::Result<(FrameKind, Vec<u8>)> {
    let (kind, payload_bytes) = read_frame_header(reader, expected_kinds).await?;
    let mut payload = vec![0; payload_bytes];
    fill_buffer(reader, &mut payload, on_progress).await?;
    Ok((kind, payload))
}

/// As [`read_frame`], for a [`FrameKind::PiecePayload`].
pub async fn read_piece_payload(
    reader: &mut (impl AsyncRead + Unpin),
    on_progress: impl Fn(),
) -> io::Result<PooledBuffer> {
    let mut payload = PooledBuffer::new(read_frame_header(reader, &[FrameKind::PiecePayload]).await?.1);
    fill_buffer(reader, &mut payload, on_progress).await?;
    Ok(payload)
}

async fn read_frame_header(
    reader: &mut (impl AsyncRead + Unpin),
    expected_kinds: &[FrameKind],
) -> io::Result<(FrameKind, usize)> {
    let header = reader.read_u32().await?;
    let (kind_number, payload_bytes) = (header >> 24, header as usize & 0xff_ffff);
    let kind = *(expected_kinds.iter().find(|kind| **kind as u32 == kind_number))
        .ok_or_else(|| io::Error::other(format!("frame has kind {kind_number}, expected {expected_kinds:?}")))?;
    kind.check_length(payload_bytes)?;
    Ok((kind, payload_bytes))
}

async fn fill_buffer(
    reader: &mut (impl AsyncRead + Unpin),
    mut buffer: &mut [u8],
    on_progress: impl Fn(),
) -> io::Result<()> {
    while !buffer.is_empty() {
        if reader.read_buf(&mut buffer).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        on_progress();
    }
    Ok(())
}

pub async fn read_payload(reader: &mut (impl AsyncRead + Unpin), kind: FrameKind) -> io::Result<Vec<u8>> {
    Ok(read_frame(reader, &[kind], || ()).await?.1)
}
