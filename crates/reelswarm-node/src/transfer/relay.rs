//! The payloads of the file that this device relays for a crowd. They are verified (I7), and kept only in memory.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId, PieceLayout};
use reelswarm_proto::swarm::{PieceHeader, Swarm, SwarmId};
use reelswarm_store::PooledBuffer;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use super::directory::LogDirectory;
use super::engine::{EngineEvent, EngineSender};
use super::piece_cache::VerifiedPiece;
use super::piece_io::{ReceivedPiece, verify_pieces};
use super::{TransferContext, Transfers};
use crate::catalog::FileLookup;
use crate::transport::{LoadedPiece, OutgoingPiece};

/// A relay ends within this time of a retraction, or of a change to battery power.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RelayStatus {
    /// The file that this device relays now.
    pub file_id: Option<FileId>,
    /// Of all relayed files since the daemon started.
    pub downloaded_bytes: u64,
    pub uploaded_bytes: u64,
}

pub enum RelayEvent {
    /// The result of [`find_relayable_layout`], before a relay starts and while it runs.
    Loaded(FileId, Option<PieceLayout>),
    Checked(FileId, Option<PieceLayout>),
    /// `start_time` identifies the relay, and `piece` is `None` if it is invalid.
    Verified {
        start_time: Duration,
        peer: DeviceId,
        index: u32,
        piece: Option<VerifiedPiece>,
    },
    Sent {
        swarm_id: SwarmId,
        peer: DeviceId,
        index: u32,
    },
}

struct RelayedFile {
    file_id: FileId,
    swarm_id: SwarmId,
    layout: PieceLayout,
    start_time: Duration,
    pieces: HashMap<u32, VerifiedPiece>,
}

pub struct RelayDriver {
    transfers: Transfers,
    /// Outlasts the swarm's relay until the engine has executed that relay's last action.
    file: Option<RelayedFile>,
    next_check_time: Duration,
}

impl RelayDriver {
    pub fn new(transfers: Transfers) -> Self {
        Self { transfers, file: None, next_check_time: Duration::ZERO }
    }

    /// Returns `None` unless this device relays that file.
    pub fn get_layout(&self, swarm_id: SwarmId) -> Option<PieceLayout> {
        self.file.as_ref().filter(|file| file.swarm_id == swarm_id).map(|file| file.layout)
    }

    pub fn handle_event(&mut self, event: RelayEvent, swarm: &mut Swarm<LogDirectory>, now: Duration) {
        match event {
            RelayEvent::Loaded(file_id, layout) => {
                swarm.start_relay(layout, now);
                let (swarm_id, pieces) = (file_id.into(), HashMap::new());
                let layout = swarm.get_relayed_file().and(layout);
                self.file = layout.map(|layout| RelayedFile { file_id, swarm_id, layout, start_time: now, pieces });
                self.transfers.relay_status.lock().file_id = swarm.get_relayed_file();
            }
            RelayEvent::Checked(file_id, None) if swarm.get_relayed_file() == Some(file_id) => {
                swarm.remove_file(file_id, now)
            }
            RelayEvent::Checked(..) => {}
            RelayEvent::Verified { start_time, peer, index, piece } => {
                // This device may be fetching the file by now, and its copy lacks the piece.
                let is_current = |file: &&mut RelayedFile| {
                    file.start_time == start_time && swarm.get_relayed_file() == Some(file.file_id)
                };
                let Some(file) = self.file.as_mut().filter(is_current) else { return };
                let Some(piece) = piece else {
                    tracing::warn!(file_id = %file.file_id, %peer, index, "peer sent an invalid piece");
                    return swarm.handle_invalid_piece(file.swarm_id, peer, index, now);
                };
                self.transfers.relay_status.lock().downloaded_bytes += file.layout.plaintext_len(index) as u64;
                file.pieces.insert(index, piece);
                swarm.handle_stored_pieces(file.swarm_id, [index], now);
            }
            RelayEvent::Sent { swarm_id, peer, index } => swarm.handle_piece_sent(swarm_id, peer, index, now),
        }
    }

    pub fn start_lookup(&self, file_id: FileId, create_event: fn(FileId, Option<PieceLayout>) -> RelayEvent) {
        let Transfers { context, engine, .. } = self.transfers.clone();
        spawn_blocking(move || {
            let _ = engine.send(EngineEvent::Relay(create_event(file_id, find_relayable_layout(file_id, &context))));
        });
    }

    pub fn start_due_check(&mut self, now: Duration) {
        if let Some(file) = self.file.as_ref().filter(|_| now >= self.next_check_time) {
            self.next_check_time = now + CHECK_INTERVAL;
            self.start_lookup(file.file_id, RelayEvent::Checked);
        }
    }

    pub fn start_verification(&self, piece: ReceivedPiece) {
        let Some(RelayedFile { file_id, layout, start_time, .. }) = self.file else { return };
        let engine = self.transfers.engine.clone();
        spawn_blocking(move || {
            for (ReceivedPiece { peer, index, signature, ciphertext, .. }, hash) in
                verify_pieces(file_id, layout, vec![piece])
            {
                let piece = hash.map(|_| VerifiedPiece { signature, ciphertext: Arc::new(ciphertext) });
                let _ = engine.send(EngineEvent::Relay(RelayEvent::Verified { start_time, peer, index, piece }));
            }
        });
    }

    pub fn send_piece(&self, peer: DeviceId, header: PieceHeader) {
        let Some(file) = &self.file else { return };
        let Some(piece) = file.pieces.get(&header.index).cloned() else { return };
        self.transfers.relay_status.lock().uploaded_bytes += file.layout.plaintext_len(header.index) as u64;
        let piece = RelayedPiece { piece, peer, header, engine: self.transfers.engine.clone() };
        self.transfers.context.transport.send_piece(peer, file.layout.piece_bytes(), Arc::new(piece));
    }

    pub fn remove_piece(&mut self, index: u32) {
        self.file.iter_mut().for_each(|file| _ = file.pieces.remove(&index));
    }

    pub fn end_relay(&mut self) {
        self.file = None;
        self.transfers.relay_status.lock().file_id = None;
        PooledBuffer::clear_pool();
    }
}

/// Returns `None` unless this device may relay, the file is live, and this device cannot serve it from its store.
fn find_relayable_layout(file_id: FileId, context: &TransferContext) -> Option<PieceLayout> {
    if !context.is_relaying_enabled
        || context.replica.read_replica(|replica| replica.may_serve(file_id))
        || is_on_battery()
    {
        return None;
    }
    match context.catalog.get_file(file_id) {
        FileLookup::Offered(info) | FileLookup::Shared(info) => PieceLayout::new(info.size_bytes).ok(),
        _ => None,
    }
}

fn is_on_battery() -> bool {
    let batteries = starship_battery::Manager::new().and_then(|manager| manager.batteries());
    batteries.into_iter().flatten().flatten().any(|battery| battery.state() == starship_battery::State::Discharging)
}

/// Holds its payload, because the relay may drop the piece before a connection has written it.
struct RelayedPiece {
    piece: VerifiedPiece,
    peer: DeviceId,
    header: PieceHeader,
    engine: EngineSender,
}

impl OutgoingPiece for RelayedPiece {
    fn get_cached(&self) -> Option<LoadedPiece> {
        Some(self.piece.clone().attach_header(&self.header))
    }

    fn load(&self) -> Option<LoadedPiece> {
        self.get_cached()
    }
}

impl Drop for RelayedPiece {
    fn drop(&mut self) {
        let PieceHeader { swarm_id, index, .. } = self.header;
        let _ = self.engine.send(EngineEvent::Relay(RelayEvent::Sent { swarm_id, peer: self.peer, index }));
    }
}
