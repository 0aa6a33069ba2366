//! `requests`, and the requests in `project status`.

use std::io::{self, IsTerminal};

use clap::Subcommand;
use reelswarm_node::api::project_messages::{AcceptRequest, ListRequests, RequestKind, RequestList, RequestSummary};
use reelswarm_node::text::abbreviate_id;

use super::CommandResult;
use crate::output::table::render_table;
use crate::output::text::{escape_text, format_count, format_variant};
use crate::session::{Session, confirm_action};

#[derive(Subcommand)]
pub enum RequestsCommand {
    /// Reshare or retract the files of a request
    Accept {
        /// As `requests` shows it
        id: String,
        /// Do not ask for confirmation
        #[arg(long, short)]
        yes: bool,
    },
}

pub async fn run_command(session: &Session, command: Option<RequestsCommand>) -> CommandResult {
    let Some(RequestsCommand::Accept { id, yes }) = command else {
        return session.print_reply(ListRequests {}, render_list).await;
    };
    if !yes && io::stdin().is_terminal() {
        let requests = session.client.send_request(ListRequests {}).await?.requests;
        // The daemon refuses an ID that selects no request, or several.
        let prefix = id.trim().to_ascii_lowercase();
        if let Some(request) = requests.iter().find(|request| request.request_id.to_string().starts_with(&prefix)) {
            eprintln!("{}", render_request(request));
            confirm_action("This cannot be undone. Accept?", false)?;
        }
    }
    session.print_change(&session.client.send_request(AcceptRequest { request: id }).await?, |request| {
        let verb = if request.kind == RequestKind::Reshare { "Reshared" } else { "Retracted" };
        format!("{verb} {}.", format_count(request.file_count, "file"))
    })
}

fn render_list(list: &RequestList) -> String {
    if list.requests.is_empty() {
        return "No requests.".to_owned();
    }
    let requests = Vec::from_iter(list.requests.iter().map(render_request)).join("\n\n");
    format!("{requests}\n\nAccept one with `reelswarm requests accept ID`.")
}

fn render_request(request: &RequestSummary) -> String {
    let (files, project) = (format_count(request.file_count, "file"), &request.project);
    let action = match request.kind {
        RequestKind::Reshare => format!("give {} the keys of {files} in {project}", request.recipients.join(", ")),
        RequestKind::Retract => format!("retract {files} in {project}, which is closed"),
    };
    let rows = request.file_ids.iter().zip(&request.names).map(|(id, name)| [abbreviate_id(id), name.clone()]);
    let table = render_table(["FILE", "NAME"], rows, "");
    format!("Request {}: {}\n{table}", abbreviate_id(request.request_id), escape_text(&action))
}

pub(super) fn render_waiting_sharers(requests: &[RequestSummary]) -> String {
    let rows = requests.iter().map(|request| {
        let member = request.member.clone() + if request.is_member_removed { " (removed)" } else { "" };
        [member, format_variant(request.kind), request.file_count.to_string(), request.recipients.join(", ")]
    });
    render_table(["WAITING FOR", "TO", "FILES", "FOR"], rows, "No request is open.")
}
