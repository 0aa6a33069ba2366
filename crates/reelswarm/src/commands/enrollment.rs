//! `enrollment`: the machines that wait for this member's approval.

use std::io::{self, IsTerminal};

use clap::Subcommand;
use reelswarm_node::api::enrollment_messages::{ApproveMachines, ListWaitingMachines, MachineList};
use reelswarm_node::text::abbreviate_id;

use super::CommandResult;
use crate::output::table::render_table;
use crate::output::text::{format_count, format_timestamp};
use crate::session::{Session, confirm_action};

#[derive(Subcommand)]
pub enum EnrollmentCommand {
    /// Admit waiting machines as your own devices, with your keys
    Approve {
        /// The IDs of the machines [default: all that wait]
        #[arg(value_name = "ID")]
        machines: Vec<String>,
        /// Do not ask for confirmation
        #[arg(long, short)]
        yes: bool,
    },
}

pub async fn run_command(session: &Session, command: Option<EnrollmentCommand>) -> CommandResult {
    let Some(EnrollmentCommand::Approve { mut machines, yes }) = command else {
        return session.print_reply(ListWaitingMachines { is_preview: false }, render_machines).await;
    };
    if machines.is_empty() && !yes && io::stdin().is_terminal() {
        let list = session.client.send_request(ListWaitingMachines { is_preview: true }).await?;
        if list.machines.is_empty() {
            return session.format.print_result(&list, render_machines);
        }
        eprintln!(
            "{}\n\nEach will act as you and get your keys. Whoever has seen your token can ask under any name, so \
             compare each ID\nwith the one that `reelswarm status` shows on your machine.",
            render_machines(&list)
        );
        confirm_action(&format!("Approve {}?", format_count(list.machines.len(), "machine")), false)?;
        // A machine that has begun to wait since the question must stay out.
        machines = list.machines.iter().map(|machine| machine.device_id.to_string()).collect();
    }
    let reply = session.client.send_request(ApproveMachines { machines }).await?;
    session.print_change(&reply, |list| match list.machines.len() {
        0 => render_machines(list),
        count => format!("{}\n\nApproved {}.", render_machines(list), format_count(count, "machine")),
    })
}

fn render_machines(list: &MachineList) -> String {
    let rows = list.machines.iter().map(|machine| {
        [
            abbreviate_id(machine.device_id),
            machine.name.clone().unwrap_or_default(),
            machine.site.clone(),
            machine.address.map_or("through a gateway".to_owned(), |address| address.to_string()),
            format_timestamp(machine.last_seen_at),
        ]
    });
    render_table(["ID", "NAME", "SITE", "ADDRESS", "LAST SEEN"], rows, "No machine waits for approval.")
}
