use std::net::IpAddr;

use ipnet::IpNet;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

fn parse_list<T: std::str::FromStr<Err: std::fmt::Debug>>(text: &str) -> Vec<T> {
    text.split_whitespace().map(|word| word.parse().unwrap()).collect()
}

/// An address is wired unless it has the prefix `wifi=` or `vpn=`, or is a loopback address.
fn parse_addresses(text: &str) -> Vec<LocalAddress> {
    let parse_address = |word: &str| {
        let (kind, ip) = match word.split_once('=') {
            Some(("wifi", ip)) => (InterfaceKind::Wireless, ip),
            Some((_, ip)) => (InterfaceKind::Tunnel, ip),
            None if word == "127.0.0.1" => (InterfaceKind::Loopback, word),
            None => (InterfaceKind::Wired, word),
        };
        LocalAddress { ip: ip.parse().unwrap(), kind }
    };
    text.split_whitespace().map(parse_address).collect()
}

#[test]
fn initial_networks_are_those_that_lead_to_the_inviter() {
    for (addresses, routes, expected) in [
        ("10.20.1.5 wifi=192.168.4.9 2001:db8::5 127.0.0.1", "", "10.20.0.0/16 192.168.4.0/24"),
        ("2001:db8::5 127.0.0.1", "", "2001:db8::/64"),
        ("127.0.0.1", "", ""),
        ("10.20.1.5 wifi=172.20.0.9 127.0.0.1", "10.20.1.5 10.30.0.1", "10.20.0.0/16"),
        ("wifi=172.20.0.9 vpn=10.8.0.2", "10.8.0.2 10.20.0.1 172.20.0.9 172.30.0.1", "10.8.0.0/16"),
        ("10.20.1.5 127.0.0.1", "127.0.0.1 127.0.0.1", "127.0.0.0/16"),
    ] {
        let pairs = Vec::from_iter(parse_list::<IpAddr>(routes).chunks(2).map(|pair| (pair[0], pair[1])));
        assert_eq!(
            select_initial_networks(&parse_addresses(addresses), &pairs, false),
            parse_list::<IpNet>(expected),
            "{addresses}"
        );
    }
}

#[test]
fn joiner_that_may_be_at_home_records_only_its_private_address() {
    for (address, inviter_ip, expected) in [
        ("wifi=192.168.1.7", "10.20.0.1", "192.168.1.7/32"),
        ("10.0.0.7", "10.20.0.1", "10.0.0.7/32"),
        ("10.20.1.5", "10.20.0.1", "10.20.0.0/16"),
        ("vpn=10.8.0.2", "10.20.0.1", "10.8.0.0/16"),
        ("2001:db8:1::5", "2001:db8:2::1", "2001:db8:1::/64"),
    ] {
        let addresses = parse_addresses(address);
        let routes = [(addresses[0].ip, inviter_ip.parse().unwrap())];
        assert_eq!(select_initial_networks(&addresses, &routes, true), parse_list::<IpNet>(expected), "{address}");
    }
}

#[test]
fn only_addresses_in_known_networks_are_usable() {
    for (addresses, networks, known_ips, expected) in [
        ("wifi=192.168.5.9 127.0.0.1", "10.20.0.0/16 192.168.1.0/24", "10.20.1.5", ""),
        ("wifi=192.168.5.9 vpn=10.8.0.2 127.0.0.1", "10.20.0.0/16", "10.8.0.2", "vpn=10.8.0.2"),
        ("wifi=192.168.5.9 127.0.0.1", "", "10.20.1.5", ""),
        ("10.20.7.7 wifi=10.20.8.8 127.0.0.1", "10.20.0.0/16", "", "10.20.7.7 wifi=10.20.8.8"),
        ("127.0.0.1", "", "", "127.0.0.1"),
        ("10.20.7.7 127.0.0.1", "", "127.0.0.1", "10.20.7.7"),
    ] {
        let usable =
            select_usable_addresses(&parse_addresses(addresses), &parse_list(networks), &parse_list(known_ips));
        assert_eq!(usable, parse_addresses(expected), "{addresses} in {networks:?} or {known_ips:?}");
    }
}

#[test]
fn published_list_gains_addresses_and_keeps_the_dock_first() {
    let mut published = parse_list("127.0.0.1");
    for (usable, expected) in [
        ("wifi=10.0.2.1", "10.0.2.1"),
        ("10.0.1.1 wifi=10.0.2.1", "10.0.1.1 10.0.2.1"),
        ("", "10.0.1.1 10.0.2.1"),
        ("wifi=10.0.2.2", "10.0.1.1 10.0.2.2 10.0.2.1"),
        ("vpn=10.8.0.1", "10.0.1.1 10.8.0.1 10.0.2.2 10.0.2.1"),
        ("wifi=10.0.2.3", "10.0.1.1 10.0.2.3 10.8.0.1 10.0.2.2"),
        ("10.1.0.1 10.1.0.2 10.1.0.3 10.1.0.4 10.1.0.5", "10.1.0.1 10.1.0.2 10.1.0.3 10.1.0.4"),
    ] {
        published = merge_addresses(&published, &parse_addresses(usable));
        assert_eq!(published, parse_list::<IpAddr>(expected), "{usable}");
    }
}

#[test]
fn any_sequence_of_four_addresses_changes_the_list_at_most_once_for_each() {
    let addresses = parse_addresses("10.0.1.1 10.1.1.1 wifi=10.0.2.1 vpn=10.8.0.1");
    for rng_seed in 0..200 {
        let (mut rng, mut published, mut change_count) = (StdRng::seed_from_u64(rng_seed), Vec::new(), 0);
        for _ in 0..50 {
            let usable = Vec::from_iter(addresses.iter().copied().filter(|_| rng.random_bool(0.3)));
            let merged = merge_addresses(&published, &usable);
            assert!(usable.iter().all(|address| merged.contains(&address.ip)), "rng_seed={rng_seed}");
            change_count += usize::from(std::mem::replace(&mut published, merged) != published);
        }
        assert!(change_count <= addresses.len(), "rng_seed={rng_seed}");
    }
}

#[test]
fn public_device_witnesses_only_its_own_organization() {
    for (witness_ip, own_ip, expected) in [
        ("10.20.0.1", "10.8.0.2", true),
        ("100.100.0.1", "100.64.0.2", true),
        ("198.51.100.1", "198.51.7.2", true),
        ("198.51.100.1", "203.0.113.2", false),
        ("2001:db8:1:1::1", "2001:db8:1:2::2", true),
        ("2001:db8:1:1::1", "2001:db8:2:1::2", false),
    ] {
        assert_eq!(can_witness_address(witness_ip.parse().unwrap(), own_ip.parse().unwrap()), expected, "{witness_ip}");
    }
}
