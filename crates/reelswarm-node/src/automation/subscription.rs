//! Turns each matching offer or share into one job of the queue.
//!
//! Each record of the state file lists IDs of handled files. A handled file never gets a second job, whatever
//! becomes of its job or its output.

use std::collections::{BTreeSet, HashSet};
use std::convert::Infallible;
use std::fs::File as StateFile;
use std::io::Write;
use std::path::Path;

use parking_lot::MutexGuard;
use reelswarm_crypto::FileId;
use reelswarm_log::{File, FileState, Log};
use serde::Serialize;

use super::output_name::list_output_names;
use super::table::{Rule, RuleContext, write_record};
use super::{Environment, Subscription};
use crate::blocking::run_blocking;
use crate::control::{Control, IndexEvent};
use crate::data_directory::describe_io_error;
use crate::error::{ErrorKind, NodeError};
use crate::jobs::{JobQueue, JobRequest, JobState};
use crate::json_record::encode_json_record;
use crate::local_path::LocalPath;
use crate::text::fold_text;

/// A scan decodes this many files per acquisition of the replica lock, so that it does not delay gossip or transfers.
const SCAN_BATCH_LENGTH: usize = 256;

impl Rule for Subscription {
    const PLURAL_NAME: &'static str = "subscriptions";
    type State = BTreeSet<FileId>;

    fn directory(&self) -> &Path {
        &self.directory
    }

    fn get_identity(&self) -> impl Serialize {
        (&self.tag, &self.sharer, &self.pattern)
    }

    async fn build_initial_state(&self, environment: &Environment) -> Result<Self::State, NodeError> {
        if self.include_existing {
            return Ok(BTreeSet::new());
        }
        // Against the empty index of a new device, the whole library would count as new.
        environment.control.wait_until_ready().await;
        self.scan_index(&environment.control, FileState::is_listed).await
    }

    async fn run_until_failure(&self, context: &RuleContext) -> Result<Infallible, NodeError> {
        let control = &context.environment.control;
        // Subscribing before the scan leaves no gap between the two.
        let mut events = control.subscribe_index_events();
        let handled_ids = load_handled_ids(context).await?;
        let mut subscriber = Subscriber { rule: self, context, handled_ids, keyless_ids: BTreeSet::new() };
        let mut next_event = Some(IndexEvent::Unspecified);
        loop {
            let (mut file_ids, mut needs_scan, mut has_new_keys) = (BTreeSet::new(), false, false);
            while let Some(event) = next_event {
                match event {
                    IndexEvent::File(file_id) => drop(file_ids.insert(file_id)),
                    IndexEvent::Epoch => has_new_keys = true,
                    IndexEvent::Unspecified => needs_scan = true,
                }
                next_event = (!events.is_empty()).then(|| events.try_recv().unwrap_or(IndexEvent::Unspecified));
            }
            if needs_scan {
                file_ids = self.scan_index(control, is_fetchable).await?;
            } else if has_new_keys {
                file_ids.append(&mut subscriber.keyless_ids);
            }
            subscriber.deliver_files(file_ids).await?;
            context.set_error(None);
            next_event = Some(events.recv().await.unwrap_or(IndexEvent::Unspecified));
        }
    }
}

fn is_fetchable(state: FileState) -> bool {
    matches!(state, FileState::Offered | FileState::Live)
}

impl Subscription {
    fn is_match(&self, file: &File, log: &Log) -> bool {
        let sharer_name = || log.get_member_name(file.sharer).unwrap_or_default();
        self.tag.as_ref().is_none_or(|expected| file.description.tags.iter().any(|tag| expected.is_match(tag)))
            && self.sharer.as_ref().is_none_or(|expected| expected.is_match(sharer_name()))
            && self.pattern.as_ref().is_none_or(|pattern| pattern.is_match(&file.description.name))
    }

    async fn scan_index(
        &self,
        control: &Control,
        is_included: fn(FileState) -> bool,
    ) -> Result<BTreeSet<FileId>, NodeError> {
        let (rule, control) = (self.clone(), control.clone());
        run_blocking(move || {
            let device_ids: Vec<_> = control.lock_replica().log().iter_member_names().map(|(id, _)| id).collect();
            let mut matching_ids = BTreeSet::new();
            for device_id in device_ids {
                let file_ids = control.lock_replica().log().list_device_files(device_id);
                for batch in file_ids.chunks(SCAN_BATCH_LENGTH) {
                    let replica = control.lock_replica();
                    let files = batch.iter().filter_map(|file_id| replica.log().get_file(*file_id));
                    let files = files.filter(|file| is_included(file.state) && rule.is_match(file, replica.log()));
                    matching_ids.extend(files.map(|file| file.file_id));
                    MutexGuard::unlock_fair(replica);
                }
            }
            Ok::<_, NodeError>(matching_ids)
        })
        .await
    }
}

struct Subscriber<'a> {
    rule: &'a Subscription,
    context: &'a RuleContext,
    handled_ids: BTreeSet<FileId>,
    /// Matching files whose key this device cannot derive yet.
    keyless_ids: BTreeSet<FileId>,
}

impl Subscriber<'_> {
    async fn deliver_files(&mut self, file_ids: BTreeSet<FileId>) -> Result<(), NodeError> {
        let mut files = Vec::new();
        for file_id in file_ids {
            files.extend(self.select_file(file_id));
            tokio::task::consume_budget().await;
        }
        if files.is_empty() {
            return Ok(());
        }
        // Of several shares with one name, the oldest gets that name, as if each had arrived at once.
        files.sort_by_key(|file| (file.description.shared_at_unix_seconds, file.file_id.share_number().counter));
        let queue = self.context.environment.jobs.lock().await;
        let mut jobs = queue.list_jobs().await?;
        jobs.retain(|job| job.path.parent() == Some(&*self.rule.directory));
        // Another rule may have queued the file, or this one just before a crash.
        let queued_ids: HashSet<_> = jobs.iter().map(|job| job.file_id).collect();
        jobs.retain(|job| matches!(job.state, JobState::Queued | JobState::Running | JobState::Paused));
        let mut claimed_names: HashSet<_> =
            jobs.iter().filter_map(|job| Some(fold_text(job.path.file_name()?.to_str()?))).collect();
        for file in files {
            if !queued_ids.contains(&file.file_id) {
                self.create_job(&queue, &file, &mut claimed_names).await?;
            }
            append_handled_id(&self.context.state_path, file.file_id).await?;
            self.handled_ids.insert(file.file_id);
        }
        Ok(())
    }

    fn select_file(&mut self, file_id: FileId) -> Option<File> {
        let control = &self.context.environment.control;
        if self.handled_ids.contains(&file_id) || file_id.device() == control.device_id() {
            return None;
        }
        let replica = control.lock_replica();
        let file = replica.log().get_file(file_id);
        let file = file.filter(|file| is_fetchable(file.state) && self.rule.is_match(file, replica.log()))?;
        if replica.unwrap_file_key(file_id).is_err() {
            self.keyless_ids.insert(file_id);
            return None;
        }
        Some(file)
    }

    /// `claimed_names` are folded, because the volume may treat names that differ in case as equal.
    async fn create_job(
        &self,
        queue: &JobQueue,
        file: &File,
        claimed_names: &mut HashSet<String>,
    ) -> Result<(), NodeError> {
        let names = list_output_names(&file.description.name, file.file_id);
        let resolve_name = |name| LocalPath::resolve(self.rule.directory.join(name)).map_err(NodeError::other);
        for (index, name) in names.iter().enumerate() {
            if !claimed_names.insert(fold_text(name)) {
                continue;
            }
            let request = JobRequest {
                priority: self.rule.priority,
                should_retry: true,
                alternative_path: names.get(index + 1).map(resolve_name).transpose()?,
                ..JobRequest::new(file.file_id, resolve_name(name)?)
            };
            match queue.create_job(request).await {
                Err(error) if error.kind == ErrorKind::OutputExists => {}
                result => return result.map(drop),
            }
        }
        tracing::warn!(file_id = %file.file_id, ?names, "a subscription skipped a file, since both output names exist");
        Ok(())
    }
}

async fn append_handled_id(path: &Path, file_id: FileId) -> Result<(), NodeError> {
    let path = path.to_owned();
    run_blocking(move || {
        StateFile::options()
            .append(true)
            .open(&path)
            .and_then(|mut file| file.write_all(&encode_json_record(&[file_id])).and_then(|()| file.sync_data()))
            .map_err(describe_io_error("write", &path))
    })
    .await
}

/// Omits permanently retracted files, and rewrites the state file once they are the majority of it.
async fn load_handled_ids(context: &RuleContext) -> Result<BTreeSet<FileId>, NodeError> {
    let (records, control) = (context.read_state::<Vec<FileId>>().await?, context.environment.control.clone());
    let (stored_count, file_ids) = run_blocking(move || {
        let mut file_ids: BTreeSet<FileId> = records.into_iter().flatten().collect();
        let stored_count = file_ids.len();
        file_ids.retain(|file_id| !control.lock_replica().log().is_permanently_retracted(*file_id));
        Ok::<_, NodeError>((stored_count, file_ids))
    })
    .await?;
    if stored_count > 2 * file_ids.len() {
        write_record(context.state_path.clone(), &file_ids).await?;
    }
    Ok(file_ids)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::tests::Admin;

    #[tokio::test]
    async fn scan_covers_every_batch_and_applies_the_filters() {
        let mut admin = Admin::new();
        let (_root, control) = admin.admit_member();
        let expected = BTreeSet::from_iter(admin.deliver_offers(&control, SCAN_BATCH_LENGTH + 1));
        let build_rule = |pattern| -> Subscription {
            serde_json::from_value(serde_json::json!({ "directory": "/incoming", "pattern": pattern })).unwrap()
        };
        assert_eq!(build_rule("*.mov").scan_index(&control, is_fetchable).await, Ok(expected));
        assert_eq!(build_rule("*.wav").scan_index(&control, is_fetchable).await, Ok(BTreeSet::new()));
        assert_eq!(build_rule("*.mov").scan_index(&control, FileState::is_listed).await, Ok(BTreeSet::new()));
    }
}
