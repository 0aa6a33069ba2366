//! Answers joiners and other guests, and presents this device to a peer that refuses it.
//!
//! Invariant: a guest can add only its own admission chain and `DeviceInfo` to the log, and only if no removal that
//! this device knows covers them, or the entries that undo its removal. Without a valid token, it
//! learns nothing but its own removal or reinstatement.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use reelswarm_crypto::DeviceId;
use reelswarm_log::{DeviceInfo, Log};
use reelswarm_proto::sync::Presence;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::{Admission, compute_token_id};
use crate::blocking::run_blocking;
use crate::data_directory::{ContactSelector, EntryList, list_credentials};
use crate::error::{ErrorKind, NodeError};
use crate::replica::{MAX_PRESENTED_ENTRY_COUNT, ReplicaHandle};
use crate::rpc::{FindRedeemer, FindSite, Join, Present, QueryReinstatement, RpcClient, RpcRouter};
use crate::wall_clock::get_unix_seconds;

/// Peers to which this device presents its chain at once. A skipped peer gets it after the next refusal.
const MAX_CONCURRENT_PRESENTATION_COUNT: usize = 16;
const MIN_PRESENTATION_INTERVAL: Duration = Duration::from_secs(2);

/// The contacts of a joiner. Each costs the inviter's uplink about 800 bytes. The joiner prefers those in its own site,
/// so the devices that the inviter knows to be running serve its first synchronization only if these do not answer.
const JOIN_SITE_CONTACT_COUNT: usize = 3;
const JOIN_REACHABLE_CONTACT_COUNT: usize = 2;
const JOIN_STORAGE_CONTACT_COUNT: usize = 1;
/// In a group of at most this many devices, every device is a contact.
const MAX_SMALL_GROUP_DEVICE_COUNT: usize = 12;

impl Admission {
    pub(crate) fn add_handlers(&self, router: &mut RpcRouter) {
        self.add_enrollment_handlers(router);
        router.add_handler(self, Self::answer_join);
        router.add_handler(self, async |this, _, request: FindSite| this.find_site(request));
        router.add_handler(self, async |this, peer, Present(entries)| this.accept_credentials(peer, entries).await);
        router.add_handler(self, async |this, peer, FindRedeemer(token_id)| this.find_redeemer_chain(peer, token_id));
        router.add_handler(&self.replica, async |replica, peer, _: QueryReinstatement| {
            let proof = replica.read_log(|log| log.is_current(peer).then(|| log.list_removal_proof(peer)));
            Ok(proof.into_iter().flatten().collect())
        });
    }

    async fn answer_join(self, peer: DeviceId, Join { secret, request, site }: Join) -> Result<EntryList, NodeError> {
        if request.device_id != peer {
            return Err(refuse_guest("the join request names another device than the connection"));
        }
        self.admit_joiner(&secret, *request).await?;
        Ok(self.select_join_contacts(peer, &site))
    }

    fn find_site(&self, FindSite { secret, invitation, addresses }: FindSite) -> Result<Option<String>, NodeError> {
        self.state.invitations.lock().check_expiry(compute_token_id(&secret, &invitation), get_unix_seconds())?;
        let sites = self.replica.read_log(Log::compute_sites);
        Ok(addresses.into_iter().find_map(|address| sites.find_site(address)).map(str::to_owned))
    }

    pub(super) fn select_join_contacts(&self, joiner: DeviceId, site: &str) -> EntryList {
        self.replica.read_replica(|replica| {
            let selector = ContactSelector::new(replica.log(), joiner);
            let is_small_group = replica.log().current_device_count() <= MAX_SMALL_GROUP_DEVICE_COUNT;
            let is_fallback = |device_id, info: &DeviceInfo| {
                info.site != site && replica.synchronizer().get_presence(device_id) == Presence::Reachable
            };
            // Every joiner that knew this device would make it serve a share of all first synchronizations.
            let needs_inviter = !selector.has_candidate(is_fallback);
            selector
                .select_nearest(usize::MAX, |device_id, _| {
                    is_small_group || (needs_inviter && device_id == self.replica.device_id())
                })
                .select_nearest(JOIN_SITE_CONTACT_COUNT, |device_id, info| {
                    info.site == site && device_id != self.replica.device_id()
                })
                .select_nearest(JOIN_REACHABLE_CONTACT_COUNT, is_fallback)
                .select_nearest(JOIN_STORAGE_CONTACT_COUNT, |_, info| info.is_storage)
                .select_gateways()
                .collect_entries()
        })
    }

    async fn accept_credentials(&self, peer: DeviceId, entries: EntryList) -> Result<EntryList, NodeError> {
        if entries.len() > MAX_PRESENTED_ENTRY_COUNT {
            return Err(refuse_guest("the admission chain is too long"));
        }
        if self.replica.read_log(|log| log.is_removed(peer)) {
            accept_reinstatement(&self.replica, peer, entries.clone()).await?;
        }
        let group_id = self.replica.group_id();
        let presented_log = run_blocking(move || entries.build_log(group_id).map_err(NodeError::other)).await?;
        if !presented_log.is_current(peer) {
            return Err(refuse_guest("the entries do not admit the sender"));
        }

        let mut new_entries: Vec<_> = list_credentials(&presented_log, peer).collect();
        let removal_proof = self.replica.read_log(|log| {
            new_entries.retain(|entry| !log.contains_entry(entry.id()));
            // A removed admin can sign any number of admissions. They are void, and storing them would only fill disks.
            let removed_id =
                new_entries.iter().map(|entry| entry.author()).chain([peer]).find(|id| log.is_removed(*id))?;
            Some(log.list_removal_proof(removed_id).into_iter().collect())
        });
        if removal_proof.is_none() {
            self.replica.receive_entries(new_entries.into_iter().collect());
        }
        Ok(removal_proof.unwrap_or_default())
    }
}

/// Inserts the entries of `proof` that make `device_id` current again, or none. The sender may be a removed device, so
/// they are first folded apart from the log, with what the log knows of their authors.
pub(super) async fn accept_reinstatement(
    replica: &ReplicaHandle,
    device_id: DeviceId,
    proof: EntryList,
) -> Result<(), NodeError> {
    if !(1..=MAX_PRESENTED_ENTRY_COUNT).contains(&proof.len()) {
        return Ok(());
    }
    let (replica, group_id) = (replica.clone(), replica.group_id());
    run_blocking(move || {
        let mut entries = proof.verify(group_id).map_err(NodeError::other)?;
        for author_id in BTreeSet::from_iter(entries.iter().map(|entry| entry.author()).chain([device_id])) {
            replica.read_log(|log| {
                entries.extend(log.list_admission_chain(author_id));
                entries.extend(log.list_removal_proof(author_id));
            })
        }
        let log = Log::load(group_id, entries);
        if log.is_current(device_id) {
            replica.receive_entries(log.list_removal_proof(device_id).into_iter().collect());
        }
        Ok::<_, NodeError>(())
    })
    .await
}

fn refuse_guest(reason: &str) -> NodeError {
    NodeError::new(ErrorKind::NotPermitted, reason)
}

/// Answers refusals. A peer refuses this device because it lacks its admission or has its removal.
pub(crate) struct Presenter {
    rpc: RpcClient,
    presentations: HashMap<DeviceId, JoinHandle<()>>,
}

impl Presenter {
    pub fn new(rpc: RpcClient) -> Self {
        Self { rpc, presentations: HashMap::new() }
    }

    pub fn present_credentials(&mut self, peer: DeviceId) {
        self.presentations.retain(|_, task| !task.is_finished());
        if self.presentations.len() < MAX_CONCURRENT_PRESENTATION_COUNT {
            self.presentations.entry(peer).or_insert_with(|| tokio::spawn(run_presentation(self.rpc.clone(), peer)));
        }
    }
}

async fn run_presentation(rpc: RpcClient, peer: DeviceId) {
    let own_id = rpc.replica().device_id();
    let credentials = rpc.replica().read_replica(|replica| {
        let reinstatement = (!replica.is_removed()).then(|| replica.log().list_removal_proof(own_id));
        let entries = list_credentials(replica.log(), own_id).chain(reinstatement.into_iter().flatten());
        let entries = EntryList::from_iter(entries.take(MAX_PRESENTED_ENTRY_COUNT));
        // The admission chain suffices for a peer to answer with this device's removal.
        if entries.fits_guest_request() { entries } else { list_credentials(replica.log(), own_id).collect() }
    });
    match rpc.send_request(peer, Present(credentials)).await {
        // The replica verifies the proof, so a peer cannot make this device believe in a removal that nobody signed.
        Ok(removal_proof) => rpc.replica().receive_entries(removal_proof),
        Err(error) => tracing::debug!(%peer, %error, "cannot present the admission chain"),
    }
    sleep(MIN_PRESENTATION_INTERVAL).await;
}
