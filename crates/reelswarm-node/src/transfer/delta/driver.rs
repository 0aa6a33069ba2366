//! Executes the negotiation of one open file on the engine's task.

use std::time::Duration;

use reelswarm_crypto::DeviceId;
use reelswarm_proto::swarm::{Swarm, SwarmMessage};

use super::negotiation::load_recipes;
use crate::transfer::directory::LogDirectory;
use crate::transfer::open_file::OpenFile;
use crate::transfer::session::SessionEvent;
use crate::transfer::{Phase, Transfers};

/// Call it after each change of `file.negotiation`, and before the file is first added to `swarm`.
pub fn advance_negotiation(file: &mut OpenFile, transfers: &Transfers, swarm: &mut Swarm<LogDirectory>, now: Duration) {
    let phase = file.get_phase();
    if phase != Phase::Sealing
        && let Some(request) = file.negotiation.poll_load(now)
    {
        let (session, context) = (file.session.clone(), transfers.context.clone());
        tokio::task::spawn_blocking(move || {
            session.report_event(SessionEvent::RecipesLoaded(load_recipes(
                &context,
                request,
                phase == Phase::Fetching,
            )));
        });
    }
    swarm.set_delta_mode(file.session.swarm_id, file.negotiation.get_mode(), now);
}

/// The notice precedes every message that the swarm has not emitted yet, and so the claims that it applies to.
pub fn send_notice(file: &OpenFile, transfers: &Transfers, peers: impl IntoIterator<Item = DeviceId>) {
    for peer in peers {
        let Some(notice) = file.negotiation.build_notice(transfers.context.replica.device_id(), peer) else { return };
        let message = SwarmMessage::Delta(file.session.swarm_id, Box::new(notice));
        transfers.context.transport.send_swarm(peer, postcard::to_stdvec(&message).expect("a message is serializable"));
    }
}
