//! The grammar of the command line. The doc comments are the help text.

use std::net::SocketAddr;
use std::path::PathBuf;

use clap::builder::{NonEmptyStringValueParser, PathBufValueParser, TypedValueParser};
use clap::{Args, Parser, Subcommand, ValueEnum, value_parser};
use reelswarm_node::api::messages::{LocalPath, Seconds};
use reelswarm_node::{NamePattern, config};
use tracing_subscriber::filter::LevelFilter;

use crate::commands::{
    AdoptArguments, AutomationCommand, DeliveryArguments, DevicesArguments, DiscardArguments, EnrollmentCommand,
    KeyStorageArguments, KeysCommand, MountArguments, ProjectCommand, RecipientArguments, RequestsCommand,
    SendArguments, ServiceManager, SiteCommand,
};

const HELP_FOOTER: &str = "\
FILE is a file ID, a unique prefix of one, or a unique name.
To see a whole group work on this machine, run `reelswarm demo`.

Exit codes: 0 success, 1 other error, 2 usage, 3 timeout, 4 the output exists, 5 not permitted,
6 unknown file, 7 not enough space, 8 the daemon is not running";

/// Share large files within a private group, with no server
#[derive(Parser)]
#[command(name = "reelswarm", version, after_help = HELP_FOOTER)]
pub struct Arguments {
    /// The directory that holds this device [default: reelswarm in the platform's data directory]
    #[arg(long, global = true, env = "REELSWARM_DATA_DIR", value_name = "DIR", help_heading = "Global options")]
    pub data_dir: Option<PathBuf>,
    /// Print one JSON document on stdout
    #[arg(long, global = true, help_heading = "Global options")]
    pub json: bool,
    /// Use the local index even if this device has not caught up with the group
    #[arg(long, global = true, help_heading = "Global options")]
    pub offline: bool,
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Subcommand)]
pub enum Command {
    /// Start a local group, share a file and fetch it on every node
    Demo(DemoArguments),
    /// Create a group with this device as its admin
    Init {
        /// The name of the group
        #[arg(long, value_name = "NAME")]
        group: String,
        /// Your member name
        #[arg(long, value_name = "MEMBER")]
        name: String,
        /// The location of this device; devices on one LAN use the same name
        #[arg(long)]
        site: String,
        #[command(flatten)]
        network: NetworkArguments,
        /// Write the root key to this new file, on a removable drive, instead of the data directory
        #[arg(long, value_name = "PATH", value_parser = build_path_parser())]
        root_key: Option<LocalPath>,
        #[command(flatten)]
        keys: KeyStorageArguments,
    },
    /// Join a group with an invitation token
    Join {
        /// The output of `reelswarm invite`
        token: String,
        /// The location of this device [default: the site whose declared network contains its address]
        #[arg(long)]
        site: Option<String>,
        #[command(flatten)]
        network: NetworkArguments,
        #[command(flatten)]
        keys: KeyStorageArguments,
    },
    /// Run this device's node in the foreground
    Daemon(DaemonArguments),
    /// Show every readable file in a read-only directory, until interrupted
    Mount(MountArguments),
    #[command(flatten)]
    Client(ClientCommand),
    /// Back up or restore the group's root key
    #[command(subcommand)]
    RootKey(RootKeyCommand),
    /// Move this device's keys under the system's keychain, or back
    #[command(subcommand)]
    Keys(KeysCommand),
    /// Check config.toml and print the settings
    Config,
    /// Diagnose the configuration, the daemon, the network and the disk
    Doctor,
    /// Print a service definition that runs the daemon on this data directory
    Service {
        manager: ServiceManager,
        /// For device management: run for every user, in that user's default data directory, and enrol there
        #[arg(long)]
        all_users: bool,
    },
    /// Print the completion script for a shell
    Completions { shell: clap_complete::Shell },
    /// Print the man page
    Man,
}

/// The commands that need a running daemon.
#[derive(Subcommand)]
pub enum ClientCommand {
    /// Show the state of this device, or whether a file is saved
    Status {
        /// A file ID, a unique prefix of one, or a unique name
        #[arg(value_parser = NonEmptyStringValueParser::new())]
        file: Option<String>,
    },
    /// Open this device's web page in the browser
    Ui {
        /// Only print the address
        #[arg(long)]
        no_open: bool,
    },
    /// Publish a file or directory and wait until it is saved
    Share(ShareArguments),
    /// List this device's pending and failed shares
    Shares {
        #[command(subcommand)]
        command: Option<SharesCommand>,
    },
    /// Download, verify and decrypt a file
    Fetch(FetchArguments),
    /// Open a file in a player while it arrives, without writing it to disk
    Play(PlayArguments),
    /// List the items of a shared directory
    Contents {
        #[command(flatten)]
        selector: FileSelector,
        /// Fail after this time if no seeder answers
        #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
        timeout: Option<Seconds>,
    },
    /// List or search the live files
    List(ListArguments),
    /// List the versions of a file, oldest first
    Versions(FileSelector),
    /// Show or change the queue of background fetches
    Jobs {
        #[command(subcommand)]
        command: Option<JobCommand>,
    },
    /// List the files that this device is sealing, fetching or serving
    Transfers,
    /// Have the devices of the recipients fetch a file that you shared
    Send(SendArguments),
    /// Show which devices have verified a file, and what the others wait for
    Delivery(DeliveryArguments),
    #[command(flatten)]
    Automation(AutomationCommand),
    /// List the devices that seed a file
    Seeders {
        #[command(flatten)]
        selector: FileSelector,
        /// Check which seeders this device can reach now
        #[arg(long)]
        probe: bool,
    },
    /// Store and serve a file without decrypting it
    Seed {
        #[command(flatten)]
        selector: FileSelector,
        /// Cancel after this time; verified pieces are kept
        #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
        timeout: Option<Seconds>,
    },
    /// Stop announcing this device as a seeder of a file
    Unseed(FileSelector),
    /// Withdraw files that you shared
    Retract {
        #[command(flatten)]
        selector: OwnFileArguments,
        /// Do not ask for confirmation
        #[arg(long, short)]
        yes: bool,
    },
    /// Give members who joined the group or the project later the keys of files that you shared
    Reshare(OwnFileArguments),
    /// List the members and their devices
    Members,
    /// Ask every device for its version, free space and problems
    Devices(DevicesArguments),
    /// List the projects, or decide who is in them
    #[command(subcommand)]
    Project(ProjectCommand),
    /// List what admins ask you to reshare or retract, or accept a request
    Requests {
        #[command(subcommand)]
        command: Option<RequestsCommand>,
    },
    /// List the sites, or declare their networks and limits
    #[command(subcommand)]
    Site(SiteCommand),
    /// Create a single-use token for a new member or device
    Invite(InviteArguments),
    /// List or revoke this device's unused tokens
    Invitations {
        #[command(subcommand)]
        command: Option<InvitationsCommand>,
    },
    /// List or approve the machines that ask to join as yours
    Enrollment {
        #[command(subcommand)]
        command: Option<EnrollmentCommand>,
    },
    /// Permanently remove a member or a device
    Remove(RemoveArguments),
    /// List what removed devices have signed that their removals did not include
    Unconfirmed {
        /// Only the devices of this member
        member: Option<String>,
        /// Only this device and the devices that it has admitted
        #[arg(long, value_name = "NAME_OR_ID")]
        device: Option<String>,
        /// Also list the shares and retractions within this time, such as 12h or 2d, that a removal keeps
        #[arg(long, value_name = "AGE", value_parser = parse_age)]
        since: Option<Seconds>,
    },
    /// Make permanent the entries of a removed member or device that `unconfirmed` has shown
    Confirm {
        #[command(flatten)]
        target: TargetArguments,
        /// Also confirm the admission of this device. May be repeated
        #[arg(long, value_name = "ID")]
        admit: Vec<String>,
    },
    /// Undo the unconfirmed entries of a removed member or device
    Reject {
        #[command(flatten)]
        target: TargetArguments,
        /// Keep this suspended member or device removed. May be repeated
        #[arg(long, value_name = "NAME_OR_ID")]
        keep: Vec<String>,
        #[command(flatten)]
        undo: UndoArguments,
    },
    /// Share the files of a removed member again as yours, each in its project
    Adopt(AdoptArguments),
    /// Hide the files of a removed member, and free their copies after the grace period
    Discard(DiscardArguments),
    /// List the hidden shares of removed devices
    Voided,
    /// List again a voided share, or a file that was discarded, or retracted by a removed device, within the grace period
    Restore {
        #[command(flatten)]
        selector: FileSelector,
        #[command(flatten)]
        root_key: RootKeyArguments,
    },
    /// List the files that have too few pinned copies
    AtRisk,
    /// Hand every pinned copy to other devices, before retiring this machine
    Drain(DrainArguments),
    /// List retracted files that the group still stores, or decrypt one
    Recover {
        /// A file ID, a unique prefix of one, or a unique name
        #[arg(requires = "output", value_parser = NonEmptyStringValueParser::new())]
        file: Option<String>,
        /// The path to create; it must not exist
        #[arg(long, short, requires = "file", value_name = "PATH", value_parser = build_path_parser())]
        output: Option<LocalPath>,
    },
    /// Verify every stored piece and repair damaged copies
    Scrub,
    /// Free cached ciphertext and stop seeding fetched files, except those kept with `seed`
    Gc,
    /// Export the shares, fetches, retractions and membership changes that this device made or saw
    Audit {
        /// Only records within this time, such as 12h or 30d
        #[arg(long, value_name = "AGE", value_parser = parse_age)]
        newer_than: Option<Seconds>,
        /// Print CSV with full IDs
        #[arg(long)]
        csv: bool,
    },
    /// Print arrivals, failures, saved shares and retractions as they happen, one JSON object per line
    Events {
        /// Start after the event with this ID; 0 includes every stored event [default: from now on]
        #[arg(long, value_name = "ID")]
        since: Option<u64>,
        /// Exit after the stored events
        #[arg(long, requires = "since")]
        no_wait: bool,
    },
    /// Print the metrics in the Prometheus text format
    Metrics,
}

#[derive(Subcommand)]
pub enum SharesCommand {
    /// Remove a failed share from the list
    Dismiss(FileSelector),
}

#[derive(Subcommand)]
pub enum InvitationsCommand {
    /// Make an unused token invalid
    Revoke {
        /// An invitation's ID, a unique prefix of one, or the invitee's name
        id: String,
    },
}

#[derive(Args)]
pub struct OwnFileArguments {
    /// File IDs, unique prefixes of them, or unique names
    #[arg(value_name = "FILE", value_parser = NonEmptyStringValueParser::new())]
    #[arg(required_unless_present_any = ["tag", "project", "older_than"], conflicts_with_all = ["tag", "project", "older_than"])]
    pub files: Vec<String>,
    /// Your files with this tag
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    pub tag: Option<String>,
    /// Your files in this project
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    pub project: Option<String>,
    /// Your files that were shared at least this long ago, such as 90d
    #[arg(long, value_name = "AGE", value_parser = parse_age)]
    pub older_than: Option<Seconds>,
    /// List the files and change nothing
    #[arg(long)]
    pub dry_run: bool,
}

#[derive(Args)]
pub struct FileSelector {
    /// A file ID, a unique prefix of one, or a unique name
    #[arg(value_parser = NonEmptyStringValueParser::new())]
    pub file: String,
}

#[derive(Args)]
pub struct DemoArguments {
    /// The file to share [default: generated data]
    #[arg(long, value_name = "PATH", value_parser = build_path_parser())]
    pub file: Option<LocalPath>,
    /// The amount of generated data
    #[arg(long, default_value = "64MB", conflicts_with = "file", value_parser = parse_size)]
    pub size: u64,
    /// The number of daemons, from 2 to 100
    #[arg(long, value_name = "N", default_value_t = 6, value_parser = value_parser!(u8).range(2..=100))]
    pub nodes: u8,
    /// Leave the group running
    #[arg(long)]
    pub keep: bool,
}

#[derive(Args)]
pub struct NetworkArguments {
    /// The port on which the daemon accepts other devices
    #[arg(long, value_name = "N", default_value_t = config::DEFAULT_PORT, value_parser = value_parser!(u16).range(1..))]
    pub port: u16,
    /// Accept other devices only on this address [default: this machine's addresses in the group's networks]
    #[arg(long, value_name = "IP:PORT", conflicts_with = "port")]
    pub listen: Option<SocketAddr>,
    /// The address that other devices dial [default: the addresses on which the daemon listens]
    #[arg(long, value_name = "HOST[:PORT]")]
    pub advertise: Option<String>,
    /// What other members call this device [default: the host name]
    #[arg(long, value_name = "NAME")]
    pub device_name: Option<String>,
}

#[derive(Args)]
pub struct DaemonArguments {
    /// Without a device, join with the token in this file, then delete it [default: enrollment-token in the data directory]
    #[arg(long, value_name = "PATH")]
    pub enrollment_file: Option<Option<PathBuf>>,
    #[command(flatten)]
    pub keys: KeyStorageArguments,
    /// One of off, error, warn, info, debug and trace
    #[arg(long, env = "REELSWARM_LOG", value_name = "LEVEL", default_value = "info")]
    pub log_level: LevelFilter,
    /// The format of the log on stderr
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    pub log_format: LogFormat,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

#[derive(Args)]
pub struct WaitArguments {
    /// Return at once; the daemon continues
    #[arg(long)]
    pub no_wait: bool,
    /// Stop waiting after this time; the daemon continues
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    pub timeout: Option<Seconds>,
}

#[derive(Args)]
pub struct ShareArguments {
    /// The file or directory to share
    #[arg(value_parser = build_path_parser())]
    pub path: LocalPath,
    /// The listed name [default: the last component of PATH]
    #[arg(long)]
    pub name: Option<String>,
    /// A label for subscriptions and `list --tag`; may be repeated
    #[arg(long = "tag", value_name = "TAG")]
    pub tags: Vec<String>,
    /// The number of devices that keep a pinned copy [default: 2]
    #[arg(long, value_name = "N")]
    pub copies: Option<u8>,
    /// Replace each symbolic link that leaves the directory with its target
    #[arg(long)]
    pub follow_links: bool,
    /// Make this share the next version of a file that you shared, which stays live
    #[arg(long, value_name = "FILE", value_parser = NonEmptyStringValueParser::new())]
    pub replaces: Option<String>,
    /// Give the key, the name and the tags only to the members of this project [default: that of --replaces]
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    pub project: Option<String>,
    /// Share with the whole group; needed after `reelswarm project require`
    #[arg(long, conflicts_with = "project")]
    pub everyone: bool,
    #[command(flatten)]
    pub to: RecipientArguments,
    #[command(flatten)]
    pub wait: WaitArguments,
}

#[derive(Args)]
pub struct FetchArguments {
    #[command(flatten)]
    pub selector: FileSelector,
    /// Fetch the latest version of FILE
    #[arg(long)]
    pub latest: bool,
    /// Only the items of a directory whose relative path matches, such as "*.wav"; may be repeated
    #[arg(long, value_name = "PATTERN", value_parser = |text: &str| NamePattern::try_from(text.to_owned()))]
    pub include: Vec<NamePattern>,
    /// The path to create; it must not exist
    #[arg(long, short, value_name = "PATH", value_parser = build_path_parser())]
    pub output: LocalPath,
    /// Cancel after this time; verified pieces are kept
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, conflicts_with = "no_wait")]
    pub timeout: Option<Seconds>,
    /// Queue a background job that survives restarts
    #[arg(long)]
    pub no_wait: bool,
    /// Jobs with a higher priority run first
    #[arg(long, value_name = "N", default_value_t = 0, requires = "no_wait", allow_negative_numbers = true)]
    pub priority: i32,
    /// Also write an ASC MHL manifest, and check the files against an existing one
    #[arg(long)]
    pub mhl: bool,
}

#[derive(Args)]
pub struct PlayArguments {
    #[command(flatten)]
    pub selector: FileSelector,
    /// Play the latest version of FILE
    #[arg(long)]
    pub latest: bool,
    /// The file to play in a shared directory, as `contents` lists it
    #[arg(long)]
    pub path: Option<String>,
    /// The program that gets the address [default: mpv, VLC, ffplay or the browser]
    #[arg(long, value_name = "PROGRAM", env = "REELSWARM_PLAYER")]
    pub player: Option<String>,
    /// Only print the address
    #[arg(long)]
    pub no_open: bool,
    /// Fail after this time if the file's entry or listing does not arrive
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    pub timeout: Option<Seconds>,
}

#[derive(Args)]
pub struct ListArguments {
    /// Only names that contain every word, ignoring case and Unicode normalization
    #[arg(value_name = "WORD")]
    pub words: Vec<String>,
    /// Only this name and the names below it, such as 'ep104/day1'
    #[arg(long, value_name = "PATH")]
    pub prefix: Option<String>,
    /// Only files that this member shared
    #[arg(long, value_name = "MEMBER")]
    pub sharer: Option<String>,
    /// Only files with this tag
    #[arg(long)]
    pub tag: Option<String>,
    /// Only files in this project
    #[arg(long, value_name = "NAME")]
    pub project: Option<String>,
    /// Only files of at least this size, such as 500MB
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub min_size: Option<u64>,
    /// Only files of at most this size
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub max_size: Option<u64>,
    /// Only files shared within this time, such as 12h or 7d
    #[arg(long, value_name = "AGE", value_parser = parse_age)]
    pub newer_than: Option<Seconds>,
    /// Only files shared at least this long ago
    #[arg(long, value_name = "AGE", value_parser = parse_age)]
    pub older_than: Option<Seconds>,
    /// Only files that this device seeds or pins
    #[arg(long)]
    pub held: bool,
    /// Skip this many matches
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub offset: usize,
    /// Print at most this many matches
    #[arg(long, value_name = "N")]
    pub limit: Option<usize>,
}

#[derive(Subcommand)]
pub enum JobCommand {
    /// Stop a job until it is resumed
    Pause { job: u64 },
    /// Continue a paused job, or retry a failed one
    Resume { job: u64 },
    /// End a job without writing its output
    Cancel { job: u64 },
    /// Set a job's priority; higher values run first
    #[command(allow_negative_numbers = true)]
    Priority { job: u64, priority: i32 },
}

#[derive(Args)]
pub struct InviteArguments {
    /// The name of the new member
    #[arg(required_unless_present_any = ["device", "from_file"])]
    pub member: Option<String>,
    /// Invite every member in a text file with one name per line, and print the tokens as CSV
    #[arg(long, value_name = "PATH", conflicts_with_all = ["member", "admin", "device"])]
    pub from_file: Option<PathBuf>,
    /// Let this many machines of each member enrol with its token, through `daemon --enrollment-file`
    #[arg(long, value_name = "N", conflicts_with_all = ["admin", "device"])]
    pub device_count: Option<u32>,
    /// Make the new member an admin; needs the root key
    #[arg(long)]
    pub admin: bool,
    /// Add another device to your own member
    #[arg(long, conflicts_with_all = ["member", "admin"])]
    pub device: bool,
    /// The lifetime of the token, such as 3600 or 12h [default: 7d]
    #[arg(long, alias = "expires", value_name = "SECONDS", value_parser = parse_seconds)]
    pub expires_in: Option<Seconds>,
    #[command(flatten)]
    pub root_key: RootKeyArguments,
}

#[derive(Args)]
pub struct RootKeyArguments {
    /// Read the root key from this file, without storing it on this device
    #[arg(long = "root-key", value_name = "PATH", value_parser = build_path_parser())]
    pub path: Option<LocalPath>,
}

#[derive(Args)]
pub struct TargetArguments {
    /// A member's name or ID
    #[arg(required_unless_present = "device", value_parser = NonEmptyStringValueParser::new())]
    pub member: Option<String>,
    /// Only this device and the devices that it has admitted
    #[arg(long, value_name = "NAME_OR_ID", value_parser = NonEmptyStringValueParser::new())]
    pub device: Option<String>,
    #[command(flatten)]
    pub root_key: RootKeyArguments,
    /// Do not ask for confirmation
    #[arg(long, short)]
    pub yes: bool,
}

#[derive(Args)]
pub struct RemoveArguments {
    #[command(flatten)]
    pub target: TargetArguments,
    /// Keep this device, which the removed device has admitted. May be repeated
    #[arg(long, value_name = "NAME_OR_ID", requires = "device")]
    pub keep: Vec<String>,
    /// Keep every device that the removed device has admitted
    #[arg(long, requires = "device", conflicts_with = "keep")]
    pub keep_admitted: bool,
    /// Remove at once, without checking that other devices have the copies and keys
    #[arg(long)]
    pub force: bool,
    #[command(flatten)]
    pub undo: UndoArguments,
}

#[derive(Args)]
pub struct UndoArguments {
    /// After a theft: also undo the target's share or retraction of this file. May be repeated
    #[arg(long = "undo", value_name = "FILE")]
    pub undone_files: Vec<String>,
    /// After a theft: also undo the target's shares and retractions that arrived within this time, such as 12h or 2d
    #[arg(long, value_name = "AGE", value_parser = parse_age)]
    pub undo_since: Option<Seconds>,
}

#[derive(Args)]
pub struct DrainArguments {
    /// Stop draining and accept pinned copies again
    #[arg(long, conflicts_with_all = ["no_wait", "timeout"])]
    pub cancel: bool,
    #[command(flatten)]
    pub wait: WaitArguments,
}

#[derive(Subcommand)]
pub enum RootKeyCommand {
    /// Write the root key to a new file
    Backup {
        /// The path to create; it must not exist
        #[arg(long, short, value_name = "PATH", value_parser = build_path_parser())]
        output: LocalPath,
        /// Then delete the key from this device
        #[arg(long)]
        delete_original: bool,
    },
    /// Install a backed-up root key on this device
    Restore {
        /// A file written by `root-key backup`
        path: PathBuf,
    },
}

pub fn build_path_parser() -> impl TypedValueParser<Value = LocalPath> {
    PathBufValueParser::new().try_map(LocalPath::resolve)
}

/// Accepts a number of seconds, or a duration with a unit.
pub fn parse_seconds(text: &str) -> Result<Seconds, String> {
    text.parse::<f64>().or_else(|_| config::parse_duration(text).map(|duration| duration.as_secs_f64()))?.try_into()
}

/// Requires a unit, because a forgotten one would select nearly every file. So would a thousands separator.
pub fn parse_age(text: &str) -> Result<Seconds, String> {
    config::check_decimal_point(text)?;
    match text.parse::<f64>() {
        Ok(number) if number > 0.0 => Err(format!("it needs a unit, as in {text}d or {text}s")),
        _ => parse_seconds(text),
    }
}

/// Accepts a number of bytes, or a size with a unit.
fn parse_size(text: &str) -> Result<u64, String> {
    text.parse().or_else(|_| config::parse_size(text))
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn grammar_is_consistent() {
        Arguments::command().debug_assert();
    }

    #[test]
    fn seconds_accept_units_and_reject_unrepresentable_values() {
        assert_eq!(parse_seconds("2.5").map(f64::from), Ok(2.5));
        assert_eq!(parse_seconds("2m").map(f64::from), Ok(120.0));
        for text in ["", "-1", "NaN", "inf", "1e300", "500 years", "soon"] {
            assert!(parse_seconds(text).is_err(), "{text}");
        }
    }
}
