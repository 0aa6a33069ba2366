//! One function per command.

mod automation;
mod bulk_invitation;
mod delivery;
mod demo;
mod demo_group;
mod devices;
mod enrollment;
mod events;
mod fetching;
mod installation;
mod keys;
mod launcher;
mod leavers;
mod membership;
mod mount;
mod own_files;
mod projects;
mod queries;
mod reading;
mod removal;
mod reports;
mod requests;
mod setup;
mod sharing;
mod sites;
mod storage;
mod web_page;

use std::time::Duration;

use reelswarm_node::api::Client;
use reelswarm_node::api::messages::Seconds;
use reelswarm_node::{DataDirectory, ErrorKind, NodeError};

pub use self::automation::AutomationCommand;
pub use self::delivery::{DeliveryArguments, RecipientArguments, SendArguments};
pub use self::devices::DevicesArguments;
pub use self::enrollment::EnrollmentCommand;
pub use self::installation::ServiceManager;
pub use self::keys::{KeyStorageArguments, KeysCommand};
pub use self::leavers::{AdoptArguments, DiscardArguments};
pub use self::mount::MountArguments;
pub use self::projects::ProjectCommand;
pub use self::requests::RequestsCommand;
pub use self::sites::SiteCommand;
use crate::arguments::{ClientCommand, Command, InvitationsCommand, SharesCommand};
use crate::output::{Failure, Format, print_diagnostic};
use crate::session::Session;

/// The daemon enforces `--timeout`, because it knows what is missing. The client allows this much longer for its reply.
const REPLY_GRACE_PERIOD: Duration = Duration::from_secs(10);

type CommandResult = Result<(), Failure>;

pub fn run_command(command: Command, directory: DataDirectory, format: Format, is_offline: bool) -> CommandResult {
    match command {
        Command::Demo(arguments) => run_future(demo::run_demo(arguments, format)),
        Command::Init { group, name, site, network, root_key, keys } => {
            setup::init_group(&directory, &group, &name, network.into_options(site), root_key.as_deref(), keys, format)
        }
        Command::Join { token, site, network, keys } => {
            setup::join_group(&directory, &token, site, network, keys, format)
        }
        Command::Daemon(arguments) => setup::run_daemon(&directory, &arguments, format),
        Command::Mount(arguments) => mount::run_mount(directory, arguments, format, is_offline),
        Command::RootKey(command) => setup::run_root_key_command(&directory, command, format),
        Command::Keys(command) => keys::run_command(&directory, command, format),
        Command::Config => run_future(setup::print_config(&directory, format)),
        Command::Doctor => run_future(reports::run_doctor(directory, format)),
        Command::Service { manager, all_users: true } => installation::print_shared_service(manager, format),
        Command::Service { manager, .. } => installation::print_service(manager, &directory, format),
        Command::Completions { shell } => installation::print_completions(shell, format),
        Command::Man => installation::print_man_page(format),
        Command::Client(command) => {
            let session = Session { client: Client::new(directory), format };
            session.client.set_offline(is_offline);
            let result = run_future(run_with_timeout(&session, command));
            if session.client.is_isolated() {
                print_diagnostic("warning: this device is isolated: too few devices answer, so its index may be stale");
            }
            result
        }
    }
}

/// The runtime has no worker threads, which would add to the start-up time of every command.
fn run_future(command: impl Future<Output = CommandResult>) -> CommandResult {
    tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(NodeError::other)?.block_on(command)
}

async fn run_with_timeout(session: &Session, command: ClientCommand) -> CommandResult {
    let timeout = match &command {
        ClientCommand::Share(arguments) => arguments.wait.timeout,
        ClientCommand::Drain(arguments) => arguments.wait.timeout,
        ClientCommand::Play(arguments) => arguments.timeout,
        ClientCommand::Seed { timeout, .. } | ClientCommand::Contents { timeout, .. } => *timeout,
        _ => None,
    };
    let result = dispatch_command(session, command);
    let Some(Seconds(timeout)) = timeout else { return result.await };
    let message = "timed out without a reply from the daemon, which may still complete the command; check that it is not suspended";
    tokio::select! {
        biased;
        result = result => result,
        () = tokio::time::sleep(timeout + REPLY_GRACE_PERIOD) => Err(NodeError::new(ErrorKind::Timeout, message).into()),
    }
}

async fn dispatch_command(session: &Session, command: ClientCommand) -> CommandResult {
    match command {
        ClientCommand::Status { file: None } => queries::print_status(session).await,
        ClientCommand::Status { file: Some(file) } => sharing::print_share_status(session, file).await,
        ClientCommand::Ui { no_open } => web_page::open_web_page(session, !no_open).await,
        ClientCommand::Share(arguments) => sharing::share_file(session, arguments).await,
        ClientCommand::Shares { command: None } => sharing::list_shares(session).await,
        ClientCommand::Shares { command: Some(SharesCommand::Dismiss(selector)) } => {
            sharing::dismiss_share(session, selector.file).await
        }
        ClientCommand::Fetch(arguments) => fetching::fetch_file(session, arguments).await,
        ClientCommand::Play(arguments) => reading::play_file(session, arguments).await,
        ClientCommand::Contents { selector, timeout } => reading::list_contents(session, selector.file, timeout).await,
        ClientCommand::List(arguments) => queries::list_files(session, arguments).await,
        ClientCommand::Versions(selector) => queries::list_versions(session, selector.file).await,
        ClientCommand::Jobs { command: None } => fetching::list_jobs(session).await,
        ClientCommand::Jobs { command: Some(command) } => fetching::update_job(session, command).await,
        ClientCommand::Transfers => fetching::list_transfers(session).await,
        ClientCommand::Send(arguments) => delivery::send_file(session, arguments).await,
        ClientCommand::Delivery(arguments) => delivery::print_delivery(session, arguments).await,
        ClientCommand::Automation(command) => automation::run_command(session, command).await,
        ClientCommand::Seeders { selector, probe } => queries::list_seeders(session, selector.file, probe).await,
        ClientCommand::Seed { selector, timeout } => storage::seed_file(session, selector.file, timeout).await,
        ClientCommand::Unseed(selector) => storage::unseed_file(session, selector.file).await,
        ClientCommand::Retract { selector, yes } => own_files::retract_files(session, selector, yes).await,
        ClientCommand::Reshare(selector) => own_files::reshare_files(session, selector).await,
        ClientCommand::Members => membership::list_members(session).await,
        ClientCommand::Devices(arguments) => devices::list_devices(session, arguments).await,
        ClientCommand::Requests { command } => requests::run_command(session, command).await,
        ClientCommand::Project(command) => projects::run_command(session, command).await,
        ClientCommand::Site(command) => sites::run_command(session, command).await,
        ClientCommand::Invite(arguments) => membership::create_invitation(session, arguments).await,
        ClientCommand::Invitations { command: None } => membership::list_invitations(session).await,
        ClientCommand::Invitations { command: Some(InvitationsCommand::Revoke { id }) } => {
            membership::revoke_invitation(session, id).await
        }
        ClientCommand::Enrollment { command } => enrollment::run_command(session, command).await,
        ClientCommand::Remove(arguments) => removal::remove_member(session, arguments).await,
        ClientCommand::Unconfirmed { member, device, since } => {
            removal::list_unconfirmed(session, member, device, since).await
        }
        ClientCommand::Confirm { target, admit } => removal::confirm_entries(session, target, admit).await,
        ClientCommand::Reject { target, keep, undo } => removal::reject_entries(session, target, keep, undo).await,
        ClientCommand::Adopt(arguments) => leavers::adopt_files(session, arguments).await,
        ClientCommand::Discard(arguments) => leavers::discard_files(session, arguments).await,
        ClientCommand::Voided => membership::list_voided_files(session).await,
        ClientCommand::Restore { selector, root_key } => {
            membership::restore_file(session, selector.file, root_key.path).await
        }
        ClientCommand::AtRisk => storage::list_at_risk_files(session).await,
        ClientCommand::Drain(arguments) => storage::drain_device(session, arguments).await,
        ClientCommand::Recover { file, output } => match file.zip(output) {
            Some((file, path)) => storage::recover_file(session, file, path).await,
            None => storage::list_recoverable_files(session).await,
        },
        ClientCommand::Scrub => storage::scrub_store(session).await,
        ClientCommand::Gc => storage::collect_garbage(session).await,
        ClientCommand::Audit { newer_than, csv } => reports::export_audit_records(session, newer_than, csv).await,
        ClientCommand::Events { since, no_wait } => events::stream_events(session, since, !no_wait).await,
        ClientCommand::Metrics => reports::print_metrics(session).await,
    }
}
