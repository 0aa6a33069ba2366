//! `service`, `completions` and `man`. Each prints a file and installs nothing.

use std::path::{self, Path};

use clap::{CommandFactory, ValueEnum};
use clap_complete::Shell;
use clap_mangen::Man;
use quick_xml::escape::partial_escape;
use reelswarm_node::{DataDirectory, NodeError};
use serde_json::json;

use super::CommandResult;
use crate::arguments::Arguments;
use crate::output::Format;

#[derive(Clone, Copy, ValueEnum)]
pub enum ServiceManager {
    /// A user unit, for Linux
    Systemd,
    /// A launch agent, for macOS
    Launchd,
    /// A launch daemon, for macOS. It needs no login and no Local Network permission, and cannot use the keychain
    LaunchdDaemon,
}

pub fn print_service(manager: ServiceManager, directory: &DataDirectory, format: Format) -> CommandResult {
    let executable = convert_path(&std::env::current_exe().map_err(NodeError::other)?)?;
    let data_directory = convert_path(directory.path())?;
    let text = match manager {
        ServiceManager::Systemd => format!(
            include_str!("templates/systemd.service"),
            executable = escape_systemd(&executable),
            // systemd expands variables in arguments, and not in the path of the executable.
            data_directory = escape_systemd(&data_directory).replace('$', "$$"),
        ),
        ServiceManager::Launchd | ServiceManager::LaunchdDaemon => format!(
            include_str!("templates/launchd.plist"),
            user_key =
                if matches!(manager, ServiceManager::LaunchdDaemon) { render_user_key()? } else { String::new() },
            executable = partial_escape(&executable),
            data_directory = partial_escape(&data_directory),
        ),
    };
    print_document(text.as_bytes(), format)
}

/// A launch daemon runs as root unless it names a user.
fn render_user_key() -> Result<String, NodeError> {
    let user = std::env::var("USER").ok().filter(|user| !user.is_empty() && !user.contains(char::is_control));
    let user = user.ok_or_else(|| NodeError::other("the variable USER must name the owner of the data directory"))?;
    Ok(format!("  <key>UserName</key>\n  <string>{}</string>\n", partial_escape(&user)))
}

fn convert_path(path: &Path) -> Result<String, NodeError> {
    let path = path::absolute(path).map_err(NodeError::other)?;
    let text = path.to_str().filter(|text| !text.contains(char::is_control)).map(str::to_owned);
    text.ok_or_else(|| NodeError::other(format!("{path:?} must be UTF-8 without control characters; rename it")))
}

fn escape_systemd(text: &str) -> String {
    text.replace('\\', "\\\\").replace('"', "\\\"").replace('%', "%%")
}

pub fn print_completions(shell: Shell, format: Format) -> CommandResult {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "reelswarm", &mut script);
    print_document(&script, format)
}

pub fn print_man_page(format: Format) -> CommandResult {
    print_document(&render_man_page().map_err(NodeError::other)?, format)
}

/// Returns one page with a section for each command.
fn render_man_page() -> std::io::Result<Vec<u8>> {
    let command = Arguments::command();
    let (man, mut page) = (Man::new(command.clone()), Vec::new());
    man.render_title(&mut page)?;
    man.render_name_section(&mut page)?;
    man.render_synopsis_section(&mut page)?;
    man.render_options_section(&mut page)?;
    render_subcommands(&command, "reelswarm", &mut page)?;
    man.render_extra_section(&mut page)?;
    Ok(page)
}

fn render_subcommands(parent: &clap::Command, prefix: &str, page: &mut Vec<u8>) -> std::io::Result<()> {
    for command in parent.get_subcommands() {
        let (title, mut options) = (format!("{prefix} {}", command.get_name()), Vec::new());
        Man::new(command.clone()).render_options_section(&mut options)?;
        let heading = format!(".SH \"{title}\"\n{}.", command.get_about().cloned().unwrap_or_default());
        page.extend(String::from_utf8_lossy(&options).replacen(".SH OPTIONS", &heading, 1).bytes());
        render_subcommands(command, &title, page)?;
    }
    Ok(())
}

fn print_document(content: &[u8], format: Format) -> CommandResult {
    let text = String::from_utf8_lossy(content);
    format.print_result(&json!({ "text": text }), |_| text.trim_end().to_owned())
}
