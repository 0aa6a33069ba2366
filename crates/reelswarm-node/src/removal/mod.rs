//! Removes members and devices without the loss of a file, and reviews what they leave behind.

mod check;
mod erasure;
mod inventory;
mod kept_changes;
mod losses;
mod pending;
mod plan;
mod rescue;
mod unconfirmed;
mod unconfirmed_cache;

pub(crate) use self::check::join_names;
pub use self::erasure::RemovedDevice;
pub(crate) use self::erasure::{ErasureChecker, collect_inventories};
pub(crate) use self::inventory::InventoryPage;
pub use self::kept_changes::{ChangeSelector, restore_file};
pub(crate) use self::pending::RemovalState;
pub use self::plan::{KeptDevices, RemovalPlan, TargetSelector, execute_removal, plan_removal};
pub(crate) use self::rescue::{run_rescue_receiver, run_rescue_uploader};
pub use self::unconfirmed::{
    DecisionOutcome, DecisionRequest, EffectKind, EffectReview, EffectSummary, list_unconfirmed_effects, review_effects,
};
pub(crate) use self::unconfirmed_cache::run_cache_reviews;
