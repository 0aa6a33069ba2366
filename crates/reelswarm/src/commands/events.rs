//! `events`.

use std::io::{self, Write};

use reelswarm_node::NodeError;
use reelswarm_node::api::messages::ListEvents;

use super::CommandResult;
use crate::output::print_warnings;
use crate::output::text::escape_json;
use crate::session::Session;

/// With `should_wait`, it runs until the daemon stops or the reader closes stdout.
pub async fn stream_events(session: &Session, mut since: Option<u64>, should_wait: bool) -> CommandResult {
    loop {
        let page = session.client.send_request(ListEvents { since, should_wait, timeout_seconds: None }).await?;
        if page.missed_count > 0 {
            print_warnings(&[format!("events that are no longer stored: {}", page.missed_count)]);
        }
        for event in &page.events {
            let json = serde_json::to_string(event).map_err(NodeError::other)?;
            match writeln!(io::stdout(), "{}", escape_json(&json)) {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
                result => result.map_err(|error| NodeError::from_io("cannot write to stdout", error))?,
            }
        }
        if !should_wait {
            return Ok(());
        }
        since = Some(page.last_event_id);
    }
}
