//! `site`.

use bytesize::ByteSize;
use clap::Subcommand;
use reelswarm_node::api::site_messages::{AddSiteNetworks, LimitSite, ListSites, RemoveSiteNetworks, Site, SiteList};
use reelswarm_node::catalog::name_devices;

use super::CommandResult;
use crate::output::table::render_table;
use crate::session::Session;

#[derive(Subcommand)]
pub enum SiteCommand {
    /// List the sites with their networks and limits
    List,
    /// Declare networks of a site, by which `join` selects it
    Add {
        name: String,
        /// Such as 10.20.0.0/16
        #[arg(long = "network", value_name = "CIDR", required = true, num_args = 1..)]
        networks: Vec<String>,
    },
    /// Remove networks from a site; its devices stay in it
    Remove {
        name: String,
        #[arg(long = "network", value_name = "CIDR", required = true, num_args = 1..)]
        networks: Vec<String>,
    },
    /// Limit what all devices of a site together exchange with other sites, in each direction
    Limit {
        name: String,
        /// Such as "200 Mbit/s", or unlimited. It replaces the site's earlier limit and schedule
        rate: String,
        /// Apply the limit only at these times, such as "Mon-Fri 09:00-19:00"
        #[arg(long, requires = "time_zone")]
        schedule: Option<String>,
        /// Of the schedule, such as Europe/London
        #[arg(long, value_name = "ZONE", requires = "schedule")]
        time_zone: Option<String>,
    },
}

pub async fn run_command(session: &Session, command: SiteCommand) -> CommandResult {
    let client = &session.client;
    let change = match command {
        SiteCommand::List => return session.print_reply(ListSites {}, |SiteList { sites }| render_sites(sites)).await,
        SiteCommand::Add { name, networks } => client.send_request(AddSiteNetworks { name, networks }).await?,
        SiteCommand::Remove { name, networks } => client.send_request(RemoveSiteNetworks { name, networks }).await?,
        SiteCommand::Limit { name, rate, schedule, time_zone } => {
            client.send_request(LimitSite { name, rate, schedule, time_zone }).await?
        }
    };
    session.print_change(&change, |site| render_sites(std::slice::from_ref(site)))
}

fn render_sites(sites: &[Site]) -> String {
    let rows = sites
        .iter()
        .map(|site| [site.name.clone(), site.device_count.to_string(), site.networks.join(", "), render_limit(site)]);
    let mut lines = vec![render_table(["SITE", "DEVICES", "NETWORKS", "LIMIT"], rows, "No sites.")];
    for Site { name, outdated_devices, unknown_version_count, .. } in sites {
        if !outdated_devices.is_empty() {
            let names = name_devices(outdated_devices.iter());
            lines.push(format!("The limit of {name:?} has no effect on {names} until an upgrade."));
        }
        if *unknown_version_count > 0 {
            lines.push(format!(
                "Devices of {name:?} whose version is unknown here, and which may be too old for its limit: \
                 {unknown_version_count}."
            ));
        }
    }
    lines.join("\n")
}

fn render_limit(site: &Site) -> String {
    let Some(bytes_per_second) = site.limit_bytes_per_second else { return "unlimited".to_owned() };
    let rate = format!("{}/s ({} Mbit/s)", ByteSize(bytes_per_second).display().si(), bytes_per_second as f64 / 125e3);
    match site.schedule.as_ref().zip(site.time_zone.as_ref()) {
        Some((schedule, time_zone)) => {
            format!("{rate}, {schedule} {time_zone}, {}", if site.is_limit_active { "applies now" } else { "not now" })
        }
        None => rate,
    }
}
