//! Answers the questions of other devices about this one's rules and jobs, which the API owns.

use std::sync::{Arc, Weak};

use futures_util::FutureExt;

use super::Services;
use crate::data_directory::describe_damaged_records;

/// The references are weak, because the rules stop when `services` is dropped.
pub(super) fn connect_reports(services: &Arc<Services>) {
    let reference = Arc::downgrade(services);
    services.fleet.set_problem_source(Box::new(move || list_problems(reference.clone()).boxed()));
    let reference = Arc::downgrade(services);
    services.deliveries.set_queue_source(Box::new(move || {
        reference.upgrade().map(|services| (services.jobs.clone(), services.automation.subscriptions.list_statuses()))
    }));
}

/// Returns counts, since the errors themselves name paths and files.
async fn list_problems(services: Weak<Services>) -> Vec<String> {
    let Some(services) = services.upgrade() else { return vec!["the daemon is stopping".to_owned()] };
    let jobs = services.jobs.list_jobs().await.unwrap_or_default();
    let counts = [
        ("failing rules", services.automation.list_errors().len()),
        ("failing jobs", jobs.iter().filter(|job| job.needs_attention()).count()),
    ];
    let problems = counts.into_iter().filter(|(_, count)| *count > 0).map(|(label, count)| format!("{label}: {count}"));
    let damage = describe_damaged_records(&services.data_directory).await;
    problems.chain(damage.map(|_| "records of jobs or rules are damaged".to_owned())).collect()
}
