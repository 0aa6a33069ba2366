//! Rescue: a removed device uploads a copy that it has pinned, if no current device can supply that file.
//!
//! The `uploader` offers file IDs, and the `receiver` accepts at most one per connection. The pieces follow in order,
//! and the receiver confirms the commit with an empty message. It seeds the copy, and durability pins and repairs it.
//!
//! Invariant: an [`OfferReply`] and that confirmation are all that the uploader receives. A receiver that cannot take an
//! upload closes the connection without a reason.

mod receiver;
mod uploader;

use reelswarm_crypto::FileId;
use serde::{Deserialize, Serialize};

pub(crate) use self::receiver::{RescueReceiver, run_rescue_receiver};
pub(crate) use self::uploader::RescueUploader;

/// Bounds the holders that one offer makes the receiver dial.
const MAX_OFFERED_FILE_COUNT: usize = 64;
/// Offers that a receiver examines for one uploader.
const OFFERS_PER_SECOND: u64 = 4;

#[derive(Serialize, Deserialize)]
enum OfferReply {
    Declined,
    /// `first_index` is not 0 if an earlier upload was interrupted.
    Accepted {
        file_id: FileId,
        first_index: u32,
    },
}
