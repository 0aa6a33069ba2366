//! Tracks for how long this device expects others to republish the shares that a removed device has erased (I13).
//!
//! Until then, any name or stack of versions may lack a file. The wait has to end, because nobody else may ever have had
//! the share.

use std::collections::HashMap;
use std::time::Duration;

use reelswarm_crypto::ShareNumber;
use reelswarm_log::Log;

/// Holders republish after 3 s, and the last of 2,000 other devices takes its turn after 58 s.
const REPUBLICATION_TIMEOUT: Duration = Duration::from_secs(60);
/// For a share that was erased before the start, and so has had some time already.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct ErasedFiles {
    deadlines: HashMap<ShareNumber, Duration>,
}

impl ErasedFiles {
    pub fn new(log: &Log, now: Duration) -> Self {
        Self {
            deadlines: log.list_erased_numbers().into_iter().map(|number| (number, now + STARTUP_TIMEOUT)).collect(),
        }
    }

    pub fn update_deadlines(&mut self, log: &Log, now: Duration) {
        let get_deadline = |number| self.deadlines.get(&number).copied().unwrap_or(now + REPUBLICATION_TIMEOUT);
        self.deadlines = log.list_erased_numbers().into_iter().map(|number| (number, get_deadline(number))).collect();
    }

    pub fn get_remaining_time(&self, log: &Log, now: Duration) -> Option<Duration> {
        let pending =
            self.deadlines.iter().filter(|&(&number, &deadline)| now < deadline && log.is_number_erased(number));
        pending.map(|(_, &deadline)| deadline - now).max()
    }
}
