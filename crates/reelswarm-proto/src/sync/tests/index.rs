use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use reelswarm_log::EntryId;

use crate::sync::EntryClass;
use crate::sync::index::{EntryIndex, Partition};

fn build_index(ids: &[EntryId]) -> EntryIndex {
    let mut index = EntryIndex::default();
    for &id in ids {
        assert!(index.insert(Partition::Content, id));
    }
    index
}

#[test]
fn root_depends_on_the_set_and_not_on_its_history() {
    for rng_seed in 0..30 {
        let mut rng = StdRng::seed_from_u64(rng_seed);
        let common_prefix_bytes = [0, 1, 8][rng_seed as usize % 3];
        let id_count = rng.random_range(1..1200);
        let generate_id = |_| {
            let mut bytes: [u8; 32] = rng.random();
            bytes[..common_prefix_bytes].fill(0xff);
            EntryId::from_bytes(bytes)
        };
        let mut ids: Vec<_> = (0..id_count).map(generate_id).collect();
        let mut index = build_index(&ids);
        while !ids.is_empty() {
            let previous_root = index.get_root();
            ids.shuffle(&mut rng);
            for id in ids.split_off(ids.len() / 2) {
                index.remove(id);
                assert!(!index.contains(id));
            }
            assert!(ids.iter().all(|&id| index.contains(id)));
            assert_ne!(index.get_root(), previous_root, "rng_seed={rng_seed}");
            assert_eq!(index.get_root(), build_index(&ids).get_root(), "rng_seed={rng_seed}");
        }
    }
}

#[test]
fn kinds_that_release_3583b36_does_not_know_are_outside_the_membership_partition() {
    use reelswarm_log::EntryKind::{Revoke, Unknown, Withhold};
    assert!([Revoke, Withhold, Unknown].into_iter().all(|kind| EntryClass::from(kind) != EntryClass::Membership));
}
