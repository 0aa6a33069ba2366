//! `project`.

use clap::Subcommand;
use reelswarm_node::api::project_messages::{
    AddProjectMembers, ChangedProject, CloseProject, CreateProject, GetProjectStatus, ListProjects, ProjectList,
    ProjectStatus, RemoveProjectMembers, RequireAudience,
};
use reelswarm_node::catalog::{NamedDevice, ProjectSummary, name_devices};
use reelswarm_node::text::abbreviate_id;

use super::CommandResult;
use super::requests::render_waiting_sharers;
use crate::output::table::render_table;
use crate::session::{Session, confirm_action};

const REQUEST_NOTE: &str = "Each sharer now sees the request in `reelswarm requests`. `reelswarm project status` shows who has not accepted it.";

#[derive(Subcommand)]
pub enum ProjectCommand {
    /// List the projects and their members
    List,
    /// Create a project without members. The whole group sees its name, so choose a code name
    Create { name: String },
    /// Give members the keys and names of a project's later files
    Add {
        name: String,
        /// Names or IDs
        #[arg(value_name = "MEMBER", required = true)]
        members: Vec<String>,
        /// Also ask each sharer to give them the earlier files
        #[arg(long)]
        request_history: bool,
    },
    /// End a project for good, and ask each sharer to retract its files
    Close {
        name: String,
        /// Do not ask for confirmation
        #[arg(long, short)]
        yes: bool,
    },
    /// Show which sharers have not accepted a request yet
    Status { name: String },
    /// Withhold a project's later files from members; they keep the keys that they have
    Remove {
        name: String,
        /// Names or IDs
        #[arg(value_name = "MEMBER", required = true)]
        members: Vec<String>,
    },
    /// Make `share`, `watch` and `adopt` need --project or --everyone, and pause the watches that have neither
    Require {
        /// Share with the whole group by default again
        #[arg(long)]
        off: bool,
    },
}

pub async fn run_command(session: &Session, command: ProjectCommand) -> CommandResult {
    let client = &session.client;
    let (change, note) = match command {
        ProjectCommand::List => return session.print_reply(ListProjects {}, render_list).await,
        ProjectCommand::Require { off } => {
            return session
                .print_change(&client.send_request(RequireAudience { is_required: !off }).await?, render_policy);
        }
        ProjectCommand::Create { name } => (
            client.send_request(CreateProject { name }).await?,
            "Add its members, yourself included, with `reelswarm project add`.",
        ),
        ProjectCommand::Status { name } => {
            let render_status = |ProjectStatus { project, requests }: &ProjectStatus| {
                format!("{}\n\n{}", render_projects(std::slice::from_ref(project)), render_waiting_sharers(requests))
            };
            return session.print_reply(GetProjectStatus { project: name }, render_status).await;
        }
        ProjectCommand::Close { name, yes } => {
            confirm_action(&format!("Close the project {name} for good?"), yes)?;
            (client.send_request(CloseProject { project: name }).await?, REQUEST_NOTE)
        }
        ProjectCommand::Add { name, members, request_history } => (
            client.send_request(AddProjectMembers { project: name, members, request_history }).await?,
            if request_history {
                REQUEST_NOTE
            } else {
                "A new member gets no earlier file; --request-history asks the sharers for those."
            },
        ),
        ProjectCommand::Remove { name, members } => (
            client.send_request(RemoveProjectMembers { project: name, members }).await?,
            "A removed member gets no later file, and can still fetch the earlier ones until they are retracted.",
        ),
    };
    session.print_change(&change, |ChangedProject { project, outdated_devices }| {
        let warning = describe_outdated_devices(outdated_devices, "cannot read the project's files");
        format!("{}\n\n{note}{warning}", render_projects(std::slice::from_ref(project)))
    })
}

fn render_projects(projects: &[ProjectSummary]) -> String {
    let rows = projects.iter().map(|project| {
        let name = project.name.clone() + if project.is_closed { " (closed)" } else { "" };
        [abbreviate_id(project.project_id), name, project.file_count.to_string(), project.members.join(", ")]
    });
    render_table(["ID", "PROJECT", "FILES", "MEMBERS"], rows, "No projects.")
}

fn render_list(list: &ProjectList) -> String {
    format!("{}\n\n{}", render_projects(&list.projects), render_policy(list))
}

fn render_policy(list: &ProjectList) -> String {
    let (policy, problem) = match list.is_audience_required {
        true => (
            "A share or a watch needs --project or --everyone.",
            "share with the whole group, and cannot read project files",
        ),
        false => ("A share or a watch without --project reaches the whole group.", "cannot read project files"),
    };
    policy.to_owned() + &describe_outdated_devices(&list.outdated_devices, problem)
}

fn describe_outdated_devices(devices: &[NamedDevice], problem: &str) -> String {
    match devices {
        [] => String::new(),
        _ => format!("\nUntil an upgrade, these devices {problem}: {}.", name_devices(devices.iter())),
    }
}
