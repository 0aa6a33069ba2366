//! The IDs of rules, and the combinations of rules that are refused.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use serde::Serialize;
use serde_json::json;

use super::{Subscription, Watch};
use crate::error::{ErrorKind, NodeError};
use crate::local_path::LocalPath;

/// What identifies a subscription or a watch.
pub(crate) trait RuleDefinition {
    /// Names both the subdirectory of the data directory and the command that lists the rules.
    const PLURAL_NAME: &'static str;

    fn directory(&self) -> &Path;

    /// Returns the fields that determine the ID. A change of any other field keeps the state.
    fn get_identity(&self) -> impl Serialize;
}

impl RuleDefinition for Subscription {
    const PLURAL_NAME: &'static str = "subscriptions";

    fn directory(&self) -> &Path {
        &self.directory
    }

    fn get_identity(&self) -> impl Serialize {
        // A filter of a later release appears only if it is set, so that the IDs of existing rules stay.
        let mut identity = vec![json!(self.tag), json!(self.sharer), json!(self.pattern)];
        identity.extend(self.addressed.then(|| json!("addressed")));
        identity.extend(self.project.as_ref().map(|project| json!({ "project": project })));
        identity
    }
}

impl RuleDefinition for Watch {
    const PLURAL_NAME: &'static str = "watches";

    fn directory(&self) -> &Path {
        &self.directory
    }

    fn get_identity(&self) -> impl Serialize {
        // The two kinds have different items, so neither can continue the state of the other.
        if self.recursive { json!([self.pattern, "recursive"]) } else { json!(self.pattern) }
    }
}

pub(crate) fn compute_rule_id(rule: &impl RuleDefinition) -> String {
    let mut hasher = blake3::Hasher::new();
    // Collecting the components drops a trailing slash.
    hasher.update(rule.directory().components().collect::<PathBuf>().as_os_str().as_encoded_bytes()).update(&[0]);
    hasher.update(&serde_json::to_vec(&rule.get_identity()).expect("an identity consists of strings"));
    hasher.finalize().to_hex()[..8].to_owned()
}

/// Refuses two rules with one ID, of which only the first would run.
pub(crate) fn check_distinct_rules<R: RuleDefinition>(rules: &[R]) -> Result<(), NodeError> {
    let mut rule_ids = BTreeSet::new();
    let Some(rule) = rules.iter().find(|rule| !rule_ids.insert(compute_rule_id(*rule))) else { return Ok(()) };
    let (name, directory) = (R::PLURAL_NAME, rule.directory());
    Err(NodeError::refusal(format!("config.toml has two {name} with the same filters on {directory:?}; delete one")))
}

/// Refuses a watch that would share what a subscription fetches: two such devices would exchange one file forever.
/// Blocks for at most `timeout`, and compares only the paths if a volume has not responded by then.
pub(crate) fn check_directories(
    subscriptions: &[Subscription],
    watches: &[Watch],
    timeout: Duration,
) -> Result<(), NodeError> {
    if subscriptions.is_empty() || watches.is_empty() {
        return Ok(());
    }
    let (rules, (sender, receiver)) = ((subscriptions.to_vec(), watches.to_vec()), mpsc::channel());
    // A failed spawn drops `sender`, which ends the wait.
    drop(std::thread::Builder::new().spawn(move || drop(sender.send(compare_directories(&rules.0, &rules.1, true)))));
    receiver.recv_timeout(timeout).unwrap_or_else(|_| compare_directories(subscriptions, watches, false))
}

fn compare_directories(subscriptions: &[Subscription], watches: &[Watch], may_block: bool) -> Result<(), NodeError> {
    let resolve_links =
        |path: &LocalPath| may_block.then(|| path.canonicalize().ok()).flatten().unwrap_or_else(|| path.to_path_buf());
    // A second mount gives a directory another path.
    let read_inode =
        |path: &Path| may_block.then(|| path.metadata())?.ok().map(|metadata| (metadata.dev(), metadata.ino()));
    let is_inside = |inner: &LocalPath, outer: &LocalPath| {
        let (inner, outer_inode) = (resolve_links(inner), read_inode(outer));
        inner.starts_with(resolve_links(outer))
            || (outer_inode.is_some() && inner.ancestors().any(|path| read_inode(path) == outer_inode))
    };
    for subscription in subscriptions {
        for watch in watches {
            if is_inside(&subscription.directory, &watch.directory)
                || (subscription.preserve_paths && is_inside(&watch.directory, &subscription.directory))
            {
                let message = format!(
                    "the watch on {:?} would share again what the subscription fetches into {:?}; use separate \
                     directories",
                    &*watch.directory, &*subscription.directory
                );
                return Err(NodeError::new(ErrorKind::Usage, message));
            }
        }
    }
    Ok(())
}
