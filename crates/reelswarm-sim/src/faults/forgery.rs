//! Messages of a dishonest member. The oracle is not told of them, so any effect on a list is a violation.

use rand::RngExt;
use rand::seq::IteratorRandom;
use reelswarm_crypto::{Digest, DirectWrap};
use reelswarm_log::{
    Admit, Epoch, GroupId, Invitation, Manifest, Payload, RemovalTarget, Remove, Retract, Role, ShareRange, Wraps,
    sign_envelope,
};
use reelswarm_proto::replica::ControlMessage;
use reelswarm_proto::sync::{PushedEntry, ShortId, SyncMessage};

use super::world::World;
use crate::cluster::Packet;

impl World {
    /// Sends one forged, replayed or malformed message to a random half of the devices.
    pub fn send_forgery(&mut self, machine_index: usize) {
        let bytes = match self.forge_entry(machine_index) {
            Some(encoding) => {
                let entry = PushedEntry { short_id: ShortId(self.rng.random()), encoding: encoding.into() };
                ControlMessage::Sync(SyncMessage::Push { entries: vec![entry] }).to_bytes()
            }
            None => (0..self.rng.random_range(0..200)).map(|_| self.rng.random_range(0..14)).collect(),
        };
        let replica = self.machines[machine_index].get_replica();
        let peers: Vec<_> =
            replica.log().iter_current_device_ids().filter(|&peer| peer != replica.device_id()).collect();
        for peer in peers {
            if self.rng.random() {
                self.send_packet(machine_index, peer, Packet::Control(bytes.clone()));
            }
        }
    }

    fn forge_entry(&mut self, machine_index: usize) -> Option<Vec<u8>> {
        let old_entry = self.oracle.history.values().choose(&mut self.rng)?.clone();
        let mut encoding = old_entry.as_bytes().to_vec();
        let (group_id, payload) = match self.rng.random_range(0..8) {
            // An entry that never left its author's disk is not available for a replay.
            0 => return self.oracle.published_entries.contains(&old_entry.id()).then_some(encoding),
            1 => {
                let offset = self.rng.random_range(0..encoding.len());
                encoding[offset] ^= 1 << self.rng.random_range(0..8);
                return Some(encoding);
            }
            2 => (GroupId::from_bytes(self.rng.random()), old_entry.decode_payload()?),
            3 => (self.group_id, self.forge_membership_payload(machine_index)?),
            _ => (self.group_id, self.forge_file_payload(machine_index)?),
        };
        let signing_key = &self.machines[machine_index].device.identity.signing_key;
        Some(sign_envelope(signing_key, 1, group_id, &postcard::to_stdvec(&payload).ok()?))
    }

    /// Retracts, abandons or replaces a file of another member.
    fn forge_file_payload(&mut self, machine_index: usize) -> Option<Payload> {
        let member_id = self.machines[machine_index].device.member_id;
        let foreign_files = self.oracle.files.iter().filter(|(_, file)| file.sharer != member_id);
        let (&file_id, file) = foreign_files.choose(&mut self.rng)?;
        Some(match self.rng.random_range(0..4) {
            0 => Payload::Abandon { file_id },
            1 => {
                let manifest = Manifest { root: Digest::from_bytes(self.rng.random()), ..file.manifest };
                Payload::Share { file_id, description: file.description.clone(), manifest, wraps: Wraps::default() }
            }
            _ => {
                let ranges = [ShareRange::from(file_id.share_number())].into_iter().collect();
                Payload::Retract(Retract { device_id: file_id.device(), ranges })
            }
        })
    }

    /// Admits a member or removes a device without being an admin.
    fn forge_membership_payload(&mut self, machine_index: usize) -> Option<Payload> {
        let replica = self.machines[machine_index].get_replica();
        replica.log().get_device(replica.device_id()).filter(|device| device.role == Role::Regular)?;
        if self.rng.random() {
            let target = RemovalTarget::Device(self.machines.iter().choose(&mut self.rng)?.device.device_id);
            return Some(Payload::Remove(Remove { target, survivors: Vec::new(), revoked_epochs: Vec::new() }));
        }
        let invitation = Invitation::Member { name: "unauthorized".into(), role: Role::Regular };
        let (_, request) = self.create_joiner(machine_index, invitation);
        // Without a wrap for the joiner, the entry would be rejected as malformed before its authority is checked.
        let wraps = Wraps { epochs: Vec::new(), devices: vec![(request.device_id, DirectWrap::from_bytes([0; _]))] };
        let epoch = Epoch { commitment: Digest::from_bytes(self.rng.random()), wraps };
        Some(Payload::Admit(Admit {
            request,
            epoch,
            inherited_epochs: Vec::new(),
            inherited_files: Vec::new(),
            token_id: None,
        }))
    }
}
