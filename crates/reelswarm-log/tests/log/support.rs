//! A group of devices, each with its own log. Entries move only when a test delivers them.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use reelswarm_crypto::{
    AgreementKey, DeviceId, Digest, DirectWrap, FileId, FileKey, ShareKind, ShareNumber, SigningKey,
};
use reelswarm_log::*;

pub const ADMIN: usize = 0;
pub const SEEDED: Holding = Holding { is_seeded: true, is_pinned: false };
pub const PINNED: Holding = Holding { is_seeded: false, is_pinned: true };

pub type AuthorResult = Result<Vec<VerifiedEntry>, AuthorError>;

pub struct Node {
    pub device_id: DeviceId,
    pub signing_key: SigningKey,
    pub agreement_key: AgreementKey,
    pub keyring: Keyring,
    pub log: Log,
    pub run_id: u64,
    next_counter: u32,
}

impl Node {
    fn new(signing_key: SigningKey, agreement_key: AgreementKey, log: Log, rng: &mut StdRng) -> Self {
        let device_id = signing_key.device_id();
        let keyring = Keyring::new(device_id, agreement_key.clone());
        Self { device_id, signing_key, agreement_key, keyring, log, run_id: rng.random(), next_counter: 0 }
    }

    fn generate(group_id: GroupId, rng: &mut StdRng) -> Self {
        Self::new(SigningKey::generate(rng), AgreementKey::generate(rng), Log::new(group_id), rng)
    }

    pub fn insert_entries(&mut self, entries: &[VerifiedEntry]) {
        for entry in entries {
            self.log.insert(entry.clone());
        }
    }

    pub fn has_file_key(&self, file_id: FileId) -> bool {
        self.keyring.unwrap_file_key(&self.log, file_id).is_some()
    }
}

pub struct Group {
    pub group_id: GroupId,
    pub root_key: SigningKey,
    pub nodes: Vec<Node>,
    /// Every entry ever signed, in causal order.
    pub history: Vec<VerifiedEntry>,
    pub file_keys: BTreeMap<FileId, FileKey>,
    pub rng: StdRng,
}

impl Group {
    /// Creates an admin at index `ADMIN` and `member_count` regular members after it, all synchronized.
    pub fn new(rng_seed: u64, member_count: usize) -> Self {
        let mut rng = StdRng::seed_from_u64(rng_seed);
        let root_key = SigningKey::generate(&mut rng);
        let mut admin = Node::generate(GroupId::from_bytes([0; 32]), &mut rng);
        let (group_id, history) =
            create_group(&root_key, &admin.signing_key, &admin.keyring, "post", "admin", &mut rng).unwrap();
        admin.log = Log::load(group_id, history.clone());
        let mut group = Self { group_id, root_key, nodes: vec![admin], history, file_keys: BTreeMap::new(), rng };
        for _ in 0..member_count {
            let (_, request) = group.request_join(ADMIN, group.invite_member(Role::Regular));
            group.publish(ADMIN, |author, rng| author.admit_device(request, rng)).unwrap();
        }
        let log = group.nodes[ADMIN].log.clone();
        group.nodes[1..].iter_mut().for_each(|node| node.log = log.clone());
        group
    }

    /// Authors entries on the node at `index` and inserts them there. Only `ADMIN` has the root key.
    pub fn publish(&mut self, index: usize, sign: impl FnOnce(Author, &mut StdRng) -> AuthorResult) -> AuthorResult {
        let node = &mut self.nodes[index];
        let author = Author::new(&node.log, &node.signing_key, &node.keyring);
        let entries = sign(if index == ADMIN { author.with_root_key(&self.root_key) } else { author }, &mut self.rng)?;
        node.insert_entries(&entries);
        self.history.extend(entries.clone());
        Ok(entries)
    }

    /// Signs `payload` without the authority checks of `Author`.
    pub fn publish_unchecked(&mut self, index: usize, payload: Payload) -> VerifiedEntry {
        let entry = sign_entry(&self.nodes[index].signing_key, self.group_id, &payload).unwrap();
        self.publish(index, |_, _| Ok(vec![entry])).unwrap().remove(0)
    }

    pub fn invite_member(&self, role: Role) -> Invitation {
        Invitation::Member { name: format!("member-{}", self.nodes.len()), role }
    }

    pub fn sign_request(&self, joiner: usize, inviter: usize, invitation: Invitation) -> JoinRequest {
        let Node { signing_key, keyring, .. } = &self.nodes[joiner];
        JoinRequest::sign(signing_key, keyring.public_key(), self.group_id, self.nodes[inviter].device_id, invitation)
    }

    /// Adds a node with an empty log. Returns its index and its join request.
    pub fn request_join(&mut self, inviter: usize, invitation: Invitation) -> (usize, JoinRequest) {
        self.nodes.push(Node::generate(self.group_id, &mut self.rng));
        (self.nodes.len() - 1, self.sign_request(self.nodes.len() - 1, inviter, invitation))
    }

    fn admit_node(&mut self, inviter: usize, invitation: Invitation) -> Result<usize, AuthorError> {
        self.publish(inviter, |author, _| author.check_invitation(&invitation).map(|()| Vec::new()))?;
        let (joiner, request) = self.request_join(inviter, invitation);
        self.publish(inviter, |author, rng| author.admit_device(request, rng))?;
        self.sync_node(joiner, inviter);
        Ok(joiner)
    }

    pub fn add_member(&mut self, inviter: usize, role: Role) -> Result<usize, AuthorError> {
        self.admit_node(inviter, self.invite_member(role))
    }

    pub fn add_sibling(&mut self, inviter: usize) -> Result<usize, AuthorError> {
        self.admit_node(inviter, Invitation::Device { member_id: self.get_member_id(inviter) })
    }

    /// Signs an `Admit` without authority checks. Its epoch key is one that nobody can unwrap.
    pub fn admit_unchecked(&mut self, author: usize, request: JoinRequest) -> VerifiedEntry {
        let wraps = Wraps { epochs: Vec::new(), devices: vec![(request.device_id, DirectWrap::from_bytes([7; 80]))] };
        let epoch = Epoch { commitment: Digest::from_bytes(self.rng.random()), wraps };
        let admit = Admit { request, epoch, inherited_epochs: Vec::new(), inherited_files: Vec::new(), token_id: None };
        self.publish_unchecked(author, Payload::Admit(admit))
    }

    /// Adds a second instance of the device at `index`, as a copy of its data directory would.
    pub fn clone_node(&mut self, index: usize) -> usize {
        let node = &self.nodes[index];
        let log = Log::load(self.group_id, node.log.iter_entries().cloned());
        self.nodes.push(Node::new(node.signing_key.clone(), node.agreement_key.clone(), log, &mut self.rng));
        self.nodes.len() - 1
    }

    pub fn get_member_id(&self, index: usize) -> MemberId {
        let Node { log, device_id, .. } = &self.nodes[index];
        log.get_member_id(*device_id).unwrap_or(MemberId::from_founder(*device_id))
    }

    pub fn remove_device(&mut self, admin: usize, index: usize) -> AuthorResult {
        let target = RemovalTarget::Device(self.nodes[index].device_id);
        self.publish(admin, |author, _| author.remove_target(target))
    }

    pub fn remove_member(&mut self, admin: usize, index: usize) -> AuthorResult {
        let target = RemovalTarget::Member(self.get_member_id(index));
        self.publish(admin, |author, _| author.remove_target(target))
    }

    /// Confirms every effect of `target` that `admin` sees, except the admissions of other devices than `admitted_ids`.
    pub fn confirm_target(&mut self, admin: usize, target: RemovalTarget, admitted_ids: &[DeviceId]) -> AuthorResult {
        let mut effects = self.nodes[admin].log.list_target_effects(target);
        effects.retain(|effect| !matches!(effect.effect, Effect::Admission(id) if !admitted_ids.contains(&id)));
        self.publish(admin, |author, _| author.confirm_effects(&effects))
    }

    pub fn reject_target(
        &mut self,
        admin: usize,
        target: RemovalTarget,
        kept_targets: &[RemovalTarget],
    ) -> AuthorResult {
        let effects = self.nodes[admin].log.list_target_effects(target);
        self.publish(admin, |author, _| author.reject_entries(target, &effects, kept_targets))
    }

    /// Acts as if the grace period of every retraction had ended.
    pub fn finalize_removals(&mut self, pending_targets: &[RemovalTarget]) -> AuthorResult {
        let retractions = self.nodes[ADMIN].log.list_finalizable_retractions();
        self.publish(ADMIN, |author, _| author.finalize_removals(pending_targets, &retractions))
    }

    pub fn allocate_file(&mut self, index: usize) -> (FileId, FileKey) {
        let node = &mut self.nodes[index];
        let file_key = FileKey::generate(&mut self.rng);
        let number = ShareNumber { device: node.device_id, run_id: node.run_id, counter: node.next_counter };
        node.next_counter += 1;
        let file_id = file_key.compute_file_id(number);
        self.file_keys.insert(file_id, file_key.clone());
        (file_id, file_key)
    }

    pub fn offer_file(&mut self, index: usize) -> Result<FileId, AuthorError> {
        self.offer_version(index, None)
    }

    pub fn offer_version(&mut self, index: usize, replaced_id: Option<FileId>) -> Result<FileId, AuthorError> {
        let (file_id, file_key) = self.allocate_file(index);
        self.publish(index, |author, rng| {
            author.offer_file(file_id, &file_key, describe_file("cut.mov"), replaced_id, None, rng)
        })?;
        Ok(file_id)
    }

    pub fn share_file(&mut self, index: usize) -> FileId {
        let (file_id, _) = self.allocate_file(index);
        self.share_content(index, file_id, "cut.mov", 0).unwrap();
        file_id
    }

    /// Shares `file_id` with a manifest that is a function of `content`.
    pub fn share_content(&mut self, index: usize, file_id: FileId, name: &str, content: u8) -> AuthorResult {
        let file_key = self.file_keys[&file_id].clone();
        let root = Digest::from_bytes([content; 32]);
        let manifest = Manifest { root, sealed_digest: file_key.seal_digest(root) };
        self.publish(index, |author, rng| {
            author.share_file(file_id, &file_key, describe_file(name), manifest, &[], rng)
        })
    }

    pub fn create_project(&mut self, admin: usize, name: &str) -> Result<ProjectId, AuthorError> {
        let entries =
            self.publish(admin, |author, _| author.change_projects(ProjectCommand::Create { name: name.into() }))?;
        Ok(ProjectId::from_bytes(*entries[0].id().as_bytes()))
    }

    pub fn add_to_project(&mut self, admin: usize, project_id: ProjectId, indexes: &[usize]) -> AuthorResult {
        let action = ProjectAction::AddMembers(indexes.iter().map(|&index| self.get_member_id(index)).collect());
        self.publish(admin, |author, _| author.change_projects(ProjectCommand::Update { project_id, action }))
    }

    pub fn remove_from_project(&mut self, admin: usize, project_id: ProjectId, indexes: &[usize]) -> AuthorResult {
        let action = ProjectAction::RemoveMembers(indexes.iter().map(|&index| self.get_member_id(index)).collect());
        self.publish(admin, |author, _| author.change_projects(ProjectCommand::Update { project_id, action }))
    }

    /// Offers and shares a file with the name `cut.mov`.
    pub fn share_in_project(&mut self, index: usize, project_id: ProjectId) -> Result<FileId, AuthorError> {
        let ((file_id, file_key), audience) = (self.allocate_file(index), Some(Audience::Project(project_id)));
        self.publish(index, |author, rng| {
            author.offer_file(file_id, &file_key, describe_file("cut.mov"), None, audience, rng)
        })?;
        self.share_content(index, file_id, "cut.mov", 0).map(|_| file_id)
    }

    pub fn retract_file(&mut self, index: usize, file_id: FileId) -> AuthorResult {
        self.publish(index, |author, _| author.retract_files(&[file_id]))
    }

    /// Acts as a holder that has retained every `Share` and `Grant` of `file_id`.
    pub fn preserve_file(&mut self, index: usize, file_id: FileId) -> AuthorResult {
        let entries = self.list_preservable_entries(file_id);
        self.publish(index, |author, _| author.preserve_file(file_id, &entries))
    }

    pub fn list_preservable_entries(&self, file_id: FileId) -> Vec<VerifiedEntry> {
        let entries = self.history.iter().filter(|entry| entry.file_id() == Some(file_id));
        entries.filter(|entry| entry.kind() >= EntryKind::Share).cloned().collect()
    }

    pub fn set_holding(&mut self, index: usize, file_id: FileId, holding: Holding) -> AuthorResult {
        self.publish(index, |author, _| author.update_holdings([(file_id, holding)]))
    }

    /// Delivers the retained entries of `source` to `destination`.
    pub fn sync_node(&mut self, destination: usize, source: usize) {
        let entries: Vec<VerifiedEntry> = self.nodes[source].log.iter_entries().cloned().collect();
        self.nodes[destination].insert_entries(&entries);
    }

    pub fn sync_all(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.insert_entries(&self.history));
    }

    /// Folds the history in causal, reverse and random orders with duplicates, checks that they all agree, and
    /// returns the result.
    pub fn fold_history(&mut self) -> Log {
        let expected = insert_each(self.group_id, &self.history);
        let expected_state = self.capture_state(&expected);
        let mut entries: Vec<VerifiedEntry> = self.history.iter().rev().cloned().collect();
        for _ in 0..4 {
            assert_eq!(self.capture_state(&insert_each(self.group_id, &entries)), expected_state);
            entries.extend_from_within(..entries.len() / 8);
            entries.shuffle(&mut self.rng);
        }
        assert_eq!(self.capture_state(&Log::load(self.group_id, entries)), expected_state);
        expected
    }

    pub fn capture_state(&self, log: &Log) -> (Index, Vec<EntryId>, Digest, Vec<u64>) {
        let used_bytes = log.list_members().iter().map(|member| log.get_used_bytes(member.member_id)).collect();
        let entry_ids = log.iter_entries().map(VerifiedEntry::id).collect();
        (self.capture_index(log), entry_ids, log.compute_index_digest(), used_bytes)
    }

    pub fn capture_index(&self, log: &Log) -> Index {
        assert_eq!(log.count_files(), log.list_files().len());
        assert_eq!(log.count_members(), log.list_members().len());
        assert_eq!(log.current_device_count(), log.iter_current_devices().count());
        let devices = log.iter_current_devices().map(|device| {
            (device.device_id, (device.member_id, device.member_name.to_owned(), device.role, device.info.cloned()))
        });
        let files = self.file_keys.keys().map(|&file_id| {
            let state = log.get_file_state(file_id);
            let share_id = log.get_file(file_id).filter(|_| state.is_listed()).map(|file| file.entry_id);
            let grants = log.list_file_entries(file_id).into_iter().filter(|entry| entry.kind() == EntryKind::Grant);
            let grant_ids = grants.filter(|_| state.is_listed()).map(|entry| entry.id()).collect();
            (file_id, FileRow { state, share_id, grant_ids, holders: log.list_holders(file_id) })
        });
        let restricted_devices = log.iter_current_device_ids().filter(|&id| log.is_restricted(id)).collect();
        let rosters =
            log.get_projects().iter_projects().map(|(project_id, project)| (project_id, project.roster.clone()));
        Index { devices: devices.collect(), restricted_devices, files: files.collect(), rosters: rosters.collect() }
    }
}

#[derive(Debug, PartialEq)]
pub struct Index {
    pub devices: BTreeMap<DeviceId, (MemberId, String, Role, Option<DeviceInfo>)>,
    pub restricted_devices: BTreeSet<DeviceId>,
    pub files: BTreeMap<FileId, FileRow>,
    pub rosters: BTreeMap<ProjectId, BTreeSet<MemberId>>,
}

#[derive(Debug, PartialEq)]
pub struct FileRow {
    pub state: FileState,
    pub share_id: Option<EntryId>,
    pub grant_ids: BTreeSet<EntryId>,
    pub holders: Vec<(DeviceId, Holding)>,
}

pub fn describe_file(name: &str) -> FileDescription {
    let tags = vec!["dailies".into()];
    FileDescription {
        name: name.into(),
        size_bytes: 1000,
        kind: ShareKind::File,
        tags,
        copy_count: 2,
        shared_at_unix_seconds: 0,
    }
}

/// Inserts `entries` one at a time, and checks that the reported changes keep a database equal to the log.
pub fn insert_each(group_id: GroupId, entries: &[VerifiedEntry]) -> Log {
    let mut log = Log::new(group_id);
    let mut database = BTreeSet::new();
    for entry in entries {
        if let InsertOutcome::Applied(change) = log.insert(entry.clone()) {
            assert!(change.dropped.iter().all(|entry| database.remove(&entry.id())), "{change:?}");
            assert!(change.added.iter().all(|entry| database.insert(entry.id())), "{change:?}");
        }
    }
    assert!(log.iter_entries().map(VerifiedEntry::id).eq(database));
    log
}

pub fn count_entries(log: &Log, kind: EntryKind) -> usize {
    log.iter_entries().filter(|entry| entry.kind() == kind).count()
}
