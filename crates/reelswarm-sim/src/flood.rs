//! The flooding member of `bench.flood`. It replaces the daemon of one device of a test group, and ignores every limit
//! on authors.
//!
//! Each peer gets different entries, as fast as it acknowledges them. The flooder accepts every subscription and
//! forwards nothing.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use reelswarm_crypto::{DeviceId, Digest, FileKey, ShareKind, ShareNumber, SigningKey};
use reelswarm_log::{FileDescription, FileRef, Holding, Holdings, Log, Manifest, Payload, Wraps, sign_entry};
use reelswarm_node::DataDirectory;
use reelswarm_node::replica::load_device;
use reelswarm_node::transport::{LinkEvent, PeerDirectory, PeerLocation, RateLimits, Transport};
use reelswarm_proto::replica::ControlMessage;
use reelswarm_proto::sync::{PushedEntry, SyncMessage};
use serde::Serialize;
use tokio::net::TcpListener;
use tokio::time::Instant;

const ENTRIES_PER_MESSAGE: u64 = 128;
/// Pads a share to about `MIN_ENTRY_COST_BYTES`, so that a quota holds both the most entries and the most bytes.
const FILE_NAME_BYTES: usize = 220;
/// Enough that most `Holdings` entries spread before they are superseded.
const SLOT_COUNT: u64 = 4096;
/// Together they sign more than 100 Mbit/s.
const SIGNING_THREAD_COUNT: usize = 2;

#[derive(Clone, Copy, clap::ValueEnum)]
enum FloodKind {
    /// New files, which accumulate until the quota is used.
    Shares,
    /// New versions of the same slots, which never use the quota.
    Holdings,
}

#[derive(clap::Args)]
pub struct FloodOptions {
    /// The data directory of a device whose daemon is stopped.
    data_directory: PathBuf,
    #[arg(long)]
    kind: FloodKind,
    #[arg(long)]
    duration_s: u64,
}

#[derive(Default, Serialize)]
pub struct FloodReport {
    /// The entries whose arrival a peer acknowledged, whether it stored them or not.
    delivered_count: u64,
}

struct Flooder {
    signing_key: SigningKey,
    log: Log,
    kind: FloodKind,
}

pub fn run_flood(options: FloodOptions) -> Result<FloodReport> {
    let (signing_key, log) = load_device(&DataDirectory::new(options.data_directory))?;
    let flooder = Arc::new(Flooder { signing_key, log, kind: options.kind });
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(SIGNING_THREAD_COUNT).enable_all().build()?;
    runtime.block_on(flood_peers(flooder, Duration::from_secs(options.duration_s)))
}

async fn flood_peers(flooder: Arc<Flooder>, duration: Duration) -> Result<FloodReport> {
    let own_device = flooder.signing_key.device_id();
    let own_addresses = flooder.locate_peer(own_device).unwrap_or_default().addresses;
    anyhow::ensure!(!own_addresses.is_empty(), "device {own_device} has published no address; run its daemon first");
    let listener = TcpListener::bind(&own_addresses[0]).await?;
    let (transport, mut events) = Transport::start(&flooder.signing_key, flooder.clone(), RateLimits::default());
    let _listener = transport.accept_connections(listener);

    let mut next_number = 0;
    let mut send_entries = |peer| {
        let (flooder, transport, first_number) = (flooder.clone(), transport.clone(), next_number);
        next_number += ENTRIES_PER_MESSAGE;
        tokio::spawn(async move {
            let entries = (0..ENTRIES_PER_MESSAGE).map(|offset| flooder.create_entry(first_number + offset)).collect();
            send_message(&transport, peer, SyncMessage::Submit { sequence: 1, entries });
        });
    };
    flooder.log.iter_current_device_ids().filter(|peer| *peer != own_device).for_each(&mut send_entries);

    let (deadline, mut report) = (Instant::now() + duration, FloodReport::default());
    while let Ok(Some(event)) = tokio::time::timeout_at(deadline, events.control.recv()).await {
        match event {
            LinkEvent::Message(peer, bytes) => match ControlMessage::from_bytes(&bytes) {
                Some(ControlMessage::Sync(SyncMessage::SubmitReply { .. })) => {
                    report.delivered_count += ENTRIES_PER_MESSAGE;
                    send_entries(peer);
                }
                Some(ControlMessage::Sync(SyncMessage::Probe { summary, should_subscribe, timestamp_ms, .. })) => {
                    send_message(
                        &transport,
                        peer,
                        SyncMessage::ProbeReply { summary, is_subscribed: should_subscribe, timestamp_ms },
                    )
                }
                _ => {}
            },
            LinkEvent::Disconnected(peer) => send_entries(peer),
            LinkEvent::Connected(_) | LinkEvent::Refused(_) => {}
        }
    }
    Ok(report)
}

fn send_message(transport: &Transport, peer: DeviceId, message: SyncMessage) {
    transport.send_control(peer, ControlMessage::Sync(message).to_bytes());
}

impl Flooder {
    fn create_entry(&self, number: u64) -> PushedEntry {
        let file_key = FileKey::generate(&mut rand::rng());
        let device = self.signing_key.device_id();
        let file_id = file_key.compute_file_id(ShareNumber { device, run_id: number, counter: 0 });
        let payload = match self.kind {
            FloodKind::Shares => {
                let description = FileDescription {
                    name: format!("{number:0FILE_NAME_BYTES$}"),
                    size_bytes: 1,
                    kind: ShareKind::File,
                    tags: Vec::new(),
                    copy_count: 2,
                    shared_at_unix_seconds: 0,
                };
                let root = Digest::from_bytes([0; 32]);
                let manifest = Manifest { root, sealed_digest: file_key.seal_digest(root) };
                Payload::Share { file_id, description, manifest, wraps: Wraps::default() }
            }
            FloodKind::Holdings => {
                let files = vec![(FileRef::new(file_id), Holding { is_seeded: true, is_pinned: false })];
                Payload::Holdings(Holdings { slot: (number % SLOT_COUNT) as u16, version: number, files })
            }
        };
        let entry = sign_entry(&self.signing_key, self.log.group_id(), &payload).expect("`payload` is valid");
        PushedEntry { short_id: entry.id().into(), encoding: entry.as_bytes().to_vec().into() }
    }
}

impl PeerDirectory for Flooder {
    fn is_current(&self, peer: DeviceId) -> bool {
        self.log.is_current(peer)
    }

    fn locate_peer(&self, peer: DeviceId) -> Option<PeerLocation> {
        Some(PeerLocation { addresses: self.log.get_device_info(peer)?.addresses.clone(), remote_site: None })
    }
}
