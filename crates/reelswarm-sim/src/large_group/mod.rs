//! Checks the promises of the log, and measures its traffic, in a group that is too large for real daemons.
//!
//! Every device runs its own production `Synchronizer` over the whole entry set and device list. A few run the whole
//! `Replica` with their own full `Log`, and only these author entries and hold copies. `docs/simulator.md` lists what
//! the others share.

mod network;
mod node;
mod setup;

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use reelswarm_crypto::{Digest, FileId, ShareKind, SigningKey};
use reelswarm_log::{FileDescription, FileState, GroupId, Payload, Retract, compute_entry_id, sign_entry};
use reelswarm_proto::replica::{Command, CommandId, CommandOutput, ControlMessage, ShareState, SpacePurpose};
use reelswarm_proto::sync::{PushedEntry, SyncMessage, SyncState};
use serde::Serialize;

use self::network::Network;
use self::setup::{start_group, start_replica};
use crate::reference::{DeviceSecrets, SITE_COUNT, load_credentials};

const FILE_BYTES: u64 = 1 << 30;
/// The rate of both storms: 10,000 events an hour.
const STORM_INTERVAL: Duration = Duration::from_millis(360);

#[derive(Clone, Debug, clap::Args)]
pub struct LargeGroupOptions {
    #[arg(long = "seed", default_value_t = 0)]
    pub rng_seed: u64,
    #[arg(long, default_value_t = 10_000)]
    pub device_count: usize,
    #[arg(long, default_value_t = 500_000)]
    pub file_count: usize,
    /// The devices that run the whole control plane.
    #[arg(long, default_value_t = 36)]
    pub replica_count: usize,
    /// The simulated duration of each traffic measurement and of the partition.
    #[arg(long, default_value_t = 30)]
    pub phase_s: u32,
}

/// Times are simulated. Each traffic field is the p50, the p99 and the maximum of what the devices send.
#[derive(Debug, Default, Serialize)]
pub struct LargeGroupReport {
    entry_count: usize,
    idle_kb_s: [f64; 3],
    /// One value for a sharer in each site, from the `Share` entry to 99% of the devices.
    propagation_s: Vec<f64>,
    saved_s: Vec<f64>,
    seed_storm_kb_s: [f64; 3],
    /// From the last command of that storm to the last entry that it caused.
    seed_storm_tail_s: f64,
    sleep_storm_kb_s: [f64; 3],
    /// From the end of a partition of all sites to equal entry sets.
    heal_s: f64,
    /// The same after 30% of the devices wake at once.
    mass_rejoin_s: f64,
    /// What a replica with an empty disk receives until it has the same index.
    join_mb: f64,
}

struct Scenario {
    network: Network,
    replica_keys: Vec<DeviceSecrets>,
    phase_duration: Duration,
    saved_files: Vec<FileId>,
    rng: StdRng,
}

/// Fails at the first violation of a promise.
pub fn simulate_large_group(options: &LargeGroupOptions) -> Result<LargeGroupReport> {
    // Each site must be able to save a share by itself.
    let min_count = 3 * SITE_COUNT;
    ensure!(
        options.replica_count >= min_count,
        "replica_count is {}, expected at least {min_count}",
        options.replica_count
    );
    ensure!(options.phase_s > 0, "phase_s is 0, expected at least 1");
    let mut rng = StdRng::seed_from_u64(options.rng_seed);
    let (network, replica_keys) = start_group(options, &mut rng)?;
    let phase_duration = Duration::from_secs(options.phase_s.into());
    let mut scenario = Scenario { network, replica_keys, phase_duration, saved_files: Vec::new(), rng };
    let entry_count = scenario.network.get_replica(0).replica.log().entry_count();
    let mut report = LargeGroupReport { entry_count, ..LargeGroupReport::default() };

    scenario.wait_until_converged()?;
    scenario.network.advance_clock(phase_duration);
    report.idle_kb_s = scenario.measure_traffic(|_, _| {});
    for sharer in 0..SITE_COUNT {
        let file_id = scenario.share_file(sharer);
        report.propagation_s.push(scenario.wait_until_listed(file_id)?);
        scenario.wait_until_saved(sharer, file_id)?;
        report.saved_s.push(scenario.save_file(sharer)?);
    }
    report.seed_storm_kb_s = scenario.run_seed_storm();
    report.seed_storm_tail_s = scenario.wait_until_idle()?;
    report.sleep_storm_kb_s = scenario.run_sleep_storm()?;
    scenario.send_forged_entries()?;
    report.heal_s = scenario.heal_partition()?;
    report.mass_rejoin_s = scenario.wake_many_devices()?;
    report.join_mb = scenario.restart_with_empty_disk()?;

    let file_count = scenario.network.get_replica(0).replica.log().count_files();
    ensure!(file_count == options.file_count + scenario.saved_files.len(), "the index lists {file_count} files");
    Ok(report)
}

impl Scenario {
    fn run_command(&mut self, host_index: usize, command: Command) {
        self.network.update_replica(host_index, |node, now| node.replica.handle_command(CommandId(0), command, now));
    }

    fn share_file(&mut self, sharer: usize) -> FileId {
        let (name, kind, tags) = ("cut.mov".to_owned(), ShareKind::File, Vec::new());
        let description =
            FileDescription { name, size_bytes: FILE_BYTES, kind, tags, copy_count: 2, shared_at_unix_seconds: 0 };
        self.run_command(
            sharer,
            Command::BeginShare { description, replaced_id: None, audience: None, recipients: Vec::new() },
        );
        let Some(CommandOutput::ShareBegun { file_id, ref file_key }) = self.network.get_replica(sharer).last_output
        else {
            unreachable!("writes complete at once, so the command has completed")
        };
        let manifest_root = Digest::from_bytes(self.rng.random());
        let sealed_digest = file_key.seal_digest(manifest_root);
        self.network.update_replica(sharer, |node, _| _ = node.copies.insert(file_id));
        self.run_command(sharer, Command::FinishShare { file_id, manifest_root, sealed_digest, record: Vec::new() });
        file_id
    }

    fn save_file(&mut self, sharer: usize) -> Result<f64> {
        let file_id = self.share_file(sharer);
        self.wait_until_saved(sharer, file_id)
    }

    fn wait_until_listed(&mut self, file_id: FileId) -> Result<f64> {
        self.network.wait_until("a share on 99% of the devices", |network| {
            let states = network.hosts.iter().map(|host| host.node.get_recent_log().get_file_state(file_id));
            states.filter(|state| *state != FileState::Live).nth(network.hosts.len() / 100).is_none()
        })
    }

    /// Also checks P3.
    fn wait_until_saved(&mut self, sharer: usize, file_id: FileId) -> Result<f64> {
        let elapsed_s = self.network.wait_until("a saved share", |network| {
            let status = network.get_replica(sharer).replica.get_share_status(file_id);
            status.is_some_and(|status| status.state == ShareState::Saved)
        })?;
        let Some(file) = self.network.get_replica(sharer).replica.log().get_file(file_id) else {
            bail!("saved file {file_id} has no entry");
        };
        let entry_count =
            self.network.iter_replicas().filter(|node| node.written_entries.contains(&file.entry_id)).count();
        let copy_count = self.network.iter_replicas().filter(|node| node.copies.contains(&file_id)).count();
        ensure!(
            entry_count >= 3 && copy_count >= 2,
            "saved file {file_id} has {entry_count} entries and {copy_count} copies"
        );
        self.saved_files.push(file_id);
        Ok(elapsed_s)
    }

    /// Checks P1, and that every saved share is still listed.
    fn wait_until_converged(&mut self) -> Result<f64> {
        let elapsed_s = self.network.wait_until("ready devices with equal entries", |network| {
            let expected = (SyncState::Ready, network.hosts[0].node.synchronizer().get_root());
            network
                .iter_awake_nodes()
                .all(|node| (node.synchronizer().get_state(), node.synchronizer().get_root()) == expected)
        })?;
        let expected = self.network.get_replica(0).replica.log();
        let (expected_digest, mut replicas) = (expected.compute_index_digest(), self.network.iter_replicas());
        ensure!(
            replicas.all(|node| node.replica.log().compute_index_digest() == expected_digest),
            "index digests differ"
        );
        for &file_id in &self.saved_files {
            let expected = (FileState::Live, expected.list_holders(file_id));
            let mut logs = self.network.iter_awake_nodes().map(|node| node.get_recent_log());
            ensure!(
                logs.all(|log| (log.get_file_state(file_id), log.list_holders(file_id)) == expected),
                "a device lacks saved file {file_id} or lists other holders"
            );
        }
        Ok(elapsed_s)
    }

    /// Calls `run_event` with ascending numbers at the rate of a storm.
    fn measure_traffic(&mut self, mut run_event: impl FnMut(&mut Self, usize)) -> [f64; 3] {
        self.network.hosts.iter_mut().for_each(|host| host.sent_bytes = 0);
        let event_count = self.phase_duration.div_duration_f64(STORM_INTERVAL).ceil();
        for number in 0..event_count as usize {
            run_event(self, number);
            self.network.advance_clock(STORM_INTERVAL);
        }
        let mut sizes: Vec<_> = self.network.hosts.iter().map(|host| host.sent_bytes).collect();
        sizes.sort_unstable();
        let duration_s = STORM_INTERVAL.as_secs_f64() * event_count;
        [50, 99, 100]
            .map(|percent| (sizes[(sizes.len() * percent).div_ceil(100) - 1] as f64 / duration_s).round() / 1e3)
    }

    fn run_seed_storm(&mut self) -> [f64; 3] {
        /// A file is unseeded this many pairs of commands later, which is too late to be coalesced.
        const SEEDING_PAIR_COUNT: usize = 3;
        let mut seedings = std::collections::VecDeque::new();
        self.measure_traffic(|scenario, number| {
            if number.is_multiple_of(2) {
                let file_id = *scenario.saved_files.choose(&mut scenario.rng).expect("a share was saved");
                let seeder = number / 2 % scenario.replica_keys.len();
                // As in the daemon, the command follows the fetch, so that the announcement is not delayed.
                scenario.run_command(
                    seeder,
                    Command::ReserveSpace { file_id, size_bytes: FILE_BYTES, purpose: SpacePurpose::Store },
                );
                let mut output = None;
                scenario.network.update_replica(seeder, |node, _| output = node.last_output.take());
                let Some(CommandOutput::SpaceReserved(lease)) = output else {
                    panic!("ReserveSpace returned {output:?}")
                };
                scenario.network.finish_fetch(seeder, file_id);
                scenario.run_command(seeder, Command::Seed(file_id));
                scenario.network.update_replica(seeder, |node, _| node.replica.release_lease(lease));
                seedings.push_back((seeder, file_id));
            } else if seedings.len() > SEEDING_PAIR_COUNT
                && let Some((seeder, file_id)) = seedings.pop_front()
            {
                scenario.run_command(seeder, Command::Unseed(file_id));
            }
        })
    }

    /// Waits for three phases without a new entry, which exceeds the longest delay of a `Holdings` entry. Returns the
    /// seconds until the last entry.
    fn wait_until_idle(&mut self) -> Result<f64> {
        let (start_time, mut change_time) = (self.network.now, self.network.now);
        while self.network.now < change_time + 3 * self.phase_duration {
            ensure!(change_time < start_time + 10 * self.phase_duration, "entries keep appearing without commands");
            let previous_root = self.network.hosts[0].node.synchronizer().get_root();
            self.network.advance_clock(Duration::from_secs(1));
            if self.network.hosts[0].node.synchronizer().get_root() != previous_root {
                change_time = self.network.now;
            }
        }
        self.wait_until_converged().map(|_| (change_time - start_time).as_secs_f64())
    }

    /// Also checks I5.
    fn run_sleep_storm(&mut self) -> Result<[f64; 3]> {
        /// A sleep lasts this many pairs of transitions, 17 s. The device then reconciles and selects new neighbours.
        const SLEEPING_PAIR_COUNT: usize = 24;
        let expected_root = self.network.hosts[0].node.synchronizer().get_root();
        let traffic = self.measure_traffic(|scenario, number| {
            let (host_count, is_asleep) = (scenario.network.hosts.len(), number.is_multiple_of(2));
            let host_index = number / 2 + if is_asleep { SLEEPING_PAIR_COUNT } else { 0 };
            scenario.network.hosts[host_index % host_count].is_asleep = is_asleep;
        });
        self.network.hosts.iter_mut().for_each(|host| host.is_asleep = false);
        self.wait_until_converged()?;
        ensure!(self.network.hosts[0].node.synchronizer().get_root() == expected_root, "sleeping changed the entries");
        Ok(traffic)
    }

    /// Checks P2 with retractions by another member, by an outsider, for another group and with a bad signature.
    fn send_forged_entries(&mut self) -> Result<()> {
        let (file_id, group_id) = (self.saved_files[0], self.network.get_replica(0).replica.log().group_id());
        let ranges = [file_id.share_number().into()].into_iter().collect();
        let payload = Payload::Retract(Retract { device_id: file_id.device(), ranges });
        let sign_retraction =
            |key, group_id| sign_entry(key, group_id, &payload).map(|entry| entry.as_bytes().to_vec());
        let (forger, outsider_key) = (1, SigningKey::generate(&mut self.rng));
        let sharer_key = &self.replica_keys[0].signing_key;
        let mut encodings = [
            sign_retraction(sharer_key, group_id)?,
            sign_retraction(sharer_key, GroupId::from_bytes([1; 32]))?,
            sign_retraction(&self.replica_keys[forger].signing_key, group_id)?,
            sign_retraction(&outsider_key, group_id)?,
        ];
        *encodings[0].last_mut().expect("an entry ends with its signature") ^= 1;
        let receivers = (0..self.network.hosts.len()).filter(|index| *index != forger).step_by(5);
        for (receiver, encoding) in receivers.zip(encodings.iter().cycle()) {
            let entries =
                vec![PushedEntry { short_id: compute_entry_id(encoding)?.into(), encoding: encoding.clone().into() }];
            self.network.send_message(forger, receiver, ControlMessage::Sync(SyncMessage::Push { entries }).to_bytes());
        }
        self.network.advance_clock(Duration::from_secs(1));
        self.wait_until_converged().map(drop)
    }

    fn heal_partition(&mut self) -> Result<f64> {
        self.network.hosts.iter_mut().for_each(|host| host.partition_index = host.site_index);
        let file_ids: Vec<_> = (0..SITE_COUNT).map(|sharer| self.share_file(sharer)).collect();
        let retracted_id = self.saved_files.remove(0);
        self.run_command(0, Command::Retract(retracted_id));
        self.network.advance_clock(self.phase_duration);
        self.network.hosts.iter_mut().for_each(|host| host.partition_index = 0);
        let elapsed_s = self.wait_until_converged()?;
        for (sharer, file_id) in file_ids.into_iter().enumerate() {
            self.wait_until_saved(sharer, file_id)?;
        }
        Ok(elapsed_s)
    }

    fn wake_many_devices(&mut self) -> Result<f64> {
        for host in &mut self.network.hosts[self.replica_keys.len()..] {
            host.is_asleep = self.rng.random_bool(0.3);
        }
        self.network.advance_clock(self.phase_duration);
        (0..SITE_COUNT).try_for_each(|sharer| self.save_file(sharer).map(drop))?;
        self.wait_until_converged()?;
        self.network.hosts.iter_mut().for_each(|host| host.is_asleep = false);
        self.wait_until_converged()
    }

    fn restart_with_empty_disk(&mut self) -> Result<f64> {
        let log = load_credentials(self.network.get_replica(0).replica.log(), &self.replica_keys);
        let host_index = self.replica_keys.len() - 1;
        let node = start_replica(&self.replica_keys[host_index], log, &mut self.rng, self.network.now)?;
        (self.network.hosts[host_index].node, self.network.hosts[host_index].received_bytes) = (node, 0);
        self.wait_until_converged()?;
        Ok(self.network.hosts[host_index].received_bytes as f64 / 1e6)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn promises_hold_in_a_small_group_of_both_node_kinds() {
        let options =
            LargeGroupOptions { rng_seed: 1, device_count: 60, file_count: 100, replica_count: 18, phase_s: 5 };
        let report = simulate_large_group(&options).unwrap();
        assert!(report.propagation_s.iter().all(|elapsed_s| *elapsed_s < 1.0), "{report:?}");
    }
}
