//! Stores, starts and stops the rules of one kind.
//!
//! `ID.json` holds a rule that a command added. `ID.state` holds what any rule has already done, and `ID.volume` the
//! mount point of its directory. `ID.identity` identifies the volume there, and `ID.removed` is the last state of a
//! removed watch.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join;
use parking_lot::Mutex;
use reelswarm_store::{allow_missing, delete_file, sync_parent_directory};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::{Environment, RuleDetails, RuleStatus};
use crate::blocking::run_blocking;
use crate::config::{RuleDefinition, compute_rule_id};
use crate::data_directory::{
    VOLUME_POLL_INTERVAL, VolumeIdentity, check_same_volume, create_private_directory, decode_json_records,
    decode_line, describe_io_error, encode_json_record, is_data_volume, list_record_paths, load_json_record,
    replace_private_file,
};
use crate::error::{ErrorKind, NodeError};
use crate::local_path::LocalPath;

/// Rules of one kind beyond which a command adds none. Each subscription scans the index once per start.
const MAX_RULE_COUNT: usize = 64;
/// The delay before a failed rule runs again doubles between these bounds.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
const IDENTITY_EXTENSION: &str = "identity";
pub(super) const LISTED_EXTENSION: &str = "listed";
pub(super) const MARKER_EXTENSION: &str = "marker";
pub(super) const REMOVED_EXTENSION: &str = "removed";

pub(crate) trait Rule:
    RuleDefinition + Clone + PartialEq + Serialize + DeserializeOwned + Send + Sync + 'static
{
    /// Whether a later rule reads the state of a removed one.
    const KEEPS_REMOVED_STATE: bool = false;

    /// Whether the rule waits while another volume is mounted in place of its own.
    const IS_BOUND_TO_VOLUME: bool = false;

    /// A record of the state file.
    type State: Serialize + Send + Sync;

    /// Returns the first record of the state file.
    fn build_initial_state(&self, context: &RuleContext)
    -> impl Future<Output = Result<Self::State, NodeError>> + Send;

    /// Follows the removal of the rule whose state was at `state_path`. Returns false if the log lacks a required entry.
    fn record_removal(_environment: &Environment, _state_path: &Path) -> impl Future<Output = bool> + Send {
        std::future::ready(true)
    }

    /// Completes [`Self::record_removal`] at each start, because a crash or a full disk can have prevented it.
    fn repeat_removal(_environment: &Environment, _state_path: &Path) -> impl Future<Output = ()> + Send {
        std::future::ready(())
    }

    /// Changes the state of a stopped rule that has reported [`RuleDetails::is_paused`], so that it runs again.
    fn end_pause(&self, _context: &RuleContext) -> impl Future<Output = Result<(), NodeError>> + Send {
        std::future::ready(Ok(()))
    }

    /// Whether a command that adds this rule replaces `other`, which has its ID, and keeps the state.
    fn is_refinement(&self, _other: &Self) -> bool {
        false
    }

    /// The state file exists. The rule must not act before the device has reconciled.
    fn run_until_failure(&self, context: &RuleContext) -> impl Future<Output = Result<Infallible, NodeError>> + Send;
}

pub(crate) struct RuleContext {
    pub environment: Arc<Environment>,
    pub state_path: PathBuf,
    directory: PathBuf,
    error: Mutex<Option<String>>,
    details: Mutex<RuleDetails>,
    /// Why `directory` is unusable. It is shown instead of `error`, which is then only a consequence.
    volume_error: Mutex<Option<String>>,
    /// Serializes the updates of `volume_error` and of the volume record.
    volume_lock: tokio::sync::Mutex<()>,
    is_bound_to_volume: bool,
    outage_count: AtomicU64,
    /// False while the command that adds the rule can still refuse it.
    pub is_running: bool,
    /// Locked during each write, which continues on its thread after the rule's task is aborted.
    is_removed: Arc<Mutex<bool>>,
}

impl RuleContext {
    /// Returns how often the directory has been found unusable.
    pub fn get_outage_count(&self) -> u64 {
        self.outage_count.load(Ordering::Relaxed)
    }

    pub async fn write_state(&self, state: &impl Serialize) -> Result<(), NodeError> {
        self.write_record("state", state).await
    }

    async fn write_record(&self, extension: &str, value: &impl Serialize) -> Result<(), NodeError> {
        self.replace_record(extension, encode_json_record(value)).await
    }

    pub async fn replace_record(&self, extension: &str, record: Vec<u8>) -> Result<(), NodeError> {
        self.write_file(extension, move |path| {
            create_private_directory(path.parent().expect("the path is inside the data directory"))?;
            replace_private_file(path, &record)
        })
        .await
    }

    /// Durably adds `record` to the state file.
    pub async fn append_state(&self, record: Vec<u8>) -> Result<(), NodeError> {
        self.write_file("state", move |path| {
            let mut file = File::options().append(true).open(path)?;
            file.write_all(&record).and_then(|()| file.sync_data())
        })
        .await
    }

    async fn write_file(
        &self,
        extension: &str,
        write: impl FnOnce(&Path) -> io::Result<()> + Send + 'static,
    ) -> Result<(), NodeError> {
        let (path, is_removed) = (self.state_path.with_extension(extension), self.is_removed.clone());
        run_blocking(move || {
            let is_removed = is_removed.lock();
            if *is_removed {
                return Err(NodeError::other("the rule was removed"));
            }
            write(&path).map_err(describe_io_error("write", &path))
        })
        .await
    }

    pub fn set_details(&self, details: RuleDetails) {
        *self.details.lock() = details;
    }

    /// Returns the mount point and the identity of the rule's volume, once its directory exists there.
    pub async fn wait_for_volume(&self) -> (LocalPath, VolumeIdentity) {
        loop {
            let guard = self.volume_lock.lock().await;
            let result = self.update_volume_record().await;
            replace_error(&self.volume_error, result.as_ref().err().map(NodeError::to_string), &self.state_path);
            drop(guard);
            match result {
                Ok(volume) => return volume,
                Err(_) => self.outage_count.fetch_add(1, Ordering::Relaxed),
            };
            sleep(VOLUME_POLL_INTERVAL).await;
        }
    }

    /// Reads the record each time, so that deleting it accepts a directory that has left its volume for good.
    async fn update_volume_record(&self) -> Result<(LocalPath, VolumeIdentity), NodeError> {
        let (environment, path) = (self.environment.clone(), self.state_path.with_extension("volume"));
        let (mount_point, identity): (Option<LocalPath>, Option<VolumeIdentity>) = run_blocking(move || {
            let mount_point = load_json_record(&environment.data_directory, &path)?;
            let identity = load_json_record(&environment.data_directory, &path.with_extension(IDENTITY_EXTENSION))?;
            Ok::<_, NodeError>((mount_point, identity))
        })
        .await?;
        let is_bound =
            self.is_bound_to_volume && !is_data_volume(&self.environment.data_directory, mount_point.as_ref()).await;
        let actual = check_same_volume(&self.directory, mount_point.clone(), identity.filter(|_| is_bound)).await?;
        if mount_point.zip(identity).as_ref() != Some(&actual) {
            self.record_volume(&actual).await?;
        }
        Ok(actual)
    }

    /// The waiting jobs of the directory follow, also those of a removed rule.
    async fn record_volume(&self, volume: &(LocalPath, VolumeIdentity)) -> Result<(), NodeError> {
        if self.is_bound_to_volume {
            self.environment.jobs.rebind_jobs(self.directory.clone(), volume.clone()).await?;
        }
        self.write_record(IDENTITY_EXTENSION, &volume.1).await?;
        self.write_record("volume", &volume.0).await
    }

    pub fn set_error(&self, error: Option<String>) {
        replace_error(&self.error, error, &self.state_path);
    }

    /// Returns at least one record.
    pub async fn read_state<T: DeserializeOwned + Send + 'static>(&self) -> Result<Vec<T>, NodeError> {
        let path = self.state_path.clone();
        run_blocking(move || {
            let content = fs::read(&path).map_err(describe_io_error("read", &path))?;
            // The first record is written atomically, and the later ones mean nothing without it.
            let first_line = content.split(|byte| *byte == b'\n').find(|line| !line.is_empty()).unwrap_or_default();
            if decode_line::<T>(first_line, &path)?.is_err() {
                return Err(NodeError::other(format!("{path:?} is corrupt; delete it to reset the rule")));
            }
            decode_json_records(&content, &path, 1)
        })
        .await
    }
}

/// Logs `error` unless it repeats the previous one.
fn replace_error(slot: &Mutex<Option<String>>, error: Option<String>, state_path: &Path) {
    let previous_error = std::mem::replace(&mut *slot.lock(), error.clone());
    if let Some(reason) = error.filter(|reason| Some(reason) != previous_error.as_ref()) {
        tracing::warn!(?state_path, ?reason, "a subscription or watch is not working");
    }
}

struct RunningRule<R> {
    rule: R,
    is_configured: bool,
    context: Arc<RuleContext>,
    _task: AbortOnDropHandle<()>,
}

#[derive(Clone)]
pub(crate) struct RuleTable<R> {
    directory: PathBuf,
    environment: Arc<Environment>,
    rules: Arc<Mutex<BTreeMap<String, RunningRule<R>>>>,
    /// Serializes additions and removals.
    update_lock: Arc<tokio::sync::Mutex<()>>,
}

/// Lets a rule read the others of its table, which owns its task.
pub(crate) struct WeakRuleList<R>(Weak<Mutex<BTreeMap<String, RunningRule<R>>>>);

impl<R: Rule> WeakRuleList<R> {
    /// Returns `None` once the daemon is stopping.
    pub fn list_rules(&self) -> Option<Vec<R>> {
        Some(self.0.upgrade()?.lock().values().map(|running| running.rule.clone()).collect())
    }
}

impl<R: Rule> RuleTable<R> {
    pub(super) fn downgrade(&self) -> WeakRuleList<R> {
        WeakRuleList(Arc::downgrade(&self.rules))
    }

    pub(super) fn start(configured_rules: &[R], environment: Arc<Environment>) -> Result<Self, NodeError> {
        let directory = environment.data_directory.path().join(R::PLURAL_NAME);
        let table = Self { directory, environment, rules: Arc::default(), update_lock: Arc::default() };
        configured_rules.iter().for_each(|rule| table.start_rule(rule.clone(), true));
        for path in list_record_paths(&table.directory)? {
            if path.extension().is_some_and(|extension| extension == "json") {
                let Some(rule) = load_json_record::<R>(&table.environment.data_directory, &path)? else { continue };
                if configured_rules.iter().any(|other| compute_rule_id(other) == compute_rule_id(&rule)) {
                    // The configured rule replaces it. Otherwise it would run again once that rule is deleted.
                    delete_file(&path).map_err(describe_io_error("delete", &path))?;
                } else {
                    table.start_rule(rule, false);
                }
            } else if path.extension().is_some_and(|extension| extension == "state" || extension == "volume")
                && matches!(path.with_extension("json").try_exists(), Ok(false))
                && !table
                    .rules
                    .lock()
                    .values()
                    .any(|running| running.context.state_path == path.with_extension("state"))
            {
                // The rule has left the configuration. The next start repeats a failed deletion.
                let (table, state_path) = (table.clone(), path.with_extension("state"));
                let _ = retire_state::<R>(&state_path);
                tokio::spawn(async move {
                    let _guard = table.update_lock.lock().await;
                    R::record_removal(&table.environment, &state_path).await;
                });
            } else if path.extension().is_some_and(|extension| extension == REMOVED_EXTENSION) {
                let (table, state_path) = (table.clone(), path.with_extension("state"));
                tokio::spawn(async move {
                    let _guard = table.update_lock.lock().await;
                    if matches!(tokio::fs::try_exists(&state_path).await, Ok(false)) {
                        R::repeat_removal(&table.environment, &state_path).await;
                    }
                });
            }
        }
        Ok(table)
    }

    pub fn list_rules(&self) -> Vec<R> {
        self.rules.lock().values().map(|running| running.rule.clone()).collect()
    }

    pub fn list_statuses(&self) -> Vec<RuleStatus<R>> {
        let rules = self.rules.lock();
        let statuses = rules.iter().map(|(rule_id, running)| RuleStatus {
            rule_id: rule_id.clone(),
            is_configured: running.is_configured,
            error: running.context.volume_error.lock().clone().or_else(|| running.context.error.lock().clone()),
            details: running.context.details.lock().clone(),
            rule: running.rule.clone(),
        });
        statuses.collect()
    }

    /// Returns once the rule is on disk. Adding an existing rule only resumes it.
    pub async fn add_rule(&self, rule: R) -> Result<RuleStatus<R>, NodeError> {
        // In a task of its own, a client that disconnects cannot leave the disk and the table different.
        let table = self.clone();
        tokio::spawn(async move { table.insert_rule(rule).await }).await.map_err(NodeError::other)?
    }

    /// Changes nothing unless the rule is paused.
    pub async fn resume_rule(&self, rule_id: String) -> Result<RuleStatus<R>, NodeError> {
        let table = self.clone();
        let resumption = async move {
            let _guard = table.update_lock.lock().await;
            table.restart_paused_rule(table.get_status(&rule_id)?).await
        };
        tokio::spawn(resumption).await.map_err(NodeError::other)?
    }

    /// Returns the result of [`Rule::record_removal`].
    pub async fn remove_rule(&self, rule_id: String) -> Result<bool, NodeError> {
        let table = self.clone();
        tokio::spawn(async move { table.delete_rule(&rule_id).await }).await.map_err(NodeError::other)?
    }

    async fn insert_rule(&self, rule: R) -> Result<RuleStatus<R>, NodeError> {
        let _guard = self.update_lock.lock().await;
        let rule_id = compute_rule_id(&rule);
        if let Ok(status) = self.get_status(&rule_id) {
            let message = format!("rule {rule_id} has the same directory and filters; remove it first");
            return if status.rule == rule {
                self.restart_paused_rule(status).await
            } else if !status.is_configured && rule.is_refinement(&status.rule) {
                self.build_context(&rule_id, &rule).write_record("json", &rule).await?;
                self.restart_rule(RuleStatus { rule, ..status }, false).await
            } else {
                Err(NodeError::refusal(message))
            };
        }
        if self.rules.lock().len() >= MAX_RULE_COUNT {
            return Err(NodeError::refusal(format!("the limit is {MAX_RULE_COUNT} {}; remove one", R::PLURAL_NAME)));
        }
        let context = self.build_context(&rule_id, &rule);
        let volume = check_same_volume(rule.directory(), None, None).await?;
        context.write_state(&rule.build_initial_state(&context).await?).await?;
        context.record_volume(&volume).await?;
        context.write_record("json", &rule).await?;
        self.start_rule(rule, false);
        self.get_status(&rule_id)
    }

    /// The caller holds `update_lock`.
    async fn restart_paused_rule(&self, status: RuleStatus<R>) -> Result<RuleStatus<R>, NodeError> {
        if status.details.is_paused { self.restart_rule(status, true).await } else { Ok(status) }
    }

    async fn restart_rule(&self, status: RuleStatus<R>, should_end_pause: bool) -> Result<RuleStatus<R>, NodeError> {
        let RuleStatus { rule_id, rule, is_configured, .. } = status;
        let is_stopped = self.rules.lock()[&rule_id].context.is_removed.clone();
        run_blocking(move || {
            *is_stopped.lock() = true;
            Ok::<_, NodeError>(())
        })
        .await?;
        let result = if should_end_pause { rule.end_pause(&self.build_context(&rule_id, &rule)).await } else { Ok(()) };
        let running = self.spawn_rule(&rule_id, rule, is_configured);
        self.rules.lock().insert(rule_id.clone(), running);
        result.and_then(|()| self.get_status(&rule_id))
    }

    async fn delete_rule(&self, rule_id: &str) -> Result<bool, NodeError> {
        let _guard = self.update_lock.lock().await;
        if self.get_status(rule_id)?.is_configured {
            let message = format!("rule {rule_id} is in config.toml; delete it there and restart the daemon");
            return Err(NodeError::new(ErrorKind::Usage, message));
        }
        let path = self.get_path(rule_id, "json");
        run_blocking(move || delete_file(&path).map_err(describe_io_error("delete", &path))).await?;
        let Some(context) = self.rules.lock().remove(rule_id).map(|running| running.context) else { return Ok(true) };
        let result = run_blocking(move || {
            *context.is_removed.lock() = true;
            retire_state::<R>(&context.state_path).map_err(describe_io_error("delete", &context.state_path))
        })
        .await;
        let is_recorded = R::record_removal(&self.environment, &self.get_path(rule_id, "state")).await;
        result.map(|()| is_recorded)
    }

    fn get_status(&self, rule_id: &str) -> Result<RuleStatus<R>, NodeError> {
        self.list_statuses().into_iter().find(|status| status.rule_id == rule_id).ok_or_else(|| {
            NodeError::refusal(format!("there is no rule {rule_id:?}; `reelswarm {}` shows the IDs", R::PLURAL_NAME))
        })
    }

    fn get_path(&self, rule_id: &str, extension: &str) -> PathBuf {
        self.directory.join(rule_id).with_extension(extension)
    }

    fn build_context(&self, rule_id: &str, rule: &R) -> RuleContext {
        RuleContext {
            environment: self.environment.clone(),
            state_path: self.get_path(rule_id, "state"),
            directory: rule.directory().to_owned(),
            error: Mutex::default(),
            details: Mutex::default(),
            volume_error: Mutex::default(),
            volume_lock: tokio::sync::Mutex::default(),
            is_bound_to_volume: R::IS_BOUND_TO_VOLUME,
            outage_count: AtomicU64::default(),
            is_running: false,
            is_removed: Arc::default(),
        }
    }

    fn start_rule(&self, rule: R, is_configured: bool) {
        self.rules
            .lock()
            .entry(compute_rule_id(&rule))
            .or_insert_with_key(|id| self.spawn_rule(id, rule, is_configured));
    }

    fn spawn_rule(&self, rule_id: &str, rule: R, is_configured: bool) -> RunningRule<R> {
        let context = Arc::new(RuleContext { is_running: true, ..self.build_context(rule_id, &rule) });
        let task = tokio::spawn(
            join(supervise_rule(rule.clone(), context.clone()), monitor_volume(context.clone())).map(drop),
        );
        RunningRule { rule, is_configured, context, _task: AbortOnDropHandle::new(task) }
    }
}

/// Removes the records of a rule that has ended, so that a later rule with its ID starts as a new one.
fn retire_state<R: Rule>(state_path: &Path) -> io::Result<()> {
    if R::KEEPS_REMOVED_STATE {
        allow_missing(fs::rename(state_path, state_path.with_extension(REMOVED_EXTENSION)))?;
    } else {
        allow_missing(fs::remove_file(state_path))?;
    }
    for extension in ["volume", IDENTITY_EXTENSION, LISTED_EXTENSION, MARKER_EXTENSION] {
        allow_missing(fs::remove_file(state_path.with_extension(extension)))?;
    }
    let mut paths = list_record_paths(&state_path.with_file_name("")).unwrap_or_default();
    paths.retain(|path| path.extension().is_some_and(|extension| extension == REMOVED_EXTENSION));
    paths.sort_by_cached_key(|path| path.metadata().and_then(|metadata| metadata.modified()).ok());
    paths.iter().rev().skip(MAX_RULE_COUNT).try_for_each(fs::remove_file)?;
    sync_parent_directory(state_path)
}

/// Keeps `volume_error` current while the rule is idle.
async fn monitor_volume(context: Arc<RuleContext>) {
    loop {
        context.wait_for_volume().await;
        sleep(VOLUME_POLL_INTERVAL).await;
    }
}

async fn supervise_rule(rule: impl Rule, context: Arc<RuleContext>) {
    let mut retry_delay = MIN_RETRY_DELAY;
    loop {
        let start_time = Instant::now();
        let Err(error) = run_rule(&rule, &context).await;
        context.set_error(Some(error.message));
        if start_time.elapsed() > MAX_RETRY_DELAY {
            retry_delay = MIN_RETRY_DELAY;
        }
        sleep(retry_delay).await;
        retry_delay = (2 * retry_delay).min(MAX_RETRY_DELAY);
    }
}

async fn run_rule(rule: &impl Rule, context: &RuleContext) -> Result<Infallible, NodeError> {
    let path = &context.state_path;
    if !tokio::fs::try_exists(path).await.map_err(describe_io_error("inspect", path))? {
        context.write_state(&rule.build_initial_state(context).await?).await?;
    }
    rule.run_until_failure(context).await
}
