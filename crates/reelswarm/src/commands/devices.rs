//! `devices`.

use clap::Args;
use reelswarm_node::api::fleet_messages::{DeviceList, ListDevices};
use reelswarm_node::text::abbreviate_id;

use super::CommandResult;
use crate::output::table::render_table;
use crate::output::text::{format_size, format_timestamp, format_variant};
use crate::session::Session;

#[derive(Args)]
pub struct DevicesArguments {
    /// Only the devices of this site
    #[arg(long)]
    site: Option<String>,
    /// Only the devices that report a problem or do not answer
    #[arg(long)]
    unhealthy: bool,
}

pub async fn list_devices(session: &Session, DevicesArguments { site, unhealthy }: DevicesArguments) -> CommandResult {
    session.print_reply(ListDevices { site, is_unhealthy: unhealthy }, render_devices).await
}

fn render_devices(reply: &DeviceList) -> String {
    let rows = reply.devices.iter().map(|health| {
        [
            abbreviate_id(health.device.device_id),
            health.device.name.clone().unwrap_or_default(),
            health.device.member.clone(),
            health.device.site.clone(),
            format_variant(health.state),
            format_variant(health.access),
            health.version.clone().unwrap_or_default(),
            health.last_seen_at.map(format_timestamp).unwrap_or_default(),
            health.free_bytes.map(format_size).unwrap_or_default(),
            health.problems.join("; "),
        ]
    });
    let headings = ["DEVICE", "NAME", "MEMBER", "SITE", "STATE", "ACCESS", "VERSION", "LAST SEEN", "FREE", "PROBLEMS"];
    render_table(headings, rows, "Every device is healthy.")
}
