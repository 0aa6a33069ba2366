//! Decides who gets the shares of a watch, and pauses one that names nobody while the group requires that.
//!
//! Invariant: an export of a project's watch reaches no other audience through a watch on the same or an outer directory,
//! unless that one is on the same directory and names a project too.

use std::path::{Path, PathBuf};

use reelswarm_log::{Audience, Log};

use super::{Watcher, is_export_name};
use crate::automation::RuleDetails;
use crate::blocking::run_blocking;
use crate::catalog::Catalog;
use crate::config::{Label, Watch};
use crate::error::{ErrorKind, NodeError};

impl Watch {
    pub(super) fn resolve_audience(&self, catalog: &Catalog) -> Result<Option<Audience>, NodeError> {
        catalog.resolve_audience(self.project.as_ref().map(Label::as_str), self.everyone)
    }

    /// Fails unless this device could share an export now.
    pub(crate) fn check_audience(&self, catalog: &Catalog) -> Result<(), NodeError> {
        let (audience, replica) = (self.resolve_audience(catalog)?, catalog.replica());
        replica.read_log(|log| match self.lacks_audience(log) {
            true => Err(NodeError::new(ErrorKind::Usage, MISSING_AUDIENCE)),
            false => Ok(log.select_audience(replica.device_id(), audience, None).map(drop)?),
        })
    }

    pub(crate) fn lacks_audience(&self, log: &Log) -> bool {
        self.project.is_none() && !self.everyone && log.get_projects().is_audience_required()
    }

    /// Fails if this watch and one of `others` are nested, so that the outer one would share a project's directory.
    pub(crate) async fn check_nesting(&self, others: Vec<Watch>) -> Result<(), NodeError> {
        let rule = self.clone();
        run_blocking(move || {
            let mut pairs = others.iter().flat_map(|other| [(&rule, other), (other, &rule)]);
            let Some((outer, inner)) = pairs.find(|(outer, inner)| outer.find_enclosing_item(inner).is_some()) else {
                return Ok(());
            };
            let (outer, inner) = (&*outer.directory, &*inner.directory);
            let message = format!(
                "the watch on {outer:?} would share the project's exports in {inner:?} with another audience; use \
                 separate directories"
            );
            Err(NodeError::new(ErrorKind::Usage, message))
        })
        .await
    }

    /// Blocks. If `inner` has another project, returns the item of this watch that is or contains its directory, or in a
    /// tree that directory itself.
    fn find_enclosing_item(&self, inner: &Watch) -> Option<PathBuf> {
        inner
            .project
            .as_ref()
            .filter(|&project| !self.project.as_ref().is_some_and(|own| own.is_match(project.as_str())))?;
        let inner_directory = resolve_links(&inner.directory);
        let relative_path = inner_directory.strip_prefix(resolve_links(&self.directory)).ok()?;
        let name = relative_path.iter().next()?;
        if self.recursive {
            return relative_path.iter().all(is_export_name).then(|| self.directory.join(relative_path));
        }
        self.is_name_match(name.as_ref()).then(|| self.directory.join(name))
    }

    /// Blocks. Whether the item `path` of this watch is or contains an export that only `other` may share.
    fn is_reserved_item(&self, path: &Path, other: &Watch) -> bool {
        let name = self.get_item_name(path);
        // The items of a tree and of a flat watch can contain each other.
        let is_match = || match other.recursive {
            true => other.is_name_match(name) || (!self.recursive && path.is_dir()),
            false => name.iter().next().is_some_and(|first_name| other.is_name_match(first_name.as_ref())),
        };
        let is_common_item = || is_match() && resolve_links(&other.directory) == resolve_links(&self.directory);
        (self.project.is_none() && other.project.is_some() && is_common_item())
            || self.find_enclosing_item(other).is_some_and(|item| path.starts_with(&item) || item.starts_with(path))
    }
}

fn resolve_links(path: &Path) -> PathBuf {
    path.canonicalize().unwrap_or_else(|_| path.to_owned())
}

const MISSING_AUDIENCE: &str = "this group requires an audience for each watch; run `reelswarm watch` with the same options and --project NAME or --everyone";

impl Watcher<'_> {
    /// Whether the item `path` belongs to the watch of another project.
    pub(super) async fn is_reserved(&self, path: &Path) -> Result<bool, NodeError> {
        let others = self.context.environment.watches.wait().await.list_rules();
        let (others, rule, path) = (others.ok_or_else(NodeError::daemon_stopping)?, self.rule.clone(), path.to_owned());
        run_blocking(move || Ok::<_, NodeError>(others.iter().any(|other| rule.is_reserved_item(&path, other)))).await
    }

    /// The exports that arrive meanwhile are shared afterwards.
    pub(super) async fn wait_for_audience(&mut self) -> Result<(), NodeError> {
        let (rule, context) = (self.rule, self.context);
        let replica = &context.environment.replica;
        let poll_audience = || replica.read_log(|log| (!rule.lacks_audience(log)).then_some(()));
        if poll_audience().is_none() {
            context.set_details(RuleDetails { is_paused: true, ..RuleDetails::default() });
            context.set_error(Some(MISSING_AUDIENCE.into()));
            self.follow_log_until(replica.wait_until(poll_audience)).await?;
        }
        Ok(())
    }
}
