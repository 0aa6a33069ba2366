//! Lanes between sites as the streams of one QUIC connection, with the library's BBR. It uses the listener's port number.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use quinn::congestion::BbrConfig;
use quinn::{ClientConfig, Connection, Endpoint, EndpointConfig, ServerConfig, TokioRuntime, TransportConfig};
use reelswarm_crypto::DeviceId;
use rustls::pki_types::CertificateDer;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;

use super::Shared;
use super::connection::{WriteQueues, read_frames, write_frames};
use super::link::LinkHandle;
use super::tls::{TlsIdentity, parse_device_id};

const STREAM_COUNT: usize = 8;
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const SOCKET_BUFFER_BYTES: usize = 8 << 20;

pub fn bind_endpoint(tls: &TlsIdentity, address: SocketAddr) -> io::Result<Endpoint> {
    let mut transport = TransportConfig::default();
    transport.congestion_controller_factory(Arc::new(BbrConfig::default()));
    transport.stream_receive_window(STREAM_WINDOW_BYTES.into()).send_window(4 * u64::from(STREAM_WINDOW_BYTES));
    transport.max_idle_timeout(None).send_fairness(false);
    let (transport, (client, server)) = (Arc::new(transport), tls.build_quic_configs());
    let (mut client, mut server) = (ClientConfig::new(Arc::new(client)), ServerConfig::with_crypto(Arc::new(server)));
    client.transport_config(transport.clone());
    server.transport_config(transport);
    let socket = std::net::UdpSocket::bind(address)?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket2::SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    let mut endpoint = Endpoint::new(EndpointConfig::default(), Some(server), socket, Arc::new(TokioRuntime))?;
    endpoint.set_default_client_config(client);
    Ok(endpoint)
}

pub async fn accept_connections(shared: Arc<Shared>) {
    while let Some(incoming) = shared.quic.accept().await {
        let shared = shared.clone();
        tokio::spawn(async move {
            let connection = incoming.await?;
            let peer = get_peer_id(&connection)?;
            let link = shared.links.lock().get(&peer).filter(|_| shared.directory.is_current(peer)).cloned();
            run_streams(shared, link.ok_or(io::ErrorKind::NotConnected)?, peer, connection).await
        });
    }
}

pub async fn dial_peer(shared: Arc<Shared>, link: LinkHandle, peer: DeviceId) -> io::Result<()> {
    let addresses = shared.directory.locate_peer(peer).unwrap_or_default().addresses;
    let address = tokio::net::lookup_host(addresses.first().ok_or(io::ErrorKind::NotFound)?.clone()).await?.next();
    let connection =
        shared.quic.connect(address.ok_or(io::ErrorKind::NotFound)?, "peer").map_err(io::Error::other)?.await?;
    if get_peer_id(&connection)? != peer {
        return Err(io::Error::other(format!("the QUIC peer is not device {peer}")));
    }
    run_streams(shared, link, peer, connection).await
}

fn get_peer_id(connection: &Connection) -> io::Result<DeviceId> {
    let keys = connection.peer_identity().and_then(|identity| identity.downcast::<Vec<CertificateDer>>().ok());
    let key = keys.as_ref().and_then(|keys| keys.first()).ok_or(io::ErrorKind::PermissionDenied)?;
    parse_device_id(key).map_err(io::Error::other)
}

async fn run_streams(shared: Arc<Shared>, link: LinkHandle, peer: DeviceId, connection: Connection) -> io::Result<()> {
    let mut streams = JoinSet::new();
    for _ in 0..STREAM_COUNT {
        let is_dialer = connection.side().is_client();
        let (mut writer, mut reader) =
            if is_dialer { connection.open_bi().await } else { connection.accept_bi().await }?;
        // The acceptor learns of a stream with its first byte.
        if is_dialer {
            writer.write_u8(0).await?
        } else {
            _ = reader.read_u8().await?
        }
        let (shared, link) = (shared.clone(), link.clone());
        link.state.lane_count.fetch_add(1, Ordering::Relaxed);
        streams.spawn(async move {
            let queues = WriteQueues { messages: None, pieces: link.lane_pieces.clone() };
            let writing = write_frames(&shared, &link.state, writer, None, queues);
            tokio::try_join!(read_frames(&shared, &link.state, peer, reader, None), writing).map(drop)
        });
    }
    streams.join_next().await.expect("there are streams")?
}
