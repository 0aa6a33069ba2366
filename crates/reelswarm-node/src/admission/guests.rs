//! Both sides of the guest protocol in a running daemon: serving joiners, and answering a peer that refuses this device.
//!
//! Invariant: a guest can add only its own admission chain and `DeviceInfo` to the log, and only if no removal that
//! this device knows covers them, or the entries that undo its removal. Without a valid token, it
//! learns nothing but its own removal or reinstatement.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use reelswarm_crypto::DeviceId;
use reelswarm_log::{DeviceInfo, Log};
use reelswarm_proto::replica::Event;
use reelswarm_proto::sync::Presence;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::sleep;

use crate::blocking::run_blocking;
use crate::control::Control;
use crate::data_directory::{ContactSelector, EntryList, Record, list_credentials};
use crate::error::{ErrorKind, NodeError};
use crate::fleet::report_health;
use crate::retention::answer_witness_query;
use crate::rpc::{GuestMessage, GuestReply, decode_reply};
use crate::transport::{GuestRequest, PeerDirectory, Transport, WeakTransport, request_as_guest};

/// Guest requests that are handled at once. Further ones wait in the transport.
const MAX_CONCURRENT_GUEST_COUNT: usize = 16;
/// Entries that one guest request or removal proof can make this device verify.
/// A chain grows by one entry for each device that admits another.
pub(crate) const MAX_PRESENTED_ENTRY_COUNT: usize = 128;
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

pub(crate) async fn serve_guests(control: Control, mut requests: mpsc::Receiver<GuestRequest>) {
    let mut handlers = JoinSet::new();
    while let Some(GuestRequest { peer, remote_address, payload, reply }) = requests.recv().await {
        if handlers.len() == MAX_CONCURRENT_GUEST_COUNT {
            handlers.join_next().await;
        }
        let control = control.clone();
        handlers.spawn(async move {
            let result = match GuestMessage::decode(&payload) {
                Ok(GuestMessage::QueryCopies(file_ids)) if control.is_current(peer) && !control.is_removed() => {
                    return drop(reply.send(control.check_held_copies(file_ids).await.encode()));
                }
                Ok(GuestMessage::QueryHealth) => return drop(reply.send(report_health(&control, peer).await.encode())),
                Ok(GuestMessage::QueryInventory { removal_proof, previous_id }) => {
                    return drop(reply.send(control.answer_inventory_query(peer, removal_proof, previous_id).encode()));
                }
                Ok(GuestMessage::ReportInventory(page)) => {
                    return drop(reply.send(control.accept_inventory_page(peer, page).encode()));
                }
                Ok(GuestMessage::AnnounceRemoval { target_ids, is_withdrawn }) => {
                    let result = control.record_removal_announcement(peer, target_ids, is_withdrawn);
                    return drop(reply.send(result.encode()));
                }
                Ok(GuestMessage::QueryWitness(query)) => {
                    return drop(reply.send(answer_witness_query(&control, peer, query).await.encode()));
                }
                Ok(message) => control.answer_guest(peer, message).await,
                Err(error) => Err(NodeError::other(format!("the other device cannot decode the request: {error}"))),
            };
            if let Err(error) = &result {
                tracing::debug!(%peer, ?remote_address, %error, "refused a guest request");
            }
            // The guest may have disconnected.
            let _ = reply.send(result.encode());
        });
    }
}

impl Control {
    async fn answer_guest(&self, peer: DeviceId, message: GuestMessage) -> GuestReply {
        match message {
            GuestMessage::Join { secret, request, site } if request.device_id == peer => {
                self.admit_joiner(&secret, *request).await?;
                Ok(self.select_join_contacts(peer, &site))
            }
            GuestMessage::Join { .. } => Err(refuse_guest("the join request names another device than the connection")),
            GuestMessage::FindRedeemer(token_id) => self.find_redeemer_chain(peer, token_id),
            GuestMessage::Present(entries) => self.accept_credentials(peer, entries).await,
            GuestMessage::Ping => Ok(EntryList::default()),
            GuestMessage::QueryCopies(_) => Err(refuse_guest("only current devices exchange their holdings")),
            GuestMessage::QueryHealth
            | GuestMessage::QueryInventory { .. }
            | GuestMessage::ReportInventory(_)
            | GuestMessage::QueryWitness(_)
            | GuestMessage::AnnounceRemoval { .. } => {
                unreachable!("`serve_guests` answers it with another type of reply")
            }
            GuestMessage::QueryReinstatement => self.read_log(|log| {
                let proof = log.is_current(peer).then(|| log.list_removal_proof(peer));
                Ok(proof.into_iter().flatten().collect())
            }),
        }
    }

    fn select_join_contacts(&self, joiner: DeviceId, site: &str) -> EntryList {
        self.read_replica(|replica| {
            let selector = ContactSelector::new(replica.log(), joiner);
            let is_small_group = replica.log().current_device_count() <= MAX_SMALL_GROUP_DEVICE_COUNT;
            let is_fallback = |device_id, info: &DeviceInfo| {
                info.site != site && replica.synchronizer().get_presence(device_id) == Presence::Reachable
            };
            // Every joiner that knew this device would make it serve a share of all first synchronizations.
            let needs_inviter = !selector.has_candidate(is_fallback);
            selector
                .select_nearest(usize::MAX, |device_id, _| {
                    is_small_group || (needs_inviter && device_id == self.device_id())
                })
                .select_nearest(JOIN_SITE_CONTACT_COUNT, |device_id, info| {
                    info.site == site && device_id != self.device_id()
                })
                .select_nearest(JOIN_REACHABLE_CONTACT_COUNT, is_fallback)
                .select_nearest(JOIN_STORAGE_CONTACT_COUNT, |_, info| info.is_storage)
                .collect_entries()
        })
    }

    async fn accept_credentials(&self, peer: DeviceId, entries: EntryList) -> GuestReply {
        if entries.len() > MAX_PRESENTED_ENTRY_COUNT {
            return Err(refuse_guest("the admission chain is too long"));
        }
        if self.read_log(|log| log.is_removed(peer)) {
            accept_reinstatement(self, peer, entries.clone()).await?;
        }
        let group_id = self.0.group_id;
        let presented_log = run_blocking(move || entries.build_log(group_id).map_err(NodeError::other)).await?;
        if !presented_log.is_current(peer) {
            return Err(refuse_guest("the entries do not admit the sender"));
        }

        let mut new_entries: Vec<_> = list_credentials(&presented_log, peer).collect();
        let removal_proof = self.read_log(|log| {
            new_entries.retain(|entry| !log.contains_entry(entry.id()));
            // A removed admin can sign any number of admissions. They are void, and storing them would only fill disks.
            let removed_id =
                new_entries.iter().map(|entry| entry.author()).chain([peer]).find(|id| log.is_removed(*id))?;
            Some(log.list_removal_proof(removed_id).into_iter().collect())
        });
        if removal_proof.is_none() {
            self.receive_entries(new_entries.into_iter().collect());
        }
        Ok(removal_proof.unwrap_or_default())
    }

    /// The replica verifies `entries` under its lock, so the excess over `MAX_PRESENTED_ENTRY_COUNT` is dropped. A removal
    /// proof lists each removal after the entries that authorize it, so its prefix still proves the first ones.
    pub(crate) fn receive_entries(&self, entries: EntryList) {
        if entries.len() > 0 {
            let mut encodings = entries.into_encodings();
            encodings.truncate(MAX_PRESENTED_ENTRY_COUNT);
            self.report_event(Event::EntriesReceived(encodings));
        }
    }

    pub(crate) async fn send_guest_message(&self, peer: DeviceId, message: GuestMessage) -> GuestReply {
        self.request_guest_reply::<GuestReply>(peer, message).await?
    }

    pub(crate) async fn request_guest_reply<R: Record>(
        &self,
        peer: DeviceId,
        message: GuestMessage,
    ) -> Result<R, NodeError> {
        let addresses = self.read_log(|log| log.get_last_device_info(peer).map(|info| info.addresses.clone()));
        let addresses = addresses.unwrap_or_default();
        let reply = match self.0.transport.get().and_then(WeakTransport::upgrade) {
            Some(transport) => transport.request_as_guest(&addresses, peer, &message.encode()).await,
            None => request_as_guest(&self.0.signing_key, &addresses, peer, &message.encode()).await,
        };
        reply.and_then(decode_reply).map_err(NodeError::other)
    }

    /// Lets guest requests reach the peers that have a link but accept no inbound connection.
    pub(crate) fn attach_transport(&self, transport: &Transport) {
        self.0.transport.get_or_init(|| transport.downgrade());
    }
}

/// Inserts the entries of `proof` that make `device_id` current again, or none. The sender may be a removed device, so
/// they are first folded apart from the log, with what the log knows of their authors.
pub(crate) async fn accept_reinstatement(
    control: &Control,
    device_id: DeviceId,
    proof: EntryList,
) -> Result<(), NodeError> {
    if !(1..=MAX_PRESENTED_ENTRY_COUNT).contains(&proof.len()) {
        return Ok(());
    }
    let (control, group_id) = (control.clone(), control.0.group_id);
    run_blocking(move || {
        let mut entries = proof.verify(group_id).map_err(NodeError::other)?;
        for author_id in BTreeSet::from_iter(entries.iter().map(|entry| entry.author()).chain([device_id])) {
            control.read_log(|log| {
                entries.extend(log.list_admission_chain(author_id));
                entries.extend(log.list_removal_proof(author_id));
            })
        }
        let log = Log::load(group_id, entries);
        if log.is_current(device_id) {
            control.receive_entries(log.list_removal_proof(device_id).into_iter().collect());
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
    control: Control,
    presentations: HashMap<DeviceId, JoinHandle<()>>,
}

impl Presenter {
    pub fn new(control: Control) -> Self {
        Self { control, presentations: HashMap::new() }
    }

    pub fn present_credentials(&mut self, peer: DeviceId) {
        self.presentations.retain(|_, task| !task.is_finished());
        if self.presentations.len() < MAX_CONCURRENT_PRESENTATION_COUNT {
            self.presentations
                .entry(peer)
                .or_insert_with(|| tokio::spawn(run_presentation(self.control.clone(), peer)));
        }
    }
}

async fn run_presentation(control: Control, peer: DeviceId) {
    let own_id = control.device_id();
    let credentials = control.read_replica(|replica| {
        let reinstatement = (!replica.is_removed()).then(|| replica.log().list_removal_proof(own_id));
        let entries = list_credentials(replica.log(), own_id).chain(reinstatement.into_iter().flatten());
        let entries = EntryList::from_iter(entries.take(MAX_PRESENTED_ENTRY_COUNT));
        // The admission chain suffices for a peer to answer with this device's removal.
        if entries.fits_guest_request() { entries } else { list_credentials(replica.log(), own_id).collect() }
    });
    match control.send_guest_message(peer, GuestMessage::Present(credentials)).await {
        // The replica verifies the proof, so a peer cannot make this device believe in a removal that nobody signed.
        Ok(removal_proof) => control.receive_entries(removal_proof),
        Err(error) => tracing::debug!(%peer, %error, "cannot present the admission chain"),
    }
    sleep(MIN_PRESENTATION_INTERVAL).await;
}
