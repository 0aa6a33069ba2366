//! The epoch keys and file keys that one device can derive from the log.
//!
//! Only the agreement key has to be stored. Everything else is derived again after a restart.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use reelswarm_crypto::{AgreementKey, AgreementPublicKey, DeviceId, Digest, EpochKey, FileId, FileKey};

use crate::epochs::Cover;
use crate::payload::{Admit, Epoch, Payload};
use crate::project_files::find_scope;
use crate::{Audience, EntryId, Log, VerifiedEntry};

pub(crate) struct DerivedEpoch {
    pub key: EpochKey,
    pub commitment: Digest,
    /// The ancestor from which the key was derived, whose own key was wrapped directly to this device.
    pub source_id: EntryId,
}

#[derive(Default)]
pub(crate) struct DerivedKeys {
    pub epochs: BTreeMap<EntryId, DerivedEpoch>,
    /// How much of the epochs' arrival order has been processed.
    processed_count: usize,
    /// The admissions of this device.
    admissions: Vec<Admit>,
    covers: BTreeMap<Audience, Cover>,
    /// The membership version for which `covers` were computed.
    cover_version: u64,
}

impl DerivedKeys {
    pub fn compute_cover(&self, log: &Log, audience: Audience, author_id: DeviceId, min_gain: usize) -> Cover {
        log.epochs.compute_cover(log, audience, author_id, |epoch_id| self.epochs.contains_key(&epoch_id), min_gain)
    }

    /// Returns the cover with the fewest direct wraps.
    pub fn get_cover(&mut self, log: &Log, audience: Audience, author_id: DeviceId) -> Cover {
        if std::mem::replace(&mut self.cover_version, log.membership_version) != log.membership_version {
            self.covers.clear();
        }
        let cover = self.covers.remove(&audience).unwrap_or_else(|| self.compute_cover(log, audience, author_id, 1));
        self.covers.entry(audience).or_insert(cover).clone()
    }
}

/// Each method first processes the epochs added to `log` since the previous call, so a keyring must always be given
/// the same `Log`.
pub struct Keyring {
    device_id: DeviceId,
    agreement_key: AgreementKey,
    derived: Mutex<DerivedKeys>,
}

impl Keyring {
    pub fn new(device_id: DeviceId, agreement_key: AgreementKey) -> Self {
        Self { device_id, agreement_key, derived: Mutex::default() }
    }

    pub fn public_key(&self) -> AgreementPublicKey {
        self.agreement_key.public_key()
    }

    /// Returns `None` if no retained entry of `file_id` has a wrap that this device can open.
    pub fn unwrap_file_key(&self, log: &Log, file_id: FileId) -> Option<FileKey> {
        self.recover_file_key(log, &log.list_file_entries(file_id))
    }

    /// Unwraps a file key from `entries`, which must concern one file and need not be in `log`. A holder keeps the
    /// entries that a retraction drops, in order to decrypt its copy during the grace period.
    pub fn recover_file_key(&self, log: &Log, entries: &[VerifiedEntry]) -> Option<FileKey> {
        self.open_file_entries(&self.derive_keys(log), entries).map(|(file_key, _)| file_key)
    }

    /// Returns how many current devices would need a direct wrap in a share by this device. A `Rekey` makes it zero.
    pub fn count_uncovered_devices(&self, log: &Log) -> usize {
        self.derive_keys(log).get_cover(log, Audience::Everyone, self.device_id).uncovered_devices.len()
    }

    /// Returns the epochs whose keys this device can derive, sorted. For tests of the key cover.
    #[doc(hidden)]
    pub fn list_derivable_epochs(&self, log: &Log) -> Vec<EntryId> {
        self.derive_keys(log).epochs.keys().copied().collect()
    }

    /// Returns the file key and, if an epoch wrap supplied it, the source of that epoch.
    pub(crate) fn open_file_entries(
        &self,
        keys: &DerivedKeys,
        entries: &[VerifiedEntry],
    ) -> Option<(FileKey, Option<EntryId>)> {
        entries.iter().find_map(|entry| {
            let (file_id, wraps) = entry.decode_payload()?.into_file_wraps()?;
            let project_id = find_scope(wraps.read_extensions()).map(|scope| scope.project_id);
            let context = Audience::new(project_id).build_wrap_context(file_id);
            let from_epochs = wraps.epochs.iter().filter_map(|(epoch_id, wrap)| {
                let epoch = keys.epochs.get(epoch_id)?;
                Some((epoch.key.unwrap_key::<FileKey>(&context, wrap).ok()?, Some(epoch.source_id)))
            });
            let inherited = keys.admissions.iter().flat_map(|admit| select_wraps(&admit.inherited_files, file_id));
            let from_direct_wraps = select_wraps(&wraps.devices, self.device_id)
                .chain(inherited)
                .filter_map(|wrap| Some((self.agreement_key.unwrap_key(&context, wrap).ok()?, None)));
            from_epochs.chain(from_direct_wraps).find(|(file_key, _)| file_key.verify_commitment(file_id).is_ok())
        })
    }

    pub(crate) fn derive_keys(&self, log: &Log) -> MutexGuard<'_, DerivedKeys> {
        let mut keys = self.derived.lock().expect("no holder of the keyring lock panics");
        for entry in &log.epochs.arrival_order()[keys.processed_count..] {
            keys.processed_count += 1;
            let mut worklist = vec![entry];
            if let Some(Payload::Admit(admit)) = entry.decode_payload()
                && admit.request.device_id == self.device_id
            {
                worklist.extend(admit.inherited_epochs.iter().filter_map(|(epoch_id, _)| log.get_entry(*epoch_id)));
                keys.admissions.push(admit);
            }
            while let Some(entry) = worklist.pop() {
                if !keys.epochs.contains_key(&entry.id())
                    && let Some(epoch) = self.open_epoch(&keys, entry)
                {
                    keys.epochs.insert(entry.id(), epoch);
                    worklist.extend(log.epochs.iter_children(entry.id()));
                }
            }
        }
        keys
    }

    /// Tries the symmetric wraps first, because they are much cheaper than a key agreement.
    fn open_epoch(&self, keys: &DerivedKeys, entry: &VerifiedEntry) -> Option<DerivedEpoch> {
        let (Payload::Admit(Admit { epoch, .. }) | Payload::Rekey(epoch)) = entry.decode_payload()? else {
            return None;
        };
        let Epoch { commitment, wraps } = epoch;
        let from_parents = wraps.epochs.iter().filter_map(|(parent_id, wrap)| {
            let parent = keys.epochs.get(parent_id)?;
            Some((parent.key.unwrap_key(commitment.as_bytes(), wrap).ok()?, parent.source_id))
        });
        let inherited = keys.admissions.iter().flat_map(|admit| select_wraps(&admit.inherited_epochs, entry.id()));
        let from_direct_wraps = select_wraps(&wraps.devices, self.device_id)
            .chain(inherited)
            .filter_map(|wrap| Some((self.agreement_key.unwrap_key(commitment.as_bytes(), wrap).ok()?, entry.id())));
        from_parents
            .chain(from_direct_wraps)
            .find(|(key, _)| compute_commitment(key, entry.author()) == commitment)
            .map(|(key, source_id)| DerivedEpoch { key, commitment, source_id })
    }
}

/// Commits to `key` and to the `author` of the entry, so that wraps copied into another device's entry are useless.
pub(crate) fn compute_commitment(key: &EpochKey, author: DeviceId) -> Digest {
    let mut hasher = blake3::Hasher::new_derive_key("reelswarm v1 epoch key commitment");
    Digest::from_bytes(hasher.update(key.expose_secret()).update(author.as_bytes()).finalize().into())
}

fn select_wraps<K: PartialEq, W>(wraps: &[(K, W)], key: K) -> impl Iterator<Item = &W> {
    wraps.iter().filter(move |(other, _)| *other == key).map(|(_, wrap)| wrap)
}
