//! Checks that the group can still fetch and read every file without the devices that are about to be removed.
//!
//! Only answers to this check count. The log also lists holders that have died, and a partition looks healthy at first.

use std::collections::BTreeSet;

use futures_util::future::BoxFuture;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{FileState, Log, MIN_COPY_COUNT};

use super::Control;
use super::key_survey::KeySurvey;
use super::survey::{Survey, run_survey, visit_with_log};
use crate::error::NodeError;
use crate::guest::GuestMessage;
use crate::text::abbreviate_id;

/// Files and members that an error names.
const MAX_NAMED_COUNT: usize = 10;

impl Control {
    /// Fails unless, for each file that `removed_ids` hold or can read, another device confirms a copy and another
    /// holder of its key answers. Takes about a minute at most, if 2,000 devices sleep.
    pub(super) async fn check_removal(&self, removed_ids: &BTreeSet<DeviceId>) -> Result<(), NodeError> {
        let (is_connected, copy_problem, key_problem) =
            tokio::join!(probe_group(self), check_copies(self, removed_ids), check_keys(self, removed_ids));
        let problems = if is_connected {
            Vec::from_iter(copy_problem.into_iter().chain(key_problem))
        } else {
            vec![
                "no other device answers, so this device cannot tell which files the removal would lose; connect it \
                  to the group and try again"
                    .to_owned(),
            ]
        };
        if problems.is_empty() {
            return Ok(());
        }
        Err(NodeError::refusal(format!(
            "{}. For a device that is stolen or gone for good, pass --force",
            problems.join(". Also, ")
        )))
    }
}

fn is_kept(state: FileState) -> bool {
    state == FileState::Live || state.is_restorable()
}

/// Allows the whole handshake timeout, so that a busy device does not make the check fail.
fn ping_device(control: Control, device_id: DeviceId) -> BoxFuture<'static, bool> {
    Box::pin(async move { control.send_guest_message(device_id, GuestMessage::Ping).await.is_ok() })
}

struct ConnectionSurvey<'a> {
    control: &'a Control,
    has_answer: bool,
}

impl Survey for ConnectionSurvey<'_> {
    type Answer = bool;

    fn is_complete(&self) -> bool {
        self.has_answer
    }

    fn create_request(&self, device_id: DeviceId) -> Option<BoxFuture<'static, bool>> {
        (device_id != self.control.device_id()).then(|| ping_device(self.control.clone(), device_id))
    }

    fn record_answer(&mut self, has_answer: bool) {
        self.has_answer |= has_answer;
    }
}

/// Returns whether any other current device answers.
async fn probe_group(control: &Control) -> bool {
    let device_ids = control.lock_replica().log().iter_current_device_ids().collect();
    let mut survey = ConnectionSurvey { control, has_answer: false };
    run_survey(control, &mut survey, device_ids).await;
    survey.has_answer
}

/// Describes the files whose last copy may be on `removed_ids`.
async fn check_copies(control: &Control, removed_ids: &BTreeSet<DeviceId>) -> Option<String> {
    let mut held_ids = BTreeSet::new();
    for &device_id in removed_ids {
        let replica = control.lock_replica();
        held_ids.extend(replica.log().list_holdings(device_id).into_iter().map(|(file_id, _)| file_id));
        // A `Share` can arrive before the holdings of its sharer.
        held_ids.extend(replica.log().list_device_files(device_id));
    }
    let mut file_ids = Vec::new();
    visit_with_log(control, &Vec::from_iter(held_ids), |log, file_id| {
        let pinners = log.list_pinners(file_id);
        // The loss of a cached copy changes nothing for a file that keeps all of its pins, even if those are asleep.
        let keeps_pins = pinners.len() >= MIN_COPY_COUNT.into() && !pinners.iter().any(|id| removed_ids.contains(id));
        file_ids.extend((is_kept(log.get_file_state(file_id)) && !keeps_pins).then_some(file_id));
    })
    .await;
    let file_ids = control.list_unavailable_files(file_ids, removed_ids).await;
    if file_ids.is_empty() {
        return None;
    }

    let mut member_names = BTreeSet::new();
    visit_with_log(control, &file_ids, |log, file_id| {
        let pinners = log.list_pinners(file_id).into_iter().filter(|id| !removed_ids.contains(id));
        member_names.extend(pinners.filter_map(|id| Some(format!("{:?}", log.get_device(id)?.member_name))));
    })
    .await;
    let alternative = match member_names.len() {
        0 => String::new(),
        count => format!(", or start the other holders, which belong to {}", join_names(member_names, count)),
    };
    Some(format!(
        "the removal would lose every copy of {} that a device confirms now; first run `reelswarm drain` on the devices \
         to be removed or `reelswarm seed FILE` on another device{alternative}",
        name_files(control.lock_replica().log(), &file_ids)
    ))
}

/// Describes the files whose last key holder may be among `removed_ids`.
async fn check_keys(control: &Control, removed_ids: &BTreeSet<DeviceId>) -> Option<String> {
    let mut survey = KeySurvey::for_states(control, is_kept).await;
    survey.groups.retain(|group| removed_ids.iter().any(|id| survey.index.find_member(&group.holders, *id).is_some()));
    survey.probe_holders(control, 1, removed_ids, ping_device).await;
    survey.groups.retain(|group| group.reachable_members.is_empty());
    let file_ids: Vec<_> = survey.groups.into_iter().flat_map(|group| group.file_ids).collect();
    (!file_ids.is_empty()).then(|| {
        format!(
            "the removal would leave no device that answers and can derive the key of {}; first start a device \
             of another member that could fetch it, have the sharer run `reelswarm reshare FILE`, or give the member a \
             device that stays (`reelswarm invite --device` on one of its devices) and remove the others with --device",
            name_files(control.lock_replica().log(), &file_ids)
        )
    })
}

fn name_files(log: &Log, file_ids: &[FileId]) -> String {
    let files = file_ids.iter().filter_map(|file_id| log.get_file(*file_id));
    join_names(
        files.map(|file| format!("{:?} ({})", file.description.name, abbreviate_id(file.file_id))),
        file_ids.len(),
    )
}

pub(super) fn join_names(names: impl IntoIterator<Item = String>, name_count: usize) -> String {
    let text = Vec::from_iter(names.into_iter().take(MAX_NAMED_COUNT)).join(", ");
    match name_count.saturating_sub(MAX_NAMED_COUNT) {
        0 => text,
        omitted_count => format!("{text} and {omitted_count} more"),
    }
}
