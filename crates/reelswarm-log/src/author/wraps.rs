//! Wraps a key for exactly the current devices, and starts epochs.

use rand::CryptoRng;
use reelswarm_crypto::{AgreementPublicKey, DirectWrap, EpochKey, WrappableKey};

use super::{Author, AuthorResult};
use crate::epochs::Cover;
use crate::keyring::{DerivedKeys, compute_commitment};
use crate::limits::{MAX_DIRECT_WRAPS, MAX_EPOCH_WRAPS, MAX_REKEY_DIRECT_WRAPS};
use crate::payload::{Epoch, Payload, Wraps};
use crate::{AuthorError, EntryId, VerifiedEntry};

/// A `Rekey` reuses an epoch only if it covers this many further devices, so that subgroups do not fragment.
const MIN_SUBGROUP_GAIN: usize = 16;

/// An epoch whose entry is not in the log yet.
struct NewEpoch {
    epoch_id: EntryId,
    key: EpochKey,
}

impl Author<'_> {
    /// Starts one clean epoch that all current devices can derive. Call it after inserting a removal.
    pub fn rotate_epoch(&self, rng: &mut impl CryptoRng) -> AuthorResult {
        self.require_current()?;
        let mut entries = Vec::new();
        self.append_rekeys(&self.keyring.derive_keys(self.log), &mut entries, rng)?;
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
        self.require_current()?;
        let mut keys = self.keyring.derive_keys(self.log);
        let cover = keys.get_cover(self.log);
        if cover.epoch_ids.len() <= MAX_EPOCH_WRAPS && cover.uncovered_devices.len() <= MAX_DIRECT_WRAPS {
            return Ok(self.wrap_for_cover(key, context, &keys, &cover, &[], rng));
        }
        let group_epoch = self.append_rekeys(&keys, entries, rng)?;
        Ok(self.wrap_for_cover(key, context, &keys, &Cover::default(), &[group_epoch], rng))
    }

    /// Appends one `Rekey` for each full subgroup of uncovered devices, then one for the whole group. A later removal
    /// invalidates only its target's subgroup, so the next call reuses the others.
    fn append_rekeys(
        &self,
        keys: &DerivedKeys,
        entries: &mut Vec<VerifiedEntry>,
        rng: &mut impl CryptoRng,
    ) -> Result<NewEpoch, AuthorError> {
        let mut append_rekey = |cover: &Cover, parents: &[NewEpoch]| {
            let key = EpochKey::generate(rng);
            let commitment = compute_commitment(&key, self.device_id());
            let wraps = self.wrap_for_cover(&key, commitment.as_bytes(), keys, cover, parents, rng);
            let entry = self.sign_payload(&Payload::Rekey(Epoch { commitment, wraps }))?;
            let epoch_id = entry.id();
            entries.push(entry);
            Ok::<_, AuthorError>(NewEpoch { epoch_id, key })
        };
        let mut cover = keys.compute_cover(self.log, MIN_SUBGROUP_GAIN);
        let mut subgroups = Vec::new();
        while cover.uncovered_devices.len() > MAX_REKEY_DIRECT_WRAPS {
            // The author joins each subgroup, because it can reuse only the epochs whose keys it can derive.
            cover.uncovered_devices.retain(|device_id| *device_id != self.device_id());
            let devices = cover.uncovered_devices.drain(..MAX_REKEY_DIRECT_WRAPS - 1).chain([self.device_id()]);
            subgroups.push(append_rekey(&Cover { epoch_ids: Vec::new(), uncovered_devices: devices.collect() }, &[])?);
        }
        append_rekey(&cover, &subgroups)
    }

    fn wrap_for_cover(
        &self,
        key: &impl WrappableKey,
        context: &[u8],
        keys: &DerivedKeys,
        cover: &Cover,
        new_epochs: &[NewEpoch],
        rng: &mut impl CryptoRng,
    ) -> Wraps {
        let known_epochs = cover.epoch_ids.iter().map(|epoch_id| (*epoch_id, &keys.epochs[epoch_id].key));
        let epochs = known_epochs
            .chain(new_epochs.iter().map(|epoch| (epoch.epoch_id, &epoch.key)))
            .map(|(epoch_id, epoch_key)| (epoch_id, epoch_key.wrap_key(context, key, rng)))
            .collect();
        let devices = cover.uncovered_devices.iter().map(|device_id| {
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
