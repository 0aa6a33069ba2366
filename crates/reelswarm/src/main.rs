//! The `reelswarm` binary: the daemon and its command line. `docs/commands.md` is the reference.

mod arguments;
mod commands;
mod output;
mod session;

use std::process::ExitCode;

use clap::Parser;
use reelswarm_node::{DataDirectory, ErrorKind, NodeError};

use crate::arguments::Arguments;
use crate::output::{Failure, Format};

fn main() -> ExitCode {
    let arguments = Arguments::try_parse().unwrap_or_else(|error| exit_with_usage(&error));
    let format = if arguments.json { Format::Json } else { Format::Text };
    match run_command(arguments, format) {
        Ok(()) => ExitCode::SUCCESS,
        Err(failure) => {
            format.print_failure(&failure);
            ExitCode::from(failure.error.kind.exit_code())
        }
    }
}

fn run_command(arguments: Arguments, format: Format) -> Result<(), Failure> {
    let path = arguments.data_dir.or_else(|| Some(dirs::data_dir()?.join("reelswarm"))).ok_or_else(|| {
        NodeError::new(ErrorKind::Usage, "this user has no home directory; set --data-dir or REELSWARM_DATA_DIR")
    })?;
    commands::run_command(arguments.command, DataDirectory::new(path), format, arguments.offline)
}

/// Also handles `--help` and `--version`, which `clap` reports as errors.
fn exit_with_usage(error: &clap::Error) -> ! {
    if error.use_stderr() && std::env::args_os().any(|argument| argument == "--json") {
        let failure = Failure::from(NodeError::new(ErrorKind::Usage, error.render().to_string()));
        drop(output::print_json(&failure));
    }
    error.exit()
}
