use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use reelswarm_log::DeviceInfo;
use reelswarm_proto::version::{STABLE_WIRE_VERSION, WIRE_VERSION};
use tokio::io::AsyncWriteExt;

use super::frame::read_frame;
use super::handshake::{Hello, HelloReply, exchange_hello};
use super::*;

/// Only ends a test that would otherwise hang.
pub(super) const TEST_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct StaticDirectory {
    /// Those of one device are separated by commas.
    pub addresses: Mutex<BTreeMap<DeviceId, String>>,
    pub accesses: Mutex<BTreeMap<DeviceId, InboundAccess>>,
    pub own_access: InboundAccess,
}

impl PeerDirectory for StaticDirectory {
    fn is_current(&self, peer: DeviceId) -> bool {
        self.addresses.lock().contains_key(&peer)
    }

    fn locate_peer(&self, peer: DeviceId) -> Option<PeerLocation> {
        let addresses = self.addresses.lock().get(&peer)?.split(',').map(str::to_owned).collect();
        Some(PeerLocation { addresses, remote_site: None })
    }

    fn get_roster(&self) -> Arc<Roster> {
        let describe = |(&id, &access)| (id, DeviceInfo { access, ..DeviceInfo::default() });
        let devices = Vec::from_iter(self.accesses.lock().iter().map(describe));
        Arc::new(Roster::new(devices.iter().map(|(id, info)| (*id, info))))
    }

    fn get_own_access(&self) -> InboundAccess {
        self.own_access
    }
}

pub(super) struct Endpoint {
    pub key: SigningKey,
    pub id: DeviceId,
    pub address: String,
    listener: ListenerHandle,
    pub directory: Arc<StaticDirectory>,
    pub transport: Transport,
    pub events: TransportEvents,
}

impl Endpoint {
    async fn start(seed: u64) -> Self {
        Self::start_with_access(seed, InboundAccess::Direct).await
    }

    pub async fn start_with_access(seed: u64, own_access: InboundAccess) -> Self {
        let key = SigningKey::generate(&mut StdRng::seed_from_u64(seed));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let directory = Arc::new(StaticDirectory { own_access, ..StaticDirectory::default() });
        let (transport, events) = Transport::start(&key, directory.clone(), RateLimits::default());
        let listener = transport.accept_connections(listener);
        Self { id: key.device_id(), key, address, listener, directory, transport, events }
    }

    fn admit(&self, other: &Self) {
        self.directory.addresses.lock().insert(other.id, other.address.clone());
    }

    async fn receive_message(&mut self) -> Vec<u8> {
        loop {
            if let LinkEvent::Message(_, payload) = self.events.control.recv().await.unwrap() {
                return payload;
            }
        }
    }

    pub async fn wait_for_disconnect(&mut self) {
        while !matches!(self.events.control.recv().await.unwrap(), LinkEvent::Disconnected(_)) {}
    }
}

async fn start_pair() -> (Endpoint, Endpoint) {
    let (first, second) = (Endpoint::start(1).await, Endpoint::start(2).await);
    first.admit(&second);
    second.admit(&first);
    (first, second)
}

/// Opens a connection of a link without the transport of `dialer`.
async fn open_connection(dialer: &Endpoint, acceptor: &Endpoint, hello: Hello) -> tls::TlsStream {
    let socket = tokio::net::TcpStream::connect(&acceptor.address).await.unwrap();
    let mut stream = tls::TlsIdentity::new(&dialer.key).connect(socket, acceptor.id).await.unwrap();
    exchange_hello(&mut stream, hello, drop).await.unwrap();
    stream
}

struct FilledPiece(u8);

impl OutgoingPiece for FilledPiece {
    fn get_cached(&self) -> Option<LoadedPiece> {
        self.load().filter(|_| self.0.is_multiple_of(2))
    }

    fn load(&self) -> Option<LoadedPiece> {
        Some(LoadedPiece { header: vec![self.0], payload: Arc::new(vec![self.0; 1 << 18][..].into()) })
    }
}

/// Sends large pieces until one arrives on a lane, which alone computes `payload_hash`.
pub(super) async fn wait_for_lane(sender: &Endpoint, receiver: &mut Endpoint) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while Instant::now() < deadline {
        sender.transport.send_piece(receiver.id, 1 << 18, Arc::new(FilledPiece(0)));
        let Some(SwarmEvent::Piece { payload_hash, .. }) = receiver.events.swarm.recv().await else { panic!() };
        if payload_hash.is_some() {
            return;
        }
    }
    panic!("no lane has opened within {TEST_TIMEOUT:?}");
}

#[tokio::test]
async fn simultaneous_dials_keep_every_message_in_order() {
    let (mut first, mut second) = start_pair().await;
    for number in 0..50 {
        first.transport.send_control(second.id, vec![number]);
        second.transport.send_control(first.id, vec![number]);
    }
    for number in 0..50 {
        assert_eq!(first.receive_message().await, [number]);
        assert_eq!(second.receive_message().await, [number]);
    }
}

#[tokio::test]
async fn device_that_is_not_current_is_refused_but_may_ask_as_guest() {
    let (mut outsider, mut member) = (Endpoint::start(1).await, Endpoint::start(2).await);
    outsider.admit(&member);
    outsider.transport.send_control(member.id, vec![1]);
    assert!(matches!(outsider.events.control.recv().await, Some(LinkEvent::Refused(_))));
    assert!(member.events.control.try_recv().is_err());

    let addresses = [member.address.clone()];
    let (response, ()) =
        tokio::join!(request_as_guest(&outsider.key, &addresses, None, member.id, b"request"), async {
            let request = member.events.guests.recv().await.unwrap();
            assert_eq!((request.peer, request.payload.as_slice()), (outsider.id, b"request".as_slice()));
            request.reply.send(b"response".to_vec()).unwrap();
        });
    assert_eq!(response.unwrap(), b"response");
}

#[tokio::test]
async fn other_device_at_the_expected_address_receives_nothing() {
    let (mut first, mut second) = start_pair().await;
    let absent_id = Endpoint::start(3).await.id;
    first.directory.addresses.lock().insert(absent_id, second.address.clone());
    first.transport.send_control(absent_id, vec![1]);
    assert!(matches!(first.events.control.recv().await, Some(LinkEvent::Disconnected(_))));
    assert!(second.events.control.try_recv().is_err());
}

#[tokio::test]
async fn link_skips_a_silent_address_and_another_device_and_its_lanes_dial_neither() {
    let ((sender, mut receiver), other) = (start_pair().await, Endpoint::start(3).await);
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    silent_listener.set_nonblocking(true).unwrap();
    let addresses = format!("{},{},{}", silent_listener.local_addr().unwrap(), other.address, receiver.address);
    sender.directory.addresses.lock().insert(receiver.id, addresses);
    wait_for_lane(&sender, &mut receiver).await;
    assert_eq!(silent_listener.incoming().map_while(Result::ok).count(), 1);
    assert!(other.events.control.is_empty());
}

#[tokio::test]
async fn lanes_reach_a_peer_that_has_left_the_address_of_the_primary_connection() {
    let (sender, mut receiver) = start_pair().await;
    sender.transport.send_control(receiver.id, vec![1]);
    receiver.receive_message().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let previous_address = std::mem::replace(&mut receiver.address, listener.local_addr().unwrap().to_string());
    receiver.listener = receiver.transport.accept_connections(listener);
    while tokio::net::TcpStream::connect(&previous_address).await.is_ok() {}
    sender.admit(&receiver);
    wait_for_lane(&sender, &mut receiver).await;
}

#[tokio::test]
async fn later_wire_version_with_appended_fields_is_accepted() {
    let (first, second) = start_pair().await;
    let socket = tokio::net::TcpStream::connect(&first.address).await.unwrap();
    let mut stream = tls::TlsIdentity::new(&second.key).connect(socket, first.id).await.unwrap();
    let hello = postcard::to_stdvec(&(WIRE_VERSION + 1, Hello::Primary([0; 8]), "appended")).unwrap();
    frame::write_frame(&mut stream, FrameKind::Handshake, &hello).await.unwrap();
    let reply = frame::read_payload(&mut stream, FrameKind::Handshake).await.unwrap();
    assert!(matches!(postcard::from_bytes(&reply), Ok((WIRE_VERSION, HelloReply::Accepted(_)))));
}

#[tokio::test]
async fn stable_wire_version_gets_a_link_and_an_earlier_one_is_only_recorded() {
    for (version, is_accepted) in [(STABLE_WIRE_VERSION, true), (STABLE_WIRE_VERSION - 1, false)] {
        let (first, second) = start_pair().await;
        let socket = tokio::net::TcpStream::connect(&first.address).await.unwrap();
        let mut stream = tls::TlsIdentity::new(&second.key).connect(socket, first.id).await.unwrap();
        let hello = postcard::to_stdvec(&(version, Hello::Primary([0; 8]))).unwrap();
        frame::write_frame(&mut stream, FrameKind::Handshake, &hello).await.unwrap();
        assert_eq!(frame::read_payload(&mut stream, FrameKind::Handshake).await.is_ok(), is_accepted);
        assert_eq!(first.transport.get_peer_version(second.id), Some(version));
    }
}

#[tokio::test]
async fn both_sides_of_a_link_know_the_version_and_no_outsider_is_recorded() {
    let ((mut first, second), mut outsider) = (start_pair().await, Endpoint::start(3).await);
    first.transport.send_control(second.id, vec![1]);
    assert!(matches!(first.events.control.recv().await, Some(LinkEvent::Connected(_))));
    assert_eq!(first.transport.get_peer_version(second.id), Some(WIRE_VERSION));
    assert_eq!(second.transport.get_peer_version(first.id), Some(WIRE_VERSION));
    outsider.admit(&first);
    outsider.transport.send_control(first.id, vec![1]);
    outsider.wait_for_disconnect().await;
    assert_eq!(first.transport.get_peer_version(outsider.id), None);
}

#[tokio::test]
async fn restarted_peer_replaces_its_stale_link() {
    let (mut first, second) = start_pair().await;
    second.transport.send_control(first.id, vec![1]);
    assert_eq!(first.receive_message().await, [1]);
    let mut restarted = Endpoint::start(2).await;
    restarted.admit(&first);
    restarted.transport.send_control(first.id, vec![2]);
    assert_eq!(first.receive_message().await, [2]);
    first.transport.send_control(restarted.id, vec![3]);
    assert_eq!(restarted.receive_message().await, [3]);
}

#[tokio::test]
async fn lane_hides_piece_data_and_closes_after_an_altered_frame() {
    let (mut first, second) = start_pair().await;
    let _primary = open_connection(&second, &first, Hello::Primary([0; 8])).await;
    let stream = open_connection(&second, &first, Hello::Lane([0; 8])).await;
    let lane::Lane { mut socket, mut write_cipher, read_cipher } = lane::Lane::from_tls(stream).await.unwrap();
    let frames = [(FrameKind::PieceHeader, vec![7]), (FrameKind::PiecePayload, vec![7; 1 << 18])];

    first.transport.send_piece(second.id, 1 << 18, Arc::new(FilledPiece(7)));
    let mut read_cipher = Some(read_cipher);
    for (kind, expected) in &frames {
        let mut payload = frame::read_payload(&mut socket, *kind).await.unwrap();
        assert!(!payload.windows(16).any(|window| window == [7; 16]));
        lane::open_payload(&mut read_cipher, &mut socket, *kind, &mut payload).await.unwrap();
        assert!(payload == *expected);
    }

    for is_altered in [false, true] {
        for (kind, payload) in &frames {
            let header = frame::encode_frame_header(*kind, payload.len()).unwrap();
            let mut sealed = lane::seal_payload(&mut write_cipher, &header, payload);
            sealed[0] ^= u8::from(is_altered && *kind == FrameKind::PiecePayload);
            socket.write_all(&[&header[..], &sealed].concat()).await.unwrap();
        }
        match first.events.swarm.recv().await.unwrap() {
            SwarmEvent::Piece { payload, payload_hash, .. } => {
                assert!(!is_altered && *payload == frames[1].1);
                assert_eq!(payload_hash.unwrap().digest, hash_piece(&payload));
            }
            event => assert!(is_altered && matches!(event, SwarmEvent::Disconnected(_))),
        }
    }
}

#[tokio::test]
async fn large_pieces_reach_a_device_that_only_dials_out() {
    let (mut sender, mut receiver) = start_pair().await;
    sender.directory.addresses.lock().insert(receiver.id, String::new());
    receiver.transport.send_control(sender.id, vec![1]);
    sender.receive_message().await;
    for number in 0..20 {
        sender.transport.send_piece(receiver.id, 1 << 18, Arc::new(FilledPiece(number)));
        let Some(SwarmEvent::Piece { header, payload, .. }) = receiver.events.swarm.recv().await else { panic!() };
        assert!(header == [number] && *payload == vec![number; 1 << 18]);
    }
}

#[tokio::test]
async fn peer_that_never_reads_or_sends_an_oversized_frame_is_disconnected() {
    for should_send_frame in [false, true] {
        let result = tokio::time::timeout(TEST_TIMEOUT, check_peer_disconnection(should_send_frame)).await;
        assert!(result.is_ok(), "the peer is still connected, should_send_frame={should_send_frame}");
    }
}

async fn check_peer_disconnection(should_send_frame: bool) {
    let (mut first, second) = start_pair().await;
    let mut stream = open_connection(&second, &first, Hello::Primary([0; 8])).await;
    // A message that is sent after the overflow opens a new link, whose dial must fail.
    first.directory.addresses.lock().insert(second.id, String::new());
    assert!(matches!(first.events.control.recv().await, Some(LinkEvent::Connected(_))));
    if should_send_frame {
        stream.write_all(&[FrameKind::Control as u8, 0xff, 0xff, 0xff]).await.unwrap();
    } else {
        (0..32).for_each(|_| first.transport.send_control(second.id, vec![0; MAX_CONTROL_MESSAGE_BYTES]));
    }
    first.wait_for_disconnect().await;
    while !first.transport.list_peers().is_empty() {
        first.wait_for_disconnect().await;
    }
    // Returns, with or without an error, only once `first` has closed the socket.
    drop(tokio::io::copy(&mut stream, &mut tokio::io::sink()).await);
    assert!(first.transport.list_peers().is_empty());
}

#[test]
fn message_budget_allows_a_burst_and_refills_at_the_stated_rate() {
    let (limiters, now) = (RateLimiters::new(RateLimits::default()), Instant::now());
    let (peer, second) = (DeviceId::from_bytes([1; 32]), Duration::from_secs(1));
    assert_eq!(limiters.charge_peer(peer, 100_000, now), now);
    assert_eq!(limiters.charge_peer(peer, 50_000, now), now + second);
    assert_eq!(limiters.charge_peer(peer, 150_000, now + 60 * second), now + 61 * second);
}

#[tokio::test]
async fn peer_over_its_message_budget_is_not_read_even_after_reconnecting() {
    let (mut receiver, mut flooder) = start_pair().await;
    let other = Endpoint::start(3).await;
    receiver.admit(&other);
    other.admit(&receiver);
    flooder.transport.send_control(receiver.id, vec![1]);
    assert_eq!(receiver.receive_message().await, [1]);
    receiver.transport.charge_peer(flooder.id, usize::MAX);
    receiver.transport.disconnect(flooder.id);
    flooder.wait_for_disconnect().await;

    flooder.transport.send_control(receiver.id, vec![2]);
    assert!(matches!(flooder.events.control.recv().await, Some(LinkEvent::Connected(_))));
    other.transport.send_control(receiver.id, vec![3]);
    assert_eq!(receiver.receive_message().await, [3]);
    assert!(receiver.events.control.is_empty());
}

#[tokio::test]
async fn random_and_truncated_frames_are_errors_or_exact() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..20_000 {
        let bytes: Vec<u8> = (0..rng.random_range(0..12)).map(|_| rng.random_range(0..6)).collect();
        match read_frame(&mut bytes.as_slice(), &[FrameKind::Control, FrameKind::Handshake], || ()).await {
            Ok((_, payload)) => assert_eq!(payload, bytes[4..4 + usize::from(bytes[3])]),
            Err(error) => {
                assert!(matches!(error.kind(), std::io::ErrorKind::UnexpectedEof | std::io::ErrorKind::Other))
            }
        }
    }
}
