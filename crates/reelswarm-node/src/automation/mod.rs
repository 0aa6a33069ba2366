//! Rules that fetch and share files with no command: subscriptions and watches.
//!
//! Each rule is one task with one state file. A device without rules runs nothing here.

mod inbox;
mod index_scan;
mod output_paths;
mod subscription;
mod table;
mod tracked_map;
mod version_stacks;
mod versions;
mod watch;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reelswarm_log::{MemberId, ProjectId};
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedMutexGuard, SetOnce};

pub(crate) use self::table::RuleTable;
use self::table::WeakRuleList;
pub(crate) use self::watch::compact_watch_states;
use crate::blocking::run_blocking;
use crate::catalog::{Catalog, SharerCount};
use crate::config::{Subscription, Watch, check_directories};
use crate::copies::{Copies, Outputs};
use crate::data_directory::DataDirectory;
use crate::error::NodeError;
use crate::jobs::JobQueue;
use crate::replica::ReplicaHandle;
use crate::sharing::Shares;
use crate::transfer::Transfers;

/// A rule on a volume that does not respond delays the start of another rule by at most this.
const DIRECTORY_CHECK_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RuleStatus<R> {
    pub rule_id: String,
    /// The rule is in `config.toml`, and only an edit of that file removes it.
    pub is_configured: bool,
    /// Why the rule is not working at present. It is retried.
    pub error: Option<String>,
    #[serde(flatten)]
    pub details: RuleDetails,
    pub rule: R,
}

/// What a running rule reports about itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RuleDetails {
    /// After a restore, the watch shares nothing until the user resumes it.
    pub is_paused: bool,
    /// What a working rule waits for: keys, a decision of an admin, or further frames.
    pub waiting_reason: Option<String>,
    /// The member to whom the `sharer` of a subscription is bound.
    pub sharer_id: Option<MemberId>,
    /// Likewise for its `project`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub project_id: Option<ProjectId>,
    pub is_sharer_removed: bool,
    /// The matching files that a subscription cannot fetch until their sharers run `reshare`.
    pub missing_keys: Vec<SharerCount>,
    /// The matching files that a subscription does not fetch until an admin confirms them.
    pub unconfirmed_file_count: usize,
    /// The Unix time of the oldest send that an addressed subscription receives.
    #[serde(skip)]
    pub min_send_time: u64,
}

/// The parts of the daemon that rules use.
#[derive(Clone)]
pub(crate) struct Environment {
    pub data_directory: DataDirectory,
    pub replica: ReplicaHandle,
    pub catalog: Catalog,
    pub copies: Copies,
    pub outputs: Outputs,
    pub shares: Shares,
    pub transfers: Transfers,
    pub jobs: JobQueue,
    pub directory_locks: Arc<Mutex<BTreeMap<PathBuf, Arc<tokio::sync::Mutex<()>>>>>,
    /// Set for watches, which must not share the outputs of these.
    pub subscriptions: Option<RuleTable<Subscription>>,
    /// Set once every stored watch has started. A watch must not share the exports of another project.
    pub watches: Arc<SetOnce<WeakRuleList<Watch>>>,
}

impl Environment {
    /// Subscriptions may share a directory, so each locks it from the choice of an output path until its job exists.
    async fn lock_directory(&self, directory: &Path) -> OwnedMutexGuard<()> {
        self.directory_locks.lock().retain(|_, lock| Arc::strong_count(lock) > 1);
        let lock = self.directory_locks.lock().entry(directory.to_owned()).or_default().clone();
        lock.lock_owned().await
    }
}

pub(crate) struct Automation {
    pub subscriptions: RuleTable<Subscription>,
    pub watches: RuleTable<Watch>,
}

impl Automation {
    /// Starts the configured and the stored rules. They stop when the result is dropped.
    pub fn start(
        subscriptions: &[Subscription],
        watches: &[Watch],
        environment: Environment,
    ) -> Result<Self, NodeError> {
        let subscriptions = RuleTable::start(subscriptions, Arc::new(environment.clone()))?;
        let environment = Environment { subscriptions: Some(subscriptions.clone()), ..environment };
        let watch_list = environment.watches.clone();
        let watches = RuleTable::start(watches, Arc::new(environment))?;
        assert!(watch_list.set(watches.downgrade()).is_ok(), "an environment belongs to one `Automation`");
        Ok(Self { subscriptions, watches })
    }

    pub fn list_errors(&self) -> Vec<String> {
        let subscriptions = self.subscriptions.list_statuses().into_iter().map(|status| (status.rule_id, status.error));
        let watches = self.watches.list_statuses().into_iter().map(|status| (status.rule_id, status.error));
        subscriptions
            .chain(watches)
            .filter_map(|(rule_id, error)| Some(format!("rule {rule_id}: {}", error?)))
            .collect()
    }
}

/// As [`check_directories`], on a blocking thread.
pub(crate) async fn check_rule_directories(
    subscriptions: Vec<Subscription>,
    watches: Vec<Watch>,
) -> Result<(), NodeError> {
    run_blocking(move || check_directories(&subscriptions, &watches, DIRECTORY_CHECK_TIMEOUT)).await
}
