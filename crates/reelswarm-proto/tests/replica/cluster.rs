//! A group of nodes in lockstep. A message takes one step, and a database write takes two.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use reelswarm_crypto::{AgreementKey, DeviceId, Digest, FileId, ShareKind, SigningKey};
use reelswarm_log::{
    Audience, DeviceInfo, EntryKind, FileDescription, FileState, GroupId, Invitation, JoinRequest, Keyring,
    RemovalTarget, Role, create_group,
};
use reelswarm_proto::replica::{
    Command, CommandId, CommandOutput, ControlMessage, Event, Identity, LinkReport, Replica, ReplicaError, ShareState,
    ShareStatus, SpaceLease, SpacePurpose,
};
use reelswarm_proto::swarm::{LearnedLink, TrafficLimits};
use reelswarm_proto::sync::SyncState;

use crate::node::{Disk, DiskMode, Node, Process, StoredCopy};

pub const STEP: Duration = Duration::from_millis(20);
pub const FILE_BYTES: u64 = 10_000_000;
/// The promised convergence time, which also bounds every other wait of these tests.
pub const TIMEOUT: Duration = Duration::from_secs(30);

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub now: Duration,
    pub rng: StdRng,
    pub group_id: GroupId,
    pub root_key: SigningKey,
    pub loss_probability: f64,
    /// Two nodes that lose each other's messages.
    pub cut_link: Option<[usize; 2]>,
    /// The sender's index and the contents of every message.
    pub sent_messages: Vec<(usize, ControlMessage)>,
    rng_seed: u64,
    command_count: u64,
}

fn generate_identity(rng: &mut StdRng) -> Identity {
    Identity { signing_key: Arc::new(SigningKey::generate(rng)), agreement_key: Arc::new(AgreementKey::generate(rng)) }
}

fn describe_device(site: &str) -> DeviceInfo {
    DeviceInfo { site: site.into(), addresses: vec!["host:7420".into()], ..DeviceInfo::default() }
}

pub fn describe_file(size_bytes: u64, copy_count: u8) -> FileDescription {
    let (name, kind) = ("cut.mov".into(), ShareKind::File);
    FileDescription { name, size_bytes, kind, tags: Vec::new(), copy_count, shared_at_unix_seconds: 0 }
}

impl Cluster {
    /// Starts one member for each character of `sites`, which names its site. Node 0 is the admin.
    pub fn new(sites: &str, rng_seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(rng_seed);
        let (identity, root_key) = (generate_identity(&mut rng), SigningKey::generate(&mut rng));
        let keyring = Keyring::new(identity.signing_key.device_id(), (*identity.agreement_key).clone());
        let (group_id, entries) =
            create_group(&root_key, &identity.signing_key, &keyring, "group", "admin", &mut rng).unwrap();
        let info = describe_device(&sites[..1]);
        let nodes = vec![Node::new(identity, info, Disk::with_entries(entries))];
        let (now, loss_probability, cut_link, sent_messages, command_count) = Default::default();
        let mut cluster = Self {
            nodes,
            now,
            rng,
            group_id,
            root_key,
            loss_probability,
            cut_link,
            sent_messages,
            rng_seed,
            command_count,
        };
        cluster.start_node(0);
        for site in sites.chars().skip(1) {
            cluster.add_member(&site.to_string());
        }
        cluster.wait_until_converged();
        cluster
    }

    pub fn add_member(&mut self, site: &str) -> usize {
        self.admit_node(
            0,
            Invitation::Member { name: format!("member{}", self.nodes.len()), role: Role::Regular },
            site,
        )
    }

    pub fn add_sibling(&mut self, index: usize, site: &str) -> usize {
        let member_id = self.get_replica(index).log().get_member_id(self.get_device_id(index)).unwrap();
        self.admit_node(index, Invitation::Device { member_id }, site)
    }

    pub fn add_admin(&mut self, site: &str) -> usize {
        self.admit_node(0, Invitation::Member { name: format!("admin{}", self.nodes.len()), role: Role::Admin }, site)
    }

    fn admit_node(&mut self, inviter: usize, invitation: Invitation, site: &str) -> usize {
        let identity = generate_identity(&mut self.rng);
        let (public_key, inviter_id) = (identity.agreement_key.public_key(), self.get_device_id(inviter));
        let request = JoinRequest::sign(&identity.signing_key, public_key, self.group_id, inviter_id, invitation);
        let root_key = Some(self.root_key.clone().into());
        self.run_command(inviter, Command::Admit { request, token_id: None, root_key }).unwrap();
        // The chain of an admin does not include its inviter, which is its first contact.
        let log = self.get_replica(inviter).log();
        let chain = [identity.signing_key.device_id(), inviter_id].map(|id| log.list_admission_chain(id)).concat();
        let info = describe_device(site);
        self.add_node(Node {
            partition: self.nodes[inviter].partition,
            ..Node::new(identity, info, Disk::with_entries(chain))
        })
    }

    pub fn add_node(&mut self, node: Node) -> usize {
        self.nodes.push(node);
        self.start_node(self.nodes.len() - 1);
        self.nodes.len() - 1
    }

    /// A running node loses power first.
    pub fn start_node(&mut self, index: usize) {
        self.stop_node(index);
        self.nodes[index].start_process(self.group_id, &mut self.rng, self.now);
    }

    pub fn stop_node(&mut self, index: usize) {
        if self.nodes[index].process.take().is_some() {
            let event = Event::Disconnected(self.get_device_id(index));
            self.list_running_nodes().into_iter().for_each(|peer| self.send_event(peer, event.clone()));
        }
    }

    pub fn reconfigure_nodes(&mut self, indices: impl IntoIterator<Item = usize>, configure: impl Fn(&mut Node)) {
        self.advance_clock(Duration::from_secs(1));
        for index in indices {
            configure(&mut self.nodes[index]);
            self.start_node(index);
        }
        self.wait_until_converged();
    }

    /// Restarts the node with only its identity and the admissions, which stand for its list of known peers.
    pub fn erase_disk(&mut self, index: usize) {
        let entries =
            self.nodes[index].disk.entries.values().filter(|entry| entry.kind() <= EntryKind::Admit).cloned().collect();
        self.nodes[index].disk = Disk::with_entries(entries);
        self.start_node(index);
    }

    pub fn get_device_id(&self, index: usize) -> DeviceId {
        self.nodes[index].device_id()
    }

    pub fn get_replica(&self, index: usize) -> &Replica {
        &self.nodes[index].process.as_ref().expect("the node is running").replica
    }

    pub fn get_process(&mut self, index: usize) -> &mut Process {
        self.nodes[index].process.as_mut().expect("the node is running")
    }

    pub fn send_event(&mut self, index: usize, event: Event) {
        self.get_process(index).events.push(event);
    }

    pub fn list_running_nodes(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&index| self.nodes[index].process.is_some()).collect()
    }

    pub fn run_step(&mut self) {
        self.now += STEP;
        let sent: Vec<_> = self.nodes.iter_mut().map(|node| node.run_step(&mut self.rng, self.now)).collect();
        for (sender, messages) in sent.into_iter().enumerate() {
            messages.into_iter().for_each(|(peer, bytes)| self.route_message(sender, peer, bytes));
        }
        for index in self.list_running_nodes() {
            self.get_process(index).fetches.clone().into_iter().for_each(|file_id| self.advance_fetch(index, file_id));
        }
    }

    /// A message to a cloned identity reaches every node that has it.
    fn route_message(&mut self, sender: usize, peer: DeviceId, bytes: Vec<u8>) {
        self.sent_messages.push((sender, ControlMessage::from_bytes(&bytes).unwrap()));
        for receiver in 0..self.nodes.len() {
            let node = &self.nodes[receiver];
            if node.device_id() != peer
                || node.partition != self.nodes[sender].partition
                || self.cut_link.is_some_and(|link| link == [sender, receiver] || link == [receiver, sender])
                || self.rng.random_bool(self.loss_probability)
            {
                continue;
            }
            match node.process {
                Some(_) => {
                    self.send_event(receiver, Event::Message { peer: self.get_device_id(sender), bytes: bytes.clone() })
                }
                None => self.send_event(sender, Event::Disconnected(peer)),
            }
        }
    }

    fn advance_fetch(&mut self, index: usize, file_id: FileId) {
        let source_bytes = self.nodes.iter().find_map(|node| {
            let replica = &node.process.as_ref()?.replica;
            let copy = node.disk.copies.get(&file_id).filter(|_| node.disk.has_intact_copy(file_id));
            let output = replica.get_local_copy(file_id).filter(|copy| copy.has_output);
            let size_bytes = copy.map(|copy| copy.size_bytes).or(output.map(|output| output.size_bytes));
            size_bytes.filter(|_| node.partition == self.nodes[index].partition && replica.may_serve(file_id))
        });
        let Some(size_bytes) = source_bytes else { return };
        let node = &mut self.nodes[index];
        let process = node.process.as_mut().unwrap();
        let copy = node.disk.copies.entry(file_id).or_insert(StoredCopy { size_bytes, ..StoredCopy::default() });
        let step_bytes = node.fetch_bytes_per_second * STEP.as_millis() as u64 / 1000;
        copy.completed_bytes = size_bytes.min(copy.completed_bytes + step_bytes);
        let state = process.replica.log().get_file_state(file_id);
        if node.disk_mode == DiskMode::Full {
            process.events.push(Event::FetchFailed { file_id, is_out_of_space: true });
        } else if copy.completed_bytes == size_bytes && (state == FileState::Live || state.is_restorable()) {
            copy.is_committed = true;
            process.events.push(Event::CopyCompleted { file_id, should_seed: false });
        } else {
            return process.events.push(Event::CopyProgress { file_id, completed_bytes: copy.completed_bytes });
        }
        process.fetches.remove(&file_id);
    }

    pub fn advance_clock(&mut self, duration: Duration) {
        (0..duration.as_millis() / STEP.as_millis()).for_each(|_| self.run_step());
    }

    /// Returns the simulated time that passed.
    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let start_time = self.now;
        while !condition(self) {
            assert!(
                self.now < start_time + TIMEOUT,
                "condition is false after {TIMEOUT:?}, rng_seed={}",
                self.rng_seed
            );
            self.run_step();
        }
        self.now - start_time
    }

    #[track_caller]
    pub fn wait_until_converged(&mut self) {
        self.advance_clock(Duration::from_secs(1));
        self.wait_until(|cluster| {
            let replicas: Vec<_> =
                cluster.list_running_nodes().into_iter().map(|index| cluster.get_replica(index)).collect();
            let expected = (SyncState::Ready, replicas[0].log().compute_index_digest());
            replicas.iter().all(|replica| (replica.get_sync_state(), replica.log().compute_index_digest()) == expected)
        });
    }

    pub fn submit_command(&mut self, index: usize, command: Command) -> CommandId {
        self.command_count += 1;
        let (command_id, now) = (CommandId(self.command_count), self.now);
        self.get_process(index).replica.handle_command(command_id, command, now);
        command_id
    }

    #[track_caller]
    pub fn run_command(&mut self, index: usize, command: Command) -> Result<CommandOutput, ReplicaError> {
        let command_id = self.submit_command(index, command);
        self.wait_until(|cluster| cluster.nodes[index].process.as_ref().unwrap().results.contains_key(&command_id));
        self.get_process(index).results.remove(&command_id).unwrap()
    }

    pub fn remove_device(&mut self, index: usize) {
        let target = RemovalTarget::Device(self.get_device_id(index));
        self.run_command(0, Command::Remove { targets: vec![target], expired_retractions: [].into(), root_key: None })
            .unwrap();
    }

    pub fn begin_share(&mut self, index: usize, size_bytes: u64, copy_count: u8) -> FileId {
        self.begin_share_with(index, size_bytes, copy_count, None)
    }

    pub fn begin_share_with(
        &mut self,
        index: usize,
        size_bytes: u64,
        copy_count: u8,
        audience: Option<Audience>,
    ) -> FileId {
        let output = self.run_command(
            index,
            Command::BeginShare {
                description: describe_file(size_bytes, copy_count),
                replaced_id: None,
                audience,
                recipients: Vec::new(),
            },
        );
        let Ok(CommandOutput::ShareBegun { file_id, .. }) = output else { panic!("unexpected output {output:?}") };
        let copy = StoredCopy { size_bytes, completed_bytes: size_bytes, is_committed: true, is_corrupt: false };
        self.nodes[index].disk.copies.insert(file_id, copy);
        file_id
    }

    pub fn reserve_space(
        &mut self,
        index: usize,
        file_id: FileId,
        size_bytes: u64,
        purpose: SpacePurpose,
    ) -> Result<SpaceLease, ReplicaError> {
        match self.run_command(index, Command::ReserveSpace { file_id, size_bytes, purpose })? {
            CommandOutput::SpaceReserved(lease) => Ok(lease),
            output => panic!("unexpected output {output:?}"),
        }
    }

    pub fn build_finish_command(&self, index: usize, file_id: FileId) -> Command {
        let digest = Digest::from_bytes([7; 32]);
        let sealed_digest = self.get_replica(index).unwrap_file_key(file_id).unwrap().seal_digest(digest);
        Command::FinishShare { file_id, manifest_root: digest, sealed_digest, record: Vec::new() }
    }

    pub fn finish_share(&mut self, index: usize, file_id: FileId) {
        self.run_command(index, self.build_finish_command(index, file_id)).unwrap();
    }

    pub fn share_file(&mut self, index: usize) -> FileId {
        let file_id = self.begin_share(index, FILE_BYTES, 2);
        self.finish_share(index, file_id);
        file_id
    }

    pub fn set_lan_limit(&mut self, index: usize, bytes_per_second: Option<u64>) {
        let limits = TrafficLimits { lan: bytes_per_second.and_then(NonZeroU64::new), ..TrafficLimits::default() };
        self.send_event(index, Event::LinkChanged(LinkReport::new(LearnedLink::default(), limits)));
    }

    /// Runs `action` while the other devices in the site of node `index` report a low rate limit. The replicas of
    /// its shares then go to another site if there is one, where they stay.
    #[track_caller]
    pub fn run_with_slow_site<T>(&mut self, index: usize, action: impl FnOnce(&mut Self) -> T) -> T {
        let mut indices = self.list_running_nodes();
        indices.retain(|&other| other != index && self.nodes[other].info.site == self.nodes[index].info.site);
        indices.iter().for_each(|&other| self.set_lan_limit(other, Some(1_000_000)));
        let result = action(self);
        indices.iter().for_each(|&other| self.set_lan_limit(other, None));
        result
    }

    /// Like [`Self::save_file_nearby`], with the replica in another site if there is one.
    #[track_caller]
    pub fn save_file(&mut self, index: usize) -> (FileId, usize) {
        self.run_with_slow_site(index, |cluster| cluster.save_file_nearby(index))
    }

    /// Shares a file and waits until it is saved. Returns its ID and the index of its replica.
    #[track_caller]
    pub fn save_file_nearby(&mut self, index: usize) -> (FileId, usize) {
        let file_id = self.share_file(index);
        self.wait_until_saved(index, file_id);
        self.advance_clock(Duration::from_secs(1));
        self.reset_verification_counts();
        (file_id, self.list_pinners(file_id).into_iter().find(|&pinner| pinner != index).unwrap())
    }

    /// The replicas go to other sites if there are some.
    #[track_caller]
    pub fn save_three_copies(&mut self, index: usize, size_bytes: u64) -> FileId {
        self.run_with_slow_site(index, |cluster| {
            let file_id = cluster.begin_share(index, size_bytes, 3);
            cluster.finish_share(index, file_id);
            cluster.wait_until_saved(index, file_id);
            file_id
        })
    }

    /// Saves a file on three nodes, so that it needs no spare pin. Also returns the two replicas.
    #[track_caller]
    pub fn save_file_on_three_nodes(&mut self, index: usize) -> (FileId, [usize; 2]) {
        let file_id = self.save_three_copies(index, FILE_BYTES);
        self.advance_clock(Duration::from_secs(1));
        let replicas = Vec::from_iter(self.list_pinners(file_id).into_iter().filter(|&pinner| pinner != index));
        (file_id, replicas.try_into().unwrap())
    }

    pub fn get_share_status(&self, index: usize, file_id: FileId) -> ShareStatus {
        self.get_replica(index).get_share_status(file_id).unwrap()
    }

    #[track_caller]
    pub fn assert_pending(&self, index: usize, file_id: FileId, expected_reason: &str) {
        let status = self.get_share_status(index, file_id);
        assert!(
            status.state == ShareState::Pending && status.reason.as_ref().unwrap().contains(expected_reason),
            "{status:?}"
        );
    }

    /// Also checks the disks against P3 in the step in which `saved` becomes visible.
    #[track_caller]
    pub fn wait_until_saved(&mut self, index: usize, file_id: FileId) -> Duration {
        let elapsed_time =
            self.wait_until(|cluster| cluster.get_share_status(index, file_id).state == ShareState::Saved);
        assert!(self.count_intact_copies(file_id) >= 2, "rng_seed={}", self.rng_seed);
        assert!(
            self.nodes.iter().filter(|node| node.disk.has_share_entry(file_id)).count() >= 3,
            "rng_seed={}",
            self.rng_seed
        );
        elapsed_time
    }

    pub fn count_intact_copies(&self, file_id: FileId) -> usize {
        self.nodes.iter().filter(|node| node.disk.has_intact_copy(file_id)).count()
    }

    /// Returns the running nodes that have a pinned, intact copy.
    pub fn list_pinners(&self, file_id: FileId) -> Vec<usize> {
        let mut indices = self.list_running_nodes();
        indices.retain(|&index| {
            self.nodes[index].disk.has_intact_copy(file_id)
                && self.get_replica(index).get_local_copy(file_id).is_some_and(|copy| copy.is_pinned)
        });
        indices
    }

    #[track_caller]
    pub fn seed_file(&mut self, index: usize, file_id: FileId) {
        self.run_command(index, Command::Seed(file_id)).unwrap();
        self.wait_until(|cluster| cluster.is_listed_seeder(index, index, file_id));
    }

    pub fn is_listed_seeder(&self, observer: usize, seeder: usize, file_id: FileId) -> bool {
        self.get_replica(observer).log().get_holding(self.get_device_id(seeder), file_id).is_seeded
    }

    pub fn has_state_everywhere(&self, file_id: FileId, state: FileState) -> bool {
        self.list_running_nodes()
            .into_iter()
            .all(|index| self.get_replica(index).log().get_file_state(file_id) == state)
    }

    pub fn count_entries(&self, index: usize, kind: EntryKind) -> usize {
        self.get_replica(index).log().iter_entries().filter(|entry| entry.kind() == kind).count()
    }

    /// Excludes the reads so far, such as the first one of each pin, from `successful_verification_count`.
    pub fn reset_verification_counts(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.successful_verification_count = 0);
    }

    pub fn count_started_fetches(&self) -> usize {
        self.nodes.iter().map(|node| node.started_fetch_count).sum()
    }
}
