//! `remove`, `unconfirmed`, `confirm` and `reject`.

use std::io::IsTerminal;

use reelswarm_node::api::messages::{
    Change, ConfirmEntries, Digest, ListUnconfirmed, PreviewRemoval, RejectEntries, RemoveMember, Seconds,
};
use reelswarm_node::error::NodeError;
use reelswarm_node::removal::{DecisionOutcome, EffectKind, EffectSummary, RemovalPlan};
use reelswarm_node::text::abbreviate_id;

use super::CommandResult;
use crate::arguments::{RemoveArguments, TargetArguments, UndoArguments};
use crate::output::print_warnings;
use crate::output::table::render_table;
use crate::output::text::format_sharer_counts;
use crate::session::{Session, confirm_action};

fn describe_target(target: &TargetArguments) -> String {
    match &target.device {
        Some(device) => format!("device {device:?}"),
        None => format!("member {:?}", target.member.as_deref().unwrap_or_default()),
    }
}

pub async fn remove_member(session: &Session, arguments: RemoveArguments) -> CommandResult {
    let description = describe_target(&arguments.target);
    let TargetArguments { member, device, root_key, yes } = arguments.target;
    let request = RemoveMember {
        member,
        device,
        kept_devices: arguments.keep,
        should_keep_admitted: arguments.keep_admitted,
        is_forced: arguments.force,
        undone_files: arguments.undo.undone_files,
        undo_since_seconds: arguments.undo.undo_since,
        root_key_path: root_key.path,
    };
    if !yes && std::io::stdin().is_terminal() {
        let load_plan = || session.client.send_request(PreviewRemoval(request.clone()));
        let shown_plan = load_plan().await?;
        let consequences = render_plan(&shown_plan);
        eprintln!("Nobody can retract or reshare the files of a member that has no device left.{consequences}");
        warn_of_unretractable_files(&shown_plan);
        confirm_action(&format!("Permanently remove {description} from the group?"), yes)?;
        // The target can admit a device while the prompt waits.
        let list_ids = |plan: RemovalPlan| Vec::from_iter(plan.admitted_devices.iter().map(|device| device.device_id));
        if request.device.is_some() && list_ids(load_plan().await?) != list_ids(shown_plan) {
            let message =
                "nothing was removed, because its admitted devices changed; run the command again to review them";
            return Err(NodeError::other(message).into());
        }
    }
    let reply = session.client.send_request(request).await?;
    print_warnings(&reply.result.warnings);
    warn_of_unretractable_files(&reply.result);
    session.print_change(&reply, |reply| format!("Removed {description}.{}", render_plan(reply)))
}

fn warn_of_unretractable_files(plan: &RemovalPlan) {
    if !plan.unretractable_files.is_empty() {
        let counts = format_sharer_counts(&plan.unretractable_files);
        print_warnings(&[format!(
            "after this removal, nobody can retract or reshare {counts}; use `reelswarm adopt` and `discard`"
        )]);
    }
}

fn render_plan(plan: &RemovalPlan) -> String {
    let mut text = String::new();
    if !plan.admitted_devices.is_empty() {
        let rows = (plan.admitted_devices.iter())
            .map(|device| [abbreviate_id(device.device_id), device.site.clone(), device.addresses.join(", ")]);
        text += "\nThe removal includes the devices that it admitted, except any named with --keep:\n";
        text += &render_table(["DEVICE", "SITE", "ADDRESS"], rows, "");
    }
    if !plan.admitted_members.is_empty() {
        text += &format!("\nThe members that it admitted stay. After a theft, check them: {:?}", plan.admitted_members);
    }
    if let Some(name) = &plan.ended_member {
        text += &format!("\nThis leaves member {name:?} without a device.");
    }
    if !plan.undone_effects.is_empty() {
        text += &format!(
            "\nThe removal also rejects the entries that arrive later, and undoes:\n{}",
            render_effects(&plan.undone_effects, "")
        );
    }
    text
}

pub async fn list_unconfirmed(
    session: &Session,
    member: Option<String>,
    device: Option<String>,
    since: Option<Seconds>,
) -> CommandResult {
    let empty_text = match since {
        Some(_) => "No unconfirmed entries, and no share or retraction within that time.",
        None => "No unconfirmed entries. --since AGE also lists the shares and retractions that removals have kept.",
    };
    let request = ListUnconfirmed { member, device, since_seconds: since, is_preview: false };
    session.print_reply(request, |reply| render_effects(&reply.effects, empty_text)).await
}

fn render_effects(effects: &[EffectSummary], empty_text: &str) -> String {
    let rows = effects.iter().map(|effect| {
        let action = match effect.kind {
            EffectKind::Suspension => "removed",
            EffectKind::Admission => "admitted",
            EffectKind::Share => "shared",
            EffectKind::Retraction => "retracted",
            EffectKind::Rejection => "rejected",
            EffectKind::Revocation => "hid",
            EffectKind::Reshare => "reshared",
            EffectKind::Restoration => "restored",
        };
        let action = if effect.is_kept { format!("{action} (before removal)") } else { action.to_owned() };
        let (name, subject_id) = (effect.subject_name.clone(), abbreviate_id(&effect.subject_id));
        [effect.member.clone(), abbreviate_id(effect.device_id), action, name, subject_id]
    });
    render_table(["MEMBER", "DEVICE", "ACTION", "NAME", "ID"], rows, empty_text)
}

/// At a terminal, shows the effects of `target`, asks `question` and returns their IDs.
async fn review_effects(
    session: &Session,
    target: &TargetArguments,
    since: Option<Seconds>,
    question: &str,
) -> Result<Option<Vec<Digest>>, NodeError> {
    if target.yes || !std::io::stdin().is_terminal() {
        return Ok(None);
    }
    let (member, device) = (target.member.clone(), target.device.clone());
    let request = ListUnconfirmed { member, device, since_seconds: since, is_preview: true };
    let effects = session.client.send_request(request).await?.effects;
    eprintln!("{}", render_effects(&effects, "No unconfirmed entries."));
    confirm_action(question, false)?;
    Ok(Some(effects.iter().map(|effect| effect.effect_id).collect()))
}

fn print_outcome(session: &Session, heading: &str, reply: &Change<DecisionOutcome>) -> CommandResult {
    print_warnings(&reply.result.warnings);
    session.print_change(reply, |outcome| {
        let mut text = format!("{heading}:\n{}", render_effects(&outcome.effects, "The entries that arrive later."));
        if !outcome.remaining_effects.is_empty() {
            text += &format!("\nStill unconfirmed:\n{}", render_effects(&outcome.remaining_effects, ""));
        }
        text
    })
}

pub async fn confirm_entries(session: &Session, target: TargetArguments, admitted: Vec<String>) -> CommandResult {
    let description = describe_target(&target);
    let question = format!("Make these entries of {description} permanent, except admissions without --admit?");
    let effect_ids = review_effects(session, &target, None, &question).await?;
    let TargetArguments { member, device, root_key, .. } = target;
    let request = ConfirmEntries { member, device, effect_ids, admitted, root_key_path: root_key.path };
    print_outcome(session, &format!("Confirmed for {description}"), &session.client.send_request(request).await?)
}

pub async fn reject_entries(
    session: &Session,
    target: TargetArguments,
    kept: Vec<String>,
    undo: UndoArguments,
) -> CommandResult {
    let description = describe_target(&target);
    let question =
        format!("Undo these entries of {description}, and its later ones? Whoever it suspended regains access.");
    let effect_ids = review_effects(session, &target, undo.undo_since, &question).await?;
    let request = RejectEntries {
        member: target.member,
        device: target.device,
        effect_ids,
        kept,
        undone_files: undo.undone_files,
        undo_since_seconds: undo.undo_since,
        root_key_path: target.root_key.path,
    };
    print_outcome(session, &format!("Rejected for {description}"), &session.client.send_request(request).await?)
}
