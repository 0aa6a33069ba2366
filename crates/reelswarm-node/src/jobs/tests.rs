use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use tempfile::TempDir;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use super::JobState::{Cancelled, Completed, Failed, Paused, Queued, Running};
use super::fetcher::FetchResult;
use super::scheduler::{MAX_FINISHED_JOBS, MAX_JOBS, SUBSCRIPTION_WINDOW};
use super::selection::MAX_ACTIVE_JOBS;
use super::*;
use crate::data_directory::encode_json_record;
use crate::transfer::FetchOutcome;

const CONTENT: &[u8] = b"final cut";

#[derive(Clone, Copy, PartialEq)]
enum FetchMode {
    Stalled,
    Progressing,
    /// The publication begins, and blocks until the mode is `Completing`.
    Publishing,
    Completing,
    Failing {
        is_transient: bool,
    },
}

struct MockFetcher(watch::Receiver<FetchMode>);

impl Fetcher for MockFetcher {
    type Output = ();

    async fn prepare_output(&self, _: &Job) -> Result<(), NodeError> {
        let mode = *self.0.borrow();
        match mode {
            FetchMode::Failing { is_transient: true } => {
                return Err(NodeError::from_io("cannot write", std::io::ErrorKind::TimedOut.into()));
            }
            FetchMode::Failing { is_transient: false } => {
                let [expected, actual] = [1, 2].map(|byte| Digest::from_bytes([byte; _]));
                return Err(reelswarm_store::StoreError::ManifestMismatch { expected, actual }.into());
            }
            _ => {}
        }
        let is_prepared = |mode: &FetchMode| matches!(mode, FetchMode::Publishing | FetchMode::Completing);
        self.0.clone().wait_for(is_prepared).await.map(drop).map_err(NodeError::other)
    }

    async fn publish_output(&self, file_id: FileId, path: &Path, (): ()) -> FetchResult {
        let mut file = File::create_new(path).map_err(|_| NodeError::new(ErrorKind::OutputExists, "output exists"))?;
        file.write_all(CONTENT).unwrap();
        self.0.clone().wait_for(|mode| *mode == FetchMode::Completing).await.map_err(NodeError::other)?;
        let media_fingerprint = reelswarm_media::compute_media_fingerprint(path, path).ok();
        Ok(FetchOutcome { media_fingerprint, ..self.wait_for_expected_content(file_id).await? })
    }

    async fn wait_for_expected_content(&self, _: FileId) -> FetchResult {
        Ok(FetchOutcome {
            size_bytes: CONTENT.len() as u64,
            digest: Digest::from_bytes(blake3::hash(CONTENT).into()),
            warnings: Vec::new(),
            media_fingerprint: None,
        })
    }

    async fn compare_selection(&self, _: &Job) -> FetchResult {
        unreachable!("no job of these tests has patterns")
    }

    async fn may_have_fetched(&self, _: FileId) -> bool {
        true
    }

    fn open_recorded_stream(&self, _: FileId, _: &Path) -> Option<reelswarm_store::StreamReader> {
        None
    }

    fn list_holders(&self, _: FileId) -> Vec<reelswarm_crypto::DeviceId> {
        Vec::new()
    }

    fn set_classes(&self, _: crate::transfer::JobClasses) {}

    fn set_job_live(&self, _: &Job, _: bool) {}

    fn is_retracted(&self, _: FileId) -> bool {
        false
    }

    fn get_completed_bytes(&self, _: FileId) -> Option<u64> {
        Some(if *self.0.borrow() == FetchMode::Stalled { 0 } else { rand::random() })
    }
}

struct Fixture {
    directory: TempDir,
    mode: watch::Sender<FetchMode>,
    queue: JobQueue,
    scheduler: AbortOnDropHandle<()>,
}

impl Fixture {
    fn new(mode: FetchMode) -> Self {
        Self::open(TempDir::new().unwrap(), mode)
    }

    fn open(directory: TempDir, mode: FetchMode) -> Self {
        let (mode, receiver) = watch::channel(mode);
        let (queue, scheduler) = JobQueue::open(&DataDirectory::new(directory.path()), MockFetcher(receiver)).unwrap();
        Self { directory, mode, queue, scheduler: AbortOnDropHandle::new(tokio::spawn(scheduler.run())) }
    }

    async fn restart_queue(self, mode: FetchMode) -> Self {
        self.scheduler.abort();
        self.scheduler.await.unwrap_err();
        Self::open(self.directory, mode)
    }

    async fn create_job(&self, name: &str, priority: i32) -> Result<Job, NodeError> {
        let path = LocalPath::resolve(self.directory.path().join(name)).unwrap();
        self.queue.create_job(JobRequest { priority, ..JobRequest::new(FileId::from_bytes([1; _]), path) }).await
    }

    async fn wait_for_states(&self, expected: &[JobState]) {
        let mut states = Vec::new();
        for _ in 0..3000 {
            states = self.queue.list_jobs().await.unwrap().iter().map(|job| job.state).collect();
            if states == expected {
                return;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        panic!("job states are {states:?}, expected {expected:?}");
    }
}

#[tokio::test]
async fn active_jobs_are_limited_and_stalled_jobs_do_not_block_the_queue() {
    let fixture = Fixture::new(FetchMode::Progressing);
    for index in 0..=MAX_ACTIVE_JOBS {
        fixture.create_job(&index.to_string(), 0).await.unwrap();
    }
    fixture.wait_for_states(&[Running, Running, Running, Running, Queued]).await;
    fixture.mode.send_replace(FetchMode::Stalled);
    fixture.wait_for_states(&[Running; 5]).await;
    fixture.mode.send_replace(FetchMode::Completing);
    fixture.wait_for_states(&[Completed; 5]).await;
}

#[tokio::test]
async fn only_transient_errors_are_retried() {
    for (is_transient, expected) in [(true, Queued), (false, Failed)] {
        let fixture = Fixture::new(FetchMode::Failing { is_transient });
        let path = LocalPath::resolve(fixture.directory.path().join("output")).unwrap();
        let request = JobRequest { should_retry: true, ..JobRequest::new(FileId::from_bytes([1; _]), path) };
        fixture.queue.create_job(request).await.unwrap();
        fixture.wait_for_states(&[expected]).await;
        fixture.mode.send_replace(FetchMode::Completing);
        fixture.wait_for_states(&[if is_transient { Completed } else { Failed }]).await;
    }
}

#[tokio::test]
async fn higher_priority_preempts_lower_priority() {
    let fixture = Fixture::new(FetchMode::Progressing);
    let first = fixture.create_job("first", 0).await.unwrap();
    fixture.create_job("second", 1).await.unwrap();
    fixture.wait_for_states(&[Queued, Running]).await;
    fixture.queue.update_job(first.job_id, JobAction::SetPriority(2)).await.unwrap();
    fixture.wait_for_states(&[Running, Queued]).await;
}

#[tokio::test]
async fn states_survive_a_restart_beside_a_damaged_record() {
    let fixture = Fixture::new(FetchMode::Progressing);
    for (name, action) in [("a", JobAction::Pause), ("b", JobAction::Cancel), ("c", JobAction::Resume)] {
        let job = fixture.create_job(name, 0).await.unwrap();
        fixture.queue.update_job(job.job_id, action).await.unwrap();
    }
    fs::write(fixture.directory.path().join("jobs/9.json"), "{").unwrap();
    let fixture = fixture.restart_queue(FetchMode::Completing).await;
    fixture.wait_for_states(&[Paused, Cancelled, Completed]).await;
    assert_eq!(fs::read(fixture.directory.path().join("damaged/jobs-9.json")).unwrap(), b"{");
    fixture.queue.update_job(JobId(1), JobAction::Resume).await.unwrap();
    fixture.queue.update_job(JobId(2), JobAction::Resume).await.unwrap_err();
    fixture.wait_for_states(&[Completed, Cancelled, Completed]).await;
}

#[tokio::test]
async fn mtime_of_a_directory_is_set_after_a_crash_that_follows_the_record_of_its_output() {
    let fixture = Fixture::new(FetchMode::Progressing);
    let job = fixture.create_job("card", 0).await.unwrap();
    fixture.wait_for_states(&[Running]).await;
    fs::create_dir(&*job.path).unwrap();
    let digest = Some(Digest::from_bytes([1; _]));
    let record = encode_json_record(&Job { digest, modified_at_milliseconds: Some(5000), ..job.clone() });
    fs::write(fixture.directory.path().join("jobs/1.json"), record).unwrap();
    let fixture = fixture.restart_queue(FetchMode::Stalled).await;
    fixture.wait_for_states(&[Completed]).await;
    assert_eq!(
        job.path.metadata().unwrap().modified().unwrap(),
        std::time::UNIX_EPOCH + Duration::from_nanos(5_000_317_300)
    );
}

#[tokio::test]
async fn output_published_before_a_crash_completes_the_job_only_if_its_digest_matches() {
    let fixture = Fixture::new(FetchMode::Progressing);
    let published = fixture.create_job("published", 0).await.unwrap();
    let foreign = fixture.create_job("foreign", 0).await.unwrap();
    fs::write(&*published.path, CONTENT).unwrap();
    fs::write(&*foreign.path, b"other cut").unwrap();
    let fixture = fixture.restart_queue(FetchMode::Completing).await;
    fixture.wait_for_states(&[Completed, Failed]).await;
    assert_eq!(fs::read(&*foreign.path).unwrap(), b"other cut");

    fs::remove_file(&*foreign.path).unwrap();
    fixture.queue.update_job(foreign.job_id, JobAction::Resume).await.unwrap();
    fixture.wait_for_states(&[Completed, Completed]).await;
}

#[tokio::test]
async fn second_job_for_one_path_is_refused() {
    let fixture = Fixture::new(FetchMode::Progressing);
    fixture.create_job("output", 0).await.unwrap();
    assert_eq!(fixture.create_job("output", 0).await.unwrap_err().kind, ErrorKind::OutputExists);
}

#[tokio::test]
async fn oldest_finished_jobs_are_pruned() {
    let fixture = Fixture::new(FetchMode::Progressing);
    let template = fixture.create_job("output", 0).await.unwrap();
    let jobs_directory = fixture.directory.path().join("jobs");
    for job_id in (2..MAX_FINISHED_JOBS as u64 + 3).map(JobId) {
        let record = encode_json_record(&Job { job_id, state: Cancelled, ..template.clone() });
        fs::write(jobs_directory.join(format!("{job_id}.json")), record).unwrap();
    }
    let fixture = fixture.restart_queue(FetchMode::Progressing).await;
    fixture.wait_for_states(&[&[Running][..], &[Cancelled; MAX_FINISHED_JOBS]].concat()).await;
    assert!(!jobs_directory.join("2.json").exists());
    fixture.mode.send_replace(FetchMode::Completing);
    fixture.wait_for_states(&[&[Completed][..], &[Cancelled; MAX_FINISHED_JOBS - 1]].concat()).await;
}

#[tokio::test]
async fn cancellation_frees_a_slot_of_the_full_queue() {
    let fixture = Fixture::new(FetchMode::Progressing);
    let template = fixture.create_job("output", 0).await.unwrap();
    for job_id in (2..=MAX_JOBS as u64).map(JobId) {
        let record = encode_json_record(&Job { job_id, state: Paused, ..template.clone() });
        fs::write(fixture.directory.path().join(format!("jobs/{job_id}.json")), record).unwrap();
    }
    let fixture = fixture.restart_queue(FetchMode::Progressing).await;
    assert!(fixture.create_job("other", 0).await.unwrap_err().message.contains("the queue is full"));
    fixture.queue.update_job(JobId(2), JobAction::Cancel).await.unwrap();
    fixture.create_job("other", 0).await.unwrap();
}

#[tokio::test]
async fn job_that_is_stopped_during_publication_is_completed() {
    for action in [JobAction::Pause, JobAction::Cancel] {
        let fixture = Fixture::new(FetchMode::Publishing);
        let job = fixture.create_job("output", 0).await.unwrap();
        while !job.path.exists() {
            tokio::task::yield_now().await;
        }
        let end_publication = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            fixture.mode.send_replace(FetchMode::Completing);
        };
        let (result, ()) = tokio::join!(fixture.queue.update_job(job.job_id, action), end_publication);
        assert!(result.unwrap_err().message.contains("completed"));
        fixture.wait_for_states(&[Completed]).await;
    }
}

#[tokio::test]
async fn job_is_completed_only_once_its_result_is_recorded() {
    let fixture = Fixture::new(FetchMode::Progressing);
    let job = fixture.create_job("output", 0).await.unwrap();
    let [jobs_directory, moved_directory] = ["jobs", "moved"].map(|name| fixture.directory.path().join(name));
    fs::rename(&jobs_directory, &moved_directory).unwrap();
    fixture.mode.send_replace(FetchMode::Completing);
    loop {
        let job = fixture.queue.list_jobs().await.unwrap().remove(0);
        assert_eq!(job.state, Running);
        if job.reason.is_some() {
            break;
        }
    }
    fs::rename(&moved_directory, &jobs_directory).unwrap();
    fixture.wait_for_states(&[Completed]).await;
    fs::remove_file(&*job.path).unwrap();
    let fixture = fixture.restart_queue(FetchMode::Completing).await;
    fixture.wait_for_states(&[Completed]).await;
    assert!(!job.path.exists());
}

#[tokio::test]
async fn job_whose_output_was_published_before_a_crash_cannot_be_stopped() {
    let fixture = Fixture::new(FetchMode::Progressing);
    let job = fixture.create_job("output", 0).await.unwrap();
    fs::write(&*job.path, CONTENT).unwrap();
    let fixture = fixture.restart_queue(FetchMode::Progressing).await;
    for action in [JobAction::Pause, JobAction::Cancel] {
        assert!(fixture.queue.update_job(job.job_id, action).await.unwrap_err().message.contains("already exists"));
    }
    fixture.mode.send_replace(FetchMode::Completing);
    fixture.wait_for_states(&[Completed]).await;
}

#[tokio::test]
async fn resumed_manifest_step_refuses_a_changed_output() {
    let fixture = Fixture::new(FetchMode::Completing);
    // A file in place of the history directory makes the first manifest step fail.
    let history_path = fixture.directory.path().join("ascmhl");
    fs::write(&history_path, "").unwrap();
    for name in ["intact", "changed"] {
        let path = LocalPath::resolve(fixture.directory.path().join(name)).unwrap();
        let request = JobRequest { should_write_mhl: true, ..JobRequest::new(FileId::from_bytes([1; _]), path) };
        fixture.queue.create_job(request).await.unwrap();
    }
    fixture.wait_for_states(&[Failed, Failed]).await;
    fs::remove_file(&history_path).unwrap();
    fs::write(fixture.directory.path().join("changed"), "another cut").unwrap();
    let fixture = fixture.restart_queue(FetchMode::Completing).await;
    for job_id in [1, 2].map(JobId) {
        fixture.queue.update_job(job_id, JobAction::Resume).await.unwrap();
    }
    fixture.wait_for_states(&[Completed, Failed]).await;
}

#[tokio::test]
async fn cancellation_of_a_blocked_attempt_does_not_block_the_queue() {
    let fixture = Fixture::new(FetchMode::Publishing);
    let job = fixture.create_job("output", 0).await.unwrap();
    while !job.path.exists() {
        tokio::task::yield_now().await;
    }
    let use_queue = async {
        let result = tokio::time::timeout(Duration::from_secs(60), fixture.create_job("other", 0)).await;
        fixture.mode.send_replace(FetchMode::Completing);
        result
    };
    let (cancellation, creation) = tokio::join!(fixture.queue.update_job(job.job_id, JobAction::Cancel), use_queue);
    creation.unwrap().unwrap();
    assert!(cancellation.unwrap_err().message.contains("completed"));
    fixture.wait_for_states(&[Completed; 2]).await;
}

#[tokio::test]
async fn job_takes_the_next_free_name_however_many_others_appear() {
    let fixture = Fixture::new(FetchMode::Progressing);
    let paths = ["", "_2027-01-08_143005Z", "_2027-01-08_143005Z_02", "_2027-01-08_143005Z_03"]
        .map(|suffix| LocalPath::resolve(fixture.directory.path().join(format!("cut{suffix}.mov"))).unwrap());
    let request = JobRequest::new(FileId::from_bytes([1; _]), paths[0].clone());
    fixture.queue.create_job(JobRequest { alternative_path: Some(paths[1].clone()), ..request }).await.unwrap();
    paths[..3].iter().for_each(|path| fs::write(&**path, "other cut").unwrap());
    fixture.mode.send_replace(FetchMode::Completing);
    fixture.wait_for_states(&[Completed]).await;
    assert_eq!(fs::read(&*paths[3]).unwrap(), CONTENT);
}

#[tokio::test]
async fn only_waiting_jobs_of_the_same_subscription_fill_its_window() {
    let fixture = Fixture::new(FetchMode::Progressing);
    let directory = fixture.directory.path().canonicalize().unwrap();
    let count_room = async |priority| fixture.queue.count_room(directory.clone(), priority).await.unwrap();
    let mut job_ids = Vec::new();
    for index in 0..MAX_ACTIVE_JOBS + SUBSCRIPTION_WINDOW / 2 + 1 {
        assert!(count_room(0).await >= SUBSCRIPTION_WINDOW / 2, "index={index}");
        let path = LocalPath::resolve(directory.join(index.to_string())).unwrap();
        let request = JobRequest { should_retry: true, ..JobRequest::new(FileId::from_bytes([1; _]), path) };
        job_ids.push(fixture.queue.create_job(request).await.unwrap().job_id);
    }
    assert_eq!((count_room(0).await, count_room(1).await), (0, SUBSCRIPTION_WINDOW));
    fixture.queue.update_job(job_ids.pop().unwrap(), JobAction::Pause).await.unwrap();
    assert_eq!(count_room(0).await, SUBSCRIPTION_WINDOW / 2);
}
