//! Reads and writes the frames of one established connection.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Buf;
use futures_util::{StreamExt, stream};
use reelswarm_crypto::{DeviceId, LaneCipher};
use reelswarm_proto::connectivity::ConnectivityMessage;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::mpsc;

use super::frame::{FrameKind, append_frame, encode_frame_header, read_frame, read_piece_payload};
use super::lane::{Lane, open_payload, seal_payload};
use super::lane_reader::LaneReader;
use super::link_state::LinkState;
use super::piece_queue::PieceQueue;
use super::rate_limit::Direction;
use super::send_queue::LaneWriter;
use super::tls::TlsStream;
use super::{LinkEvent, LoadedPiece, PayloadHash, Shared, SwarmEvent, connectivity};

/// Queued messages are joined into one write until it has this size.
const MAX_COALESCED_BYTES: usize = 16 << 10;
/// Holds what lies between two piece payloads, which are read without this buffer.
const LANE_READ_BUFFER_BYTES: usize = 256;

pub type Message = (FrameKind, Vec<u8>);

pub struct WriteQueues {
    /// `None` on a lane.
    pub messages: Option<mpsc::Receiver<Message>>,
    pub pieces: PieceQueue,
}

/// Runs until the connection fails. Without `queues`, it only reads.
pub async fn run_primary(
    shared: &Arc<Shared>,
    state: &LinkState,
    peer: DeviceId,
    stream: TlsStream,
    queues: Option<WriteQueues>,
) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(stream);
    let writing = async {
        match queues {
            Some(queues) => write_frames(shared, state, writer, None, queues).await,
            None => Ok(()),
        }
    };
    tokio::try_join!(read_frames(shared, state, peer, reader, None), writing).map(drop)
}

/// Runs until the connection fails.
pub async fn run_lane(
    shared: &Arc<Shared>,
    state: &LinkState,
    peer: DeviceId,
    stream: TlsStream,
    queues: WriteQueues,
) -> io::Result<()> {
    let Lane { mut socket, write_cipher, read_cipher } = Lane::from_tls(stream).await?;
    let (reader, writer) = socket.split();
    let reader = BufReader::with_capacity(LANE_READ_BUFFER_BYTES, LaneReader::new(reader));
    let writing = write_frames(shared, state, LaneWriter(writer), Some(write_cipher), queues);
    tokio::try_join!(read_frames(shared, state, peer, reader, Some(read_cipher)), writing).map(drop)
}

async fn read_frames(
    shared: &Arc<Shared>,
    state: &LinkState,
    peer: DeviceId,
    mut reader: impl AsyncRead + Unpin,
    mut cipher: Option<LaneCipher>,
) -> io::Result<()> {
    const EXPECTED_KINDS: [FrameKind; 4] =
        [FrameKind::Keepalive, FrameKind::Control, FrameKind::Swarm, FrameKind::PieceHeader];
    let on_progress = || {
        state.has_received_data.store(true, Ordering::Relaxed);
        state.has_fresh_data.store(true, Ordering::Relaxed);
        state.needs_keepalive.store(true, Ordering::Relaxed);
    };
    loop {
        let (kind, mut bytes) = read_frame(&mut reader, &EXPECTED_KINDS, on_progress).await?;
        open_payload(&mut cipher, &mut reader, kind, &mut bytes).await?;
        shared.received_bytes.messages.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        shared.rate_limiters.wait_for_message_budget(peer, bytes.len()).await;
        if kind == FrameKind::Control
            && let Some(message) = ConnectivityMessage::from_bytes(&bytes)
        {
            connectivity::handle_message(shared, peer, message);
            continue;
        }
        let is_delivered = match kind {
            FrameKind::Control => shared.control_events.send(LinkEvent::Message(peer, bytes)).await.is_ok(),
            FrameKind::Swarm => shared.swarm_events.send(SwarmEvent::Message(peer, bytes)).await.is_ok(),
            FrameKind::PieceHeader => {
                let mut payload =
                    state.transfer_piece(cipher.is_some(), read_piece_payload(&mut reader, on_progress)).await?;
                open_payload(&mut cipher, &mut reader, FrameKind::PiecePayload, &mut payload).await?;
                let payload_hash = cipher.is_some().then(|| PayloadHash::compute(&payload));
                shared.received_bytes.pieces.fetch_add(payload.len() as u64, Ordering::Relaxed);
                state.request_lanes(payload.len());
                let is_same_site = state.is_same_site.load(Ordering::Relaxed);
                shared.rate_limiters.wait_for_budget(is_same_site, Direction::Receive, payload.len()).await;
                shared.swarm_events.send(SwarmEvent::Piece { peer, header: bytes, payload, payload_hash }).await.is_ok()
            }
            _ => {
                state.has_received_keepalive.store(true, Ordering::Relaxed);
                true
            }
        };
        if !is_delivered {
            return Err(io::Error::other("the daemon is stopping"));
        }
    }
}

async fn write_frames(
    shared: &Shared,
    state: &LinkState,
    mut writer: impl AsyncWrite + Unpin,
    mut cipher: Option<LaneCipher>,
    WriteQueues { mut messages, pieces }: WriteQueues,
) -> io::Result<()> {
    // The stream keeps a load in progress while messages are written, so they never wait for the disk.
    let mut loaded_pieces = pin!(stream::repeat(()).then(|()| pieces.pop_piece()).filter_map(|piece| async move {
        let (content, piece) = match piece.get_cached() {
            None => shared.worker_runtime.spawn_blocking(move || (piece.load(), piece)).await.ok()?,
            content => (content, piece),
        };
        let LoadedPiece { header, payload } = content?;
        let is_same_site = state.is_same_site.load(Ordering::Relaxed);
        shared.rate_limiters.wait_for_budget(is_same_site, Direction::Send, payload.len()).await;
        Some((piece, header, payload))
    }));
    loop {
        let (mut buffer, mut is_wan_lane) = (Vec::new(), false);
        let piece = tokio::select! {
            biased;
            Some(first_message) = async { messages.as_mut()?.recv().await } => {
                let mut next_message = Some(first_message);
                while let Some((kind, message)) = next_message {
                    state.queued_message_bytes.fetch_sub(message.len(), Ordering::Relaxed);
                    state.has_sent_data.fetch_or(kind != FrameKind::Keepalive, Ordering::Relaxed);
                    append_frame(&mut buffer, kind, &message)?;
                    let queue = messages.as_mut().filter(|_| buffer.len() < MAX_COALESCED_BYTES);
                    next_message = queue.and_then(|queue| queue.try_recv().ok());
                }
                None
            }
            Some((piece, mut header, mut payload)) = loaded_pieces.next() => {
                state.has_sent_data.store(true, Ordering::Relaxed);
                shared.sent_bytes.pieces.fetch_add(payload.len() as u64, Ordering::Relaxed);
                let first_prefix = encode_frame_header(FrameKind::PieceHeader, header.len())?;
                let second_prefix = encode_frame_header(FrameKind::PiecePayload, payload.len())?;
                if let Some(cipher) = &mut cipher {
                    header = seal_payload(cipher, &first_prefix, &header).to_vec();
                    payload = Arc::new(seal_payload(cipher, &second_prefix, &payload));
                }
                buffer = [&first_prefix[..], &header, &second_prefix].concat();
                // Dropping the piece frees its slot. A slow path, unlike a full uplink, must not hold that.
                is_wan_lane = cipher.is_some() && !state.is_same_site.load(Ordering::Relaxed);
                Some(((!is_wan_lane).then_some(piece), payload))
            }
        };
        let payload = piece.as_ref().map_or(&[][..], |(_, payload)| &payload[..]);
        state.needs_keepalive.store(false, Ordering::Relaxed);
        let send_frames = async {
            let mut bytes = Buf::chain(buffer.as_slice(), payload);
            while is_wan_lane && let Some(slice_bytes) = shared.write_pacer.wait_for_slice(bytes.remaining()).await {
                writer.write_all_buf(&mut (&mut bytes).take(slice_bytes)).await?;
            }
            writer.write_all_buf(&mut bytes).await?;
            writer.flush().await
        };
        state.transfer_piece(cipher.is_some(), send_frames).await?;
        shared.sent_bytes.messages.fetch_add(buffer.len() as u64, Ordering::Relaxed);
    }
}
