//! Keeps a watch that a restore has brought back from sharing, until the group or the user shows that it is still in use.
//!
//! A restore can erase every local trace of a removal, so each removal is also an `Unwatch` entry in the log.
//!
//! Invariant: the absence of that entry counts only if the group had another device from the backup until now.

use std::path::Path;
use std::time::Duration;

use reelswarm_proto::replica::Command;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::marker::read_marker_time;
use super::state::WatchState;
use super::tombstone::{delete_tombstones, list_tombstones};
use super::{Watcher, migration};
use crate::automation::table::{REMOVED_EXTENSION, RuleContext};
use crate::automation::{Environment, RuleDetails};
use crate::config::Watch;
use crate::error::NodeError;

/// A database that does not respond delays `unwatch` by at most this.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum PauseReason {
    /// The state is from a backup, and the watch may have been removed since.
    Restored,
    Removed,
}

fn get_rule_id(state_path: &Path) -> String {
    state_path.file_stem().unwrap_or_default().display().to_string()
}

fn has_other_device(environment: &Environment) -> bool {
    environment.replica.read_log(|log| log.current_device_count() > 1)
}

/// Returns the generation of a watch that is known to be in use now, or `None` if no other device could store its removal.
pub(super) fn find_generation(context: &RuleContext) -> Option<u32> {
    let (environment, rule_id) = (&context.environment, get_rule_id(&context.state_path));
    has_other_device(environment)
        .then(|| environment.replica.read_replica(|replica| replica.get_author().find_watch_generation(&rule_id)))
}

/// Returns whether the log has the removal of the watch whose state was at `state_path`. A repetition writes nothing.
pub(super) async fn publish_removal(environment: &Environment, state_path: &Path, is_repetition: bool) -> bool {
    let (state, rule_id) =
        (WatchState::read_file(state_path.with_extension(REMOVED_EXTENSION)).await, get_rule_id(state_path));
    let generation = match state.and_then(|state| state.generation) {
        Some(generation) => generation,
        None if is_repetition => return false,
        // A backup can have an earlier state of this watch, which had a generation.
        None => environment.replica.read_replica(|replica| replica.get_author().find_watch_generation(&rule_id)),
    };
    let result =
        timeout(WRITE_TIMEOUT, environment.replica.run_command(Command::RemoveWatch { rule_id, generation })).await;
    let Err(error) = result.map_err(NodeError::other).flatten() else { return true };
    tracing::warn!(?state_path, reason = ?error.message, "cannot publish the removal of a watch");
    false
}

/// Returns the stored state, paused if the marker shows a restore.
pub(super) async fn load_checked_state(rule: &Watch, context: &RuleContext) -> Result<WatchState, NodeError> {
    let mut state = migration::load_state(rule, context).await?;
    let marker_time = read_marker_time(&context.state_path).await?;
    if std::mem::replace(&mut state.marker_time, marker_time) != marker_time {
        state.record_restore();
        state.pause.get_or_insert(PauseReason::Restored);
    }
    Ok(state)
}

/// The watch then holds what its directory has received during the pause. It must not be running.
pub(super) async fn end_pause(rule: &Watch, context: &RuleContext) -> Result<(), NodeError> {
    let mut state = load_checked_state(rule, context).await?;
    state.record_restore();
    state.superseded_tombstones = delete_tombstones(context, &rule.directory).await?;
    (state.pause, state.generation) = (None, find_generation(context));
    context.write_state(&state).await
}

impl Watcher<'_> {
    /// Fails while the watch is paused. The device has reconciled since its start.
    pub(super) async fn check_not_paused(&mut self) -> Result<(), NodeError> {
        let (context, state) = (self.context, &mut self.state);
        let (rule_id, previous) = (get_rule_id(&context.state_path), (state.pause, state.generation));
        let tombstones = list_tombstones(context, &self.rule.directory).await?;
        let is_removed = |generation| {
            context
                .environment
                .replica
                .read_replica(|replica| replica.get_author().is_watch_removed(&rule_id, generation))
        };
        if tombstones.iter().any(|(_, modified_at)| !state.superseded_tombstones.contains(modified_at))
            || state.generation.is_some_and(is_removed)
        {
            state.pause = Some(PauseReason::Removed);
        }
        // A device that joins later knows only what this one tells it.
        state.generation = state.generation.filter(|_| has_other_device(&context.environment));
        match (state.pause, state.generation) {
            (Some(PauseReason::Restored), Some(_)) => state.pause = None,
            (None, None) => state.generation = find_generation(context),
            _ => {}
        }
        if (state.pause, state.generation) != previous {
            self.save_state().await?;
        }
        let cause = match self.state.pause {
            None => return self.record_project_change().await,
            Some(PauseReason::Removed) => {
                "this watch was removed, and a restore has brought it back; it may also have got another project since \
                 the backup"
            }
            Some(PauseReason::Restored) => {
                "this watch was restored or copied, and no other device can show that it was not removed meanwhile"
            }
        };
        context.set_details(RuleDetails { is_paused: true, ..RuleDetails::default() });
        Err(NodeError::other(format!("{cause}; remove it, or continue it with `reelswarm watches resume {rule_id}`")))
    }

    /// Ends the generation of the rule's earlier audience, with which a backup would otherwise share the later exports.
    /// A crash between the two writes pauses the watch.
    async fn record_project_change(&mut self) -> Result<(), NodeError> {
        if self.state.project == self.rule.project {
            return Ok(());
        }
        if let Some(generation) = self.state.generation {
            let command = Command::RemoveWatch { rule_id: get_rule_id(&self.context.state_path), generation };
            self.context.environment.replica.run_command(command).await?;
            self.state.generation = find_generation(self.context);
        }
        self.state.project.clone_from(&self.rule.project);
        self.save_state().await
    }
}
