//! The graph of key epochs: which devices can derive which epoch key, computed from public data only.
//!
//! An epoch is identified by the `Admit` or `Rekey` entry that starts it. Its parents are the epochs under whose keys
//! its key is wrapped. Parents are named by hash, so the graph is acyclic.

use std::cmp::Reverse;
use std::collections::HashMap;

use reelswarm_crypto::{DeviceId, FileId};

use crate::interner::{DeviceIndex, DeviceInterner};
use crate::membership::Membership;
use crate::payload::{Admit, Epoch};
use crate::{Audience, EntryId, EntryKind, Log, VerifiedEntry};

#[derive(Clone, Default)]
struct EpochNode {
    /// `None` while the epoch is only referenced by other entries.
    entry: Option<VerifiedEntry>,
    /// The device that generated the key. It knows the key, but can derive it again only through a wrap.
    creator: DeviceIndex,
    recipients: Vec<DeviceIndex>,
    /// (admitting device, new device) for each admission that passed the key on.
    inheritances: Vec<(DeviceIndex, DeviceIndex)>,
    parents: Vec<usize>,
    children: Vec<usize>,
    unresolved_parent_count: usize,
}

impl EpochNode {
    /// Whether the entries of the epoch and of all its ancestors have arrived.
    fn is_resolved(&self) -> bool {
        self.entry.is_some() && self.unresolved_parent_count == 0
    }
}

/// Clean epochs and single devices that together cover exactly the current devices of an audience.
#[derive(Clone, Debug, Default)]
pub(crate) struct Cover {
    /// Each with the number of devices that it adds, largest first.
    pub epochs: Vec<(EntryId, usize)>,
    pub uncovered_devices: Vec<DeviceId>,
}

#[derive(Clone, Default)]
pub(crate) struct EpochGraph {
    interner: DeviceInterner,
    node_indexes: HashMap<EntryId, usize>,
    nodes: Vec<EpochNode>,
    arrival_order: Vec<VerifiedEntry>,
    /// The resolved epochs, parents first.
    topological_order: Vec<usize>,
    /// The devices whose admission passed a file key on to them.
    file_inheritors: HashMap<FileId, Vec<DeviceIndex>>,
}

impl EpochGraph {
    pub fn add_epoch(&mut self, entry: &VerifiedEntry, creator: DeviceId, epoch: &Epoch) {
        let index = self.intern_epoch(entry.id());
        let parents: Vec<usize> =
            epoch.wraps.epochs.iter().map(|(parent_id, _)| self.intern_epoch(*parent_id)).collect();
        parents.iter().for_each(|parent| self.nodes[*parent].children.push(index));
        let unresolved_parent_count = parents.iter().filter(|parent| !self.nodes[**parent].is_resolved()).count();
        let node = &mut self.nodes[index];
        node.entry = Some(entry.clone());
        node.creator = self.interner.intern_device(creator);
        node.recipients = epoch.wraps.devices.iter().map(|(id, _)| self.interner.intern_device(*id)).collect();
        node.parents = parents;
        node.unresolved_parent_count = unresolved_parent_count;
        self.arrival_order.push(entry.clone());

        let mut resolved = Vec::from_iter((unresolved_parent_count == 0).then_some(index));
        while let Some(index) = resolved.pop() {
            self.topological_order.push(index);
            for child in self.nodes[index].children.clone() {
                self.nodes[child].unresolved_parent_count -= 1;
                resolved.extend(self.nodes[child].is_resolved().then_some(child));
            }
        }
    }

    pub fn add_inheritance(&mut self, admit: &Admit) {
        let inviter = self.interner.intern_device(admit.request.inviter);
        let joiner = self.interner.intern_device(admit.request.device_id);
        for (epoch_id, _) in &admit.inherited_epochs {
            let index = self.intern_epoch(*epoch_id);
            self.nodes[index].inheritances.push((inviter, joiner));
        }
        for (file_id, _) in &admit.inherited_files {
            self.file_inheritors.entry(*file_id).or_default().push(joiner);
        }
    }

    pub fn iter_file_inheritors(&self, file_id: FileId) -> impl Iterator<Item = DeviceId> {
        let indexes = self.file_inheritors.get(&file_id).into_iter().flatten();
        indexes.map(|index| self.interner.device_ids()[*index as usize])
    }

    /// Returns for each epoch the set of devices that can derive its key. `build_set` receives the devices to which the
    /// key was wrapped directly, and `add_all` adds the set of a parent.
    pub fn fold_recipients<S: Clone>(
        &self,
        build_set: impl Fn(Vec<DeviceId>) -> S,
        add_all: impl Fn(&mut S, &S),
    ) -> HashMap<EntryId, S> {
        let list_recipients = |node: &EpochNode| {
            let indexes = node.recipients.iter().chain(node.inheritances.iter().map(|(_, joiner)| joiner));
            indexes.map(|index| self.interner.device_ids()[*index as usize]).collect()
        };
        let mut sets: Vec<S> = self.nodes.iter().map(|node| build_set(list_recipients(node))).collect();
        for &index in &self.topological_order {
            for &parent in &self.nodes[index].parents {
                let [set, parent_set] = sets.get_disjoint_mut([index, parent]).expect("the graph is acyclic");
                add_all(set, parent_set);
            }
        }
        self.node_indexes.iter().map(|(epoch_id, index)| (*epoch_id, sets[*index].clone())).collect()
    }

    fn intern_epoch(&mut self, epoch_id: EntryId) -> usize {
        *self.node_indexes.entry(epoch_id).or_insert_with(|| {
            self.nodes.push(EpochNode::default());
            self.nodes.len() - 1
        })
    }

    fn get_node(&self, epoch_id: EntryId) -> Option<&EpochNode> {
        self.node_indexes.get(&epoch_id).map(|index| &self.nodes[*index])
    }

    /// The `Admit` and `Rekey` entries. New ones are appended.
    pub fn arrival_order(&self) -> &[VerifiedEntry] {
        &self.arrival_order
    }

    pub fn is_resolved(&self, epoch_id: EntryId) -> bool {
        self.get_node(epoch_id).is_some_and(EpochNode::is_resolved)
    }

    pub fn iter_children(&self, epoch_id: EntryId) -> impl Iterator<Item = &VerifiedEntry> {
        let children = self.get_node(epoch_id).into_iter().flat_map(|node| &node.children);
        children.filter_map(|child| self.nodes[*child].entry.as_ref())
    }

    /// Returns the devices to which `epoch_ids` or their ancestors are wrapped. Inheritances are left out, because any
    /// member can claim one.
    pub fn list_named_devices(&self, epoch_ids: &[EntryId]) -> Vec<DeviceId> {
        let indexes = epoch_ids.iter().filter_map(|epoch_id| self.node_indexes.get(epoch_id).copied()).collect();
        let ancestors = self.collect_ancestors(indexes, &mut vec![false; self.nodes.len()]).into_iter();
        let recipients = ancestors.flat_map(|index| &self.nodes[index].recipients);
        recipients.map(|index| self.interner.device_ids()[*index as usize]).collect()
    }

    /// Returns `worklist` and its ancestors. `is_visited` is scratch space, all `false` on entry and on return.
    fn collect_ancestors(&self, mut worklist: Vec<usize>, is_visited: &mut [bool]) -> Vec<usize> {
        let mut ancestors = Vec::new();
        while let Some(index) = worklist.pop() {
            if !std::mem::replace(&mut is_visited[index], true) {
                ancestors.push(index);
                worklist.extend(&self.nodes[index].parents);
            }
        }
        ancestors.iter().for_each(|index| is_visited[*index] = false);
        ancestors
    }

    /// Marks the epochs that only current devices can derive. An epoch with a missing ancestor or an unknown
    /// recipient is not clean, because the missing entry could reveal a removed device.
    fn mark_clean_epochs(
        &self,
        membership: &Membership,
        audience: Audience,
        is_current: impl Fn(DeviceIndex) -> bool,
    ) -> Vec<bool> {
        // Whoever has the root key can name any inviter as the creator of an `Admit`, so a project uses only `Rekey`s.
        let is_permitted = |entry: &VerifiedEntry| audience == Audience::Everyone || entry.kind() == EntryKind::Rekey;
        let is_candidate = |node: &EpochNode| node.is_resolved() && node.entry.as_ref().is_some_and(is_permitted);
        let mut is_clean: Vec<bool> = self.nodes.iter().map(is_candidate).collect();
        for index in membership.iter_revoked_epochs().filter_map(|epoch_id| self.node_indexes.get(&epoch_id)) {
            is_clean[*index] = false;
        }
        for &index in &self.topological_order {
            let node = &self.nodes[index];
            // The claim of a removed inviter is ignored: if it really had the key, the epoch is not clean anyway,
            // and otherwise it could invalidate every future epoch by naming it.
            is_clean[index] = is_clean[index]
                && node.parents.iter().all(|parent| is_clean[*parent])
                && is_current(node.creator)
                && node.recipients.iter().all(|recipient| is_current(*recipient))
                && node.inheritances.iter().all(|(inviter, joiner)| !is_current(*inviter) || is_current(*joiner));
        }
        is_clean
    }

    /// Covers the current devices of `audience` greedily with the clean head epochs that pass `has_key`, largest first.
    /// An epoch is used only if it covers at least `min_gain` further devices. A restricted device and one outside
    /// `audience` count as not current, except `author_id`, which knows the key that it wraps.
    pub fn compute_cover(
        &self,
        log: &Log,
        audience: Audience,
        author_id: DeviceId,
        has_key: impl Fn(EntryId) -> bool,
        min_gain: usize,
    ) -> Cover {
        let is_recipient = |&id: &DeviceId| {
            (log.may_receive_keys(id) && log.is_in_audience(audience, id)) || (id == author_id && log.is_current(id))
        };
        let current_flags: Vec<bool> = self.interner.device_ids().iter().map(is_recipient).collect();
        let is_current = |device_index: DeviceIndex| current_flags[device_index as usize];
        let get_id = |index: usize| self.nodes[index].entry.as_ref().expect("a clean epoch is resolved").id();
        let is_clean = self.mark_clean_epochs(&log.membership, audience, is_current);
        let is_usable: Vec<bool> =
            (0..self.nodes.len()).map(|index| is_clean[index] && has_key(get_id(index))).collect();

        let mut is_visited = vec![false; self.nodes.len()];
        let mut heads: Vec<(EntryId, Vec<DeviceIndex>)> = (0..self.nodes.len())
            .filter(|index| is_usable[*index] && !self.nodes[*index].children.iter().any(|child| is_usable[*child]))
            .map(|head| {
                let mut devices = Vec::new();
                for index in self.collect_ancestors(vec![head], &mut is_visited) {
                    let node = &self.nodes[index];
                    let inheritances = node.inheritances.iter().filter(|(inviter, _)| is_current(*inviter));
                    devices.extend(node.recipients.iter().chain(inheritances.map(|(_, joiner)| joiner)));
                }
                devices.sort_unstable();
                devices.dedup();
                (get_id(head), devices)
            })
            .collect();
        heads.sort_unstable_by_key(|(epoch_id, devices)| (Reverse(devices.len()), *epoch_id));

        let mut is_covered = vec![false; current_flags.len()];
        let mut epochs = Vec::new();
        for (epoch_id, devices) in heads {
            let gain = devices.iter().filter(|index| !is_covered[**index as usize]).count();
            if gain >= min_gain {
                devices.iter().for_each(|index| is_covered[*index as usize] = true);
                epochs.push((epoch_id, gain));
            }
        }
        let uncovered_indexes = (0..is_covered.len()).filter(|index| current_flags[*index] && !is_covered[*index]);
        let mut uncovered_devices: Vec<_> = uncovered_indexes.map(|index| self.interner.device_ids()[index]).collect();
        uncovered_devices.sort_unstable();
        Cover { epochs, uncovered_devices }
    }
}
