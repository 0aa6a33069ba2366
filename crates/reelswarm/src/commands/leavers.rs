//! `adopt` and `discard`.

use std::cell::Cell;
use std::io::{self, IsTerminal};

use clap::Args;
use clap::builder::NonEmptyStringValueParser;
use reelswarm_node::NodeError;
use reelswarm_node::api::leaver_messages::{AdoptFiles, DiscardFiles, LeaverFileSelector, LeaverFiles};
use reelswarm_node::api::messages::{FileId, ListShares, ListTransfers, Seconds};
use reelswarm_node::text::abbreviate_id;
use reelswarm_node::transfer::Phase;

use super::CommandResult;
use crate::arguments::{RootKeyArguments, parse_age, parse_seconds};
use crate::output::progress::Progress;
use crate::output::table::render_table;
use crate::output::text::{escape_text, format_count, format_size};
use crate::output::{Failure, print_warnings};
use crate::session::{Session, confirm_action};

#[derive(Args)]
struct SelectionArguments {
    /// The name or ID of a removed member
    #[arg(long, value_name = "MEMBER", value_parser = NonEmptyStringValueParser::new())]
    from: String,
    /// Only these of its files: IDs, unique prefixes of them, or unique names
    #[arg(value_name = "FILE", value_parser = NonEmptyStringValueParser::new())]
    files: Vec<String>,
    /// Only its files with this name or below it, such as 'ep104/day1'
    #[arg(long, value_name = "PATH", value_parser = NonEmptyStringValueParser::new())]
    prefix: Option<String>,
    /// Only its files with this tag
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    tag: Option<String>,
    /// Only its files in this project
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    project: Option<String>,
    /// Only its files that were shared at least this long ago, such as 90d
    #[arg(long, value_name = "AGE", value_parser = parse_age)]
    older_than: Option<Seconds>,
    /// List the files and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Do not ask for confirmation
    #[arg(long, short)]
    yes: bool,
}

#[derive(Args)]
pub struct AdoptArguments {
    #[command(flatten)]
    selection: SelectionArguments,
    /// Also adopt the files that are in no project, for the whole group; needed after `reelswarm project require`
    #[arg(long, conflicts_with = "project")]
    everyone: bool,
    /// Return when the files are sealed; the daemon saves them
    #[arg(long)]
    no_wait: bool,
    /// Stop after this time; running the command again continues
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Seconds>,
}

#[derive(Args)]
pub struct DiscardArguments {
    #[command(flatten)]
    selection: SelectionArguments,
    #[command(flatten)]
    root_key: RootKeyArguments,
}

pub async fn adopt_files(session: &Session, arguments: AdoptArguments) -> CommandResult {
    let AdoptArguments { selection, everyone, no_wait, timeout } = arguments;
    let build_request = |selector| AdoptFiles { selector, everyone, should_wait: !no_wait, timeout_seconds: timeout };
    let preview = async |selector| Ok(session.client.send_request(build_request(selector)).await?.result);
    let build_question = |result: &LeaverFiles| {
        format!("Share {} as yours? The present members of each file's audience get its key.", describe_files(result))
    };
    let Some(selector) = confirm_selection(session, selection, preview, build_question).await? else { return Ok(()) };
    let previous_id = Cell::default();
    let sample_progress = async || sample_progress(session, &previous_id).await;
    let reply = session.send_with_progress(build_request(selector), sample_progress).await?;
    print_warnings(&reply.result.warnings);
    let render_result = |result: &LeaverFiles| format!("Adopted {}.", escape_text(&describe_files(result)));
    match reply.result.failed_file_count {
        0 => session.print_change(&reply, render_result),
        count => {
            let message = format!("{} not adopted; run the command again to retry", format_count(count, "file"));
            session.format.fail_with_result(NodeError::other(message), &reply, |reply| render_result(&reply.result))
        }
    }
}

pub async fn discard_files(session: &Session, arguments: DiscardArguments) -> CommandResult {
    let DiscardArguments { selection, root_key } = arguments;
    let build_request = |selector| DiscardFiles { selector, root_key_path: root_key.path.clone() };
    let preview = async |selector| Ok(session.client.send_request(build_request(selector)).await?.result);
    let build_question = |result: &LeaverFiles| {
        format!("Discard {} for every member? Not adopted: {}.", describe_files(result), count_unadopted_files(result))
    };
    let Some(selector) = confirm_selection(session, selection, preview, build_question).await? else { return Ok(()) };
    let reply = session.client.send_request(build_request(selector)).await?;
    print_warnings(&reply.result.warnings);
    session.print_change(&reply, |result| {
        let summary = format!("Discarded {}.", escape_text(&describe_files(result)));
        match (result.file_count, count_unadopted_files(result)) {
            (0, _) => summary,
            (_, count) => format!(
                "{summary} Not adopted: {count}.\nThe copies are freed after the grace period. Until then, \
                 `reelswarm restore FILE` lists a file again."
            ),
        }
    })
}

/// Returns the selector to send, or `None` after it has printed a preview instead.
async fn confirm_selection(
    session: &Session,
    arguments: SelectionArguments,
    preview: impl AsyncFn(LeaverFileSelector) -> Result<LeaverFiles, NodeError>,
    build_question: impl Fn(&LeaverFiles) -> String,
) -> Result<Option<LeaverFileSelector>, Failure> {
    let SelectionArguments { from, files, prefix, tag, project, older_than, dry_run, yes } = arguments;
    let selector =
        LeaverFileSelector { from, files, prefix, tag, project, older_than_seconds: older_than, is_dry_run: false };
    if !dry_run && (yes || !io::stdin().is_terminal()) {
        return Ok(Some(selector));
    }
    let result = preview(LeaverFileSelector { is_dry_run: true, ..selector.clone() }).await?;
    print_warnings(&result.warnings);
    if dry_run || result.files.is_empty() {
        return session.format.print_result(&result, render_files).map(|()| None);
    }
    eprintln!("{}", render_files(&result));
    confirm_action(&build_question(&result), false)?;
    // A file that has begun to match since the question must stay.
    let files = result.files.iter().map(|file| file.file_id.to_string()).collect();
    Ok(Some(LeaverFileSelector { from: selector.from, files, ..LeaverFileSelector::default() }))
}

/// Shows the file that the daemon is sealing or downloading, or else why a share is not saved yet. A file appears only from
/// its second sample on, so hundreds of small ones print nothing.
async fn sample_progress(session: &Session, previous_id: &Cell<Option<FileId>>) -> Option<Progress> {
    let is_repeated = |file_id| previous_id.replace(Some(file_id)) == Some(file_id);
    let transfers = session.client.send_request(ListTransfers {}).await.ok()?.transfers;
    if let Some(transfer) = transfers.iter().find(|transfer| transfer.progress.phase != Phase::Serving) {
        let file_id = Some(transfer.progress.file_id).filter(|&file_id| is_repeated(file_id))?;
        return session.sample_transfer(&file_id.to_string()).await;
    }
    let shares = session.client.send_request(ListShares {}).await.ok()?.shares;
    let share = shares.into_iter().find(|share| !share.is_dismissible).filter(|share| is_repeated(share.file_id))?;
    Some(Progress::Waiting { reason: share.reason? })
}

fn count_unadopted_files(result: &LeaverFiles) -> usize {
    result.files.iter().filter(|file| file.adoption_id.is_none()).count()
}

fn describe_files(result: &LeaverFiles) -> String {
    format!("{} of {} ({})", format_count(result.file_count, "file"), result.member, format_size(result.size_bytes))
}

fn render_files(result: &LeaverFiles) -> String {
    let rows = result.files.iter().map(|file| {
        let project = file.project.clone().unwrap_or_default();
        let adopter = file.adopter.clone().or(file.state.map(|_| "(not saved yet)".into())).unwrap_or_default();
        [abbreviate_id(file.file_id), file.name.clone(), format_size(file.size_bytes), project, adopter]
    });
    render_table(["ID", "NAME", "SIZE", "PROJECT", "ADOPTED BY"], rows, "No file is selected.")
}
