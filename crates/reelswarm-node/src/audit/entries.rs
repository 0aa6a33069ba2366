//! Derives audit records from log entries. An entry whose author never had the right to sign it gives no record.

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{Log, LogChange, Payload, RemovalTarget, Role, VerifiedEntry};
use reelswarm_proto::replica::Replica;

use super::{AuditAction, AuditRecord};
use crate::catalog::{find_file_name, read_entry_name};

pub(super) fn build_record(
    replica: &Replica,
    recorded_at: u64,
    action: AuditAction,
    device_id: DeviceId,
    file_id: Option<FileId>,
) -> AuditRecord {
    let member = replica.log().get_device(device_id).map(|device| device.member_name.to_owned());
    let file_name = file_id.and_then(|file_id| find_file_name(replica, file_id));
    AuditRecord { recorded_at, action, member, device_id, file_id, file_name, detail: String::new() }
}

pub(super) fn describe_change(replica: &Replica, change: &LogChange, recorded_at: u64) -> Vec<AuditRecord> {
    let log = replica.log();
    let mut records = Vec::new();
    for entry in &change.added {
        let mut add_record = |action, file: Option<(FileId, Option<String>)>, detail| {
            let (file_id, file_name) = file.unzip();
            let record = build_record(replica, recorded_at, action, entry.author(), None);
            records.push(AuditRecord { file_id, file_name: file_name.flatten(), detail, ..record });
        };
        match entry.decode_payload() {
            Some(Payload::Share { file_id, description, .. }) => {
                let detail = format!("{} bytes", description.size_bytes);
                add_record(AuditAction::Share, Some((file_id, read_entry_name(entry))), detail);
            }
            Some(Payload::Grant { file_id, .. }) if is_from_sharer(log, entry, file_id) => {
                let action = if entry.is_send() { AuditAction::Send } else { AuditAction::Reshare };
                add_record(action, Some((file_id, find_name(replica, change, file_id))), String::new());
            }
            Some(Payload::Admit(admit)) => {
                if let Some(detail) = describe_device(log, admit.request.device_id) {
                    add_record(AuditAction::Admit, None, detail);
                }
            }
            Some(Payload::Remove(removal)) if may_remove(log, entry.author()) => {
                add_record(AuditAction::Remove, None, describe_target(log, removal.target));
            }
            Some(Payload::Reject { device_id, .. }) if may_remove(log, entry.author()) => {
                let detail = describe_target(log, RemovalTarget::Device(device_id));
                add_record(AuditAction::Reject, None, detail);
            }
            _ => {}
        }
    }
    for retraction in &change.retractions {
        let record =
            build_record(replica, recorded_at, AuditAction::Retract, retraction.author, Some(retraction.file_id));
        let is_retracted = log.get_file_state(retraction.file_id).is_retracted();
        records.extend(
            is_retracted.then(|| AuditRecord { file_name: find_name(replica, change, retraction.file_id), ..record }),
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

fn describe_device(log: &Log, device_id: DeviceId) -> Option<String> {
    let device = log.get_device(device_id)?;
    let role = if device.role == Role::Admin { "admin " } else { "" };
    Some(format!("{role}device {device_id} of member {}", device.member_name))
}

/// A retraction compacts the entries that have the name.
fn find_name(replica: &Replica, change: &LogChange, file_id: FileId) -> Option<String> {
    let mut dropped_entries = change.dropped.iter().filter(|entry| entry.file_id() == Some(file_id));
    dropped_entries.find_map(read_entry_name).or_else(|| find_file_name(replica, file_id))
}
