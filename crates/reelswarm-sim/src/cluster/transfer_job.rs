//! The production [`Transfer`] together with what its driver holds.

use reelswarm_crypto::FileId;
use reelswarm_proto::replica::{Replica, SpaceLease};
use reelswarm_proto::transfer::{Step, Transfer, TransferKind, Unavailability};

pub(crate) type JobKey = (FileId, TransferKind);

pub(crate) struct TransferJob {
    pub transfer: Transfer,
    pub lease: Option<SpaceLease>,
    /// The step has submitted a command to the replica.
    pub is_waiting: bool,
}

impl TransferJob {
    pub fn new((file_id, kind): JobKey) -> Self {
        Self { transfer: Transfer::new(file_id, kind), lease: None, is_waiting: false }
    }

    pub fn poll_step(&self, replica: &Replica) -> Result<Option<Step>, Unavailability> {
        if self.is_waiting { Ok(None) } else { self.transfer.poll_step(replica) }
    }

    /// Completes [`Step::Reserve`].
    pub fn accept_lease(&mut self, lease: SpaceLease) {
        (self.lease, self.is_waiting) = (Some(lease), false);
        self.transfer.complete_step();
    }
}
