//! `service`, `completions` and `man`. Each prints a file and installs nothing.

use std::path::{self, Path};

use clap::{CommandFactory, ValueEnum};
use clap_complete::Shell;
use clap_mangen::Man;
use quick_xml::escape::partial_escape;
use reelswarm_node::{DataDirectory, ErrorKind, NodeError};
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

/// launchd does not expand `~` in the path of the log, so a shell opens it.
const SHARED_AGENT_SCRIPT: &str = r#"exec "$0" daemon --enrollment-file 2>>"$HOME/Library/Logs/reelswarm.log""#;

pub fn print_service(manager: ServiceManager, directory: &DataDirectory, format: Format) -> CommandResult {
    let (executable, data_directory) = (get_executable()?, convert_path(directory.path())?);
    let text = match manager {
        // systemd expands variables in arguments, and not in the path of the executable.
        ServiceManager::Systemd => {
            let arguments = format!("--data-dir \"{}\" daemon", escape_systemd(&data_directory).replace('$', "$$"));
            render_unit(&executable, &arguments, "")
        }
        ServiceManager::Launchd | ServiceManager::LaunchdDaemon => {
            let mut keys = render_key("StandardErrorPath", &format!("{data_directory}/daemon.log"));
            if matches!(manager, ServiceManager::LaunchdDaemon) {
                keys += &render_user_key()?;
            }
            render_property_list(&[&executable, "--data-dir", &data_directory, "daemon"], &keys)
        }
    };
    print_document(text.as_bytes(), format)
}

/// Prints a definition that names no user, and whose daemon waits for a token in the default data directory.
pub fn print_shared_service(manager: ServiceManager, format: Format) -> CommandResult {
    let text = match manager {
        ServiceManager::Systemd => {
            render_unit(&get_executable()?, "daemon --enrollment-file", "ConditionUser=!@system\n")
        }
        ServiceManager::Launchd => {
            render_property_list(&["/bin/sh", "-c", SHARED_AGENT_SCRIPT, &get_executable()?], "")
        }
        ServiceManager::LaunchdDaemon => {
            return Err(NodeError::new(ErrorKind::Usage, "a launch daemon runs as one user; omit --all-users").into());
        }
    };
    print_document(text.as_bytes(), format)
}

fn get_executable() -> Result<String, NodeError> {
    convert_path(&std::env::current_exe().map_err(NodeError::other)?)
}

fn render_unit(executable: &str, arguments: &str, conditions: &str) -> String {
    let executable = escape_systemd(executable);
    format!(
        include_str!("templates/systemd.service"),
        executable = executable,
        arguments = arguments,
        conditions = conditions
    )
}

fn render_property_list(command: &[&str], keys: &str) -> String {
    let arguments = command.iter().map(|argument| format!("    <string>{}</string>\n", partial_escape(*argument)));
    format!(include_str!("templates/launchd.plist"), arguments = arguments.collect::<String>(), keys = keys)
}

fn render_key(key: &str, value: &str) -> String {
    format!("  <key>{key}</key>\n  <string>{}</string>\n", partial_escape(value))
}

/// A launch daemon runs as root unless it names a user.
fn render_user_key() -> Result<String, NodeError> {
    let user = std::env::var("USER").ok().filter(|user| !user.is_empty() && !user.contains(char::is_control));
    let user = user.ok_or_else(|| NodeError::other("the variable USER must name the owner of the data directory"))?;
    Ok(render_key("UserName", &user))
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
