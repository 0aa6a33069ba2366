//! A node without a network, for tests: entries are handed to it in a chosen order.

use std::ops::Deref;

use rand::SeedableRng;
use rand::rngs::StdRng;
use reelswarm_crypto::FileId;
use reelswarm_crypto::SigningKey;
use reelswarm_crypto::{AgreementKey, FileKey, ShareKind, ShareNumber};
use reelswarm_log::Role;
use reelswarm_log::{Author, FileDescription, JoinRequest, Keyring, Log, VerifiedEntry, create_group};
use tempfile::TempDir;

use crate::config::{Config, Listen};
use crate::daemon::Components;
use crate::data_directory::{DataDirectory, DeviceIdentity};
use crate::setup::{NetworkOptions, import_device};
use crate::tasks::BackgroundTasks;

/// Runs its driver, and none of the periodic work. The log has no address of a peer, so the transport dials nobody.
pub(crate) struct TestNode {
    components: Components,
    _tasks: BackgroundTasks,
    pub root: TempDir,
}

impl Deref for TestNode {
    type Target = Components;

    fn deref(&self) -> &Components {
        &self.components
    }
}

/// An admin that exists only as a log and its keys.
pub(crate) struct Admin {
    pub log: Log,
    pub root_key: SigningKey,
    pub signing_key: SigningKey,
    pub keyring: Keyring,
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

    pub fn author_entries(
        &mut self,
        sign: impl FnOnce(Author, &mut StdRng) -> Vec<VerifiedEntry>,
    ) -> Vec<VerifiedEntry> {
        let entries = sign(Author::new(&self.log, &self.signing_key, &self.keyring), &mut self.rng);
        entries.iter().for_each(|entry| _ = self.log.insert(entry.clone()));
        entries
    }

    pub async fn admit_member(&mut self) -> TestNode {
        let (signing_key, agreement_key) = (SigningKey::generate(&mut self.rng), AgreementKey::generate(&mut self.rng));
        let invitation = reelswarm_log::Invitation::Member { name: "member".into(), role: Role::Regular };
        let (group_id, inviter) = (self.log.group_id(), self.signing_key.device_id());
        let request = JoinRequest::sign(&signing_key, agreement_key.public_key(), group_id, inviter, invitation);
        self.author_entries(|author, rng| author.admit_device(request, rng).unwrap());

        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::new(root.path());
        let network = NetworkOptions {
            site: "london".into(),
            listen: Listen::Address("127.0.0.1:7400".parse().unwrap()),
            advertise: None,
            device_name: None,
        };
        import_device(&directory, signing_key, agreement_key, &self.log, &network).unwrap();
        let (identity, config) = (DeviceIdentity::load(&directory).unwrap(), Config::load(&directory).unwrap());
        let tasks = BackgroundTasks::default();
        let (components, link_events, _) = Components::open(&directory, &identity, &config).unwrap();
        components.transfers.stagings().finish_loading_jobs();
        tasks.spawn(components.run_driver(link_events, std::future::pending::<()>(), &tasks));
        TestNode { components, _tasks: tasks, root }
    }

    pub fn deliver_offers(&mut self, node: &TestNode, file_count: usize) -> Vec<FileId> {
        let (file_ids, offers): (_, Vec<_>) = (0..file_count).map(|counter| self.offer_file(counter)).unzip();
        offers.into_iter().for_each(|offer| node.replica.receive_entries(offer.into_iter().collect()));
        file_ids
    }

    pub fn offer_file(&mut self, counter: usize) -> (FileId, Vec<VerifiedEntry>) {
        let (file_key, device) = (FileKey::generate(&mut self.rng), self.signing_key.device_id());
        let file_id = file_key.compute_file_id(ShareNumber { device, run_id: 0, counter: counter.try_into().unwrap() });
        let description = describe_file(1, ShareKind::File);
        (
            file_id,
            self.author_entries(|author, rng| {
                author.offer_file(file_id, &file_key, description, None, None, rng).unwrap()
            }),
        )
    }
}

pub fn describe_file(size_bytes: u64, kind: ShareKind) -> FileDescription {
    FileDescription {
        name: "cut.mov".into(),
        size_bytes,
        kind,
        tags: Vec::new(),
        copy_count: 2,
        shared_at_unix_seconds: 0,
    }
}
