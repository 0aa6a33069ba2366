//! What the scheduler has to know about delta transfer. The driver selects the form of each piece.

use std::time::Duration;

use reelswarm_crypto::{DeviceId, Digest, FileId, Signature};
use serde::{Deserialize, Serialize};

use super::{Swarm, SwarmDirectory, SwarmId};

/// From a device that has the keys of a file and of its base. It replaces that device's previous notice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeltaNotice {
    pub base_id: FileId,
    pub base_signature: Signature,
    pub key_proof: Digest,
    /// Whether it needs only the gaps of each piece, except for `failed_indexes`.
    pub is_rebuilding: bool,
    pub failed_indexes: Vec<u32>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DeltaMode {
    #[default]
    None,
    /// The driver is opening the recipes or the base. Until then nothing is offered or claimed, as it would be sent whole.
    Loading { deadline: Duration },
    /// This device takes nothing from relays, which have only whole pieces.
    Rebuilding,
    /// This device leaves the imports of its site to those with the base.
    LackingBase,
}

impl DeltaMode {
    pub(super) fn is_loading(self, now: Duration) -> bool {
        matches!(self, Self::Loading { deadline } if now < deadline)
    }
}

impl<D: SwarmDirectory> Swarm<D> {
    /// The mode also applies to a later [`Self::add_file`], until it is set to [`DeltaMode::None`].
    pub fn set_delta_mode(&mut self, swarm_id: SwarmId, mode: DeltaMode, now: Duration) {
        match mode {
            DeltaMode::None => self.delta_modes.remove(&swarm_id),
            _ => self.delta_modes.insert(swarm_id, mode),
        };
        if self.files.get(&swarm_id).is_some_and(|file| file.exchange.delta_mode != mode) {
            self.update_exchange(swarm_id, now, |exchange, _| exchange.delta_mode = mode);
        }
    }

    pub fn list_peers(&self, swarm_id: SwarmId) -> Vec<DeviceId> {
        self.files.get(&swarm_id).iter().flat_map(|file| file.exchange.peers.iter()).map(|peer| peer.id).collect()
    }

    /// Claims the piece again without a ban, since this device's base may be the cause.
    pub fn handle_unusable_piece(&mut self, swarm_id: SwarmId, index: u32, now: Duration) {
        self.update_exchange(swarm_id, now, |exchange, _| {
            exchange.picker.record_invalid_piece(index);
            exchange.release_claim(index);
        });
    }

    /// Reports the size of a sent piece, so that windows and rates count the bytes on the link.
    pub fn record_sent_payload(&mut self, swarm_id: SwarmId, payload_bytes: usize) {
        self.environment.uplink.record_payload(swarm_id, payload_bytes);
    }

    pub fn record_received_payload(&mut self, swarm_id: SwarmId, payload_bytes: usize) {
        self.environment.downlink.record_payload(swarm_id, payload_bytes);
    }
}
