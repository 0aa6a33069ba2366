//! Finds the retracted files that this device and the others keep, with their keys and their holders.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId, FileKey};
use reelswarm_log::{EntryKind, ResolveError, VerifiedEntry, are_names_equivalent};
use reelswarm_proto::replica;
use tokio::time::timeout;

use super::views::RecoverableFile;
use super::{HeldFile, is_retracted_file};
use crate::blocking::run_blocking;
use crate::catalog::{
    CandidateKind, NamedDevice, is_candidate, may_be_later_cut, name_devices, read_entry_file, select_candidate,
};
use crate::error::{ErrorKind, NodeError};
use crate::replica::ReplicaHandle;
use crate::rpc::{RetentionRequest, RpcClient};
use crate::transfer::Recovery;

/// For one device's whole answer, which has tens of thousands of files on a storage device. The part that has arrived counts.
pub(super) const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);
const RECOVERABLE_FILES: CandidateKind =
    CandidateKind { noun: "recoverable file", list_command: "recover", error_kind: ErrorKind::UnknownFile };

/// The answers of one or more holders about one file.
pub(crate) struct Finding {
    pub(crate) file: replica::RecoverableFile,
    file_key: Option<FileKey>,
    entries: Vec<VerifiedEntry>,
    holders: Vec<DeviceId>,
    is_unconfirmed: bool,
    /// The placeholder of a project file whose private name is in `file`.
    public_name: Option<String>,
}

impl Finding {
    /// Returns `None` unless the local log agrees that the file is retracted.
    fn new(
        replica: &ReplicaHandle,
        holder: DeviceId,
        entries: &[VerifiedEntry],
        grace_period: Duration,
    ) -> Option<Self> {
        let file = replica::RecoverableFile::from_entries(entries, grace_period)?;
        replica.read_replica(|replica| {
            is_retracted_file(replica.log(), file.file_id, entries).then(|| Self {
                file_key: replica.recover_file_key(entries),
                entries: entries.to_vec(),
                holders: vec![holder],
                is_unconfirmed: replica.log().is_recovery_unconfirmed(file.file_id),
                public_name: None,
                file,
            })
        })
    }

    fn get_share(&self) -> &VerifiedEntry {
        self.entries.iter().find(|entry| entry.kind() == EntryKind::Share).expect("`file` describes a Share")
    }

    /// Call it once every holder has answered, since only some may have the `Grant` with this device's key.
    fn decrypt_name(&mut self, replica: &ReplicaHandle) {
        if self.file_key.is_some()
            && self.get_share().read_project_id().is_some()
            && let Some(file) =
                replica.read_replica(|replica| read_entry_file(replica, self.get_share(), &self.entries))
        {
            (self.file.name, self.public_name) = (file.name, file.public_name);
        }
    }

    fn is_match(&self, selector: &str) -> bool {
        self.public_name.iter().chain([&self.file.name]).any(|name| is_candidate(self.file.file_id, name, selector))
    }
}

pub(crate) struct RecoverySearch {
    rpc: RpcClient,
    /// Whether only this device's own copies count.
    is_local: bool,
    selector: Option<String>,
    findings: BTreeMap<FileId, Finding>,
    /// The devices without a complete answer, which may keep further files.
    silent_ids: Vec<DeviceId>,
}

impl RecoverySearch {
    pub fn new(rpc: RpcClient, is_local: bool) -> Self {
        Self { rpc, is_local, selector: None, findings: BTreeMap::new(), silent_ids: Vec::new() }
    }

    /// Returns the files that this device keeps, and those of other devices for which it has the key. The text is
    /// a warning that the list may be incomplete.
    pub async fn list_files(mut self) -> (Vec<RecoverableFile>, Option<String>) {
        self.ask_devices().await;
        let (own_id, warning) = (self.rpc.replica().device_id(), self.describe_silence());
        let files =
            self.findings.into_values().filter_map(|Finding { file, file_key, holders, is_unconfirmed, .. }| {
                let is_local = holders.contains(&own_id);
                (is_local || file_key.is_some()).then_some(RecoverableFile {
                    file_id: file.file_id,
                    name: file.name,
                    size_bytes: file.size_bytes,
                    remaining_seconds: file.remaining_grace_period.as_secs(),
                    is_local,
                    is_unconfirmed,
                })
            });
        (files.collect(), warning)
    }

    /// Returns the `Share` and `Grant` entries of each file that this device keeps, or that another one pins.
    pub async fn list_file_entries(mut self) -> Vec<(FileId, Vec<VerifiedEntry>)> {
        self.ask_devices().await;
        self.findings.into_iter().map(|(file_id, finding)| (file_id, finding.entries)).collect()
    }

    fn describe_silence(&self) -> Option<String> {
        self.rpc.replica().read_log(|log| {
            let mut devices = Vec::from_iter(self.silent_ids.iter().map(|&id| NamedDevice::new(log, id)));
            devices.sort();
            (!devices.is_empty()).then(|| {
                format!(
                    "devices that did not answer may keep further retracted files: {}",
                    name_devices(devices.iter())
                )
            })
        })
    }

    /// Finds the file with the ID, the name or the ID prefix `selector`.
    pub async fn find_file(mut self, selector: &str) -> Result<Recovery, NodeError> {
        // Any text but a full ID may be a private name, which must reach no other device.
        let is_private =
            selector.parse::<FileId>().is_err() && self.rpc.replica().read_log(|log| !log.get_projects().is_empty());
        self.selector = (!is_private).then(|| selector.to_owned());
        self.ask_devices().await;
        let other_findings = Vec::from_iter(self.findings.extract_if(.., |_, finding| !finding.is_match(selector)));
        let file_id = match selector.parse() {
            Ok(file_id) if self.findings.contains_key(&file_id) => file_id,
            _ => self.resolve_selector(selector)?,
        };
        if is_private {
            self.check_unreadable_files(selector, file_id, other_findings.iter().map(|(_, finding)| finding))?;
            // Without a selector, the devices have left out their cached copies.
            self.selector = Some(file_id.to_string());
            self.findings.values_mut().for_each(|finding| finding.holders.clear());
            self.ask_devices().await;
        }
        let Finding { file, file_key, entries, mut holders, .. } =
            self.findings.remove(&file_id).expect("`file_id` is a key of `findings`");
        let file_key = file_key.ok_or_else(|| {
            let message = format!(
                "this device has no key for {:?}; run `reelswarm recover` on a device that could fetch it before its \
                 retraction",
                file.name
            );
            NodeError::new(ErrorKind::NotPermitted, message)
        })?;
        holders.retain(|&holder| holder != self.rpc.replica().device_id());
        let share = entries.into_iter().find(|entry| entry.kind() == EntryKind::Share);
        Ok(Recovery { file, file_key, share, holders })
    }

    /// Fails if `selector` is the private name of `file_id`, and may be that of a later file among `others` too.
    fn check_unreadable_files<'a>(
        &self,
        selector: &str,
        file_id: FileId,
        others: impl Iterator<Item = &'a Finding>,
    ) -> Result<(), ResolveError> {
        let (finding, replica) = (&self.findings[&file_id], self.rpc.replica());
        let is_later = |other: &Finding| {
            replica.read_log(|log| may_be_later_cut(log, replica.device_id(), other.get_share(), finding.get_share()))
        };
        let is_uncertain = are_names_equivalent(&finding.file.name, selector)
            && others.filter(|other| other.file_key.is_none()).any(is_later);
        if is_uncertain { Err(ResolveError::UnreadableName { query: selector.into(), file_id }) } else { Ok(()) }
    }

    fn resolve_selector(&self, selector: &str) -> Result<FileId, NodeError> {
        if self.findings.values().any(|finding| finding.is_unconfirmed) {
            let message = format!(
                "{selector:?} matches a file that a removed device has shared or retracted, and that entry is \
                 unconfirmed; use a full ID, which `reelswarm --json recover` shows"
            );
            return Err(NodeError::new(ErrorKind::UnknownFile, message));
        }
        if let Some(silence) = self.describe_silence() {
            let files = self
                .findings
                .values()
                .map(|Finding { file, .. }| format!("{} ({:?}, {} bytes)", file.file_id, file.name, file.size_bytes));
            let message = match &Vec::from_iter(files)[..] {
                [] => format!("no recoverable file matches {selector:?} so far, but {silence}; try again later"),
                files => {
                    format!("{selector:?} may be ambiguous, because {silence}; use a full ID: {}", files.join(", "))
                }
            };
            return Err(NodeError::new(ErrorKind::UnknownFile, message));
        }
        let candidates = self.findings.iter().map(|(&file_id, finding)| {
            let public_name = finding.public_name.as_deref().filter(|name| are_names_equivalent(name, selector));
            (file_id, public_name.or(Some(finding.file.name.as_str())))
        });
        select_candidate(candidates, selector, &RECOVERABLE_FILES)
    }

    async fn ask_devices(&mut self) {
        let rpc = self.rpc.clone();
        let selector = self.selector.clone();
        let list_local_findings = move || Ok::<_, NodeError>(list_local_findings(rpc.replica(), selector.as_deref()));
        self.add_findings(run_blocking(list_local_findings).await.unwrap_or_default());
        if !self.is_local {
            let rpc = self.rpc.clone();
            let mut device_ids = rpc.replica().list_current_devices();
            // A device whose daemon has never run has no copy.
            device_ids.retain(|&id| {
                id != rpc.replica().device_id() && rpc.replica().get_group_view().get_device_info(id).is_some()
            });
            let (rpc, selector) = (&rpc, &self.selector.clone());
            let create_request = |holder| {
                Some(async move {
                    let mut findings = Vec::new();
                    let result =
                        timeout(ANSWER_TIMEOUT, ask_holder(rpc, holder, selector.clone(), &mut findings)).await;
                    tracing::debug!(%holder, ?result, file_count = findings.len(), "asked for recoverable files");
                    (findings, matches!(result, Ok(Ok(()))))
                })
            };
            // Any further device may have another file of the same name, or the intact pieces that the others lack.
            let mut survey = rpc.start_survey(device_ids);
            while let Some((holder, (findings, is_complete))) = survey.receive_answer(create_request).await {
                self.silent_ids.extend((!is_complete).then_some(holder));
                self.add_findings(findings);
            }
        }
        for finding in self.findings.values_mut() {
            finding.decrypt_name(self.rpc.replica());
            tokio::task::consume_budget().await;
        }
    }

    fn add_findings(&mut self, findings: Vec<Finding>) {
        for mut finding in findings {
            let Some(known) = self.findings.get_mut(&finding.file.file_id) else {
                self.findings.insert(finding.file.file_id, finding);
                continue;
            };
            let grace_period = &mut known.file.remaining_grace_period;
            *grace_period = finding.file.remaining_grace_period.max(*grace_period);
            known.file_key = known.file_key.take().or(finding.file_key);
            known.holders.extend(finding.holders);
            finding.entries.retain(|entry| !known.entries.contains(entry));
            known.entries.extend(finding.entries);
        }
    }
}

fn is_selected(file: &replica::RecoverableFile, selector: Option<&str>) -> bool {
    selector.is_none_or(|selector| is_candidate(file.file_id, &file.name, selector))
}

fn list_local_findings(replica: &ReplicaHandle, selector: Option<&str>) -> Vec<Finding> {
    let files = replica.read_replica(|replica| replica.list_recoverable_files());
    let findings = files.into_iter().filter(|file| is_selected(file, selector)).filter_map(|file| {
        let entries = replica.read_replica(|replica| replica.list_recovery_entries(file.file_id))?;
        Finding::new(replica, replica.device_id(), &entries, file.remaining_grace_period)
    });
    findings.collect()
}

pub(super) async fn ask_holder(
    rpc: &RpcClient,
    holder: DeviceId,
    selector: Option<String>,
    findings: &mut Vec<Finding>,
) -> Result<(), NodeError> {
    let mut stream = rpc.open_stream(holder, RetentionRequest::Find(selector.clone())).await?;
    while let Some(HeldFile { remaining_grace_period, entries }) = HeldFile::read_from(&mut stream).await? {
        let rpc = rpc.clone();
        let finding = run_blocking(move || {
            let entries = entries.verify(rpc.replica().group_id()).map_err(NodeError::other)?;
            Ok::<_, NodeError>(Finding::new(rpc.replica(), holder, &entries, remaining_grace_period))
        });
        findings.extend(finding.await?.filter(|finding| is_selected(&finding.file, selector.as_deref())));
    }
    Ok(())
}
