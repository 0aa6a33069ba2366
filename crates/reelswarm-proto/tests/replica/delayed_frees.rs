//! Volumes that free the blocks of a deleted copy late, like Btrfs and ZFS, or never, as under a snapshot.

use std::collections::BTreeSet;
use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_proto::replica::{Command, Event, ReplicaError, SpaceLease, SpacePurpose, VolumeSpace};

use crate::cluster::{Cluster, FILE_BYTES, TIMEOUT};

const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);
const COMMIT_DELAY: Duration = Duration::from_secs(30);
const SNAPSHOT_DELAY: Duration = Duration::from_hours(365 * 24);
const FREE_DELAYS: [Duration; 3] = [Duration::ZERO, COMMIT_DELAY, SNAPSHOT_DELAY];
const TOTAL_BYTES: u64 = 100 * FILE_BYTES;
/// The node on the modelled volume. It is alone in its site, so it gets every replica.
const INDEX: usize = 2;

/// Every copy has `FILE_BYTES`.
struct ModelledVolume {
    cluster: Cluster,
    index: usize,
    free_delay: Duration,
    /// The bytes that other data leaves.
    capacity_bytes: u64,
    stored_ids: BTreeSet<FileId>,
    deletion_times: Vec<Duration>,
}

impl ModelledVolume {
    fn new(cluster: Cluster, index: usize, free_delay: Duration) -> Self {
        let (stored_ids, deletion_times) = Default::default();
        let mut volume = Self { cluster, index, free_delay, capacity_bytes: TOTAL_BYTES, stored_ids, deletion_times };
        volume.advance_clock(MEASUREMENT_INTERVAL);
        volume
    }

    /// The node has `copy_count` cached copies, and no pin. Also returns a file that it lacks.
    fn with_cache(copy_count: usize, free_delay: Duration) -> (Self, FileId) {
        let mut cluster = Cluster::new("aab", 1);
        let file_ids = Vec::from_iter((0..=copy_count).map(|_| cluster.save_file(0).0));
        let index = cluster.add_member("a");
        cluster.wait_until_converged();
        file_ids[1..].iter().for_each(|&file_id| cluster.seed_file(index, file_id));
        (Self::new(cluster, index, free_delay), file_ids[0])
    }

    fn measure_volume(&mut self) -> VolumeSpace {
        let (now, stored_ids) =
            (self.cluster.now, self.cluster.nodes[self.index].disk.copies.keys().copied().collect());
        self.deletion_times.extend(self.stored_ids.difference(&stored_ids).map(|_| now));
        self.stored_ids = stored_ids;
        let retained_count = self.deletion_times.iter().filter(|&&time| now < time + self.free_delay).count() as u64;
        let allocated_bytes = self.stored_ids.len() as u64 * FILE_BYTES;
        VolumeSpace {
            free_bytes: self.capacity_bytes - allocated_bytes - retained_count * FILE_BYTES,
            allocated_bytes,
            unfreed_bytes: if self.free_delay.is_zero() { 0 } else { self.deletion_times.len() as u64 * FILE_BYTES },
            may_delay_frees: true,
            ..VolumeSpace::new_empty(TOTAL_BYTES)
        }
    }

    fn advance_clock(&mut self, duration: Duration) {
        for _ in 0..duration.as_secs() / MEASUREMENT_INTERVAL.as_secs() {
            let space = self.measure_volume();
            self.cluster.send_event(self.index, Event::VolumeMeasured(space));
            self.cluster.advance_clock(MEASUREMENT_INTERVAL);
        }
    }

    /// Repeats the reservation as the daemon does.
    fn reserve_fetch_space(&mut self, file_id: FileId, size_bytes: u64) -> Result<SpaceLease, ReplicaError> {
        for _ in 0..10 * COMMIT_DELAY.as_secs() {
            let space = self.measure_volume();
            let now = self.cluster.now;
            self.cluster.get_process(self.index).replica.handle_event(Event::VolumeMeasured(space), now);
            match self.cluster.reserve_space(self.index, file_id, size_bytes, SpacePurpose::Fetch) {
                Err(ReplicaError::EvictionPending) => self.cluster.advance_clock(MEASUREMENT_INTERVAL),
                result => return result,
            }
        }
        panic!("the reservation neither succeeds nor fails, free_delay={:?}", self.free_delay);
    }
}

#[test]
fn nearly_full_volume_ends_only_as_many_grace_periods_as_one_that_frees_at_once() {
    for free_delay in FREE_DELAYS {
        let mut cluster = Cluster::new("aab", 2);
        for _ in 0..8 {
            let (file_id, _) = cluster.save_file(INDEX);
            cluster.run_command(INDEX, Command::Retract(file_id)).unwrap();
        }
        cluster.wait_until_converged();
        cluster.advance_clock(Duration::from_hours(1));
        let mut volume = ModelledVolume::new(cluster, INDEX, free_delay);
        // The smallest reserve is 2 files.
        volume.capacity_bytes = 8 * FILE_BYTES + FILE_BYTES / 2;
        volume.advance_clock(4 * TIMEOUT);
        assert_eq!(volume.cluster.get_replica(INDEX).list_recoverable_files().len(), 6, "free_delay={free_delay:?}");
    }
}

#[test]
fn pins_are_handed_over_only_for_the_missing_space() {
    for free_delay in FREE_DELAYS {
        let mut cluster = Cluster::new("aab", 3);
        (0..8).for_each(|_| _ = cluster.save_file(0));
        let mut volume = ModelledVolume::new(cluster, INDEX, free_delay);
        // The reserve is half of the capacity.
        volume.capacity_bytes = 12 * FILE_BYTES;
        volume.advance_clock(4 * TIMEOUT);
        assert_eq!(volume.stored_ids.len(), 6, "free_delay={free_delay:?}");
    }
}

#[test]
fn eviction_follows_other_data_and_ignores_its_temporary_files() {
    for free_delay in FREE_DELAYS {
        let (mut volume, _) = ModelledVolume::with_cache(10, free_delay);
        for (capacity_file_count, expected_count) in [(14, 7), (15, 7), (14, 7), (15, 7), (14, 7), (12, 6), (10, 5)] {
            volume.capacity_bytes = capacity_file_count * FILE_BYTES;
            volume.advance_clock(2 * COMMIT_DELAY);
            assert_eq!(volume.stored_ids.len(), expected_count, "free_delay={free_delay:?}");
        }
    }
}

#[test]
fn fetch_waits_for_delayed_frees_and_keeps_most_cache_under_a_snapshot() {
    for free_delay in FREE_DELAYS {
        let (mut volume, file_id) = ModelledVolume::with_cache(10, free_delay);
        volume.capacity_bytes = 20 * FILE_BYTES;
        let result = volume.reserve_fetch_space(file_id, 16 * FILE_BYTES);
        let free_bytes = volume.measure_volume().free_bytes;
        if free_delay == SNAPSHOT_DELAY {
            let expected = ReplicaError::SpaceNotFreed { needed_bytes: 16 * FILE_BYTES, pending_bytes: 4 * FILE_BYTES };
            assert_eq!(result.unwrap_err(), expected);
            assert_eq!(volume.reserve_fetch_space(file_id, 16 * FILE_BYTES).unwrap_err(), expected);
            volume.advance_clock(TIMEOUT);
            assert_eq!(volume.stored_ids.len(), 6);
        } else {
            assert!(result.is_ok() && free_bytes >= 18 * FILE_BYTES, "{result:?}, free_delay={free_delay:?}");
        }
    }
}

#[test]
fn volume_without_a_free_inode_evicts_for_a_fetch() {
    let (mut volume, file_id) = ModelledVolume::with_cache(6, Duration::ZERO);
    let (space, index) = (VolumeSpace { free_inode_count: 0, ..volume.measure_volume() }, volume.index);
    volume.cluster.send_event(index, Event::VolumeMeasured(space));
    volume.cluster.run_step();
    let _lease = volume.cluster.reserve_space(index, file_id, FILE_BYTES, SpacePurpose::Fetch).unwrap();
    assert_eq!(volume.cluster.nodes[index].disk.copies.len(), 2);
}
