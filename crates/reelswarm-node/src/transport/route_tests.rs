//! Reverse and forwarded dials. A device cannot dial another one if its directory has no address for it.

use reelswarm_log::InboundAccess::{Direct, Gateway, Indirect};
use reelswarm_proto::connectivity::{ConnectivityMessage, GatewayPass};

use super::dial::Route;
use super::forwarding::dial_through_gateways;
use super::tests::{Endpoint, TEST_TIMEOUT, wait_for_lane};
use super::*;

/// Nobody can dial an `Indirect` device. Each of them has links to its brokers.
async fn start_group<const COUNT: usize>(accesses: [InboundAccess; COUNT]) -> [Endpoint; COUNT] {
    let mut endpoints = Vec::new();
    for (seed, access) in (1..).zip(accesses) {
        endpoints.push(Endpoint::start_with_access(seed, access).await);
    }
    for (endpoint, other) in endpoints.iter().flat_map(|endpoint| endpoints.iter().map(move |other| (endpoint, other)))
    {
        let address = if other.directory.own_access == Indirect { String::new() } else { other.address.clone() };
        endpoint.directory.addresses.lock().insert(other.id, address);
        endpoint.directory.accesses.lock().insert(other.id, other.directory.own_access);
    }
    for endpoint in endpoints.iter().filter(|endpoint| endpoint.directory.own_access == Indirect) {
        for broker in endpoint.directory.get_roster().list_brokers(endpoint.id).into_iter().take(2) {
            endpoint.transport.send_control(broker, ConnectivityMessage::Register.to_bytes());
            let broker = endpoints.iter().find(|other| other.id == broker).unwrap();
            wait_until(|| get_route(broker, endpoint).is_some() && get_route(endpoint, broker).is_some()).await;
        }
    }
    endpoints.try_into().ok().unwrap()
}

async fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is still false after {TEST_TIMEOUT:?}");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

fn get_route(endpoint: &Endpoint, peer: &Endpoint) -> Option<Route> {
    link::list_open_routes(&endpoint.transport.0).into_iter().find(|(id, _)| *id == peer.id).map(|(_, route)| route)
}

async fn answer_guest(responder: &mut Endpoint, expected_peer: DeviceId) {
    let request = responder.events.guests.recv().await.unwrap();
    assert_eq!(request.peer, expected_peer);
    request.reply.send([b"re: ", &request.payload[..]].concat()).unwrap();
}

async fn check_guest_request(requester: &Endpoint, responder: &mut Endpoint) {
    let request = requester.transport.request_as_guest(&[], responder.id, b"ping");
    assert_eq!(tokio::join!(request, answer_guest(responder, requester.id)).0.unwrap(), b"re: ping");
}

fn count_forwarded_connections(gateway: &Endpoint) -> usize {
    gateway.transport.get_connectivity_status().forwarded_connection_count
}

#[tokio::test]
async fn device_without_a_link_is_dialed_in_reverse_and_opens_the_lanes() {
    let [mut laptop, first, second, third] = start_group([Indirect, Direct, Direct, Direct]).await;
    let dialer = [&first, &second, &third].into_iter().find(|other| get_route(other, &laptop).is_none()).unwrap();
    check_guest_request(dialer, &mut laptop).await;
    wait_for_lane(dialer, &mut laptop).await;
    assert_eq!(get_route(dialer, &laptop), Some(Route::Inbound));
}

#[tokio::test]
async fn dial_of_a_sleeping_device_asks_two_brokers_and_no_gateway_dials_it() {
    let [mut dialer, gateway, others @ ..] = start_group([Direct, Gateway, Direct, Direct, Direct, Direct]).await;
    let sleeper_id = DeviceId::from_bytes([9; 32]);
    for endpoint in others.iter().chain([&dialer, &gateway]) {
        endpoint.directory.addresses.lock().insert(sleeper_id, String::new());
        endpoint.directory.accesses.lock().insert(sleeper_id, Indirect);
    }
    // With open links, the brokers answer before the next one is asked, also on a busy machine.
    for broker in others.iter().chain([&gateway]) {
        dialer.transport.send_control(broker.id, vec![1]);
        wait_until(|| broker.transport.get_statistics().received_message_bytes == 1).await;
    }
    dialer.transport.send_control(sleeper_id, vec![1]);
    dialer.wait_for_disconnect().await;
    let is_asked = |broker: &&Endpoint| broker.transport.get_statistics().received_message_bytes > 1;
    assert_eq!(others.iter().chain([&gateway]).filter(is_asked).count(), 2);
    assert_eq!(gateway.transport.list_peers(), [dialer.id]);
}

#[tokio::test]
async fn two_devices_that_accept_no_connection_use_a_gateway_until_one_is_removed() {
    let [mut first, mut second, gateway] = start_group([Indirect, Indirect, Gateway]).await;
    check_guest_request(&first, &mut second).await;
    wait_for_lane(&first, &mut second).await;
    wait_for_lane(&second, &mut first).await;
    assert_eq!(get_route(&first, &second), Some(Route::Forwarded(gateway.id)));
    assert!(gateway.transport.get_connectivity_status().forwarded_bytes > 2 << 18);
    gateway.directory.addresses.lock().remove(&second.id);
    wait_until(|| count_forwarded_connections(&gateway) == 0 && get_route(&first, &second).is_none()).await;
}

#[tokio::test]
async fn silent_forwarded_link_closes_with_the_link_to_its_gateway() {
    let [first, second, gateway] = start_group([Indirect, Indirect, Gateway]).await;
    first.transport.send_control(second.id, vec![1]);
    wait_until(|| get_route(&first, &second) == Some(Route::Forwarded(gateway.id))).await;
    let closure = wait_until(|| {
        first.transport.disconnect(gateway.id);
        get_route(&first, &second).is_none()
    });
    // Any link closes after 60 s without data.
    tokio::time::timeout(Duration::from_secs(30), closure).await.unwrap();
}

#[tokio::test]
async fn gateway_forwards_an_outsider_only_to_the_signer_of_an_unexpired_pass() {
    let [mut inviter, member, gateway] = start_group([Direct, Direct, Gateway]).await;
    let joiner_key = SigningKey::from_secret([7; 32]);
    let (tls, gateways) = (tls::TlsIdentity::new(&joiner_key), locate_gateways(&*member.directory, vec![gateway.id]));
    let [pass, expired_pass] = [u64::MAX, 1].map(|expires_at| GatewayPass::sign(&inviter.key, expires_at));
    for (target, pass) in [(inviter.id, None), (inviter.id, Some(expired_pass)), (member.id, Some(pass))] {
        let error = dial_through_gateways(&tls, &gateways, target, pass).await.err().unwrap();
        assert!(error.to_string().contains("only between current devices"), "{error}");
    }
    let other_gateways = locate_gateways(&*member.directory, vec![member.id]);
    let error = dial_through_gateways(&tls, &other_gateways, inviter.id, Some(pass)).await.err().unwrap();
    assert!(error.to_string().contains("no longer a gateway"), "{error}");

    let access = GatewayAccess { gateways: [other_gateways, gateways].concat(), pass };
    let request = request_as_guest(&joiner_key, &[], Some(&access), inviter.id, b"join");
    assert_eq!(tokio::join!(request, answer_guest(&mut inviter, joiner_key.device_id())).0.unwrap(), b"re: join");
}

#[tokio::test]
async fn gateway_does_not_forward_to_a_published_address_of_something_else() {
    let [requester, target, other, gateway] = start_group([Direct, Direct, Direct, Gateway]).await;
    gateway.directory.addresses.lock().insert(target.id, other.address.clone());
    let (tls, gateways) =
        (tls::TlsIdentity::new(&requester.key), locate_gateways(&*requester.directory, vec![gateway.id]));
    let error = dial_through_gateways(&tls, &gateways, target.id, None).await.err().unwrap();
    assert!(error.to_string().contains("cannot reach the device"), "{error}");
    assert_eq!(gateway.transport.get_connectivity_status().forwarded_bytes, 0);
}
