//! Answers the witness queries of other devices.

use super::Witnesses;
use super::arrival_times::list_witnessed_retractions;
use super::pinned_files::list_known_files;
use crate::error::NodeError;
use crate::rpc::{QueryWitness, RpcRouter, WitnessAnswer, WitnessQuery};

impl Witnesses {
    pub(crate) fn add_handlers(&self, router: &mut RpcRouter) {
        router.add_handler(self, async |witnesses, _, QueryWitness(query)| answer_query(&witnesses, query).await);
    }
}

async fn answer_query(witnesses: &Witnesses, query: WitnessQuery) -> Result<WitnessAnswer, NodeError> {
    let mut answer = WitnessAnswer::default();
    match query {
        WitnessQuery::Files(file_refs) => answer.file_ids = list_known_files(witnesses, &file_refs).await,
        WitnessQuery::Retractions { device_id, ranges } => {
            answer.retractions = list_witnessed_retractions(&witnesses.audit_log, device_id, &ranges).await?
        }
        WitnessQuery::RetractionAges(file_refs) => {
            let ages = witnesses.read_retraction_ages(&file_refs).await?;
            answer.retraction_ages.0 = Some((witnesses.replica.read_replica(|replica| replica.grace_period()), ages));
        }
        WitnessQuery::Reserved2 | WitnessQuery::Reserved3 => {}
    }
    Ok(answer)
}
