//! A lane that leaves TLS after the handshake and sends sealed pieces with `sendfile`. Linux only.
//!
//! Headers and piece tags stay encrypted and authenticated, under one TLS exporter key for each direction.
//! The payload is authenticated only by the hash that the sharer signed.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use reelswarm_crypto::{DeviceId, FileKey, PieceCipher, TAG_BYTES};
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::tcp::{ReadHalf, WriteHalf};

use super::frame::{FrameKind, append_frame, encode_frame_header, read_frame};
use super::link::LinkState;
use super::rate_limit::Direction;
use super::tls::TlsStream;
use super::{OutgoingPiece, PieceExtent, Shared, SwarmEvent};

const EXPORTER_LABELS: [&[u8]; 2] = [b"EXPORTER-reelswarm lane client", b"EXPORTER-reelswarm lane server"];

type PieceQueue = async_channel::Receiver<Arc<dyn OutgoingPiece>>;

pub async fn run_raw_lane(
    shared: &Shared,
    state: &LinkState,
    peer: DeviceId,
    stream: TlsStream,
    pieces: PieceQueue,
) -> io::Result<()> {
    // The server waits for one raw byte, so that the client's TLS reader cannot consume raw frames.
    let (mut socket, secrets) = match stream {
        TlsStream::Client(stream) => {
            let (mut socket, tls) = stream.into_inner();
            socket.write_u8(0).await?;
            (socket, [0, 1].map(|index| tls.export_keying_material([0; 32], EXPORTER_LABELS[index], None)))
        }
        TlsStream::Server(stream) => {
            let (mut socket, tls) = stream.into_inner();
            socket.read_u8().await?;
            (socket, [1, 0].map(|index| tls.export_keying_material([0; 32], EXPORTER_LABELS[index], None)))
        }
    };
    let [write_cipher, read_cipher] = secrets
        .map(|secret| secret.map(|secret| PieceCipher::new(&FileKey::from_secret(secret))).map_err(io::Error::other));
    let (reader, writer) = socket.split();
    let reading = read_pieces(shared, state, peer, reader, read_cipher?);
    let writing = write_pieces(shared, state, writer, write_cipher?, pieces);
    tokio::try_join!(reading, writing).map(drop)
}

async fn read_pieces(
    shared: &Shared,
    state: &LinkState,
    peer: DeviceId,
    mut reader: ReadHalf<'_>,
    cipher: PieceCipher,
) -> io::Result<()> {
    let on_progress = || state.has_received_data.store(true, Ordering::Relaxed);
    for sequence_number in 0..u32::MAX {
        let (_, mut sealed_header) = read_frame(&mut reader, &[FrameKind::PieceHeader], on_progress).await?;
        shared.received_bytes.messages.fetch_add(sealed_header.len() as u64, Ordering::Relaxed);
        let header = cipher.open_piece(sequence_number, &mut sealed_header).map_err(io::Error::other)?;
        let (header, tag) = header.split_last_chunk::<TAG_BYTES>().ok_or(io::ErrorKind::InvalidData)?;
        let (_, mut payload) = read_frame(&mut reader, &[FrameKind::PiecePayload], on_progress).await?;
        shared.received_bytes.pieces.fetch_add(payload.len() as u64, Ordering::Relaxed);
        payload.extend(tag);
        let is_same_site = state.is_same_site.load(Ordering::Relaxed);
        shared.rate_limiters.wait_for_budget(is_same_site, Direction::Receive, payload.len()).await;
        let event = SwarmEvent::Piece { peer, header: header.to_vec(), payload };
        shared.swarm_events.send(event).await.map_err(|_| io::Error::other("the daemon is stopping"))?;
    }
    Err(io::Error::other("the lane has used every sequence number"))
}

async fn write_pieces(
    shared: &Shared,
    state: &LinkState,
    mut writer: WriteHalf<'_>,
    cipher: PieceCipher,
    pieces: PieceQueue,
) -> io::Result<()> {
    for sequence_number in 0..u32::MAX {
        let (PieceExtent { mut header, copy, mut range }, _piece) = loop {
            let Ok(piece) = pieces.recv().await else { return Ok(()) };
            if let (Some(extent), piece) = tokio::task::spawn_blocking(move || (piece.locate_extent(), piece)).await? {
                break (extent, piece);
            }
        };
        let (is_same_site, payload_bytes) = (state.is_same_site.load(Ordering::Relaxed), range.end - range.start);
        shared.rate_limiters.wait_for_budget(is_same_site, Direction::Send, payload_bytes as usize).await;
        state.has_sent_data.store(true, Ordering::Relaxed);
        cipher.seal_piece(sequence_number, &mut header);
        let mut buffer = Vec::new();
        append_frame(&mut buffer, FrameKind::PieceHeader, &header)?;
        buffer.extend(encode_frame_header(FrameKind::PiecePayload, payload_bytes as usize)?);
        writer.write_all(&buffer).await?;
        while !range.is_empty() {
            let (socket, remaining_bytes) = (writer.as_ref(), (range.end - range.start) as usize);
            let send_range =
                || Ok(rustix::fs::sendfile(socket, copy.get_file(), Some(&mut range.start), remaining_bytes)?);
            if socket.async_io(Interest::WRITABLE, send_range).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        shared.sent_bytes.messages.fetch_add(buffer.len() as u64, Ordering::Relaxed);
        shared.sent_bytes.pieces.fetch_add(payload_bytes, Ordering::Relaxed);
    }
    Err(io::Error::other("the lane has used every sequence number"))
}
