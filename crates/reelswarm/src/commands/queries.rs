//! `status`, `list`, `versions` and `seeders`.

use reelswarm_node::InboundAccess;
use reelswarm_node::api::NodeStatus;
use reelswarm_node::api::fleet_messages::{FleetReport, GetFleet};
use reelswarm_node::api::messages::{FileOrder, GetStatus, ListFiles, ListSeeders, ListVersions, Seconds};
use reelswarm_node::catalog::{FileSummary, VersionSummary};
use reelswarm_node::get_unix_seconds;
use reelswarm_node::text::abbreviate_id;
use reelswarm_node::transport::ConnectivityStatus;
use serde::Serialize;

use super::CommandResult;
use crate::arguments::ListArguments;
use crate::output::table::{render_fields, render_table};
use crate::output::text::{format_count, format_size, format_timestamp, format_variant};
use crate::output::{Format, print_encoded_json};
use crate::session::Session;

#[derive(Serialize)]
struct StatusReport {
    #[serde(flatten)]
    status: NodeStatus,
    fleet: FleetReport,
}

pub async fn print_status(session: &Session) -> CommandResult {
    // This request renews the observations from which the next one takes the group's warnings.
    let fleet = session.client.send_request(GetFleet {}).await?;
    let status = session.client.send_request(GetStatus {}).await?;
    session.format.print_result(&StatusReport { status, fleet }, render_status)
}

fn render_status(StatusReport { status, fleet }: &StatusReport) -> String {
    let quota = status.quota_bytes.map_or("no quota".to_owned(), |quota| format!("quota {}", format_size(quota)));
    let fields = [
        ("State", format_variant(status.state) + if status.is_draining { ", draining" } else { "" }),
        ("Group", status.group_name.clone()),
        ("Member", status.member.clone() + if status.is_admin { " (admin)" } else { "" }),
        ("Device", format!("{} at {}", abbreviate_id(status.device_id), status.site)),
        ("Inbound", describe_connectivity(&status.connectivity)),
        ("Members", format!("{} with {}", status.member_count, format_count(status.device_count, "device"))),
        ("Files", status.file_count.to_string()),
        (
            "Stored",
            format!("{} ({} pinned), {quota}", format_size(status.stored_bytes), format_size(status.pinned_bytes)),
        ),
        ("Index", abbreviate_id(&status.index_digest)),
    ];
    let findings = fleet.checks.iter().map(|check| &check.message).filter(|text| !status.warnings.contains(text));
    let notes = findings.map(|text| ("Note", text.clone()));
    let warnings = status.warnings.iter().map(|warning| ("Warning", warning.clone()));
    render_fields(fields.into_iter().chain(notes).chain(warnings))
}

fn describe_connectivity(status: &ConnectivityStatus) -> String {
    match (status.access, status.broker_ids.len()) {
        (InboundAccess::Direct, _) => "direct".to_owned(),
        (InboundAccess::Indirect, 0) => "none; run `reelswarm doctor`".to_owned(),
        (InboundAccess::Indirect, count) => format!("indirect, through {}", format_count(count, "device")),
        (InboundAccess::Gateway, _) => {
            format!("gateway, forwarding {}", format_count(status.forwarded_connection_count, "connection"))
        }
    }
}

pub async fn list_files(session: &Session, arguments: ListArguments) -> CommandResult {
    let convert_age = |age: Seconds| get_unix_seconds().saturating_sub(age.0.as_secs());
    let request = ListFiles {
        search: Some(arguments.words.join(" ")),
        prefix: arguments.prefix,
        sharer: arguments.sharer,
        tag: arguments.tag,
        project: arguments.project,
        min_size_bytes: arguments.min_size,
        max_size_bytes: arguments.max_size,
        min_shared_at: arguments.newer_than.map(convert_age),
        max_shared_at: arguments.older_than.map(convert_age),
        is_held: arguments.held.then_some(true),
        order: if session.format == Format::Json { FileOrder::Name } else { FileOrder::PrivateName },
        offset: arguments.offset,
        limit: arguments.limit,
    };
    if session.format == Format::Json {
        // Decoding and encoding 50,000 files again would take longer than the daemon's reply.
        return print_encoded_json(&session.client.request_json(request).await?);
    }
    let page = session.client.send_request(request).await?;
    session.format.print_result(&page, |page| {
        let table = render_files(&page.files, "No files.");
        if page.files.len() == page.match_count {
            return table;
        }
        format!("{table}\n\nShowing {} of {}.", page.files.len(), format_count(page.match_count, "file"))
    })
}

pub fn render_files(files: &[FileSummary], empty_text: &str) -> String {
    let rows = files.iter().map(|file| {
        [
            abbreviate_id(file.file_id),
            file.private_name.as_ref().unwrap_or(&file.name).clone() + if file.is_directory { "/" } else { "" },
            if file.is_conflicted { "conflicted".to_owned() } else { format_size(file.size_bytes) },
            file.sharer.clone() + if file.is_unconfirmed { " (removed device, unconfirmed)" } else { "" },
            format_timestamp(file.shared_at),
            file.private_tags.as_ref().unwrap_or(&file.tags).join(", "),
            file.project.clone().or(file.project_id.map(|_| "(unconfirmed)".to_owned())).unwrap_or_default(),
        ]
    });
    let project_heading = if files.iter().any(|file| file.project_id.is_some()) { "PROJECT" } else { "" };
    render_table(["ID", "NAME", "SIZE", "SHARER", "SHARED", "TAGS", project_heading], rows, empty_text)
}

pub async fn list_versions(session: &Session, file: String) -> CommandResult {
    let reply = session.client.send_request(ListVersions { file }).await?;
    session.format.print_result(&reply, |reply| {
        let rows = reply.versions.iter().map(|version| {
            [
                version.version_number.to_string(),
                abbreviate_id(version.file_id),
                version.private_name.as_ref().unwrap_or(&version.name).clone()
                    + if version.is_directory { "/" } else { "" },
                format_size(version.size_bytes),
                format_timestamp(version.shared_at),
                describe_version(version),
            ]
        });
        render_table(["VERSION", "ID", "NAME", "SIZE", "SHARED", "STATE"], rows, "No versions.")
    })
}

fn describe_version(version: &VersionSummary) -> String {
    let state = match version {
        VersionSummary { is_unconfirmed: true, .. } => "unconfirmed",
        VersionSummary { is_latest: true, .. } => "latest",
        VersionSummary { is_replaced: true, .. } => "replaced",
        _ => "possibly latest",
    };
    state.to_owned() + if version.is_sealing { ", sealing" } else { "" }
}

pub async fn list_seeders(session: &Session, file: String, should_probe: bool) -> CommandResult {
    let reply = session.client.send_request(ListSeeders { file, should_probe }).await?;
    session.format.print_result(&reply, |reply| {
        let rows = reply.seeders.iter().map(|seeder| {
            let reachability = seeder.is_reachable.map_or("", |is_reachable| if is_reachable { "yes" } else { "no" });
            [abbreviate_id(seeder.device_id), seeder.member.clone(), seeder.site.clone(), reachability.to_owned()]
        });
        render_table(["DEVICE", "MEMBER", "SITE", if should_probe { "REACHABLE" } else { "" }], rows, "No seeders.")
    })
}
