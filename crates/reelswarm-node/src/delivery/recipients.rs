//! Resolves the recipients that a user has typed, and sends a file to them.

use std::collections::BTreeSet;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{Audience, KeyHolderIndex, Recipient};
use reelswarm_proto::replica::Command;
use serde::{Deserialize, Serialize};

use super::Deliveries;
use crate::catalog::{CandidateKind, NamedDevice, name_devices, select_device};
use crate::error::{ErrorKind, NodeError};
use crate::text::abbreviate_id;
use crate::wall_clock::get_unix_seconds;

/// As many as the largest group has devices.
const MAX_RECIPIENT_COUNT: usize = 2000;
const DEVICES: CandidateKind = CandidateKind { noun: "device", list_command: "members", error_kind: ErrorKind::Other };

#[derive(Debug, Serialize, Deserialize)]
pub struct SentFile {
    pub file_id: FileId,
    /// A member counts once, and a site once for each of its devices.
    pub recipient_count: usize,
    /// Names the recipients that cannot read the file yet.
    pub warnings: Vec<String>,
}

impl Deliveries {
    /// Fails unless each of `selectors` denotes exactly one recipient that can get a file of `audience` from `sharer_id`.
    pub async fn resolve_recipients(
        &self,
        selectors: &[String],
        audience: Audience,
        sharer_id: DeviceId,
    ) -> Result<BTreeSet<Recipient>, NodeError> {
        if !(1..=MAX_RECIPIENT_COUNT).contains(&selectors.len()) {
            let message = format!("{} recipients were given, expected 1 to {MAX_RECIPIENT_COUNT}", selectors.len());
            return Err(NodeError::new(ErrorKind::Usage, message));
        }
        let list_possible = |audience| self.0.replica.read_log(|log| log.list_possible_recipients(audience, sharer_id));
        let (possible, mut recipients) = (list_possible(audience), BTreeSet::new());
        for selector in selectors {
            let recipient = self.resolve_recipient(selector.trim())?;
            if !possible.contains(&recipient) {
                let is_outside = list_possible(Audience::Everyone).contains(&recipient);
                return Err(refuse_recipient(selector, &recipient, is_outside));
            }
            recipients.insert(recipient);
            tokio::task::yield_now().await;
        }
        Ok(recipients)
    }

    fn resolve_recipient(&self, selector: &str) -> Result<Recipient, NodeError> {
        let catalog = &self.0.catalog;
        match selector.split_once(':').map(|(kind, name)| (kind, name.trim_start())) {
            Some(("device", name)) => self.0.replica.read_log(|log| {
                select_device(log, log.iter_current_device_ids(), name, &DEVICES).map(Recipient::Device)
            }),
            Some(("site", name)) => Ok(Recipient::Site(name.to_owned())),
            Some(("project", name)) => catalog.resolve_project(name).map(Recipient::Project),
            Some(("member", name)) => catalog.resolve_member(name).map(Recipient::Member),
            _ => catalog.resolve_member(selector).map(Recipient::Member),
        }
    }

    /// Returns once the send is on disk.
    pub async fn send_file(&self, file_id: FileId, recipients: BTreeSet<Recipient>) -> Result<SentFile, NodeError> {
        let (replica, sent_at_unix_seconds) = (&self.0.replica, get_unix_seconds());
        let command = Command::Send { file_id, recipients: recipients.iter().cloned().collect(), sent_at_unix_seconds };
        replica.run_command(command).await?;
        Ok(self.describe_send(file_id, &recipients))
    }

    pub fn describe_send(&self, file_id: FileId, recipients: &BTreeSet<Recipient>) -> SentFile {
        self.0.replica.read_log(|log| {
            let addressees = log.expand_recipients(file_id, recipients);
            let index = KeyHolderIndex::new(log);
            let holders = index.get_holders(log, file_id);
            let keyless =
                addressees.values().filter(|ids| ids.iter().all(|&id| index.find_member(&holders, id).is_none()));
            let keyless = BTreeSet::from_iter(keyless.flatten().map(|&device_id| NamedDevice::new(log, device_id)));
            let warning = (!keyless.is_empty()).then(|| describe_missing_keys(file_id, &keyless));
            SentFile { file_id, recipient_count: addressees.len(), warnings: Vec::from_iter(warning) }
        })
    }
}

fn refuse_recipient(selector: &str, recipient: &Recipient, is_outside_project: bool) -> NodeError {
    if is_outside_project {
        let message =
            format!("recipient {selector:?} is outside the file's project; an admin can run `reelswarm project add`");
        return NodeError::new(ErrorKind::NotPermitted, message);
    }
    NodeError::refusal(match recipient {
        Recipient::Site(site) => {
            format!("site {site:?} has no other workstation; `reelswarm site list` shows the sites")
        }
        _ => format!("recipient {selector:?} includes only the sharer"),
    })
}

fn describe_missing_keys(file_id: FileId, devices: &BTreeSet<NamedDevice>) -> String {
    let (names, id) = (name_devices(devices.iter()), abbreviate_id(file_id));
    format!(
        "a send gives no key, and these devices lack it: {names}; run `reelswarm reshare {id}`, and they get the file"
    )
}
