//! `send` and `delivery`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use clap::Args;
use clap::builder::NonEmptyStringValueParser;
use reelswarm_node::api::delivery_messages::{Delivery, GetDelivery, SendFile};
use reelswarm_node::api::messages::Seconds;
use reelswarm_node::catalog::name_devices;
use reelswarm_node::delivery::{DeliveryState, DeviceDelivery, FileDelivery};
use reelswarm_node::text::abbreviate_id;
use reelswarm_node::{ErrorKind, NodeError};
use tokio::time::{sleep, timeout};

use super::CommandResult;
use crate::arguments::{FileSelector, parse_seconds};
use crate::output::print_warnings;
use crate::output::progress::{Progress, ProgressDisplay};
use crate::output::table::render_table;
use crate::output::text::{format_count, format_size, format_timestamp};
use crate::session::Session;

/// The daemon limits the requests that polls cause.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct RecipientArguments {
    /// Send it to these: members, device:NAME, site:NAME or project:NAME, separated by commas; may be repeated
    #[arg(long = "to", value_name = "RECIPIENT", value_delimiter = ',', value_parser = NonEmptyStringValueParser::new())]
    pub recipients: Vec<String>,
}

#[derive(Args)]
#[command(mut_arg("recipients", |argument| argument.required(true)))]
pub struct SendArguments {
    #[command(flatten)]
    selector: FileSelector,
    #[command(flatten)]
    to: RecipientArguments,
}

#[derive(Args)]
pub struct DeliveryArguments {
    #[command(flatten)]
    selector: FileSelector,
    /// Only the devices that still lack the file
    #[arg(long)]
    missing: bool,
    /// Wait until every recipient has verified the file
    #[arg(long)]
    wait: bool,
    /// Stop waiting after this time
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, requires = "wait")]
    timeout: Option<Seconds>,
}

pub async fn send_file(session: &Session, SendArguments { selector, to }: SendArguments) -> CommandResult {
    let change = session.client.send_request(SendFile { file: selector.file, recipients: to.recipients }).await?;
    print_warnings(&change.result.warnings);
    session.print_change(&change, |sent| {
        let (id, recipients) = (abbreviate_id(sent.file_id), format_count(sent.recipient_count, "recipient"));
        format!("Sent {id} to {recipients}. `reelswarm delivery {id}` shows who has it.")
    })
}

pub async fn print_delivery(session: &Session, arguments: DeliveryArguments) -> CommandResult {
    let request = GetDelivery { file: arguments.selector.file, is_local: false, is_poll: arguments.wait };
    let mut delivery = session.client.send_request(request).await?;
    let mut result = Ok(());
    if arguments.wait {
        let duration = arguments.timeout.map_or(Duration::MAX, |seconds| seconds.0);
        result = timeout(duration, wait_for_recipients(session, &mut delivery)).await.unwrap_or_else(|_| {
            Err(NodeError::new(ErrorKind::Timeout, format!("timed out: {}", summarize_recipients(&delivery))))
        });
    }
    let site_table = render_sites(&delivery);
    delivery.progress.devices.retain(|device| device.is_missing || !arguments.missing);
    let render_delivery = |delivery: &Delivery| {
        let summary = (delivery.progress.recipient_count > 0).then(|| summarize_recipients(delivery));
        let empty_text = if arguments.missing { "No device is missing it." } else { "No device has fetched it." };
        Vec::from_iter([render_devices(delivery, empty_text), site_table].into_iter().chain(summary)).join("\n\n")
    };
    match result {
        Ok(()) => session.format.print_result(&delivery, render_delivery),
        Err(error) => session.format.fail_with_result(error, &delivery, render_delivery),
    }
}

/// Keeps `delivery` up to date. It polls by ID, because a name can come to mean another file.
async fn wait_for_recipients(session: &Session, delivery: &mut Delivery) -> Result<(), NodeError> {
    let mut display = ProgressDisplay::new();
    loop {
        if delivery.progress.recipient_count == 0 {
            return Err(NodeError::other("the file has no recipients to wait for; name them with `reelswarm send`"));
        } else if delivery.progress.verified_recipient_count == delivery.progress.recipient_count {
            return Ok(());
        }
        display.show_progress(Progress::Waiting { reason: summarize_recipients(delivery) });
        sleep(POLL_INTERVAL).await;
        let request = GetDelivery { file: delivery.file_id.to_string(), is_local: false, is_poll: true };
        let previous = std::mem::replace(delivery, session.client.send_request(request).await?);
        check_dropped_recipients(&previous.progress, &delivery.progress)?;
    }
}

/// Fails if a recipient has left its site or project without the file, which would otherwise complete the delivery.
fn check_dropped_recipients(previous: &FileDelivery, current: &FileDelivery) -> Result<(), NodeError> {
    let remaining = current.devices.iter().filter(|it| it.is_recipient || it.status.state == DeliveryState::Verified);
    let remaining_ids = BTreeSet::from_iter(remaining.map(|it| it.device.device_id));
    let missing = previous.devices.iter().filter(|it| it.is_recipient && it.is_missing).map(|it| &it.device);
    let dropped = Vec::from_iter(missing.filter(|device| !remaining_ids.contains(&device.device_id)));
    // A member that loses one of several devices is still a recipient.
    if dropped.is_empty() || current.recipient_count >= previous.recipient_count {
        return Ok(());
    }
    Err(NodeError::other(format!(
        "these devices have left a recipient site or project without the file: {}; repeat the command to wait for the \
         remaining recipients",
        name_devices(dropped.into_iter())
    )))
}

/// Returns a text such as "9 of 12 recipients verified; missing devices: 1 failed, 2 fetching (at least 40%)".
fn summarize_recipients(delivery: &Delivery) -> String {
    let mut devices_by_state = BTreeMap::<DeliveryState, Vec<&DeviceDelivery>>::new();
    for device in delivery.progress.devices.iter().filter(|device| device.is_missing && device.is_recipient) {
        devices_by_state.entry(device.status.state).or_default().push(device);
    }
    let counts = Vec::from_iter(devices_by_state.into_iter().map(|(state, devices)| {
        let min_bytes = devices.iter().map(|device| device.status.completed_bytes).min().flatten();
        // Whole tens keep the lines of a log few.
        let percent = min_bytes.map(|bytes| bytes.min(delivery.size_bytes) * 10 / delivery.size_bytes.max(1) * 10);
        let suffix = percent.map(|percent| format!(" (at least {percent}%)")).unwrap_or_default();
        format!("{} {}{suffix}", devices.len(), format_state(state))
    }));
    let recipients = format_count(delivery.progress.recipient_count, "recipient");
    let summary = format!("{} of {recipients} verified", delivery.progress.verified_recipient_count);
    if counts.is_empty() { summary } else { format!("{summary}; missing devices: {}", counts.join(", ")) }
}

fn format_state(state: DeliveryState) -> String {
    serde_json::json!(state).as_str().expect("a state is encoded as its name").to_owned()
}

fn render_devices(delivery: &Delivery, empty_text: &str) -> String {
    let format_progress = |bytes| format!("{} of {}", format_size(bytes), format_size(delivery.size_bytes));
    let rows = delivery.progress.devices.iter().map(|DeviceDelivery { device, status, reported_at, .. }| {
        [
            abbreviate_id(device.device_id),
            device.name.clone().unwrap_or_default(),
            device.member.clone(),
            device.site.clone(),
            format_state(status.state),
            reported_at.map(format_timestamp).unwrap_or_default(),
            status.reason.clone().or(status.completed_bytes.map(format_progress)).unwrap_or_default(),
        ]
    });
    render_table(["DEVICE", "NAME", "MEMBER", "SITE", "STATE", "REPORTED", "DETAIL"], rows, empty_text)
}

fn render_sites(delivery: &Delivery) -> String {
    let rows = delivery.sites.iter().map(|site| {
        let is_counted =
            |it: &&DeviceDelivery| it.device.site == site.site && it.status.state == DeliveryState::Verified;
        let verified_count = delivery.progress.devices.iter().filter(is_counted).count();
        let counts = [verified_count, site.fetching_count, site.complete_count, site.device_count];
        let [verified, fetching, seeding, devices] = counts.map(|count| count.to_string());
        [site.site.clone(), verified, fetching, seeding, devices]
    });
    render_table(["SITE", "VERIFIED", "FETCHING", "SEEDING", "DEVICES"], rows, "No sites.")
}
