//! The control plane without a network: entries are handed to it in a chosen order.

use rand::SeedableRng;
use rand::rngs::StdRng;
use reelswarm_crypto::{AgreementKey, FileKey, ShareKind, ShareNumber};
use reelswarm_log::{Author, FileDescription, JoinRequest, Keyring, Log, RemovalTarget, VerifiedEntry, create_group};
use tempfile::TempDir;

use super::admission::MAX_PRESENTED_ENTRY_COUNT;
use super::*;
use crate::config::Config;
use crate::identity::DeviceIdentity;
use crate::setup::{NetworkOptions, import_device};

/// An admin that exists only as a log and its keys.
struct Admin {
    log: Log,
    signing_key: SigningKey,
    keyring: Keyring,
    rng: StdRng,
}

impl Admin {
    fn new() -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let [root_key, signing_key] = [(); 2].map(|()| SigningKey::generate(&mut rng));
        let keyring = Keyring::new(signing_key.device_id(), AgreementKey::generate(&mut rng));
        let (group_id, entries) = create_group(&root_key, &signing_key, &keyring, "group", "admin", &mut rng).unwrap();
        Self { log: Log::load(group_id, entries), signing_key, keyring, rng }
    }

    fn author_entries(&mut self, sign: impl FnOnce(Author, &mut StdRng) -> Vec<VerifiedEntry>) -> Vec<VerifiedEntry> {
        let entries = sign(Author::new(&self.log, &self.signing_key, &self.keyring), &mut self.rng);
        entries.iter().for_each(|entry| _ = self.log.insert(entry.clone()));
        entries
    }

    fn admit_member(&mut self) -> (TempDir, Control) {
        let (signing_key, agreement_key) = (SigningKey::generate(&mut self.rng), AgreementKey::generate(&mut self.rng));
        let invitation = reelswarm_log::Invitation::Member { name: "member".into(), role: Role::Regular };
        let (group_id, inviter) = (self.log.group_id(), self.signing_key.device_id());
        let request = JoinRequest::sign(&signing_key, agreement_key.public_key(), group_id, inviter, invitation);
        self.author_entries(|author, rng| author.admit_device(request, rng).unwrap());

        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::new(root.path());
        let network =
            NetworkOptions { site: "london".into(), listen: "127.0.0.1:7400".parse().unwrap(), advertise: None };
        import_device(&directory, signing_key, agreement_key, &self.log, &network).unwrap();
        let (identity, config) = (DeviceIdentity::load(&directory).unwrap(), Config::load(&directory).unwrap());
        (root, Control::open(&directory, &identity, &config).unwrap().0)
    }

    fn offer_file(&mut self, counter: usize) -> (FileId, Vec<VerifiedEntry>) {
        let (file_key, device) = (FileKey::generate(&mut self.rng), self.signing_key.device_id());
        let file_id = file_key.compute_file_id(ShareNumber { device, run_id: 0, counter: counter.try_into().unwrap() });
        let (name, kind) = ("cut.mov".into(), ShareKind::File);
        let description =
            FileDescription { name, size_bytes: 1, kind, tags: Vec::new(), copy_count: 2, shared_at_unix_seconds: 0 };
        (file_id, self.author_entries(|author, rng| author.offer_file(file_id, &file_key, description, rng).unwrap()))
    }
}

#[tokio::test]
async fn offer_that_precedes_its_rekey_awaits_the_key_instead_of_denying_access() {
    let mut admin = Admin::new();
    let (_root, control) = admin.admit_member();
    let rekey = admin.author_entries(|author, rng| author.rotate_epoch(rng).unwrap());
    let (file_id, offer) = admin.offer_file(0);
    control.receive_entries(offer.into_iter().collect());
    assert!(matches!(control.get_file(file_id), FileLookup::Offered(_)));
    assert!(matches!(control.unwrap_file_key(file_id), Ok(None)));
    control.receive_entries(rekey.into_iter().collect());
    assert!(matches!(control.unwrap_file_key(file_id), Ok(Some(_))));
}

#[tokio::test]
async fn oversized_removal_proof_is_truncated_and_still_proves_the_removal() {
    let mut admin = Admin::new();
    let (_root, control) = admin.admit_member();
    admin.author_entries(|author, _| author.remove_target(RemovalTarget::Device(control.device_id())).unwrap());
    let mut proof = admin.log.list_removal_proof(control.device_id());
    proof.extend((0..MAX_PRESENTED_ENTRY_COUNT).flat_map(|counter| admin.offer_file(counter).1));
    control.receive_entries(proof.iter().cloned().collect());
    assert!(control.is_removed());
    let stored_count = proof.iter().filter(|entry| control.lock_replica().log().contains_entry(entry.id())).count();
    assert_eq!(stored_count, MAX_PRESENTED_ENTRY_COUNT);
}
