//! Recognizes the entries that arrive a second time while a lost database is rebuilt.

use std::collections::HashMap;

use super::segments::Segments;
use super::{AuditAction, AuditRecord};

/// The number of stored records with each key, less those whose entries have arrived again.
pub(super) struct RepeatFilter(HashMap<[u8; 16], u32>);

impl RepeatFilter {
    /// Reads every segment. A damaged one ends that, which only causes repeated records.
    pub fn load(segments: &Segments) -> Self {
        let (mut counts, mut next_cursor) = (HashMap::new(), Some(0));
        while let Some(Ok((records, cursor))) = next_cursor.map(|cursor| segments.read_page(cursor)) {
            records.iter().filter_map(compute_key).for_each(|key| *counts.entry(key).or_default() += 1);
            next_cursor = cursor;
        }
        Self(counts)
    }

    /// After the reconciliation, an action that a member can repeat counts as new.
    pub fn is_repeat(&mut self, record: &AuditRecord, has_reconciled: bool) -> bool {
        let may_be_repeat = !has_reconciled || matches!(record.action, AuditAction::Share | AuditAction::Admit);
        let count = compute_key(record).and_then(|key| self.0.get_mut(&key));
        let Some(count) = count.filter(|count| may_be_repeat && **count > 0) else { return false };
        *count -= 1;
        true
    }
}

/// Returns `None` for an action that has no entry in the log.
fn compute_key(AuditRecord { action, device_id, file_id, detail, .. }: &AuditRecord) -> Option<[u8; 16]> {
    use AuditAction::{Fetch, Gap, Invite, Play, Recover, Revoke};
    if matches!(action, Fetch | Gap | Invite | Play | Recover | Revoke) {
        return None;
    }
    let encoding = serde_json::to_vec(&(action, device_id, file_id, detail)).expect("a record has no map");
    blake3::hash(&encoding).as_bytes().first_chunk().copied()
}
