//! Starts the browser or a player.

use std::ffi::OsStr;
use std::io;
use std::process::{Command, Stdio};

/// Opens a file or an address in its default application.
pub const OPENER_PROGRAM: &str = if cfg!(target_os = "macos") { "open" } else { "xdg-open" };

/// Does not wait for `program`, which may run until its window closes.
pub fn start_program(program: &str, argument: impl AsRef<OsStr>) -> io::Result<()> {
    Command::new(program)
        .arg(argument)
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .map(drop)
}
