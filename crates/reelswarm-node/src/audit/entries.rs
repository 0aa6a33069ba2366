//! Derives audit records from log entries. An entry whose author never had the right to sign it gives no record.

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{
    Log, LogChange, MemberId, Payload, ProjectAction, ProjectChange, RemovalTarget, Role, VerifiedEntry,
};
use reelswarm_proto::replica::Replica;

use super::{AuditAction, AuditRecord};
use crate::catalog::{CatalogFile, find_file, find_project_name, read_entry_file};

pub(super) fn build_record(
    replica: &Replica,
    recorded_at: u64,
    action: AuditAction,
    device_id: DeviceId,
    file_id: Option<FileId>,
) -> AuditRecord {
    let member = replica.log().get_device(device_id).map(|device| device.member_name.to_owned());
    let (file_name, project, private_name, detail) = (None, None, None, String::new());
    let record =
        AuditRecord { recorded_at, action, member, device_id, file_id, file_name, project, private_name, detail };
    add_names(replica.log(), record, file_id.and_then(|file_id| find_file(replica, file_id)))
}

fn add_names(log: &Log, record: AuditRecord, file: Option<CatalogFile>) -> AuditRecord {
    let Some(CatalogFile { file_id, name, public_name, project_id, .. }) = file else { return record };
    AuditRecord {
        project: project_id.and_then(|project_id| find_project_name(log, project_id, file_id)),
        private_name: public_name.is_some().then(|| name.clone()),
        file_name: public_name.or(Some(name)),
        ..record
    }
}

pub(super) fn describe_change(replica: &Replica, change: &LogChange, recorded_at: u64) -> Vec<AuditRecord> {
    let log = replica.log();
    let mut records = Vec::new();
    for entry in &change.added {
        let mut add_record = |action, file: Option<(FileId, Option<CatalogFile>)>, detail| {
            let (file_id, file) = file.unzip();
            let record = build_record(replica, recorded_at, action, entry.author(), None);
            records.push(add_names(log, AuditRecord { file_id, detail, ..record }, file.flatten()));
        };
        match entry.decode_payload() {
            Some(Payload::Share { file_id, description, .. }) => {
                let detail = format!("{} bytes", description.size_bytes);
                add_record(AuditAction::Share, Some((file_id, read_entry_file(replica, entry, &[]))), detail);
                if let Some(original_id) = log.find_original(file_id) {
                    let detail = format!("file {original_id} of {}", describe_sharer(log, original_id));
                    add_record(AuditAction::Adopt, Some((file_id, read_entry_file(replica, entry, &[]))), detail);
                }
            }
            Some(Payload::Grant { file_id, .. })
                if is_from_sharer(log, entry, file_id) && !entry.is_adoption_report() =>
            {
                let action = if entry.is_send() { AuditAction::Send } else { AuditAction::Reshare };
                add_record(action, Some((file_id, find_changed_file(replica, change, file_id))), String::new());
            }
            Some(Payload::Admit(admit)) => {
                if let Some(detail) = describe_device(log, admit.request.device_id) {
                    add_record(AuditAction::Admit, None, detail);
                }
            }
            Some(Payload::Remove(removal)) if may_remove(log, entry.author()) => match log.find_restored_file(&removal)
            {
                Some(file_id) => {
                    let detail = format!("shared by {}", describe_sharer(log, file_id));
                    add_record(AuditAction::Restore, Some((file_id, find_file(replica, file_id))), detail);
                }
                None => add_record(AuditAction::Remove, None, describe_target(log, removal.target)),
            },
            Some(Payload::Reject { device_id, .. }) if may_remove(log, entry.author()) => {
                let detail = describe_target(log, RemovalTarget::Device(device_id));
                add_record(AuditAction::Reject, None, detail);
            }
            Some(Payload::Revoke(revoke)) if may_remove(log, entry.author()) => {
                for file_id in log.list_discarded_files(&revoke) {
                    let detail = format!("shared by {}", describe_sharer(log, file_id));
                    add_record(AuditAction::Discard, Some((file_id, find_file(replica, file_id))), detail);
                }
            }
            Some(Payload::Project(change)) if may_remove(log, entry.author()) => {
                add_record(AuditAction::Project, None, describe_project_change(log, change));
            }
            _ => {}
        }
    }
    for retraction in &change.retractions {
        let record =
            build_record(replica, recorded_at, AuditAction::Retract, retraction.author, Some(retraction.file_id));
        let is_retracted = log.get_file_state(retraction.file_id).is_retracted();
        records.extend(
            is_retracted.then(|| add_names(log, record, find_changed_file(replica, change, retraction.file_id))),
        );
    }
    records
}

fn is_from_sharer(log: &Log, entry: &VerifiedEntry, file_id: FileId) -> bool {
    log.get_member_id(entry.author()) == log.get_member_id(file_id.device())
}

fn may_remove(log: &Log, author: DeviceId) -> bool {
    log.root_id() == Some(author) || log.get_device(author).is_some_and(|device| device.role == Role::Admin)
}

fn describe_target(log: &Log, target: RemovalTarget) -> String {
    let description = match target {
        RemovalTarget::Device(device_id) => describe_device(log, device_id),
        RemovalTarget::Member(id) => log.get_member_name(id).map(|name| format!("member {name} ({id})")),
    };
    description.unwrap_or_else(|| target.to_string())
}

fn describe_sharer(log: &Log, file_id: FileId) -> String {
    let member_id = log.get_member_id(file_id.device());
    describe_target(log, member_id.map_or(RemovalTarget::Device(file_id.device()), RemovalTarget::Member))
}

fn describe_device(log: &Log, device_id: DeviceId) -> Option<String> {
    let device = log.get_device(device_id)?;
    let role = if device.role == Role::Admin { "admin " } else { "" };
    Some(format!("{role}device {device_id} of member {}", device.member_name))
}

/// A retraction compacts the entries that have the name.
fn find_changed_file(replica: &Replica, change: &LogChange, file_id: FileId) -> Option<CatalogFile> {
    let entries = Vec::from_iter(change.dropped.iter().filter(|entry| entry.file_id() == Some(file_id)).cloned());
    entries.iter().find_map(|entry| read_entry_file(replica, entry, &entries)).or_else(|| find_file(replica, file_id))
}

fn describe_project_change(log: &Log, change: ProjectChange) -> String {
    let name_members = |member_ids: Vec<MemberId>| {
        Vec::from_iter(member_ids.into_iter().map(|id| describe_target(log, RemovalTarget::Member(id)))).join(", ")
    };
    match change {
        ProjectChange::Create { name } => format!("created project {name}"),
        ProjectChange::Update { project_id, action, .. } => {
            let name = log
                .get_projects()
                .get_project(project_id)
                .map_or(project_id.to_string(), |project| project.name.clone());
            match action {
                ProjectAction::AddMembers(member_ids) => {
                    format!("added to project {name}: {}", name_members(member_ids))
                }
                ProjectAction::RemoveMembers(ids) => format!("removed from project {name}: {}", name_members(ids)),
                ProjectAction::RequestHistory(ids) => {
                    format!("requested the history of project {name} for: {}", name_members(ids))
                }
                ProjectAction::Close => format!("closed project {name}"),
            }
        }
        ProjectChange::Require { is_required: true, .. } => "required an audience for each share".into(),
        ProjectChange::Require { is_required: false, .. } => "ended the requirement of an audience".into(),
    }
}
