//! The networks and limits of sites.

use std::num::NonZeroU64;

use rand::RngExt;
use rand::seq::SliceRandom;
use reelswarm_log::*;

use crate::support::{ADMIN, AuthorResult, Group, insert_each};

fn create_change(site: &str, action: SiteAction) -> SiteChange {
    SiteChange { version: 0, site: site.to_owned(), action }
}

fn create_limit(rate: u64) -> SiteChange {
    let limit = NonZeroU64::new(rate).map(|bytes_per_second| SiteLimit { bytes_per_second, schedule: None });
    create_change("london", SiteAction::SetLimit(limit))
}

fn change_site(group: &mut Group, index: usize, change: SiteChange) -> AuthorResult {
    group.publish(index, |author, _| author.change_site(change))
}

fn fold_limit(group: &mut Group) -> u64 {
    group.fold_history().compute_sites().limits.get("london").map_or(0, |limit| limit.bytes_per_second.get())
}

#[test]
fn address_belongs_to_the_smallest_network_that_contains_it() {
    let mut group = Group::new(1, 0);
    for (site, network) in [("london", "10.0.0.0/8"), ("paris", "10.2.0.0/16"), ("paris", "2001:db8::/32")] {
        let action = SiteAction::AddNetworks(vec![network.parse().unwrap()]);
        change_site(&mut group, ADMIN, create_change(site, action)).unwrap();
    }
    let sites = group.fold_history().compute_sites();
    let addresses = ["10.1.0.1", "10.2.0.1", "::ffff:10.2.0.1", "2001:db8::1", "192.0.2.1"];
    let expected = [Some("london"), Some("paris"), Some("paris"), Some("paris"), None];
    assert_eq!(addresses.map(|address| sites.find_site(address.parse().unwrap())), expected);
}

#[test]
fn only_the_changes_of_admin_devices_count() {
    let mut group = Group::new(1, 1);
    let sibling = group.add_sibling(ADMIN).unwrap();
    for index in [1, sibling] {
        assert_eq!(change_site(&mut group, index, create_limit(5)), Err(AuthorError::NotAdmin));
        group.publish_unchecked(index, Payload::Site(SiteChange { version: u64::MAX, ..create_limit(5) }));
    }
    group.sync_all();
    assert_eq!(fold_limit(&mut group), 0);
    change_site(&mut group, ADMIN, create_limit(7)).unwrap();
    assert_eq!(fold_limit(&mut group), 7);
}

#[test]
fn change_without_a_local_effect_overrides_an_earlier_one_from_across_a_partition() {
    let mut group = Group::new(1, 0);
    let second_admin = group.add_member(ADMIN, Role::Admin).unwrap();
    group.sync_all();
    change_site(&mut group, second_admin, SiteChange { version: 100, ..create_limit(5) }).unwrap();
    change_site(&mut group, ADMIN, SiteChange { version: 200, ..create_limit(0) }).unwrap();
    group.sync_all();
    assert_eq!(fold_limit(&mut group), 0);
}

#[test]
fn removal_of_an_admin_keeps_only_the_changes_that_it_has_seen() {
    let mut group = Group::new(1, 0);
    let second_admin = group.add_member(ADMIN, Role::Admin).unwrap();
    change_site(&mut group, second_admin, create_limit(5)).unwrap();
    group.sync_all();
    group.remove_device(ADMIN, second_admin).unwrap();
    change_site(&mut group, second_admin, create_limit(6)).unwrap();
    assert_eq!(fold_limit(&mut group), 5);
    change_site(&mut group, ADMIN, create_limit(0)).unwrap();
    assert_eq!(fold_limit(&mut group), 0);
}

#[test]
fn highest_version_of_a_stolen_admin_ends_with_its_removal() {
    let mut group = Group::new(1, 0);
    let second_admin = group.add_member(ADMIN, Role::Admin).unwrap();
    change_site(&mut group, second_admin, SiteChange { version: u64::MAX, ..create_limit(5) }).unwrap();
    group.sync_all();
    assert_eq!(change_site(&mut group, ADMIN, create_limit(7)), Err(AuthorError::SiteVersionOverflow));
    group.remove_device(ADMIN, second_admin).unwrap();
    change_site(&mut group, ADMIN, create_limit(7)).unwrap();
    assert_eq!(fold_limit(&mut group), 7);
}

#[test]
fn concurrent_changes_and_removals_give_the_same_sites_in_any_order() {
    let mut declared_count = 0;
    for rng_seed in 0..24 {
        let mut group = Group::new(rng_seed, 1);
        let indexes =
            [ADMIN, group.add_member(ADMIN, Role::Admin).unwrap(), group.add_member(ADMIN, Role::Admin).unwrap()];
        group.sync_all();
        for _ in 0..40 {
            let [index, other] = [(); 2].map(|()| indexes[group.rng.random_range(0..3)]);
            let networks = vec![format!("10.{}.0.0/16", group.rng.random_range(0..3)).parse().unwrap()];
            let (site, rate) = (["london", "paris"][group.rng.random_range(0..2)], group.rng.random_range(0..4));
            // A device that knows of its removal refuses to sign.
            let _ = match group.rng.random_range(0..20) {
                0 if other != ADMIN => group.remove_device(ADMIN, other),
                0..6 => change_site(&mut group, index, create_change(site, SiteAction::AddNetworks(networks))),
                6..9 => change_site(&mut group, index, create_change(site, SiteAction::RemoveNetworks(networks))),
                9..14 => change_site(&mut group, index, create_limit(rate)),
                _ => {
                    group.sync_node(index, other);
                    continue;
                }
            };
        }
        let log = group.fold_history();
        let expected = log.compute_sites();
        declared_count += expected.networks.len() + expected.limits.len();
        for _ in 0..4 {
            let mut entries = group.history.clone();
            entries.shuffle(&mut group.rng);
            assert_eq!(insert_each(group.group_id, &entries).compute_sites(), expected, "rng_seed={rng_seed}");
        }
        let reloaded = Log::load(group.group_id, log.iter_entries().cloned());
        assert_eq!(reloaded.compute_sites(), expected, "rng_seed={rng_seed}");
        // An earlier release retains every entry of an unknown kind.
        assert!(group.history.iter().all(|entry| log.contains_entry(entry.id())), "rng_seed={rng_seed}");
    }
    assert!(declared_count > 40, "declared_count={declared_count}");
}
