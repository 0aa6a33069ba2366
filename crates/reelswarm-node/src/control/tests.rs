//! The control plane without a network: entries are handed to it in a chosen order.

use std::fs;
use std::pin::pin;

use futures_util::{FutureExt, TryFutureExt};
use rand::SeedableRng;
use rand::rngs::StdRng;
use reelswarm_crypto::{
    AgreementKey, FileKey, PieceLayout, PieceSealer, ShareKind, ShareNumber, SignedHash, hash_piece,
};
use reelswarm_log::{
    Author, FileDescription, JoinRequest, Keyring, Log, Manifest, RemovalTarget, VerifiedEntry, create_group,
};
use reelswarm_proto::transfer::TransferKind;
use tempfile::TempDir;
use tokio::net::TcpListener;

use super::*;
use crate::admission::MAX_PRESENTED_ENTRY_COUNT;
use crate::catalog::FileLookup;
use crate::config::Config;
use crate::data_directory::DeviceIdentity;
use crate::replica::run_driver;
use crate::setup::{NetworkOptions, import_device};
use crate::transfer::{PreparedOutput, TransferContext, Transfers};
use crate::transport::{RateLimits, Transport};

/// An admin that exists only as a log and its keys.
pub struct Admin {
    log: Log,
    root_key: SigningKey,
    signing_key: SigningKey,
    keyring: Keyring,
    rng: StdRng,
}

impl Admin {
    pub fn new() -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let [root_key, signing_key] = [(); 2].map(|()| SigningKey::generate(&mut rng));
        let keyring = Keyring::new(signing_key.device_id(), AgreementKey::generate(&mut rng));
        let (group_id, entries) = create_group(&root_key, &signing_key, &keyring, "group", "admin", &mut rng).unwrap();
        Self { log: Log::load(group_id, entries), root_key, signing_key, keyring, rng }
    }

    fn author_entries(&mut self, sign: impl FnOnce(Author, &mut StdRng) -> Vec<VerifiedEntry>) -> Vec<VerifiedEntry> {
        let entries = sign(Author::new(&self.log, &self.signing_key, &self.keyring), &mut self.rng);
        entries.iter().for_each(|entry| _ = self.log.insert(entry.clone()));
        entries
    }

    pub fn admit_member(&mut self) -> (TempDir, Control) {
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

    pub fn deliver_offers(&mut self, control: &Control, file_count: usize) -> Vec<FileId> {
        let (file_ids, offers): (_, Vec<_>) = (0..file_count).map(|counter| self.offer_file(counter)).unzip();
        offers.into_iter().for_each(|offer| control.receive_entries(offer.into_iter().collect()));
        file_ids
    }

    fn offer_file(&mut self, counter: usize) -> (FileId, Vec<VerifiedEntry>) {
        let (file_key, device) = (FileKey::generate(&mut self.rng), self.signing_key.device_id());
        let file_id = file_key.compute_file_id(ShareNumber { device, run_id: 0, counter: counter.try_into().unwrap() });
        let description = describe_file(1, ShareKind::File);
        (
            file_id,
            self.author_entries(|author, rng| author.offer_file(file_id, &file_key, description, None, rng).unwrap()),
        )
    }
}

fn describe_file(size_bytes: u64, kind: ShareKind) -> FileDescription {
    FileDescription {
        name: "cut.mov".into(),
        size_bytes,
        kind,
        tags: Vec::new(),
        copy_count: 2,
        shared_at_unix_seconds: 0,
    }
}

/// Runs the driver until the sender is dropped. The log has no address of a peer, so the transport dials nobody.
pub async fn start_transfers(control: &Control) -> (Transfers, oneshot::Sender<()>) {
    let (listener, signing_key) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), control.0.signing_key.clone());
    let (transport, events) =
        Transport::start(listener, &signing_key, Arc::new(control.clone()), RateLimits::default());
    let store = control.store().clone();
    let context = TransferContext {
        signing_key,
        transport: transport.clone(),
        control: control.clone(),
        store,
        is_relaying_enabled: false,
    };
    let (transfers, (stop_sender, stop_signal)) = (Transfers::start(context, events.swarm), oneshot::channel());
    transfers.stagings().finish_loading_jobs();
    tokio::spawn(run_driver(
        control.clone(),
        transport,
        Arc::new(transfers.clone()),
        events.control,
        events.guests,
        stop_signal,
    ));
    (transfers, stop_sender)
}

#[tokio::test]
async fn fetch_from_an_offer_fails_if_the_share_has_another_size_or_kind() {
    for (size_bytes, kind) in [(1, ShareKind::File), (2, ShareKind::File), (1, ShareKind::Directory)] {
        let mut admin = Admin::new();
        let (root, control) = admin.admit_member();
        let (transfers, _stop_sender) = start_transfers(&control).await;
        let (file_id, offer) = admin.offer_file(0);
        control.receive_entries(offer.into_iter().collect());

        // The only piece is stored beforehand, so the fetch lacks nothing but the `Share`.
        let (file_key, layout) = (control.unwrap_file_key(file_id).unwrap().unwrap(), PieceLayout::new(1).unwrap());
        let mut piece = vec![b'x'; layout.ciphertext_len(0)];
        PieceSealer::new(&file_key).seal_piece(0, &mut piece);
        let signed_hash = SignedHash::sign(&admin.signing_key, file_id, layout, 0, hash_piece(&piece));
        let copy = control.store().create_copy(file_id, layout).unwrap();
        copy.write_piece(0, &piece, signed_hash).unwrap();
        let output_path = root.path().join("output");
        let volume = crate::data_directory::ExpectedVolume::new(None, None);
        let mut fetch = pin!(transfers.prepare_output(file_id, output_path.clone(), volume));
        assert!(fetch.as_mut().now_or_never().is_none());

        let sealed_digest = file_key.seal_digest(blake3::hash(b"x").into());
        let (description, manifest) =
            (describe_file(size_bytes, kind), Manifest { root: copy.compute_manifest_root(), sealed_digest });
        let share = admin.author_entries(|author, rng| {
            author.share_file(file_id, &file_key, description, manifest, &[], rng).unwrap()
        });
        control.receive_entries(share.into_iter().collect());
        let result = fetch.and_then(PreparedOutput::publish).await;
        if (size_bytes, kind) == (1, ShareKind::File) {
            result.unwrap();
            assert_eq!(fs::read(output_path).unwrap(), b"x");
        } else {
            assert!(result.unwrap_err().message.contains("differs from its offer"));
            assert!(!output_path.exists());
        }
    }
}

#[tokio::test]
async fn fetch_awaits_the_share_of_a_removed_device_for_a_limited_time() {
    let mut admin = Admin::new();
    let (_root, control) = admin.admit_member();
    let (transfers, _stop_sender) = start_transfers(&control).await;
    let file_id = admin.deliver_offers(&control, 1)[0];
    let file_key = control.unwrap_file_key(file_id).unwrap().unwrap();
    let root = blake3::hash(b"x").into();
    let (description, manifest) =
        (describe_file(1, ShareKind::File), Manifest { root, sealed_digest: file_key.seal_digest(root) });
    let share = admin
        .author_entries(|author, rng| author.share_file(file_id, &file_key, description, manifest, &[], rng).unwrap());
    let author = Author::new(&admin.log, &admin.signing_key, &admin.keyring).with_root_key(&admin.root_key);
    let removal = author.remove_target(RemovalTarget::Device(file_id.device())).unwrap();
    control.receive_entries(removal.into_iter().collect());

    let arrival = control.wait_until(|| matches!(control.get_file(file_id), FileLookup::Shared(_)).then_some(Ok(())));
    let mut fetch = pin!(transfers.run_until_withdrawn(file_id, arrival));
    let duration = Duration::from_millis(50);
    assert!(fetch.as_mut().now_or_never().is_none());
    control.wait_until_unavailable(file_id, TransferKind::Output, duration).await;

    let mut interruption = pin!(control.wait_until_unavailable(file_id, TransferKind::Output, 10 * duration));
    assert!(interruption.as_mut().now_or_never().is_none());
    control.receive_entries(share.into_iter().collect());
    fetch.await.unwrap();
    assert!(tokio::time::timeout(12 * duration, interruption).await.is_err());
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
    let stored_count = proof.iter().filter(|entry| control.read_log(|log| log.contains_entry(entry.id()))).count();
    assert_eq!(stored_count, MAX_PRESENTED_ENTRY_COUNT);
}
