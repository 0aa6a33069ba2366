//! `subscribe`, `subscriptions`, `unsubscribe`, `watch`, `watches` and `unwatch`.

use clap::Subcommand;
use reelswarm_node::NamePattern;
use reelswarm_node::api::messages::{
    Change, ListSubscriptions, ListWatches, LocalPath, RemoveSubscription, RemoveWatch, ResumeWatch, RuleList, Seconds,
};
use reelswarm_node::config::{Label, Subscription, Watch};

use super::CommandResult;
use crate::arguments::{build_path_parser, parse_seconds};
use crate::output::table::render_table;
use crate::session::Session;

#[derive(Subcommand)]
pub enum AutomationCommand {
    /// Fetch every new share that passes all the filters into a directory
    Subscribe {
        /// An existing directory; nothing in it is ever overwritten
        #[arg(value_parser = build_path_parser())]
        directory: LocalPath,
        /// Only shares with this tag, or with any tag of a list such as 'cuts, dailies'
        #[arg(long, value_parser = parse_text::<Label>)]
        tag: Option<Label>,
        /// Only shares of this member, given by name or ID; a later member with that name does not count
        #[arg(long, value_name = "MEMBER", value_parser = parse_text::<Label>)]
        sharer: Option<Label>,
        /// Only shares in this project, by its present members
        #[arg(long, value_name = "NAME", value_parser = parse_text::<Label>)]
        project: Option<Label>,
        /// Only names that match this pattern, such as '*.mov'
        #[arg(long, value_parser = parse_text::<NamePattern>)]
        pattern: Option<NamePattern>,
        /// The priority of the jobs; higher values run first
        #[arg(long, value_name = "N", default_value_t = 0, allow_negative_numbers = true)]
        priority: i32,
        /// Also fetch the matching files that are listed now
        #[arg(long)]
        include_existing: bool,
        /// Only what is sent to this device, from 7 days ago on
        #[arg(long)]
        addressed: bool,
        /// Write a share named 'day1/clip.mov' into the subdirectory 'day1', instead of as 'day1_clip.mov'
        #[arg(long)]
        preserve_paths: bool,
    },
    /// List the subscriptions
    Subscriptions,
    /// End a subscription; its files and queued jobs stay
    Unsubscribe {
        /// An ID from `reelswarm subscriptions`
        rule_id: String,
    },
    /// Share each new file or subdirectory of a directory once it is finished
    Watch {
        /// An existing directory
        #[arg(value_parser = build_path_parser())]
        directory: LocalPath,
        /// A tag for every share, or a list with commas; may be repeated
        #[arg(long = "tag", value_name = "TAG", value_parser = parse_text::<Label>)]
        tags: Vec<Label>,
        /// Only names that match this pattern, such as '*.mov'
        #[arg(long, value_parser = parse_text::<NamePattern>)]
        pattern: Option<NamePattern>,
        /// How long an item must stay unchanged [default: 30s]
        #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
        quiet_period: Option<Seconds>,
        /// Also share what is in the directory now
        #[arg(long)]
        include_existing: bool,
        /// Replace each symbolic link that leaves a shared subdirectory with its target
        #[arg(long)]
        follow_links: bool,
        /// Give the keys, names and tags only to the members of this project
        #[arg(long, value_name = "NAME", value_parser = parse_text::<Label>)]
        project: Option<Label>,
        /// Share with the whole group; needed after `reelswarm project require`
        #[arg(long, conflicts_with = "project")]
        everyone: bool,
        /// Share each file and frame sequence at any depth by itself, named by its relative path
        #[arg(long)]
        recursive: bool,
    },
    /// List the watched directories, or resume one
    Watches {
        #[command(subcommand)]
        command: Option<WatchCommand>,
    },
    /// Stop watching a directory; its shares stay
    Unwatch {
        /// An ID from `reelswarm watches`
        rule_id: String,
    },
}

#[derive(Subcommand)]
pub enum WatchCommand {
    /// Continue a watch that a restore has paused
    Resume {
        /// An ID from `reelswarm watches`
        rule_id: String,
    },
}

fn parse_text<T: TryFrom<String, Error = String>>(text: &str) -> Result<T, String> {
    text.to_owned().try_into()
}

pub async fn run_command(session: &Session, command: AutomationCommand) -> CommandResult {
    match command {
        AutomationCommand::Subscribe {
            directory,
            tag,
            sharer,
            project,
            pattern,
            priority,
            include_existing,
            addressed,
            preserve_paths,
        } => {
            let rule = Subscription {
                directory,
                tag,
                sharer,
                project,
                pattern,
                priority,
                include_existing,
                addressed,
                preserve_paths,
            };
            let hint = "`reelswarm jobs` shows what it fetches.";
            session.print_reply(rule, |status| format!("Subscription {} is active. {hint}", status.rule_id)).await
        }
        AutomationCommand::Subscriptions => session.print_reply(ListSubscriptions {}, render_subscriptions).await,
        AutomationCommand::Unsubscribe { rule_id } => {
            session.print_reply(RemoveSubscription { rule_id }, |_| "Removed the subscription.".to_owned()).await
        }
        AutomationCommand::Watch {
            directory,
            tags,
            pattern,
            quiet_period,
            include_existing,
            follow_links,
            project,
            everyone,
            recursive,
        } => {
            let quiet_period = quiet_period.map_or(Watch::get_default_quiet_period(), |seconds| seconds.0);
            let rule = Watch {
                directory,
                tags,
                pattern,
                quiet_period,
                include_existing,
                follow_links,
                project,
                everyone,
                recursive,
            };
            let hint =
                format!("It shares an item after {} without a change.", humantime::format_duration(quiet_period));
            session.print_reply(rule, |status| format!("Watch {} is active. {hint}", status.rule_id)).await
        }
        AutomationCommand::Watches { command: None } => session.print_reply(ListWatches {}, render_watches).await,
        AutomationCommand::Watches { command: Some(WatchCommand::Resume { rule_id }) } => {
            let hint = "It holds what has arrived during a pause; `reelswarm watches` names those items.";
            session
                .print_reply(ResumeWatch { rule_id }, |status| format!("Watch {} is active. {hint}", status.rule_id))
                .await
        }
        AutomationCommand::Unwatch { rule_id } => {
            let notice = "\nNo other device knows that yet. Until one does, a restore of this disk can revive it.";
            let render_change =
                |change: &Change<_>| format!("Removed the watch.{}", if change.is_propagated { "" } else { notice });
            session.print_reply(RemoveWatch { rule_id }, render_change).await
        }
    }
}

fn render_subscriptions(reply: &RuleList<Subscription>) -> String {
    render_rules(reply, describe_subscription, "No subscriptions.")
}

fn render_watches(reply: &RuleList<Watch>) -> String {
    render_rules(reply, describe_watch, "No watches.")
}

fn render_rules<R>(reply: &RuleList<R>, describe_rule: fn(&R) -> [String; 2], empty_text: &str) -> String {
    let rows = reply.rules.iter().map(|status| {
        let [directory, options] = describe_rule(&status.rule);
        let source = if status.is_configured { "config.toml" } else { "command" };
        let state = status.error.as_deref().or(status.details.waiting_reason.as_deref()).unwrap_or("active");
        [status.rule_id.clone(), directory, options, source.to_owned(), state.to_owned()]
    });
    render_table(["ID", "DIRECTORY", "OPTIONS", "SOURCE", "STATE"], rows, empty_text)
}

/// Returns the directory and the options.
pub fn describe_subscription(rule: &Subscription) -> [String; 2] {
    let mut options = Vec::from_iter(rule.tag.as_ref().map(|tag| format!("tag {tag}")));
    options.extend(rule.project.as_ref().map(|project| format!("project {project}")));
    options.extend(rule.sharer.as_ref().map(|sharer| format!("sharer {sharer}")));
    options.extend(rule.pattern.as_ref().map(|pattern| format!("pattern {pattern}")));
    options.extend(rule.addressed.then(|| "addressed".to_owned()));
    options.extend(rule.preserve_paths.then(|| "preserves paths".to_owned()));
    options.push(format!("priority {}", rule.priority));
    [rule.directory.display().to_string(), options.join(", ")]
}

/// Returns the directory and the options.
pub fn describe_watch(rule: &Watch) -> [String; 2] {
    let mut options: Vec<_> = rule.tags.iter().map(|tag| format!("tag {tag}")).collect();
    options.extend(rule.pattern.as_ref().map(|pattern| format!("pattern {pattern}")));
    options.extend(rule.project.as_ref().map(|project| format!("project {project}")));
    options.extend(rule.everyone.then(|| "everyone".to_owned()));
    options.extend(rule.recursive.then(|| "recursive".to_owned()));
    options.push(format!("quiet period {}", humantime::format_duration(rule.quiet_period)));
    options.extend(rule.follow_links.then(|| "follows links".to_owned()));
    [rule.directory.display().to_string(), options.join(", ")]
}
