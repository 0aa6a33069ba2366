//! Adopts or discards the files of a member who has left.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{AdoptionPlan, Audience, AuthorError, MemberId, RemovalTarget, ResolveError};
use reelswarm_proto::replica::Replica;

use super::projects::list_outdated_devices;
use crate::api::Services;
use crate::api::context::RequestContext;
use crate::api::leaver_messages::{
    AdoptFiles, DiscardFiles, Leaver, LeaverFile, LeaverFileSelector, LeaverFiles, LeaverList, ListLeavers,
};
use crate::api::messages::{Change, ListFiles};
use crate::api::search::FileFilter;
use crate::catalog::{
    CandidateKind, explain_error, find_file, find_project_name, has_id_prefix, may_be_later_cut, name_devices,
    select_candidate,
};
use crate::error::{ErrorKind, NodeError};
use crate::replica::Freshness;
use crate::sharing::ShareState;
use crate::text::abbreviate_id;
use crate::wall_clock::get_unix_seconds;

const MEMBER_FILES: CandidateKind = CandidateKind {
    noun: "file of that member",
    list_command: "list --sharer MEMBER",
    error_kind: ErrorKind::UnknownFile,
};

pub async fn list_leavers(services: &Services, _: ListLeavers) -> Result<LeaverList, NodeError> {
    let file_ids = services.replica.read_log(|log| {
        Vec::from_iter(log.list_removed_devices().into_iter().flat_map(|device_id| log.list_device_files(device_id)))
    });
    let mut leavers = BTreeMap::<MemberId, Option<Leaver>>::new();
    let count_file = |replica: &Replica, file_id| {
        let log = replica.log();
        if !log.get_file_state(file_id).is_listed() {
            return;
        }
        let Some(file) = find_file(replica, file_id) else { return };
        let leaver = leavers.entry(file.sharer).or_insert_with_key(|&member_id| {
            let name = log.get_member_name(member_id).filter(|_| log.has_member_left(member_id))?.to_owned();
            Some(Leaver { name, member_id, file_count: 0, size_bytes: 0, adopted_file_count: 0 })
        });
        if let Some(leaver) = leaver {
            leaver.file_count += 1;
            leaver.size_bytes += file.size_bytes;
            leaver.adopted_file_count += usize::from(log.iter_adoptions(file_id).next().is_some());
        }
    };
    services.replica.visit_items(&file_ids, count_file).await;
    let mut leavers = Vec::from_iter(leavers.into_values().flatten());
    leavers.sort_by(|left, right| left.name.cmp(&right.name));
    Ok(LeaverList { leavers })
}

pub async fn adopt_files(services: &RequestContext, request: AdoptFiles) -> Result<Change<LeaverFiles>, NodeError> {
    let result = services.deadline.run_future(run_adoption(services, &request)).await.unwrap_or_else(|| {
        let message = "timed out; the daemon saves the files that it has begun to seal, so run the command again for \
                       the others";
        Err(NodeError::new(ErrorKind::Timeout, message))
    });
    Ok(services.report_change(result?).await)
}

async fn run_adoption(services: &Services, request: &AdoptFiles) -> Result<LeaverFiles, NodeError> {
    let selector = &request.selector;
    let guard = if selector.is_dry_run { None } else { Some(services.shares.lock_adoptions().await) };
    let (member_id, mut selected_ids) = select_files(services, selector).await?;
    let (file_ids, mut plan) = (Vec::from_iter(selected_ids.iter().copied()), AdoptionPlan::default());
    let plan_stack = |replica: &Replica, file_id| {
        if selected_ids.contains(&file_id) {
            replica.get_author().plan_adoption(file_id, &mut selected_ids, &mut plan);
        }
    };
    services.replica.visit_items(&file_ids, plan_stack).await;
    if !request.everyone && services.replica.read_log(|log| log.get_projects().is_audience_required()) {
        let is_for_group =
            |&id: &FileId| services.replica.read_log(|log| log.get_file_audience(id)) == Audience::Everyone;
        let refused_ids = plan.stacks.extract_if(.., |stack| stack.iter().any(is_for_group)).flatten();
        plan.refusals.extend(refused_ids.map(|file_id| (file_id, AuthorError::GroupAdoptionNotRequested(file_id))));
    }
    let mut warnings = explain_refusals(services, selector, &file_ids, plan.refusals)?;
    let adopted_count = plan.adopted_ids.len();
    warnings.extend((adopted_count > 0).then(|| format!("files that are already adopted: {adopted_count}")));
    let Some(guard) = guard else {
        return Ok(describe_files(services, member_id, &plan.stacks.concat(), warnings).await);
    };
    guard.reserve_originals(plan.stacks.concat());

    let (mut adoption_ids, mut failed_file_count) = (Vec::new(), 0);
    for stack in &plan.stacks {
        for (index, &original_id) in stack.iter().enumerate() {
            match services.transfers.adopt_file(original_id).await {
                Ok((file_id, lacks)) => {
                    adoption_ids.push((original_id, file_id));
                    warnings.extend(lacks.into_iter().map(|text| describe_problem(services, original_id, &text)));
                }
                // An adopted later version would keep this one out of the new stack for good.
                Err(error) => {
                    let suffix = if index + 1 < stack.len() { "; its later versions are left out" } else { "" };
                    let text = explain_error(&services.catalog, error).message + suffix;
                    warnings.push(describe_problem(services, original_id, &text));
                    failed_file_count += stack.len() - index;
                    break;
                }
            }
        }
    }
    drop(guard);

    let original_ids = Vec::from_iter(adoption_ids.iter().map(|&(original_id, _)| original_id));
    let mut result =
        LeaverFiles { failed_file_count, ..describe_files(services, member_id, &original_ids, warnings).await };
    let adoption_ids = BTreeMap::from_iter(adoption_ids);
    let own_id = services.replica.device_id();
    let own_name = services.replica.read_log(|log| log.get_device(own_id).map(|device| device.member_name.to_owned()));
    for file in &mut result.files {
        let file_id = adoption_ids[&file.file_id];
        let status = match request.should_wait {
            true => services.shares.wait_until_settled(file_id).await?,
            false => services.shares.get_share_status(file_id)?,
        };
        if status.state == ShareState::Failed {
            result.warnings.push(describe_problem(services, file.file_id, &status.reason.unwrap_or_default()));
            result.failed_file_count += 1;
        }
        (file.adoption_id, file.adopter, file.state) = (Some(file_id), own_name.clone(), Some(status.state));
    }
    if request.should_wait {
        // An interrupted command has left these.
        for original_id in plan.adopted_ids {
            let pending_id = services.replica.read_log(|log| log.find_pending_adoption(original_id));
            if let Some(file_id) = pending_id.filter(|id| id.device() == own_id) {
                let status = services.shares.wait_until_settled(file_id).await?;
                if status.state == ShareState::Failed {
                    result.warnings.push(describe_problem(services, file_id, &status.reason.unwrap_or_default()));
                    result.failed_file_count += 1;
                }
            }
        }
        services.shares.report_saved_adoptions().await?;
    }
    Ok(result)
}

pub async fn discard_files(services: &RequestContext, request: DiscardFiles) -> Result<Change<LeaverFiles>, NodeError> {
    let (selector, root_key_path) = (&request.selector, request.root_key_path.as_deref());
    let (member_id, selected_ids) = select_files(services, selector).await?;
    // The page asks for the root key only after the preview.
    if !selector.is_dry_run {
        services.removals.check_discard_authority(member_id, root_key_path).await?;
    }
    let outdated_devices = list_outdated_devices(services, |_| true);
    if !outdated_devices.is_empty() {
        return Err(NodeError::refusal(format!(
            "nothing was discarded, because an earlier release would keep the copies for good; upgrade or remove {}",
            name_devices(outdated_devices.iter())
        )));
    }
    let (mut file_ids, mut refusals) = (Vec::from_iter(selected_ids), BTreeMap::new());
    let check_file = |replica: &Replica, file_id| {
        // Its discard would make the adoption of an earlier cut the latest version.
        if selector.files.is_empty() && replica.log().is_missing_from_adopted_stack(file_id) {
            refusals.insert(file_id, AuthorError::OnlyEarlierVersionAdopted(file_id));
        }
        refusals.extend(replica.get_author().check_discard(file_id).err().map(|error| (file_id, error)));
    };
    services.replica.visit_items(&file_ids, check_file).await;
    let warnings = explain_refusals(services, selector, &file_ids, refusals.clone())?;
    file_ids.retain(|file_id| !refusals.contains_key(file_id));
    if !selector.is_dry_run {
        let is_offline = services.freshness == Freshness::Local;
        services.shares.check_not_reserved(&file_ids.iter().copied().collect(), is_offline).await?;
        services.removals.discard_files(member_id, file_ids.clone(), root_key_path).await?;
    }
    let mut result = describe_files(services, member_id, &file_ids, warnings).await;
    result.files.sort_by(|left, right| left.name.cmp(&right.name));
    Ok(services.report_change(result).await)
}

/// Also selects voided files. A name counts only among the files of the member, since an adoption has the same one.
async fn select_files(
    services: &Services,
    selector: &LeaverFileSelector,
) -> Result<(MemberId, BTreeSet<FileId>), NodeError> {
    let catalog = services.catalog.clone();
    let member_id = catalog.resolve_former_member(&selector.from)?;
    let device_ids = services.replica.read_log(|log| log.list_covered_devices(RemovalTarget::Member(member_id)));
    let project_id = selector.project.as_deref().map(|project| catalog.resolve_project(project)).transpose()?;
    let max_shared_at = selector.older_than_seconds.map(|age| get_unix_seconds().saturating_sub(age.0.as_secs()));
    let (prefix, tag) = (selector.prefix.clone(), selector.tag.clone());
    let query = ListFiles { prefix, tag, max_shared_at, ..ListFiles::default() };
    let sharer_ids = HashSet::from_iter(device_ids.iter().copied());
    let search = tokio::task::spawn_blocking(move || {
        let filter = FileFilter::new(&query, Some(sharer_ids), project_id);
        let files = catalog.search_stored_files(|file| filter.is_match(file)).into_summaries();
        BTreeMap::from_iter(files.map(|file| (file.file_id, file.private_name.unwrap_or(file.name))))
    });
    let names = search.await.map_err(NodeError::other)?;
    if selector.files.is_empty() {
        return Ok((member_id, names.into_keys().collect()));
    }
    let resolve_file = |file: &String| match file.parse() {
        Ok(file_id) if names.contains_key(&file_id) => Ok(file_id),
        _ => select_candidate(names.iter().map(|(&id, name)| (id, Some(name.as_str()))), file, &MEMBER_FILES),
    };
    let mut file_ids = BTreeSet::new();
    for file in &selector.files {
        let file_id = resolve_file(file)?;
        if !has_id_prefix(file_id, file) && has_unreadable_later_cut(services, file_id, &device_ids).await {
            return Err(ResolveError::UnreadableName { query: file.clone(), file_id }.into());
        }
        file_ids.insert(file_id);
    }
    Ok((member_id, file_ids))
}

/// Whether `device_ids` have shared a file that this device cannot read, and that may be a later cut than `file_id`.
async fn has_unreadable_later_cut(services: &Services, file_id: FileId, device_ids: &BTreeSet<DeviceId>) -> bool {
    let is_readable = |replica: &Replica, file_id| replica.unwrap_file_key(file_id).is_ok();
    // A placeholder names only one file.
    let other_ids = services.replica.read_replica(|replica| {
        let device_ids = device_ids.iter().filter(|_| is_readable(replica, file_id));
        Vec::from_iter(device_ids.flat_map(|&device_id| replica.log().list_device_files(device_id)))
    });
    let mut has_later_cut = false;
    let check_file = |replica: &Replica, other_id| {
        let log = replica.log();
        if let Some(((state, other), (_, matched))) =
            log.get_describing_entry(other_id).zip(log.get_describing_entry(file_id))
        {
            has_later_cut |= state.is_listed()
                && may_be_later_cut(log, replica.device_id(), other, matched)
                && !is_readable(replica, other_id);
        }
    };
    services.replica.visit_items(&other_ids, check_file).await;
    has_later_cut
}

/// The refusal of a named file fails the request. That of any other becomes a warning. `selected_ids` are sorted.
fn explain_refusals(
    services: &Services,
    selector: &LeaverFileSelector,
    selected_ids: &[FileId],
    refusals: BTreeMap<FileId, AuthorError>,
) -> Result<Vec<String>, NodeError> {
    let explain_refusal = |(file_id, error): (FileId, AuthorError)| {
        if !selector.files.is_empty() && selected_ids.binary_search(&file_id).is_ok() {
            return Err(error.into());
        }
        Ok(describe_problem(services, file_id, &explain_error(&services.catalog, error.into()).message))
    };
    refusals.into_iter().map(explain_refusal).collect()
}

fn describe_problem(services: &Services, file_id: FileId, text: &str) -> String {
    let name = services.catalog.get_file_name(file_id).unwrap_or_default();
    format!("{name:?} ({}): {text}", abbreviate_id(file_id))
}

async fn describe_files(
    services: &Services,
    member_id: MemberId,
    file_ids: &[FileId],
    warnings: Vec<String>,
) -> LeaverFiles {
    let mut files = Vec::new();
    let add_file = |replica: &Replica, file_id| {
        let log = replica.log();
        let pending_id = log.find_pending_adoption(file_id);
        // A pending adoption can still fail, so no admin may take it for a replacement.
        let adoption_id = log.iter_adoptions(file_id).next().filter(|_| pending_id.is_none());
        files.extend(find_file(replica, file_id).map(|file| LeaverFile {
            file_id,
            name: file.name,
            project: file.project_id.and_then(|project_id| find_project_name(log, project_id, file_id)),
            size_bytes: file.size_bytes,
            adoption_id,
            adopter: adoption_id.and_then(|id| log.get_device(id.device())).map(|device| device.member_name.to_owned()),
            state: pending_id.map(|_| ShareState::Pending),
        }));
    };
    services.replica.visit_items(file_ids, add_file).await;
    LeaverFiles {
        member: services.replica.read_log(|log| log.get_member_name(member_id).unwrap_or_default().to_owned()),
        file_count: files.len(),
        size_bytes: files.iter().map(|file| file.size_bytes).sum(),
        files,
        warnings,
        failed_file_count: 0,
    }
}
