//! `remove`, `unconfirmed`, `confirm` and `reject`.

use std::io::IsTerminal;

use reelswarm_node::api::messages::{
    ConfirmEntries, EffectList, ListUnconfirmed, PreviewRemoval, RejectEntries, RemoveMember,
};
use reelswarm_node::control::{EffectKind, RemovalPlan};
use reelswarm_node::text::abbreviate_id;

use super::CommandResult;
use crate::arguments::{RemoveArguments, TargetArguments};
use crate::output::print_diagnostic;
use crate::output::table::render_table;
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
        root_key_path: root_key.path,
    };
    if !yes && std::io::stdin().is_terminal() {
        let consequences = render_plan(&session.client.send_request(PreviewRemoval(request.clone())).await?);
        let question = format!(
            "Nobody can retract or reshare the files of a member that has no device left.{consequences}\n\
             Permanently remove {description} from the group?"
        );
        confirm_action(&question, yes)?;
    }
    let reply = session.client.send_request(request).await?;
    reply.result.warnings.iter().for_each(|warning| print_diagnostic(&format!("warning: {warning}")));
    session.print_change(&reply, |reply| format!("Removed {description}.{}", render_plan(reply)))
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
    text
}

pub async fn list_unconfirmed(session: &Session) -> CommandResult {
    session.print_reply(ListUnconfirmed {}, render_effects).await
}

fn render_effects(reply: &EffectList) -> String {
    let rows = reply.effects.iter().map(|effect| {
        let action = match effect.kind {
            EffectKind::Suspension => "removed",
            EffectKind::Admission => "admitted",
            EffectKind::Share => "shared",
            EffectKind::Retraction => "retracted",
        };
        let (name, subject_id) = (effect.subject_name.clone(), abbreviate_id(&effect.subject_id));
        [effect.member.clone(), abbreviate_id(effect.device_id), action.to_owned(), name, subject_id]
    });
    render_table(["MEMBER", "DEVICE", "ACTION", "NAME", "ID"], rows, "No unconfirmed entries.")
}

pub async fn confirm_entries(session: &Session, target: TargetArguments, admitted: Vec<String>) -> CommandResult {
    let description = describe_target(&target);
    confirm_action(&format!("Make the removals, retractions and shares of {description} permanent?"), target.yes)?;
    let request =
        ConfirmEntries { member: target.member, device: target.device, admitted, root_key_path: target.root_key.path };
    let reply = session.client.send_request(request).await?;
    session.print_change(&reply, |reply| format!("Confirmed for {description}:\n{}", render_effects(reply)))
}

pub async fn reject_entries(session: &Session, target: TargetArguments, kept: Vec<String>) -> CommandResult {
    let description = describe_target(&target);
    confirm_action(
        &format!("Undo every unconfirmed entry of {description}? Whoever it suspended regains access."),
        target.yes,
    )?;
    let request =
        RejectEntries { member: target.member, device: target.device, kept, root_key_path: target.root_key.path };
    let reply = session.client.send_request(request).await?;
    session.print_change(&reply, |reply| format!("Rejected for {description}:\n{}", render_effects(reply)))
}
