//! Subscriptions and watches.

use crate::api::Services;
use crate::api::messages::{
    Change, EmptyReply, ListSubscriptions, ListWatches, RemoveSubscription, RemoveWatch, ResumeWatch, RuleList,
};
use crate::automation::{RuleStatus, check_rule_directories};
use crate::config::{Subscription, Watch};
use crate::error::NodeError;
use crate::replica::NodeState;

pub async fn list_subscriptions(
    services: &Services,
    _: ListSubscriptions,
) -> Result<RuleList<Subscription>, NodeError> {
    Ok(RuleList { rules: services.automation.subscriptions.list_statuses() })
}

pub async fn add_subscription(services: &Services, rule: Subscription) -> Result<RuleStatus<Subscription>, NodeError> {
    check_rule_directories(vec![rule.clone()], services.automation.watches.list_rules()).await?;
    if !rule.include_existing && services.replica.get_state() != NodeState::Ready {
        let message =
            "a syncing or isolated device cannot tell new shares from existing ones; subscribe once it is ready";
        return Err(NodeError::refusal(message));
    }
    rule.project.as_ref().map(|project| services.catalog.resolve_project(project.as_str())).transpose()?;
    let Some(sharer) = rule.sharer.clone() else { return services.automation.subscriptions.add_rule(rule).await };
    let sharer_id = services.catalog.resolve_member(sharer.as_str())?;
    let status = services.automation.subscriptions.add_rule(rule).await?;
    if status.details.sharer_id.is_some_and(|bound_id| bound_id != sharer_id) {
        let (rule_id, name) = (status.rule_id, sharer.as_str());
        return Err(NodeError::refusal(format!(
            "rule {rule_id} is for an earlier member named {name:?}; remove it first"
        )));
    }
    Ok(status)
}

pub async fn remove_subscription(services: &Services, request: RemoveSubscription) -> Result<EmptyReply, NodeError> {
    services.automation.subscriptions.remove_rule(request.rule_id).await.map(|_| EmptyReply {})
}

pub async fn list_watches(services: &Services, _: ListWatches) -> Result<RuleList<Watch>, NodeError> {
    Ok(RuleList { rules: services.automation.watches.list_statuses() })
}

pub async fn add_watch(services: &Services, rule: Watch) -> Result<RuleStatus<Watch>, NodeError> {
    rule.check_audience(&services.catalog)?;
    rule.check_nesting(services.automation.watches.list_rules()).await?;
    services.automation.watches.add_rule(rule).await
}

pub async fn remove_watch(services: &Services, request: RemoveWatch) -> Result<Change<EmptyReply>, NodeError> {
    let is_recorded = services.automation.watches.remove_rule(request.rule_id).await?;
    let change = services.report_change(EmptyReply {}).await;
    Ok(Change { is_propagated: is_recorded && change.is_propagated, ..change })
}

pub async fn resume_watch(services: &Services, request: ResumeWatch) -> Result<RuleStatus<Watch>, NodeError> {
    let status =
        services.automation.watches.list_statuses().into_iter().find(|status| status.rule_id == request.rule_id);
    if let Some(RuleStatus { rule, .. }) =
        status.filter(|status| services.replica.read_log(|log| status.rule.lacks_audience(log)))
    {
        rule.check_audience(&services.catalog)?;
    }
    services.automation.watches.resume_rule(request.rule_id).await
}
