//! A single connection, outside any link, on which a device that is not current sends pieces.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use reelswarm_crypto::{DeviceId, Signature};
use reelswarm_store::PooledBuffer;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::dial::open_stream;
use super::frame::{FrameKind, read_payload, read_piece_payload, write_frame};
use super::handshake::Hello;
use super::rate_limit::Direction;
use super::tls::TlsStream;
use super::{Shared, Transport};

/// The peer has proved its key and nothing else. No method has a timeout.
pub struct UploadStream {
    shared: Arc<Shared>,
    stream: Box<TlsStream>,
    peer: DeviceId,
    is_same_site: bool,
}

impl Transport {
    /// Dials `peer`, which receives the stream through [`super::TransportEvents::uploads`].
    pub async fn open_upload(&self, peer: DeviceId) -> io::Result<UploadStream> {
        let addresses = self.0.directory.locate_peer(peer).unwrap_or_default().addresses;
        Ok(UploadStream::new(&self.0, open_stream(&self.0, &addresses, peer, Hello::Upload).await?, peer))
    }
}

impl UploadStream {
    pub(super) fn new(shared: &Arc<Shared>, stream: TlsStream, peer: DeviceId) -> Self {
        let is_same_site = shared.directory.locate_peer(peer).is_some_and(|location| location.remote_site.is_none());
        Self { shared: shared.clone(), stream: Box::new(stream), peer, is_same_site }
    }

    pub fn peer(&self) -> DeviceId {
        self.peer
    }

    pub async fn write_message(&mut self, message: impl Serialize) -> io::Result<()> {
        let payload = postcard::to_stdvec(&message).map_err(io::Error::other)?;
        write_frame(&mut self.stream, FrameKind::Upload, &payload).await
    }

    pub async fn read_message<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        postcard::from_bytes(&read_payload(&mut self.stream, FrameKind::Upload).await?).map_err(io::Error::other)
    }

    pub async fn write_piece(&mut self, signature: Signature, ciphertext: &[u8]) -> io::Result<()> {
        self.wait_for_budget(Direction::Send, ciphertext.len()).await;
        self.shared.sent_bytes.pieces.fetch_add(ciphertext.len() as u64, Ordering::Relaxed);
        self.write_message(signature).await?;
        write_frame(&mut self.stream, FrameKind::PiecePayload, ciphertext).await
    }

    /// Returns an unverified piece.
    pub async fn read_piece(&mut self) -> io::Result<(Signature, PooledBuffer)> {
        let signature = self.read_message().await?;
        let ciphertext = read_piece_payload(&mut self.stream, || ()).await?;
        self.shared.received_bytes.pieces.fetch_add(ciphertext.len() as u64, Ordering::Relaxed);
        self.wait_for_budget(Direction::Receive, ciphertext.len()).await;
        Ok((signature, ciphertext))
    }

    /// These pieces bypass the swarm, so the site's limit applies to those of each device separately.
    async fn wait_for_budget(&self, direction: Direction, byte_count: usize) {
        let site_limit = self.shared.directory.get_site_limit().filter(|_| !self.is_same_site);
        self.shared.rate_limiters.wait_for_capped_budget(self.is_same_site, direction, byte_count, site_limit).await;
    }
}
