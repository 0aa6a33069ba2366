//! Decides who gets the shares of a watch, and pauses one that names nobody while the group requires that.

use reelswarm_log::{Audience, Log};

use super::Watcher;
use crate::automation::RuleDetails;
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
}

const MISSING_AUDIENCE: &str = "this group requires an audience for each watch; run `reelswarm watch` with the same options and --project NAME or --everyone";

impl Watcher<'_> {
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
