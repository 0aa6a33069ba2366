//! `retract` and `reshare`.

use std::io::{self, IsTerminal};

use reelswarm_node::api::messages::{Change, FileId, OwnFileSelector, ReshareFiles, RetractFiles, SelectedFiles};
use reelswarm_node::text::abbreviate_id;

use super::CommandResult;
use crate::arguments::OwnFileArguments;
use crate::output::print_warnings;
use crate::output::table::render_table;
use crate::output::text::{format_count, format_sharer_counts};
use crate::session::{Session, confirm_action};

impl From<OwnFileArguments> for OwnFileSelector {
    fn from(OwnFileArguments { files, tag, project, older_than, dry_run }: OwnFileArguments) -> Self {
        Self { file: None, files, tag, project, older_than_seconds: older_than, is_dry_run: dry_run }
    }
}

pub async fn retract_files(session: &Session, arguments: OwnFileArguments, is_confirmed: bool) -> CommandResult {
    let (is_dry_run, mut selector) = (arguments.dry_run, OwnFileSelector::from(arguments));
    if !is_dry_run && !is_confirmed && io::stdin().is_terminal() {
        let preview =
            session.client.send_request(RetractFiles(OwnFileSelector { is_dry_run: true, ..selector })).await?;
        let file_ids = &preview.result.file_ids;
        if file_ids.is_empty() {
            return print_selection(session, &preview, true, "Retracted");
        }
        print_omissions(&preview.result);
        eprintln!("{}", render_selection(&preview.result));
        confirm_action(
            &format!("Permanently retract {} for every member?", format_count(file_ids.len(), "file")),
            false,
        )?;
        // A file that has begun to match since the question must stay.
        selector =
            OwnFileSelector { files: file_ids.iter().map(FileId::to_string).collect(), ..OwnFileSelector::default() };
    }
    print_selection(session, &session.client.send_request(RetractFiles(selector)).await?, is_dry_run, "Retracted")
}

pub async fn reshare_files(session: &Session, arguments: OwnFileArguments) -> CommandResult {
    let is_dry_run = arguments.dry_run;
    print_selection(
        session,
        &session.client.send_request(ReshareFiles(arguments.into())).await?,
        is_dry_run,
        "Reshared",
    )
}

fn print_selection(session: &Session, change: &Change<SelectedFiles>, is_dry_run: bool, verb: &str) -> CommandResult {
    print_omissions(&change.result);
    if is_dry_run {
        return session.format.print_result(&change.result, render_selection);
    }
    session.print_change(change, |selection| match &selection.file_ids[..] {
        [file_id] => format!("{verb} {}.", abbreviate_id(file_id)),
        file_ids => format!("{verb} {}.", format_count(file_ids.len(), "file")),
    })
}

fn print_omissions(selection: &SelectedFiles) {
    print_warnings(&selection.warnings);
    if !selection.other_files.is_empty() {
        let counts = format_sharer_counts(&selection.other_files);
        print_warnings(&[format!("only a file's sharer can change it, so these matches are left out: {counts}")]);
    }
}

fn render_selection(selection: &SelectedFiles) -> String {
    let rows = selection.file_ids.iter().zip(&selection.names).map(|(id, name)| [abbreviate_id(id), name.clone()]);
    render_table(["ID", "NAME"], rows, "None of your files match.")
}
