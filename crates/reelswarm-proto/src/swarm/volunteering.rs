//! When a device accepts to be a [`StripeRelay`], and when it stops. It relays at most one file, and only while it is idle.

use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId, PieceLayout};

use super::message::{Recruitment, SwarmId, SwarmMessage};
use super::piece_set::{STRIPE_COUNT, Stripes};
use super::stripe_relay::StripeRelay;
use super::{Role, Swarm, SwarmAction, SwarmDirectory, TrafficClass};

/// A device whose uplink was found slow does not relay for this long. By then it may be on another network.
const SLOW_UPLINK_DELAY: Duration = Duration::from_secs(1800);

#[derive(Default)]
pub struct Volunteer {
    slow_uplink_end_time: Duration,
    state: VolunteerState,
}

#[derive(Default)]
enum VolunteerState {
    #[default]
    Available,
    /// The driver has not answered [`SwarmAction::LoadRelayedFile`] yet.
    Loading(DeviceId, Recruitment),
    Relaying(FileId, StripeRelay),
}

impl<D: SwarmDirectory> Swarm<D> {
    pub fn get_relayed_file(&self) -> Option<FileId> {
        match self.volunteer.state {
            VolunteerState::Relaying(file_id, _) => Some(file_id),
            _ => None,
        }
    }

    /// Answers [`SwarmAction::LoadRelayedFile`]. `layout` is `None` unless this device may relay, the file is live and
    /// this device lacks it. [`Self::remove_file`] ends the relay.
    pub fn start_relay(&mut self, layout: Option<PieceLayout>, now: Duration) {
        let VolunteerState::Loading(coordinator, recruitment) = std::mem::take(&mut self.volunteer.state) else {
            unreachable!("the driver answers each action once");
        };
        let Recruitment { file_id, stripe, .. } = recruitment;
        let Some(layout) = layout.filter(|_| self.can_relay(now) && !self.files.contains_key(&file_id.into())) else {
            return self.refuse_recruitment(coordinator, file_id, now);
        };
        self.insert_file(file_id, layout, &[], Role::Fetcher(TrafficClass::Repair), Stripes(1 << stripe), now);
        self.volunteer.state = VolunteerState::Relaying(file_id, StripeRelay::new(coordinator, stripe, now));
        self.handle_recruitment(coordinator, recruitment, now);
        self.update_relay(now);
    }

    pub(super) fn handle_recruitment(&mut self, coordinator: DeviceId, recruitment: Recruitment, now: Duration) {
        let is_acceptable = usize::from(recruitment.stripe) < STRIPE_COUNT
            && self.environment.directory.is_same_site(coordinator)
            && self.can_relay(now);
        let (file_id, context) = (recruitment.file_id, &mut self.environment.create_context(now));
        match &mut self.volunteer.state {
            VolunteerState::Relaying(relayed_id, relay)
                if (*relayed_id, relay.coordinator()) == (file_id, coordinator) =>
            {
                let file = self.files.get_mut(&file_id.into()).expect("`remove_file` ends the relay");
                relay.handle_recruitment(recruitment, &mut file.exchange, context);
            }
            VolunteerState::Available if is_acceptable => {
                self.volunteer.state = VolunteerState::Loading(coordinator, recruitment);
                context.actions.push_back(SwarmAction::LoadRelayedFile(file_id));
            }
            _ => self.refuse_recruitment(coordinator, file_id, now),
        }
    }

    /// A fetcher of the file does not answer, since `Leave` would also end its registration as a fetcher.
    fn refuse_recruitment(&mut self, coordinator: DeviceId, file_id: FileId, now: Duration) {
        if self.files.get(&file_id.into()).is_none_or(|file| file.discovery.is_none()) {
            self.environment.create_context(now).send(coordinator, SwarmMessage::Leave(file_id.into()));
        }
    }

    pub(super) fn record_relayed_piece(&mut self, swarm_id: SwarmId, index: u32, now: Duration) {
        if let VolunteerState::Relaying(_, relay) = &mut self.volunteer.state
            && let Some(file) = self.files.get_mut(&swarm_id).filter(|file| file.exchange.is_relay())
        {
            relay.record_piece(index, &mut file.exchange, &mut self.environment.create_context(now));
        }
    }

    /// Renews the lease, or ends the relay.
    pub(super) fn update_relay(&mut self, now: Duration) {
        if self.files.values().any(|file| file.exchange.has_slow_uplink) {
            self.volunteer.slow_uplink_end_time = now + SLOW_UPLINK_DELAY;
        }
        let Some(file_id) = self.get_relayed_file() else { return };
        let can_relay = self.can_relay(now);
        match &mut self.volunteer.state {
            VolunteerState::Relaying(_, relay) if can_relay && !relay.has_expired(now) => {
                let file = self.files.get_mut(&file_id.into()).expect("`remove_file` ends the relay");
                relay.renew_lease(&mut file.exchange, &mut self.environment.create_context(now));
            }
            _ => self.remove_file(file_id, now),
        }
    }

    pub(super) fn end_relay(&mut self, now: Duration) {
        if let VolunteerState::Relaying(file_id, relay) = std::mem::take(&mut self.volunteer.state) {
            let context = &mut self.environment.create_context(now);
            context.send(relay.coordinator(), SwarmMessage::Leave(file_id.into()));
            context.actions.push_back(SwarmAction::EndRelay);
        }
    }

    fn can_relay(&self, now: Duration) -> bool {
        let mut own_exchanges = self.files.values().map(|file| &file.exchange).filter(|exchange| !exchange.is_relay());
        now >= self.volunteer.slow_uplink_end_time
            && own_exchanges.all(|exchange| exchange.is_complete() && exchange.get_upload_demand().is_none())
    }
}
