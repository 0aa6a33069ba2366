//! Removes members and devices without the loss of a file, and reviews what they leave behind.

mod announcements;
mod cache_review;
mod check;
mod discard;
mod erasure;
mod inventory;
mod kept_changes;
mod losses;
mod plan;
mod rescue;
mod unconfirmed;

use std::sync::Arc;

use self::announcements::Announcements;
pub use self::cache_review::CacheReview;
pub(crate) use self::cache_review::run_cache_reviews;
pub(crate) use self::erasure::ErasureChecker;
pub use self::erasure::RemovedDevice;
pub(crate) use self::inventory::Inventories;
pub use self::kept_changes::{ChangeSelector, restore_file};
pub use self::losses::UnansweredFile;
pub(crate) use self::losses::list_unanswered_files;
pub use self::plan::{KeptDevices, RemovalPlan, TargetSelector, execute_removal, plan_removal};
pub(crate) use self::rescue::{RescueReceiver, RescueUploader, run_rescue_receiver};
pub use self::unconfirmed::{
    DecisionOutcome, DecisionRequest, EffectKind, EffectReview, EffectSummary, list_unconfirmed_effects, review_effects,
};
use crate::admission::RootKeySource;
use crate::audit::AuditLog;
use crate::catalog::Catalog;
use crate::copies::Copies;
use crate::replica::ReplicaHandle;
use crate::retention::Witnesses;
use crate::rpc::{RpcClient, RpcRouter};

/// Plans, checks and executes removals, and the decisions on what removed devices have signed.
#[derive(Clone)]
pub struct Removals {
    replica: ReplicaHandle,
    rpc: RpcClient,
    catalog: Catalog,
    copies: Copies,
    audit_log: Arc<AuditLog>,
    root_keys: RootKeySource,
    witnesses: Witnesses,
    inventories: Inventories,
    announcements: Announcements,
    lock: Arc<tokio::sync::Mutex<()>>,
}

impl Removals {
    pub(crate) fn new(
        rpc: RpcClient,
        catalog: Catalog,
        copies: Copies,
        audit_log: Arc<AuditLog>,
        root_keys: RootKeySource,
        witnesses: Witnesses,
    ) -> Self {
        let (inventories, announcements) =
            (Inventories::new(rpc.clone(), audit_log.clone()), Announcements::new(rpc.clone()));
        let (replica, lock) = (rpc.replica().clone(), Arc::default());
        Self { replica, rpc, catalog, copies, audit_log, root_keys, witnesses, inventories, announcements, lock }
    }

    pub(crate) fn inventories(&self) -> &Inventories {
        &self.inventories
    }

    pub(crate) fn add_handlers(&self, router: &mut RpcRouter) {
        self.inventories.add_handlers(router);
        self.announcements.add_handlers(router);
    }

    /// Hold the guard from the planning of a checked removal until it is in the log.
    pub(crate) async fn lock_removals(&self) -> tokio::sync::MutexGuard<'_, ()> {
        self.lock.lock().await
    }
}
