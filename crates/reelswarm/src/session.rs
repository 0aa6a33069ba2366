//! What the client commands share: requests to the daemon, progress while one is pending, and confirmation.

use std::io::{self, IsTerminal};

use reelswarm_node::NodeError;
use reelswarm_node::api::messages::{Change, GetProgress};
use reelswarm_node::api::{ApiRequest, Client};
use reelswarm_node::catalog::name_devices;
use reelswarm_node::transfer::{Phase, TransferProgress};
use serde::Serialize;

use crate::output::progress::{Progress, ProgressDisplay};
use crate::output::text::{escape_text, format_count};
use crate::output::{Failure, Format};

pub struct Session {
    pub client: Client,
    pub format: Format,
}

impl Session {
    /// Sends `request` and prints the reply.
    pub async fn print_reply<R: ApiRequest>(
        &self,
        request: R,
        render_text: impl FnOnce(&R::Reply) -> String,
    ) -> Result<(), Failure> {
        self.format.print_result(&self.client.send_request(request).await?, render_text)
    }

    /// Prints `change`, and says so if no other device has it. Fails if some devices cannot receive it.
    pub fn print_change<T: Serialize>(
        &self,
        change: &Change<T>,
        render_text: impl FnOnce(&T) -> String,
    ) -> Result<(), Failure> {
        let notice = "\nThis applies only on this device so far: the group does not know yet. \
                      Keep the daemon running until it reaches another device.";
        let render_change = |_: &_| render_text(&change.result) + if change.is_propagated { "" } else { notice };
        if change.unreached_devices.is_empty() {
            return self.format.print_result(change, render_change);
        }
        let names = name_devices(change.unreached_devices.iter());
        let error = NodeError::other(format!("the change is stored, but has no effect on {names} until an upgrade"));
        self.format.fail_with_result(error, change, render_change)
    }

    /// Sends `request` and displays the results of `sample_progress` until the reply arrives.
    pub async fn send_with_progress<R: ApiRequest>(
        &self,
        request: R,
        sample_progress: impl AsyncFn() -> Option<Progress>,
    ) -> Result<R::Reply, NodeError> {
        let display_progress = async {
            let mut display = ProgressDisplay::new();
            loop {
                tokio::time::sleep(display.get_sample_interval()).await;
                if let Some(progress) = sample_progress().await {
                    display.show_progress(progress);
                }
            }
        };
        tokio::select! {
            biased;
            reply = self.client.send_request(request) => reply,
            never = display_progress => never,
        }
    }

    /// Returns `None` unless the daemon is sealing, fetching or verifying `file`.
    pub async fn sample_transfer(&self, file: &str) -> Option<Progress> {
        let reply = self.client.send_request(GetProgress { file: file.to_owned() }).await.ok()?;
        let TransferProgress { phase, completed_bytes, verified_bytes, size_bytes, peer_count, waiting_reason, .. } =
            reply.transfer?;
        let label = match (phase, waiting_reason) {
            (Phase::Serving, _) => return None,
            (Phase::Sealing | Phase::Fetching, Some(reason)) => return Some(Progress::Waiting { reason }),
            (Phase::Sealing, None) => "Sealing".to_owned(),
            (Phase::Verifying, _) => "Verifying".to_owned(),
            (Phase::Fetching, None) => format!("Fetching ({})", format_count(peer_count, "peer")),
        };
        Some(Progress::Transferring { label, completed_bytes: verified_bytes.unwrap_or(completed_bytes), size_bytes })
    }
}

/// Asks `question` if stdin is a terminal and `is_confirmed` is not set.
pub fn confirm_action(question: &str, is_confirmed: bool) -> Result<(), NodeError> {
    if is_confirmed || !io::stdin().is_terminal() {
        return Ok(());
    }
    eprint!("{} [y/N] ", escape_text(question));
    let mut answer = String::new();
    io::stdin().read_line(&mut answer).map_err(NodeError::other)?;
    match answer.trim().to_lowercase().as_str() {
        "y" | "yes" => Ok(()),
        _ => Err(NodeError::other("not confirmed; nothing was changed")),
    }
}
