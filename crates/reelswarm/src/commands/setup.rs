//! Commands that work on the data directory itself instead of through the local API.

use std::io::{self, IsTerminal};
use std::path::Path;
use std::time::Duration;

use reelswarm_node::api::Client;
use reelswarm_node::api::messages::GetConfigChanges;
use reelswarm_node::config::{Config, Listen, PendingChanges, ScrubRate};
use reelswarm_node::setup::{self, Enrollment, NetworkOptions};
use reelswarm_node::text::abbreviate_id;
use reelswarm_node::{DataDirectory, ErrorKind, NodeError};
use serde_json::{Map, Value, json};
use tokio::time::timeout;
use tracing_appender::non_blocking::NonBlockingBuilder;

use super::automation::{describe_subscription, describe_watch};
use super::{CommandResult, KeyStorageArguments};
use crate::arguments::{DaemonArguments, LogFormat, NetworkArguments, RootKeyCommand};
use crate::output::table::render_fields;
use crate::output::text::{format_size, format_variant};
use crate::output::{Format, print_warnings};

const CONFIG_QUERY_TIMEOUT: Duration = Duration::from_secs(5);
/// While stderr is blocked, further lines are dropped.
const MAX_BUFFERED_LOG_LINE_COUNT: usize = 10_000;

impl NetworkArguments {
    pub(super) fn into_options(self, site: String) -> NetworkOptions {
        NetworkOptions { site, listen: self.get_listen(), advertise: self.advertise, device_name: self.device_name }
    }

    fn get_listen(&self) -> Listen {
        self.listen.map_or(Listen::Port(self.port), Listen::Address)
    }
}

pub fn init_group(
    directory: &DataDirectory,
    group_name: &str,
    member_name: &str,
    network: NetworkOptions,
    root_key_path: Option<&Path>,
    keys: KeyStorageArguments,
    format: Format,
) -> CommandResult {
    let enrollment = setup::init_group(directory, group_name, member_name, &network, root_key_path)?;
    let key_notice = keys.protect_new_device(directory);
    let root_key_advice = match root_key_path {
        Some(path) => format!("Keep {path:?} offline, with a second copy."),
        None => "Move it off this machine with `reelswarm root-key backup --output PATH --delete-original`.".to_owned(),
    };
    let summary = format!(
        "Created the group. Run `reelswarm daemon`, then add members with `reelswarm invite NAME`.\n\
         The root key controls the group. {root_key_advice}\n{key_notice}"
    );
    format.print_result(&enrollment, |enrollment| render_enrollment(directory, enrollment, &summary))
}

pub fn join_group(
    directory: &DataDirectory,
    token: &str,
    site: Option<String>,
    network: NetworkArguments,
    keys: KeyStorageArguments,
    format: Format,
) -> CommandResult {
    let (enrollment, summary) = match setup::find_enrollment(directory, token) {
        Some(enrollment) => {
            (enrollment, "This device has already joined with this token. Its config.toml is unchanged.".to_owned())
        }
        None => {
            let notice = "Run `reelswarm daemon` to connect this device.";
            let (site, summary) = match site {
                Some(site) => (site, format!("Joined the group. {notice}")),
                None => {
                    let site = setup::select_site(token, network.get_listen(), network.advertise.as_deref())?;
                    let summary = format!("Joined the group in site {site:?}. {notice}");
                    (site, summary)
                }
            };
            let enrollment = setup::join_group(directory, token, &network.into_options(site))?;
            (enrollment, format!("{summary}\n{}", keys.protect_new_device(directory)))
        }
    };
    format.print_result(&enrollment, |enrollment| render_enrollment(directory, enrollment, &summary))
}

fn render_enrollment(directory: &DataDirectory, enrollment: &Enrollment, summary: &str) -> String {
    let fields = render_fields([
        ("Group", enrollment.group_name.clone()),
        ("Member", enrollment.member.clone()),
        ("Device", abbreviate_id(enrollment.device_id)),
        ("Data directory", directory.path().display().to_string()),
    ]);
    format!("{fields}\n\n{summary}")
}

pub fn run_daemon(directory: &DataDirectory, arguments: &DaemonArguments, format: Format) -> CommandResult {
    let (writer, _flush_guard) =
        NonBlockingBuilder::default().buffered_lines_limit(MAX_BUFFERED_LOG_LINE_COUNT).finish(io::stderr());
    // Reporting a failed log write on stderr would panic when the log's disk is full.
    let subscriber =
        tracing_subscriber::fmt().log_internal_errors(false).with_writer(writer).with_max_level(arguments.log_level);
    match arguments.log_format {
        LogFormat::Text => subscriber.with_ansi(io::stderr().is_terminal()).with_target(false).init(),
        LogFormat::Json => subscriber.json().init(),
    }
    reelswarm_node::run_daemon(directory, || {
        let Some(path) = arguments.enrollment_file.clone() else { return Ok(()) };
        let path = path.unwrap_or_else(|| directory.enrollment_token_path());
        setup::enroll_device(directory, &path, || arguments.keys.protect_new_device(directory))
    })?;
    format.print_result(&json!({}), |_| "The daemon stopped.".to_owned())
}

pub fn run_root_key_command(directory: &DataDirectory, command: RootKeyCommand, format: Format) -> CommandResult {
    match command {
        RootKeyCommand::Backup { output, delete_original } => {
            setup::back_up_root_key(directory, &output, delete_original)?;
            format.print_result(&json!({ "path": output }), |_| {
                format!("Wrote the root key to {:?}. Whoever has this file controls the group.", &*output)
            })
        }
        RootKeyCommand::Restore { path } => {
            setup::restore_root_key(directory, &path)?;
            format.print_result(&json!({}), |_| "This device now has the root key.".to_owned())
        }
    }
}

pub async fn print_config(directory: &DataDirectory, format: Format) -> CommandResult {
    let config = Config::load(directory)?;
    let describe_text = |text: String| (json!(text), text);
    let describe_limit = |limit: Option<u64>, suffix: &str| {
        (json!(limit), limit.map_or("unlimited".to_owned(), |byte_count| format_size(byte_count) + suffix))
    };
    let describe_duration =
        |value: Duration| (json!(value.as_secs_f64()), humantime::format_duration(value).to_string());
    let describe_address = |address: Option<String>| (json!(address), address.unwrap_or("automatic".to_owned()));
    let describe_list =
        |items: Vec<String>| (json!(items), if items.is_empty() { "none".to_owned() } else { items.join(", ") });
    let listen = config.listen.map(|address| address.to_string());
    let is_wildcard = config.listen.is_some_and(|address| address.ip().is_unspecified());
    let metrics_address = config.metrics_listen.map(|address| address.to_string());
    let (scrub_rate, scrub_rate_text) = describe_limit(config.scrub_rate.get_bytes_per_second(0), "/s");
    let scrub_rate_suffix = if config.scrub_rate == ScrubRate::Automatic { ", or more for a large store" } else { "" };
    let settings = [
        ("site", describe_text(config.site.clone())),
        ("device_name", (json!(config.device_name), config.device_name.clone().unwrap_or("detected".to_owned()))),
        ("listen", describe_address(listen.clone())),
        ("port", (json!(config.get_port()), config.get_port().to_string())),
        ("networks", describe_list(config.networks.iter().map(ToString::to_string).collect())),
        ("advertise", describe_address(config.get_advertised_address().or(listen.filter(|_| !is_wildcard)))),
        ("gateway", (json!(config.is_gateway), config.is_gateway.to_string())),
        ("store_directory", describe_text(config.resolve_store_path(directory).display().to_string())),
        ("quota", describe_limit(config.quota_bytes, "")),
        ("storage_role", describe_text(format_variant(config.storage_role))),
        ("machine", (json!(config.machine_name), config.machine_name.clone().unwrap_or("detected".to_owned()))),
        ("relay", (json!(config.allows_relaying), config.allows_relaying.to_string())),
        ("lan_rate_limit", describe_limit(config.lan_bytes_per_second, "/s")),
        ("wan_rate_limit", describe_limit(config.wan_bytes_per_second, "/s")),
        ("repair_delay", describe_duration(config.repair_delay)),
        ("storage_repair_delay", describe_duration(config.storage_repair_delay)),
        ("grace_period", describe_duration(config.grace_period)),
        ("scrub_rate", (scrub_rate, scrub_rate_text + scrub_rate_suffix)),
        ("scrub_interval", describe_duration(config.scrub_interval)),
        ("metrics_listen", (json!(metrics_address), metrics_address.unwrap_or("off".to_owned()))),
        ("subscription", describe_rules(&config.subscriptions, describe_subscription)),
        ("watch", describe_rules(&config.watches, describe_watch)),
    ];
    let mut document: Map<String, Value> =
        settings.iter().map(|(key, (value, _))| (key.to_string(), value.clone())).collect();
    // A daemon that is not running has no values in force.
    let reply = timeout(CONFIG_QUERY_TIMEOUT, Client::new(directory.clone()).send_request(GetConfigChanges {})).await;
    let changes = match reply.unwrap_or_else(|_| Err(NodeError::other("the daemon does not reply"))) {
        Err(error) if error.kind != ErrorKind::DaemonNotRunning => {
            print_warnings(&[format!("these values may not be in force: {error}")]);
            PendingChanges::default()
        }
        result => result.unwrap_or_default(),
    };
    print_warnings(&changes.list_warnings());
    document.insert("needs_reload".to_owned(), json!(changes.needs_reload));
    document.insert("needs_restart".to_owned(), json!(changes.needs_restart));
    format.print_result(&document, |_| render_fields(settings.map(|(key, (_, text))| (key, text))))
}

fn describe_rules<R: serde::Serialize>(rules: &[R], describe_rule: fn(&R) -> [String; 2]) -> (Value, String) {
    let descriptions: Vec<_> = rules.iter().map(|rule| describe_rule(rule).join(", ")).collect();
    (json!(rules), if rules.is_empty() { "none".to_owned() } else { descriptions.join("; ") })
}
