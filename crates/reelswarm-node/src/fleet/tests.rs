//! The devices that their handshakes show to be outdated.

use rand::SeedableRng;
use rand::rngs::StdRng;
use reelswarm_crypto::{AgreementKey, SigningKey};
use reelswarm_log::Log;
use reelswarm_log::{Author, Invitation, JoinRequest, Keyring, Role, create_group};

use super::versions::list_outdated_devices;
use super::*;
use crate::transport::{PeerDirectory, PeerLocation, RateLimits};

/// Counts every device as current, and has no address to dial.
struct OpenDirectory;

impl PeerDirectory for OpenDirectory {
    fn is_current(&self, _: DeviceId) -> bool {
        true
    }

    fn locate_peer(&self, _: DeviceId) -> Option<PeerLocation> {
        None
    }
}

#[tokio::test]
async fn device_is_outdated_by_its_handshake() {
    let rng = &mut StdRng::seed_from_u64(1);
    let [root_key, ana, ben] = [(); 3].map(|()| SigningKey::generate(rng));
    let (ana_id, ben_id) = (ana.device_id(), ben.device_id());
    let keyring = Keyring::new(ana_id, AgreementKey::generate(rng));
    let (group_id, entries) = create_group(&root_key, &ana, &keyring, "group", "ana", rng).unwrap();
    let mut log = Log::load(group_id, entries);
    let insert_entries = |log: &mut Log, entries: Vec<_>| entries.into_iter().for_each(|entry| _ = log.insert(entry));
    let invitation = Invitation::Member { name: "ben".into(), role: Role::Regular };
    let request = JoinRequest::sign(&ben, AgreementKey::generate(rng).public_key(), group_id, ana_id, invitation);
    let admission = Author::new(&log, &ana, &keyring).admit_device(request, rng).unwrap();
    insert_entries(&mut log, admission);
    let (transport, _events) = Transport::start(&ana, Arc::new(OpenDirectory), RateLimits::default());
    let list_versions = |log: &Log| {
        let devices = list_outdated_devices(log, &transport, ana_id).into_iter();
        Vec::from_iter(
            devices.map(|outdated| (outdated.device.device_id, outdated.wire_version, outdated.is_compatible)),
        )
    };

    assert_eq!(list_versions(&log), []);
    for (version, expected) in [
        (2, vec![(ben_id, 2, true)]),
        (WIRE_VERSION, vec![]),
        (WIRE_VERSION + 1, vec![(ana_id, WIRE_VERSION, true)]),
        (1, vec![(ben_id, 1, false)]),
    ] {
        transport.record_peer_version(ben_id, version);
        assert_eq!(list_versions(&log), expected, "version={version}");
    }
}
