//! Keeps the links on which a device that accepts no connection learns that another one dials it.
//!
//! A broker has no state: a device is registered there for as long as their link is open.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::DeviceId;
use reelswarm_log::InboundAccess;

use super::Roster;

/// A device registers at all its gateways, and at further brokers until this many have answered. A dialer gives up
/// once as many have no link to the device.
pub const REGISTRATION_COUNT: usize = 2;
/// Below the idle timeout of a link, and of the connection table of a NAT.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(20);
/// The delay doubles from this value while a broker does not answer, up to [`RENEWAL_INTERVAL`].
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// After this time without an answer, the next broker is also asked.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Registration {
    is_confirmed: bool,
    unanswered_count: u32,
    request_time: Duration,
}

impl Registration {
    fn get_due_time(&self) -> Duration {
        let delay = MIN_RETRY_DELAY * 2u32.pow(self.unanswered_count.min(8));
        self.request_time + if self.is_confirmed { RENEWAL_INTERVAL } else { delay.min(RENEWAL_INTERVAL) }
    }
}

#[derive(Default)]
pub struct Registrar {
    registrations: BTreeMap<DeviceId, Registration>,
}

impl Registrar {
    /// Returns the brokers to send `Register` to.
    pub fn poll_requests(&mut self, own_id: DeviceId, roster: &Roster, now: Duration) -> Vec<DeviceId> {
        let (mut previous, mut recipients) = (std::mem::take(&mut self.registrations), Vec::new());
        let mut available_count = 0;
        for broker in roster.list_brokers(own_id) {
            if available_count >= REGISTRATION_COUNT && roster.get_access(broker) != InboundAccess::Gateway {
                break;
            }
            let previous = previous.remove(&broker);
            let is_due = previous.as_ref().is_none_or(|registration| now >= registration.get_due_time());
            let mut registration = previous.unwrap_or_default();
            if is_due {
                registration.request_time = now;
                registration.unanswered_count = registration.unanswered_count.saturating_add(1);
                recipients.push(broker);
            }
            let is_awaited = registration.unanswered_count == 1 && now < registration.request_time + ANSWER_TIMEOUT;
            available_count += usize::from(registration.is_confirmed || is_awaited);
            self.registrations.insert(broker, registration);
        }
        recipients
    }

    pub fn handle_answer(&mut self, broker: DeviceId) {
        if let Some(registration) = self.registrations.get_mut(&broker) {
            (registration.is_confirmed, registration.unanswered_count) = (true, 0);
        }
    }

    pub fn handle_disconnect(&mut self, peer: DeviceId) {
        if let Some(registration) = self.registrations.get_mut(&peer) {
            registration.is_confirmed = false;
        }
    }

    pub fn list_confirmed_brokers(&self) -> Vec<DeviceId> {
        self.registrations.iter().filter(|(_, registration)| registration.is_confirmed).map(|(id, _)| *id).collect()
    }
}

#[cfg(test)]
mod tests {
    use InboundAccess::{Direct, Gateway, Indirect};

    use super::super::roster::tests::{create_roster, to_device};
    use super::*;

    /// Polls each second. Returns the number of requests to each device.
    fn run_registrar(
        registrar: &mut Registrar,
        roster: &Roster,
        seconds: std::ops::Range<u64>,
        silent_index: u8,
    ) -> [usize; 5] {
        let mut counts = [0; 5];
        for second in seconds {
            for broker in registrar.poll_requests(to_device(0), roster, Duration::from_secs(second)) {
                counts[usize::from(broker.as_bytes()[0])] += 1;
                if broker != to_device(silent_index) {
                    registrar.handle_answer(broker);
                }
            }
        }
        counts
    }

    #[test]
    fn lost_broker_is_replaced_until_it_returns() {
        let roster = create_roster(&[("a", Indirect), ("a", Direct), ("a", Direct), ("a", Direct), ("a", Direct)]);
        let mut registrar = Registrar::default();
        assert_eq!(run_registrar(&mut registrar, &roster, 0..55, 0), [0, 3, 3, 0, 0]);
        registrar.handle_disconnect(to_device(1));
        assert_eq!(run_registrar(&mut registrar, &roster, 55..115, 1), [0, 6, 3, 3, 0]);
        assert_eq!(registrar.list_confirmed_brokers(), [2, 3].map(to_device));
        run_registrar(&mut registrar, &roster, 115..140, 0);
        assert_eq!(registrar.list_confirmed_brokers(), [1, 2].map(to_device));
    }

    #[test]
    fn device_registers_at_all_its_gateways() {
        let roster = create_roster(&[("a", Indirect), ("a", Direct), ("b", Gateway), ("b", Gateway), ("b", Gateway)]);
        assert_eq!(run_registrar(&mut Registrar::default(), &roster, 0..10, 0), [0, 0, 1, 1, 1]);
    }
}
