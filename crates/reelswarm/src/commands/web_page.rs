//! The `ui` command.

use std::process::{Command, Stdio};

use reelswarm_node::api::messages::OpenWebPage;

use super::CommandResult;
use crate::output::print_diagnostic;
use crate::session::Session;

/// Opens a file in its default application.
const OPENER_PROGRAM: &str = if cfg!(target_os = "macos") { "open" } else { "xdg-open" };

pub async fn open_web_page(session: &Session, should_start_browser: bool) -> CommandResult {
    let address = session.client.send_request(OpenWebPage {}).await?;
    session.format.print_result(&address, |address| address.url.clone())?;
    print_diagnostic("Keep this address private: it controls this device until the daemon stops.");
    if should_start_browser {
        // `xdg-open` may run until the browser exits, so the command does not wait for it.
        let mut opener = Command::new(OPENER_PROGRAM);
        opener.arg(&*address.launch_path).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
        if let Err(error) = opener.spawn() {
            print_diagnostic(&format!("warning: cannot run {OPENER_PROGRAM}: {error}; open the address in a browser"));
        }
    }
    Ok(())
}
