//! Which sends an addressed subscription receives.

use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_proto::replica::Replica;

use super::RuleStatus;
use crate::catalog::find_file;
use crate::config::Subscription;
use crate::wall_clock::get_unix_seconds;

/// A new inbox also receives the sends of this period, because a user often creates it after the sharer has asked for
/// one. A new machine does not get everything that was ever sent to its site.
const EARLIER_SEND_PERIOD: Duration = Duration::from_hours(7 * 24);

impl Subscription {
    /// Returns the Unix time of the oldest send that this rule receives if it is created now.
    pub(super) fn compute_min_send_time(&self) -> u64 {
        let is_limited = self.addressed && !self.include_existing;
        if is_limited { get_unix_seconds().saturating_sub(EARLIER_SEND_PERIOD.as_secs()) } else { 0 }
    }

    /// A rule that is not addressed needs no send.
    pub(super) fn has_required_send(&self, replica: &Replica, file_id: FileId, min_send_time: u64) -> bool {
        !self.addressed || replica.log().find_send_time(file_id, replica.device_id()) >= Some(min_send_time)
    }
}

impl RuleStatus<Subscription> {
    pub(crate) fn is_inbox_for(&self, replica: &Replica, file_id: FileId) -> bool {
        let Self { rule, details, .. } = self;
        rule.addressed
            && rule.has_required_send(replica, file_id, details.min_send_time)
            && find_file(replica, file_id)
                .is_none_or(|file| rule.build_filter(details.sharer_id, details.project_id)(&file))
    }
}
