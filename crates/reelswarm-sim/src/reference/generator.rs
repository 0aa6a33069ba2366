//! Draws the steps of the history, and applies them to one log.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use reelswarm_crypto::{Digest, FileId, FileKey, ShareKind, ShareNumber, SigningKey};
use reelswarm_log::{
    Author, AuthorError, DeviceInfo, FileDescription, Holding, Holdings, Invitation, JoinRequest, Keyring, Log,
    Manifest, RemovalTarget, Role, VerifiedEntry, create_group,
};

use super::history::{HistoryEntry, HoldingSlots};
use super::{ADMIN_INDEX, DeviceSecrets, ReferenceConfig, ReferenceIndex, SITE_COUNT, get_site_name};

pub(super) const PINNED_COPY_COUNT: usize = 2;
/// Added to a device's rank, so that the busiest of 2,000 devices is 100 times as active as the least busy.
const ACTIVITY_RANK_OFFSET: f64 = 20.0;
/// The probability that a daemon restarted since its previous share, which fragments its retractions.
const RESTART_PROBABILITY: f64 = 0.3;
/// The fraction of history steps that replace a file. The others move one holding.
const FILE_REPLACEMENT_PROBABILITY: f64 = 0.1;

/// Generates an index, and calls `visit_entry` with every entry of its history, in causal order.
///
/// # Panics
/// If [`ReferenceConfig::validate_counts`] fails.
pub fn generate_reference_index(config: &ReferenceConfig, mut visit_entry: impl FnMut(HistoryEntry)) -> ReferenceIndex {
    config.validate_counts().expect("the caller validated `config`");
    let holder_counts = compute_holder_counts(config);
    let mut generator = Generator::new(config, &mut visit_entry);
    generator.admit_initial_devices(config);
    for holder_count in &holder_counts {
        let file = generator.share_file(*holder_count);
        generator.files.push(file);
    }
    generator.sign_state(0..config.device_count);

    let popularity = WeightedIndex::new(&holder_counts).ok();
    let (initial_length, period_count) = (generator.history_length, config.replacement_count + 1);
    for period in 1..=period_count {
        let end_length = initial_length + config.history_length.saturating_sub(initial_length) * period / period_count;
        while let Some(popularity) = popularity.as_ref().filter(|_| generator.history_length < end_length) {
            if generator.history_length + config.week_length >= config.history_length {
                generator.record_week_old_entries();
            }
            if generator.rng.random_bool(FILE_REPLACEMENT_PROBABILITY) {
                generator.replace_file();
            } else {
                generator.move_holding(popularity);
            }
        }
        if period < period_count {
            generator.replace_device();
        }
    }
    generator.record_week_old_entries();
    generator.sign_deferred_state(0..config.device_count);
    generator.index
}

/// Returns the number of holders of each file: inversely proportional to its rank, between the pinned copies and half
/// the devices, and scaled to reach `holding_count`.
fn compute_holder_counts(config: &ReferenceConfig) -> Vec<usize> {
    let max_count = config.device_count / 2;
    let iter_counts =
        |scale: usize| (1..=config.file_count).map(move |rank| (scale / rank).clamp(PINNED_COPY_COUNT, max_count));
    let (mut low, mut high) = (0, config.file_count * max_count);
    while low < high {
        let scale = low.midpoint(high);
        if iter_counts(scale).sum::<usize>() < config.holding_count { low = scale + 1 } else { high = scale }
    }
    iter_counts(low).collect()
}

struct LiveFile {
    file_id: FileId,
    sharer_index: usize,
    holders: Vec<(usize, Holding)>,
    /// Present until the share is signed.
    unsigned_share: Option<Box<(FileKey, FileDescription)>>,
}

struct Generator<'a> {
    index: ReferenceIndex,
    /// Stands in for every sharer's keyring. They all select the same head epoch, and one keyring for each device
    /// would take memory quadratic in the number of devices.
    admin_keyring: Keyring,
    /// The next run ID and counter of each device.
    next_numbers: Vec<(u64, u32)>,
    activity: WeightedIndex<f64>,
    /// Most popular first.
    files: Vec<LiveFile>,
    /// The files of each device whose retraction it has not signed yet.
    unsigned_retractions: Vec<Vec<FileId>>,
    /// The holdings of each device, which are ahead of the log's. Empty with `should_defer_signing`. The entries
    /// share the key, because dropping a copy costs a field inversion.
    holding_slots: HashMap<usize, (Arc<SigningKey>, HoldingSlots)>,
    should_defer_signing: bool,
    has_root_key: bool,
    storage_count: usize,
    history_length: usize,
    visit_entry: &'a mut dyn FnMut(HistoryEntry),
    rng: StdRng,
}

type AuthorResult = Result<Vec<VerifiedEntry>, AuthorError>;

impl<'a> Generator<'a> {
    fn new(config: &ReferenceConfig, visit_entry: &'a mut dyn FnMut(HistoryEntry)) -> Self {
        let mut rng = StdRng::seed_from_u64(config.rng_seed);
        let (root_key, admin) = (SigningKey::generate(&mut rng), DeviceSecrets::generate(&mut rng));
        let admin_keyring = admin.create_keyring();
        let (group_id, entries) =
            create_group(&root_key, &admin.signing_key, &admin_keyring, "reference", "admin", &mut rng)
                .expect("the names are within their limits");
        let weights = (0..config.device_count).map(|rank| 1.0 / (rank as f64 + ACTIVITY_RANK_OFFSET));
        let mut generator = Self {
            index: ReferenceIndex {
                log: Log::new(group_id),
                root_key,
                devices: vec![admin],
                daemon_devices: Vec::new(),
                week_old_entries: Vec::new(),
            },
            admin_keyring,
            next_numbers: (0..config.device_count).map(|_| (rng.random(), 0)).collect(),
            activity: WeightedIndex::new(weights).expect("the weights are positive"),
            files: Vec::new(),
            unsigned_retractions: vec![Vec::new(); config.device_count],
            holding_slots: HashMap::new(),
            should_defer_signing: config.should_defer_signing,
            has_root_key: !config.is_root_key_offline,
            // Running daemons could not be a quorum beside storage devices that never answer.
            storage_count: if config.daemon_infos.is_empty() { 2 * SITE_COUNT } else { 0 },
            history_length: 0,
            visit_entry,
            rng,
        };
        generator.insert_entries(Ok(entries));
        generator
    }

    fn insert_entries(&mut self, entries: AuthorResult) {
        for entry in entries.expect("the generator requests only permitted operations") {
            (self.visit_entry)(HistoryEntry::Signed(entry.clone()));
            self.history_length += 1;
            self.index.log.insert(entry);
        }
    }

    fn create_author(&self, device_index: usize) -> Author<'_> {
        Author::new(&self.index.log, &self.index.devices[device_index].signing_key, &self.admin_keyring)
    }

    fn publish(&mut self, device_index: usize, sign: impl FnOnce(Author, &mut StdRng) -> AuthorResult) {
        let author = Author::new(&self.index.log, &self.index.devices[device_index].signing_key, &self.admin_keyring);
        let entries = sign(author, &mut self.rng);
        self.insert_entries(entries);
    }

    fn admit_initial_devices(&mut self, config: &ReferenceConfig) {
        for device_index in 1..config.device_count {
            let device = if device_index < config.member_count {
                self.admit_device(
                    ADMIN_INDEX,
                    Invitation::Member { name: format!("editor-{device_index}"), role: Role::Regular },
                )
            } else {
                let inviter_index = self.rng.random_range(0..config.member_count);
                self.admit_sibling(inviter_index)
            };
            self.index.devices.push(device);
        }
        (0..config.device_count).for_each(|device_index| self.publish_device_info(device_index));
        for (index, info) in config.daemon_infos.iter().enumerate() {
            let invitation = Invitation::Member { name: format!("daemon-{index}"), role: Role::Regular };
            let device = self.admit_device(ADMIN_INDEX, invitation);
            let keyring = device.create_keyring();
            self.insert_entries(
                Author::new(&self.index.log, &device.signing_key, &keyring).set_device_info(info.clone()),
            );
            self.index.daemon_devices.push(device);
        }
    }

    fn admit_device(&mut self, inviter_index: usize, invitation: Invitation) -> DeviceSecrets {
        let (log, inviter) = (&self.index.log, &self.index.devices[inviter_index]);
        let joiner = DeviceSecrets::generate(&mut self.rng);
        let (public_key, inviter_id) = (joiner.agreement_key.public_key(), inviter.signing_key.device_id());
        let request = JoinRequest::sign(&joiner.signing_key, public_key, log.group_id(), inviter_id, invitation);
        // The inviter's own keyring decides which keys a sibling inherits.
        let keyring = if inviter_index == ADMIN_INDEX { &self.admin_keyring } else { &inviter.create_keyring() };
        let entries = Author::new(log, &inviter.signing_key, keyring).admit_device(request, &mut self.rng);
        self.insert_entries(entries);
        joiner
    }

    fn admit_sibling(&mut self, inviter_index: usize) -> DeviceSecrets {
        let member_id = self.index.log.get_member_id(self.index.devices[inviter_index].signing_key.device_id());
        self.admit_device(inviter_index, Invitation::Device { member_id: member_id.expect("the inviter is admitted") })
    }

    /// Publishes no address, so that a daemon that loads the index never dials a device that does not exist.
    fn publish_device_info(&mut self, device_index: usize) {
        let site = get_site_name(device_index);
        let is_storage = device_index < self.storage_count;
        let info = DeviceInfo { site, is_storage, ..DeviceInfo::default() };
        self.publish(device_index, |author, _| author.set_device_info(info));
    }

    /// Offers and shares a file, and chooses its holders without publishing their holdings.
    fn share_file(&mut self, holder_count: usize) -> LiveFile {
        let sharer_index = self.activity.sample(&mut self.rng);
        let has_restarted = self.rng.random_bool(RESTART_PROBABILITY);
        let (run_id, counter) = if has_restarted { (self.rng.random(), 0) } else { self.next_numbers[sharer_index] };
        self.next_numbers[sharer_index] = (run_id, counter + 1);
        let device = self.index.devices[sharer_index].signing_key.device_id();
        let file_key = FileKey::generate(&mut self.rng);
        let file_id = file_key.compute_file_id(ShareNumber { device, run_id, counter });

        let project = format!("project-{:03}", self.rng.random_range(0..200));
        let description = FileDescription {
            name: format!("{project}_reel_{:08}_graded.mov", self.history_length),
            size_bytes: self.rng.random_range(2_000_000_000..80_000_000_000),
            kind: ShareKind::File,
            tags: vec![project],
            copy_count: PINNED_COPY_COUNT as u8,
            shared_at_unix_seconds: 1_800_000_000 + self.history_length as u64,
        };
        let mut unsigned_share = Some(Box::new((file_key, description)));
        match unsigned_share.take_if(|_| !self.should_defer_signing) {
            Some(share) => {
                self.publish(sharer_index, |author, rng| {
                    author.offer_file(file_id, &share.0, share.1.clone(), None, None, rng)
                });
                self.sign_share(sharer_index, file_id, *share);
            }
            None => self.history_length += 2,
        }

        let mut holders = vec![(sharer_index, Holding { is_seeded: true, is_pinned: true })];
        while holders.len() < holder_count {
            let holding = Holding { is_seeded: true, is_pinned: holders.len() < PINNED_COPY_COUNT };
            holders.push((choose_new_holder(&self.activity, &holders, &mut self.rng), holding));
        }
        LiveFile { file_id, sharer_index, holders, unsigned_share }
    }

    fn sign_share(
        &mut self,
        sharer_index: usize,
        file_id: FileId,
        (file_key, description): (FileKey, FileDescription),
    ) {
        let root = Digest::from_bytes(self.rng.random());
        let manifest = Manifest { root, sealed_digest: file_key.seal_digest(Digest::from_bytes(self.rng.random())) };
        self.publish(sharer_index, |author, rng| {
            author.share_file(file_id, &file_key, description, manifest, &[], rng)
        });
    }

    fn set_holding(&mut self, device_index: usize, file_id: FileId, holding: Holding) {
        self.history_length += 1;
        if !self.should_defer_signing {
            let (_, slots) = self.holding_slots.get_mut(&device_index).expect("`sign_state` has added every device");
            let slot = slots.set_holding(file_id, holding);
            let entry = self.describe_slot(device_index, slot);
            (self.visit_entry)(entry);
        }
    }

    fn describe_slot(&self, device_index: usize, slot: Holdings) -> HistoryEntry {
        let signing_key = self.holding_slots[&device_index].0.clone();
        HistoryEntry::Unsigned { signing_key, group_id: self.index.log.group_id(), slot }
    }

    /// Signs what the log lacks of the shares, retractions and holdings of the devices at `device_indexes`.
    fn sign_state(&mut self, device_indexes: Range<usize>) {
        let mut files = std::mem::take(&mut self.files);
        let mut held_ranks = vec![Vec::new(); self.index.devices.len()];
        for (rank, file) in files.iter_mut().enumerate() {
            if let Some(share) = file.unsigned_share.take_if(|_| device_indexes.contains(&file.sharer_index)) {
                self.sign_share(file.sharer_index, file.file_id, *share);
            }
            for &(device_index, holding) in file.holders.iter().filter(|(index, _)| device_indexes.contains(index)) {
                held_ranks[device_index].push((rank, holding));
            }
        }
        for device_index in device_indexes {
            let file_ids = std::mem::take(&mut self.unsigned_retractions[device_index]);
            self.publish(device_index, |author, _| author.retract_files(&file_ids));
            let holdings = held_ranks[device_index].iter().map(|&(rank, holding)| (files[rank].file_id, holding));
            let entries = self.create_author(device_index).set_holdings(holdings);
            if !self.should_defer_signing {
                let signing_key = Arc::new(self.index.devices[device_index].signing_key.clone());
                let slots = HoldingSlots::from_entries(entries.iter().flatten());
                self.holding_slots.insert(device_index, (signing_key, slots));
            }
            self.insert_entries(entries);
        }
        self.files = files;
    }

    /// Like `sign_state`, for entries that `history_length` already counts.
    fn sign_deferred_state(&mut self, device_indexes: Range<usize>) {
        if self.should_defer_signing {
            let history_length = self.history_length;
            self.sign_state(device_indexes);
            self.history_length = history_length;
            return;
        }
        // `visit_entry` has had each of these slots.
        for device_index in device_indexes {
            for slot in self.holding_slots[&device_index].1.slots() {
                let entry = self.describe_slot(device_index, slot.clone());
                self.index.log.insert(entry.to_signed());
            }
        }
    }

    /// Only the first call has an effect.
    fn record_week_old_entries(&mut self) {
        if self.index.week_old_entries.is_empty() {
            self.sign_deferred_state(0..self.index.devices.len());
            self.index.week_old_entries = self.index.log.iter_entries().cloned().collect();
        }
    }

    /// Chooses the file regardless of its age, which fragments the retracted ranges more than oldest first would.
    fn replace_file(&mut self) {
        let rank = self.rng.random_range(0..self.files.len());
        let new_file = self.share_file(self.files[rank].holders.len());
        new_file.holders.iter().for_each(|&(index, holding)| self.set_holding(index, new_file.file_id, holding));
        let old_file = std::mem::replace(&mut self.files[rank], new_file);
        let is_own_file =
            self.index.devices[old_file.sharer_index].signing_key.device_id() == old_file.file_id.device();
        if self.should_defer_signing && is_own_file {
            self.history_length += 1;
            self.unsigned_retractions[old_file.sharer_index].push(old_file.file_id);
        } else {
            self.publish(old_file.sharer_index, |author, _| author.retract_files(&[old_file.file_id]));
        }
        old_file.holders.iter().for_each(|&(index, _)| self.set_holding(index, old_file.file_id, Holding::default()));
    }

    fn move_holding(&mut self, popularity: &WeightedIndex<usize>) {
        let file = &mut self.files[popularity.sample(&mut self.rng)];
        let position = self.rng.random_range(0..file.holders.len());
        let (file_id, (old_index, holding)) = (file.file_id, file.holders[position]);
        let new_index = choose_new_holder(&self.activity, &file.holders, &mut self.rng);
        file.holders[position].0 = new_index;
        self.set_holding(new_index, file_id, holding);
        self.set_holding(old_index, file_id, Holding::default());
    }

    /// Replaces a device with a new one of the same member, which takes over its index and its holdings.
    fn replace_device(&mut self) {
        let device_index = self.rng.random_range(ADMIN_INDEX + 1..self.index.devices.len());
        self.sign_deferred_state(device_index..device_index + 1);
        let new_device = self.admit_sibling(device_index);
        let old_device = std::mem::replace(&mut self.index.devices[device_index], new_device);
        let target = RemovalTarget::Device(old_device.signing_key.device_id());
        // As `remove` does on the device that has the root key.
        let retractions = self.index.log.list_finalizable_retractions();
        let admin = self.create_author(ADMIN_INDEX);
        self.insert_entries(
            if self.has_root_key { admin.with_root_key(&self.index.root_key) } else { admin }
                .finalize_removals(&[], &retractions),
        );
        self.publish(ADMIN_INDEX, |author, _| author.remove_target(target));
        self.publish(ADMIN_INDEX, |author, rng| author.rotate_epoch(rng));
        self.publish_device_info(device_index);
        self.sign_state(device_index..device_index + 1);
    }
}

fn choose_new_holder(activity: &WeightedIndex<f64>, holders: &[(usize, Holding)], rng: &mut StdRng) -> usize {
    let is_new = |candidate: &usize| holders.iter().all(|(device_index, _)| device_index != candidate);
    activity.sample_iter(rng).find(is_new).expect("the iterator is infinite")
}
