//! The encryption of lanes.
//!
//! TLS limits a record to 16 KiB, and `rustls` copies each record several times. So a lane leaves TLS after the
//! handshake frames, and seals each whole frame under a key that is exported from its TLS session.

use std::io;

use reelswarm_crypto::{LaneCipher, TAG_BYTES};
use reelswarm_store::PooledBuffer;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::frame::{FrameKind, encode_frame_header};
use super::tls::TlsStream;

const DIALER_LABEL: &[u8] = b"EXPORTER-reelswarm lane dialer";
const ACCEPTOR_LABEL: &[u8] = b"EXPORTER-reelswarm lane acceptor";

pub struct Lane {
    pub socket: TcpStream,
    pub write_cipher: LaneCipher,
    pub read_cipher: LaneCipher,
}

impl Lane {
    /// The acceptor waits for one byte from the dialer, so that the dialer's TLS reader cannot consume a sealed frame.
    pub async fn from_tls(stream: TlsStream) -> io::Result<Self> {
        let (socket, secrets) = match stream {
            TlsStream::Client(stream) => {
                let (socket, tls) = stream.into_inner();
                let mut socket = socket.into_socket();
                socket.write_u8(0).await?;
                (socket, [DIALER_LABEL, ACCEPTOR_LABEL].map(|label| tls.export_keying_material([0; _], label, None)))
            }
            TlsStream::Server(stream) => {
                let (socket, tls) = stream.into_inner();
                let mut socket = socket.into_socket();
                socket.read_u8().await?;
                (socket, [ACCEPTOR_LABEL, DIALER_LABEL].map(|label| tls.export_keying_material([0; _], label, None)))
            }
        };
        // The handshake has registered the socket with the event loop.
        let socket = TcpStream::from_std(socket.into_std()?)?;
        let [write_cipher, read_cipher] = secrets.map(|secret| secret.map(LaneCipher::new).map_err(io::Error::other));
        Ok(Self { socket, write_cipher: write_cipher?, read_cipher: read_cipher? })
    }
}

/// Returns the bytes that follow the frame header: the encrypted `payload` and its tag.
pub fn seal_payload(cipher: &mut LaneCipher, frame_header: &[u8], payload: &[u8]) -> PooledBuffer {
    let mut output = PooledBuffer::new(payload.len() + TAG_BYTES);
    cipher.seal_frame(frame_header, payload, &mut output);
    output
}

/// On a lane, reads the tag that follows `payload`, and decrypts `payload` in place.
pub async fn open_payload(
    cipher: &mut Option<LaneCipher>,
    reader: &mut (impl AsyncRead + Unpin),
    kind: FrameKind,
    payload: &mut [u8],
) -> io::Result<()> {
    let Some(cipher) = cipher else { return Ok(()) };
    let mut tag = [0; TAG_BYTES];
    reader.read_exact(&mut tag).await?;
    cipher.open_frame(&encode_frame_header(kind, payload.len())?, payload, tag).map_err(io::Error::other)
}
