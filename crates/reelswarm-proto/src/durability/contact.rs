//! What a requester knows about one device that it has asked about one file.

use std::time::Duration;

use super::{DeviceReport, HolderStatus, Nonce, Operation, PinId, Receipt, Refusal, RequestOptions, VerificationLevel};

/// Interval between repetitions of a request that is unanswered or in progress.
pub(super) const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// After this many replies, a fetch or a reread is long, and nothing but its next poll has to wake the collection.
const STEADY_REPLY_COUNT: u32 = 15;
/// Replaces `POLL_INTERVAL` for a long fetch or reread that no user waits for. Its end is reported without a poll.
const BACKGROUND_POLL_INTERVAL: Duration = Duration::from_secs(8);
/// A device that leaves requests unanswered for this long is unreachable. Round trips reach 2 s on saturated links.
const REPLY_TIMEOUT: Duration = Duration::from_secs(6);
/// How long the reply to a probe qualifies its sender as a replica.
const PROBE_VALIDITY: Duration = Duration::from_secs(5);
/// A fetch that gains less than `MIN_PROGRESS_BYTES` in this time has stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
const MIN_PROGRESS_BYTES: u64 = 256 << 10;
/// The least time over which the rate of a replica is measured. It reports its progress once a second, to two polls.
pub(super) const RATE_WINDOW: Duration = Duration::from_millis(3900);
/// The slowest disk for which a verification or a final sync is not taken for a stall.
const MIN_DISK_BYTES_PER_SECOND: u64 = 50_000_000;
/// How long a release waits for its turn in a holder's queue of rereads.
const REREAD_QUEUE_TIMEOUT: Duration = Duration::from_mins(15);
/// Replaces `POLL_INTERVAL` while that queue is full.
const BUSY_POLL_INTERVAL: Duration = Duration::from_secs(20);

pub(super) struct Contact {
    /// An operation that requests a pin makes the device a replica of this collection.
    pub operation: Operation,
    /// The log or an earlier receipt says that the device has a pin.
    pub is_holder: bool,
    /// The device has sent a receipt for a pin during this collection.
    pub has_confirmed_pin: bool,
    /// It has reported a pin without a receipt, so its log lacks an entry on which the file's key depends.
    pub lacks_dependencies: bool,
    /// It was available, and then did not begin the takeover. Asking it again would keep the search from timing out.
    pub has_refused_takeover: bool,
    pub is_unreachable: bool,
    pub status: Option<HolderStatus>,
    /// `None` for a device that runs an earlier release.
    pub report: Option<DeviceReport>,
    pub needs_request: bool,
    pub last_request_time: Duration,
    pub last_reply_time: Duration,
    pub unanswered_since: Option<Duration>,
    pub completed_bytes: u64,
    /// The bytes per second that a replica has fetched in the last complete `RATE_WINDOW`.
    pub rate: Option<f64>,
    /// The time and the fetched bytes at the start of the present window.
    window_start: Option<(Duration, u64)>,
    /// How often the device was made a replica. One that is a candidate again has failed each time.
    pub selection_count: u32,
    /// The last receipt with a valid signature, which each poll of a transfer repeats.
    pub verified_receipt: Option<(Nonce, Receipt)>,
    /// When the device confirmed its pin after a reread that this collection had caused.
    pub reread_time: Option<Duration>,
    /// The pin to which `reread_time` applies.
    pub pin_id: Option<PinId>,
    /// The options of the last request.
    pub options: RequestOptions,
    last_progress_time: Duration,
    /// The consecutive replies that have reported a running fetch or reread.
    progress_reply_count: u32,
}

impl Contact {
    pub fn new(now: Duration) -> Self {
        Self {
            operation: Operation::Query,
            is_holder: false,
            has_confirmed_pin: false,
            lacks_dependencies: false,
            has_refused_takeover: false,
            is_unreachable: false,
            status: None,
            report: None,
            needs_request: true,
            last_request_time: now,
            last_reply_time: now,
            unanswered_since: None,
            completed_bytes: 0,
            rate: None,
            window_start: None,
            selection_count: 0,
            verified_receipt: None,
            reread_time: None,
            pin_id: None,
            options: RequestOptions::default(),
            last_progress_time: now,
            progress_reply_count: 0,
        }
    }

    pub fn has_pin(&self) -> bool {
        self.has_confirmed_pin && self.status == Some(HolderStatus::Pinned)
    }

    pub fn is_replica(&self) -> bool {
        self.operation.requests_pin()
    }

    /// Whether the device has answered that it has no pin and would take one.
    pub fn is_available(&self) -> bool {
        matches!(
            self.status,
            Some(HolderStatus::Available { .. } | HolderStatus::Fetching { .. } | HolderStatus::Cached)
        )
    }

    pub fn has_recent_reply(&self, now: Duration) -> bool {
        now <= self.last_reply_time + PROBE_VALIDITY
    }

    /// Returns infinity for a replica whose rate is unknown or 0.
    pub fn estimate_remaining_seconds(&self, size_bytes: u64) -> f64 {
        match self.is_disk_bound(size_bytes) {
            true => 0.0,
            false => size_bytes.saturating_sub(self.completed_bytes).max(1) as f64 / self.rate.unwrap_or(0.0),
        }
    }

    pub fn is_awaiting_reply(&self) -> bool {
        !self.is_unreachable && (self.needs_request || self.unanswered_since.is_some())
    }

    /// Whether a holder's receipt for its pin can be expected without a new placement.
    pub fn is_awaited_holder(&self, size_bytes: u64, now: Duration) -> bool {
        let is_verifying = self.is_verifying() && !self.is_stalled(size_bytes, now);
        self.is_holder && !self.is_replica() && !self.has_pin() && (is_verifying || self.is_awaiting_reply())
    }

    /// Whether the last request needs a reread that no user waits for, and that may therefore be queued for long.
    fn has_background_reread(&self) -> bool {
        match self.operation {
            Operation::Query => self.options.verification_level != VerificationLevel::Recent,
            Operation::Store => self.options.is_background,
            Operation::Takeover | Operation::Reread => true,
        }
    }

    fn is_queue_full(&self) -> bool {
        self.is_holder && self.status == Some(HolderStatus::Refused(Refusal::Busy)) && self.has_background_reread()
    }

    fn is_verifying(&self) -> bool {
        self.status == Some(HolderStatus::Verifying) || self.is_queue_full()
    }

    pub fn request_reread(&mut self, now: Duration) {
        (self.operation, self.status, self.needs_request) = (Operation::Reread, None, true);
        self.last_progress_time = now;
    }

    pub fn is_reread_expected(&self, size_bytes: u64, now: Duration) -> bool {
        self.operation == Operation::Reread && self.is_awaited_holder(size_bytes, now)
    }

    pub fn has_every_piece(&self, size_bytes: u64, now: Duration) -> bool {
        self.has_pin() || (self.is_disk_bound(size_bytes) && !self.is_stalled(size_bytes, now))
    }

    fn is_disk_bound(&self, size_bytes: u64) -> bool {
        self.status == Some(HolderStatus::Verifying) || self.completed_bytes >= size_bytes.max(1)
    }

    pub fn get_idle_time(&self, size_bytes: u64, now: Duration) -> Duration {
        let is_disk_bound = self.is_disk_bound(size_bytes);
        let disk_time = Duration::from_secs(if is_disk_bound { size_bytes / MIN_DISK_BYTES_PER_SECOND } else { 0 });
        let is_queued = self.is_verifying() && self.has_background_reread();
        let queue_time = if is_queued { REREAD_QUEUE_TIMEOUT } else { Duration::ZERO };
        now.saturating_sub(self.last_progress_time + disk_time + queue_time)
    }

    pub fn is_stalled(&self, size_bytes: u64, now: Duration) -> bool {
        self.is_unreachable || self.get_idle_time(size_bytes, now) >= STALL_TIMEOUT
    }

    pub fn start_replica(&mut self, operation: Operation, now: Duration) {
        self.operation = operation;
        self.selection_count += 1;
        self.needs_request = true;
        (self.completed_bytes, self.rate, self.window_start) = (0, None, None);
        self.last_progress_time = now;
    }

    pub fn record_reply(&mut self, status: HolderStatus, has_pin_receipt: bool, size_bytes: u64, now: Duration) {
        if let HolderStatus::Fetching { completed_bytes } = status {
            let completed_bytes = completed_bytes.min(size_bytes);
            let (start_time, start_bytes) = *self.window_start.get_or_insert((now, completed_bytes));
            if now >= start_time + RATE_WINDOW {
                self.rate = Some(completed_bytes.saturating_sub(start_bytes) as f64 / (now - start_time).as_secs_f64());
                self.window_start = Some((now, completed_bytes));
            }
            let threshold_bytes = (self.completed_bytes + MIN_PROGRESS_BYTES).min(size_bytes);
            if completed_bytes >= threshold_bytes && completed_bytes > self.completed_bytes {
                (self.completed_bytes, self.last_progress_time) = (completed_bytes, now);
            }
        } else if !self.is_replica() && self.status != Some(status) {
            self.last_progress_time = now;
        }
        // A replica that restarts is syncing for a moment, and then resumes with the pieces that it has.
        let is_refused = matches!(status, HolderStatus::Refused(refusal) if refusal != Refusal::Syncing);
        self.has_refused_takeover |=
            is_refused && self.operation == Operation::Takeover && self.progress_reply_count == 0;
        let is_first_read = self.status == Some(HolderStatus::Verifying)
            && self.options.verification_level == VerificationLevel::ReadFromDrive;
        let is_reread = self.operation == Operation::Reread
            || (self.operation == Operation::Takeover && !self.options.is_background);
        if has_pin_receipt && (is_first_read || is_reread) {
            self.reread_time = Some(now);
        }
        let is_in_progress = matches!(status, HolderStatus::Fetching { .. } | HolderStatus::Verifying);
        self.progress_reply_count = if is_in_progress { self.progress_reply_count.saturating_add(1) } else { 0 };
        self.status = Some(status);
        (self.is_unreachable, self.unanswered_since, self.last_reply_time) = (false, None, now);
        self.has_confirmed_pin |= has_pin_receipt;
        self.is_holder |= has_pin_receipt;
        if status == HolderStatus::Pinned {
            self.lacks_dependencies = !has_pin_receipt;
        }
        if (is_refused && (self.is_replica() || !self.is_queue_full())) || has_pin_receipt {
            self.operation = Operation::Query;
        }
    }

    pub fn mark_unreachable(&mut self) {
        (self.is_unreachable, self.unanswered_since, self.status) = (true, None, None);
    }

    pub fn apply_timeout(&mut self, now: Duration) {
        if self.unanswered_since.is_some_and(|time| now >= time + REPLY_TIMEOUT) {
            self.mark_unreachable();
        }
    }

    pub fn is_polled(&self) -> bool {
        self.is_replica() || self.is_awaiting_reply() || self.is_verifying()
    }

    fn is_steady(&self) -> bool {
        self.is_polled() && self.status.is_some() && self.progress_reply_count >= STEADY_REPLY_COUNT
    }

    fn get_poll_time(&self) -> Duration {
        self.last_request_time
            + match self.is_awaiting_reply() {
                false if self.is_queue_full() => BUSY_POLL_INTERVAL,
                false if self.is_steady() && self.options.is_background => BACKGROUND_POLL_INTERVAL,
                _ => POLL_INTERVAL,
            }
    }

    /// Returns the time of the next request, if only a long fetch or reread is in progress.
    pub fn get_steady_poll_time(&self) -> Option<Duration> {
        (self.is_steady() || self.is_queue_full()).then(|| self.get_poll_time())
    }

    /// Returns whether a request is due, and records it as sent.
    pub fn poll_request(&mut self, now: Duration) -> bool {
        let is_due = std::mem::take(&mut self.needs_request) || (self.is_polled() && now >= self.get_poll_time());
        if is_due {
            self.last_request_time = now;
            self.unanswered_since.get_or_insert(now);
        }
        is_due
    }
}
