//! Derives from the entries of a log what its discards may do to a file.
//!
//! Every other rule about retractions applies, without an exception, to the same log without its discards.

use std::collections::BTreeSet;

use reelswarm_crypto::FileId;
use reelswarm_log::{EntryId, EntryKind, FileState, GroupId, Log, Payload, Revoke, VerifiedEntry};

use super::{CheckResult, require};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum DiscardStatus {
    /// No discard lists a `Share` of the file.
    Absent,
    Restored,
    /// A removed admin has signed the discard, the removal that it cites or its restoration. Or it omits a `Share`.
    Disputed,
    Effective,
}

fn decode_discard(entry: &VerifiedEntry) -> Option<Revoke> {
    match (entry.kind() == EntryKind::Revoke).then(|| entry.decode_payload())?? {
        Payload::Revoke(revoke) if revoke.entry_ids.contains(&Revoke::DISCARD_MARKER) => Some(revoke),
        _ => None,
    }
}

/// Returns `None` if `log` has no discard.
pub(super) fn strip_discards(log: &Log, group_id: GroupId) -> Option<Log> {
    let is_discard = |entry: &VerifiedEntry| decode_discard(entry).is_some();
    let other_entries = log.iter_entries().filter(|entry| !is_discard(entry)).cloned();
    log.iter_entries().any(is_discard).then(|| Log::load(group_id, other_entries))
}

/// The root key is the only author without a member.
fn has_undisputed_author(log: &Log, entry: &VerifiedEntry) -> bool {
    log.get_member_id(entry.author()).is_none() || log.is_current(entry.author())
}

/// Applies the rules of `docs/formats/entries.md`.
pub(super) fn derive_discard_status(log: &Log, file_id: FileId) -> DiscardStatus {
    // Unlike `iter_entries`, this includes a `Share` that exists only inside a `Preserve`.
    let shares = log.list_file_entries(file_id).into_iter().filter(|entry| entry.kind() == EntryKind::Share);
    let statuses = BTreeSet::from_iter(shares.map(|share| {
        let statuses = log.iter_entries().filter_map(|entry| evaluate_discard(log, entry, share.id()));
        statuses.max().unwrap_or(DiscardStatus::Absent)
    }));
    match statuses.last() {
        Some(DiscardStatus::Effective) if statuses.len() > 1 => DiscardStatus::Disputed,
        status => status.copied().unwrap_or(DiscardStatus::Absent),
    }
}

/// Returns `None` unless `entry` is a discard that lists `share_id`.
fn evaluate_discard(log: &Log, entry: &VerifiedEntry, share_id: EntryId) -> Option<DiscardStatus> {
    let revoke = decode_discard(entry).filter(|revoke| revoke.entry_ids.contains(&share_id))?;
    let removals = Vec::from_iter(log.iter_entries().filter(|other| other.kind() == EntryKind::Remove));
    let mut restorations = removals.iter().filter(|removal| {
        matches!(removal.decode_payload(), Some(Payload::Remove(remove))
            if remove.survivors.contains(&share_id) && remove.survivors.contains(&entry.id()))
    });
    let is_undisputed = has_undisputed_author(log, entry)
        && removals.iter().any(|removal| removal.id() == revoke.removal_id && has_undisputed_author(log, removal));
    Some(if restorations.clone().any(|removal| has_undisputed_author(log, removal)) {
        DiscardStatus::Restored
    } else if is_undisputed && restorations.next().is_none() {
        DiscardStatus::Effective
    } else {
        DiscardStatus::Disputed
    })
}

/// `base_state` is the state of `file_id` without the discards.
pub(super) fn check_discarded_state(
    file_id: FileId,
    status: DiscardStatus,
    state: FileState,
    base_state: FileState,
) -> CheckResult {
    let is_expected = match status {
        _ if base_state.is_retracted() => state == base_state,
        DiscardStatus::Absent | DiscardStatus::Restored => state == base_state,
        DiscardStatus::Disputed => [base_state, FileState::Voided, FileState::Retracted].contains(&state),
        DiscardStatus::Effective => state == FileState::Retracted,
    };
    require!(is_expected, "I13: {file_id} is {state:?}, and {base_state:?} without its discard, which is {status:?}");
    Ok(())
}
