//! Wraps a key for exactly the current devices of an audience, and starts epochs.

use rand::CryptoRng;
use reelswarm_crypto::{AgreementPublicKey, DeviceId, DirectWrap, EpochKey, WrappableKey};

use super::{Author, AuthorResult};
use crate::epochs::Cover;
use crate::keyring::{DerivedKeys, compute_commitment};
use crate::limits::{MAX_DIRECT_WRAPS, MAX_EPOCH_WRAPS, MAX_REKEY_DIRECT_WRAPS};
use crate::payload::{Epoch, Payload, Wraps};
use crate::{Audience, AuthorError, EntryId, VerifiedEntry};

/// Wraps in one `Rekey` of the key tree. A removal replaces one `Rekey` on each level: three for 2,000 devices.
const KEY_TREE_DEGREE: usize = 16;
/// A `Rekey` reuses an epoch only if it covers this many further devices, so that subgroups do not fragment.
const MIN_SUBGROUP_GAIN: usize = KEY_TREE_DEGREE / 2;

const _: () = assert!(KEY_TREE_DEGREE <= MAX_REKEY_DIRECT_WRAPS);

/// An epoch under which a key is wrapped. Its entry may not be in the log yet.
pub(super) struct ParentEpoch {
    epoch_id: EntryId,
    key: EpochKey,
    device_count: usize,
}

fn list_parents(keys: &DerivedKeys, cover: &Cover) -> Vec<ParentEpoch> {
    let describe_epoch =
        |&(epoch_id, device_count)| ParentEpoch { epoch_id, key: keys.epochs[&epoch_id].key.clone(), device_count };
    cover.epochs.iter().map(describe_epoch).collect()
}

impl Author<'_> {
    /// Starts one clean epoch that all current devices can derive. Call it after inserting a removal.
    pub fn rotate_epoch(&self, rng: &mut impl CryptoRng) -> AuthorResult {
        self.require_current()?;
        let mut entries = Vec::new();
        self.append_rekeys(&self.keyring.derive_keys(self.log), Audience::Everyone, &mut entries, rng)?;
        Ok(entries)
    }

    /// Wraps `key` for the current devices. If that takes too many wraps, it appends `Rekey`s to `entries` first.
    /// `context` is the file ID of a file key, or the commitment of an epoch key.
    pub(super) fn wrap_for_group(
        &self,
        key: &impl WrappableKey,
        context: &[u8],
        entries: &mut Vec<VerifiedEntry>,
        rng: &mut impl CryptoRng,
    ) -> Result<Wraps, AuthorError> {
        self.wrap_within_limit(key, context, Audience::Everyone, MAX_DIRECT_WRAPS, entries, rng)
    }

    /// As [`Self::wrap_for_group`], for `audience` and with at most `max_direct_wraps` direct wraps.
    pub(super) fn wrap_within_limit(
        &self,
        key: &impl WrappableKey,
        context: &[u8],
        audience: Audience,
        max_direct_wraps: usize,
        entries: &mut Vec<VerifiedEntry>,
        rng: &mut impl CryptoRng,
    ) -> Result<Wraps, AuthorError> {
        self.require_current()?;
        let mut keys = self.keyring.derive_keys(self.log);
        let cover = keys.get_cover(self.log, audience, self.device_id());
        if cover.epochs.len() <= MAX_EPOCH_WRAPS && cover.uncovered_devices.len() <= max_direct_wraps {
            return Ok(self.wrap_key(key, context, &list_parents(&keys, &cover), &cover.uncovered_devices, rng));
        }
        let epoch = self.append_rekeys(&keys, audience, entries, rng)?;
        Ok(self.wrap_key(key, context, &[epoch], &[], rng))
    }

    /// Appends a tree of `Rekey`s over the reusable epochs and the uncovered devices, and returns its root. A later
    /// removal invalidates only the path from its target to the root, so the next call reuses all other subtrees.
    fn append_rekeys(
        &self,
        keys: &DerivedKeys,
        audience: Audience,
        entries: &mut Vec<VerifiedEntry>,
        rng: &mut impl CryptoRng,
    ) -> Result<ParentEpoch, AuthorError> {
        let mut append_rekey = |parents: &[ParentEpoch], device_ids: &[DeviceId]| {
            let key = EpochKey::generate(rng);
            let commitment = compute_commitment(&key, self.device_id());
            let wraps = self.wrap_key(&key, commitment.as_bytes(), parents, device_ids, rng);
            let entry = self.sign_payload(&Payload::Rekey(Epoch { commitment, wraps }))?;
            let epoch_id = entry.id();
            entries.push(entry);
            let device_count = device_ids.len() + parents.iter().map(|parent| parent.device_count).sum::<usize>();
            Ok::<_, AuthorError>(ParentEpoch { epoch_id, key, device_count })
        };
        let cover = keys.compute_cover(self.log, audience, self.device_id(), MIN_SUBGROUP_GAIN);
        let (mut parents, mut device_ids) = (list_parents(keys, &cover), cover.uncovered_devices);
        if device_ids.len() > MIN_SUBGROUP_GAIN && parents.len() + device_ids.len() > KEY_TREE_DEGREE {
            // The author joins each subgroup, because it can reuse only the epochs whose keys it can derive.
            device_ids.retain(|device_id| *device_id != self.device_id());
            for remaining_count in (1..=device_ids.len().div_ceil(KEY_TREE_DEGREE - 1)).rev() {
                let subgroup = device_ids.drain(..device_ids.len() / remaining_count).chain([self.device_id()]);
                parents.push(append_rekey(&[], &subgroup.collect::<Vec<_>>())?);
            }
        }
        // Joining the smallest subtrees first keeps the tree balanced.
        while parents.len() > KEY_TREE_DEGREE {
            parents.sort_by_key(|parent| parent.device_count);
            let smallest: Vec<_> = parents.drain(..KEY_TREE_DEGREE).collect();
            parents.push(append_rekey(&smallest, &[])?);
        }
        append_rekey(&parents, &device_ids)
    }

    pub(super) fn wrap_key(
        &self,
        key: &impl WrappableKey,
        context: &[u8],
        parents: &[ParentEpoch],
        device_ids: &[DeviceId],
        rng: &mut impl CryptoRng,
    ) -> Wraps {
        let epochs = parents.iter().map(|parent| (parent.epoch_id, parent.key.wrap_key(context, key, rng))).collect();
        let devices = device_ids.iter().map(|device_id| {
            let device = self.log.get_device(*device_id).expect("a cover lists only current devices");
            (*device_id, wrap_to_device(device.agreement_key, context, key, rng))
        });
        Wraps { epochs, devices: devices.collect() }
    }
}

/// `recipient` must come from a validated join request.
pub(super) fn wrap_to_device(
    recipient: AgreementPublicKey,
    context: &[u8],
    key: &impl WrappableKey,
    rng: &mut impl CryptoRng,
) -> DirectWrap {
    recipient.wrap_key(context, key, rng).expect("validation of the join request rejects small-order keys")
}
