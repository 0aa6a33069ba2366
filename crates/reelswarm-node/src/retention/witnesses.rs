//! Asks other devices for what they have seen and the log does not keep: the IDs of compacted files, and the ages of entries.
//!
//! An age is measured on one device, so the clocks of two need not agree. No answer is an input of the index (I1).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::future::BoxFuture;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{FileRef, ShareRanges};
use reelswarm_proto::version::Appended;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::arrival_times::{WitnessedRetraction, list_witnessed_retractions};
use super::pinned_files::list_known_files;
use super::recent_retractions::has_expired_since_contact;
use crate::control::Control;
use crate::data_directory::Record;
use crate::error::{ErrorKind, NodeError};
use crate::rpc::{GuestMessage, Survey, run_survey};
use crate::transport::PeerDirectory;

/// For all devices of one survey together.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum WitnessQuery {
    Files(BTreeSet<FileRef>),
    /// The retractions by `device_id` of its own files in `ranges`.
    Retractions {
        device_id: DeviceId,
        ranges: ShareRanges,
    },
    /// Only earlier development builds send it. The answer is empty, because they give out keys by the ages (B14).
    Admissions(BTreeSet<DeviceId>),
    /// Those of the files whose grace period has ended on the witness within the last `contact_age`. Only earlier
    /// builds ask that.
    ExpiredFiles {
        file_refs: BTreeSet<FileRef>,
        contact_age: Duration,
    },
    RetractionAges(BTreeSet<FileRef>),
}

/// Each kind of query fills one field, and omits what the witness does not know.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct WitnessAnswer {
    pub file_ids: Vec<FileId>,
    pub retractions: Vec<WitnessedRetraction>,
    /// Always empty. Earlier development builds cannot decode an answer without it.
    admission_ages: Vec<(DeviceId, Duration)>,
    /// The witness's `grace_period`, and the seconds since each retraction arrived.
    pub retraction_ages: Appended<(Duration, BTreeMap<FileId, u64>)>,
}

pub(crate) type WitnessReply = Result<WitnessAnswer, NodeError>;

impl Record for WitnessReply {
    const TYPE_NAME: &'static str = "witness-reply";
}

pub(crate) async fn answer_witness_query(control: &Control, peer: DeviceId, query: WitnessQuery) -> WitnessReply {
    if !control.is_current(peer) || control.is_removed() {
        return Err(NodeError::new(ErrorKind::NotPermitted, "only current devices exchange their records"));
    }
    let mut answer = WitnessAnswer::default();
    match query {
        WitnessQuery::Files(file_refs) => answer.file_ids = list_known_files(control, &file_refs).await,
        WitnessQuery::Retractions { device_id, ranges } => {
            answer.retractions = list_witnessed_retractions(control, device_id, &ranges).await?
        }
        WitnessQuery::RetractionAges(file_refs) => {
            let ages = control.read_retraction_ages(&file_refs).await?;
            answer.retraction_ages.0 = Some((control.read_replica(|replica| replica.grace_period()), ages));
        }
        WitnessQuery::ExpiredFiles { file_refs, contact_age } => {
            let mut ages = control.read_retraction_ages(&file_refs).await?;
            let grace_period = control.read_replica(|replica| replica.grace_period());
            ages.retain(|_, age| has_expired_since_contact(*age, grace_period, contact_age));
            answer.file_ids.extend(ages.into_keys());
        }
        WitnessQuery::Admissions(_) => {}
    }
    Ok(answer)
}

struct WitnessSurvey<'a, F> {
    control: &'a Control,
    query: WitnessQuery,
    max_request_count: usize,
    request_count: AtomicUsize,
    handle_answer: F,
    is_complete: bool,
}

impl<F: FnMut(DeviceId, WitnessAnswer) -> ControlFlow<()>> Survey for WitnessSurvey<'_, F> {
    type Answer = (DeviceId, WitnessReply);

    fn is_complete(&self) -> bool {
        self.is_complete
    }

    fn create_request(&self, device_id: DeviceId) -> Option<BoxFuture<'static, Self::Answer>> {
        if self.request_count.fetch_add(1, Ordering::Relaxed) >= self.max_request_count {
            return None;
        }
        let (control, message) = (self.control.clone(), GuestMessage::QueryWitness(self.query.clone()));
        Some(Box::pin(async move {
            (device_id, control.request_guest_reply::<WitnessReply>(device_id, message).await.and_then(|reply| reply))
        }))
    }

    fn record_answer(&mut self, (device_id, reply): Self::Answer) {
        match reply {
            Ok(answer) => self.is_complete = (self.handle_answer)(device_id, answer).is_break(),
            Err(error) => tracing::debug!(%device_id, %error, "a witness has not answered"),
        }
    }
}

/// Asks at most `max_request_count` of the other `device_ids`, the reachable and the storage devices first. A device of an
/// earlier release counts as silent.
pub(crate) async fn ask_witnesses(
    control: &Control,
    mut device_ids: BTreeSet<DeviceId>,
    max_request_count: usize,
    query: WitnessQuery,
    handle_answer: impl FnMut(DeviceId, WitnessAnswer) -> ControlFlow<()>,
) {
    device_ids.remove(&control.device_id());
    let request_count = AtomicUsize::new(0);
    let mut survey =
        WitnessSurvey { control, query, max_request_count, request_count, handle_answer, is_complete: false };
    // The answers that have arrived by the timeout count.
    let _ = timeout(SURVEY_TIMEOUT, run_survey(control, &mut survey, Vec::from_iter(device_ids))).await;
}
