//! The `ui` command.

use reelswarm_node::api::messages::OpenWebPage;

use super::CommandResult;
use super::launcher::{OPENER_PROGRAM, start_program};
use crate::output::print_diagnostic;
use crate::session::Session;

pub async fn open_web_page(session: &Session, should_start_browser: bool) -> CommandResult {
    let address = session.client.send_request(OpenWebPage {}).await?;
    session.format.print_result(&address, |address| address.url.clone())?;
    print_diagnostic("Keep this address private: it controls this device until the daemon stops.");
    if should_start_browser && let Err(error) = start_program(OPENER_PROGRAM, &*address.launch_path) {
        print_diagnostic(&format!("warning: cannot run {OPENER_PROGRAM}: {error}; open the address in a browser"));
    }
    Ok(())
}
