//! Generates the index of the group, and starts its devices.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use reelswarm_log::{DeviceInfo, Log};
use reelswarm_proto::replica::{Identity, Replica, Settings, StoredState, VolumeSpace};
use reelswarm_proto::sync::{EntryOrigin, Synchronizer};

use super::LargeGroupOptions;
use super::network::Network;
use super::node::{GossipNode, LayeredLog, Node, ReplicaNode};
use crate::reference::{
    DeviceSecrets, ReferenceConfig, SITE_COUNT, generate_reference_index, get_site_name, load_credentials,
};

/// As in the reference index.
const HOLDERS_PER_FILE: usize = 20;

/// Returns the network and the keys of its replicas.
pub fn start_group(options: &LargeGroupOptions, rng: &mut StdRng) -> Result<(Network, Vec<DeviceSecrets>)> {
    let describe_replica = |index| DeviceInfo { site: get_site_name(index), is_storage: true, ..DeviceInfo::default() };
    let device_count = options.device_count.saturating_sub(options.replica_count);
    let config = ReferenceConfig {
        rng_seed: options.rng_seed,
        member_count: device_count,
        device_count,
        file_count: options.file_count,
        holding_count: options.file_count * HOLDERS_PER_FILE,
        history_length: 0,
        replacement_count: 0,
        week_length: 0,
        should_defer_signing: true,
        is_root_key_offline: false,
        daemon_infos: (0..options.replica_count).map(describe_replica).collect(),
    };
    config.validate_counts()?;
    let index = generate_reference_index(&config, |_| {});
    let (base, mut network) = (Rc::new(index.log), Network::default());
    for (host_index, device) in index.daemon_devices.iter().enumerate() {
        let node = start_replica(device, Log::clone(&base), rng, Duration::ZERO)?;
        network.add_host(device.signing_key.device_id(), host_index % SITE_COUNT, node, Duration::ZERO);
    }

    let mut template = Synchronizer::new(network.hosts[0].device_id, StdRng::from_rng(rng), Duration::ZERO);
    base.iter_entries().for_each(|entry| template.insert_entry(entry.into(), EntryOrigin::Disk));
    let credentials = load_credentials(&base, &index.daemon_devices);
    let device_ids: Vec<_> = index.devices.iter().map(|device| device.signing_key.device_id()).collect();
    let create_synchronizer = |&device_id| Synchronizer::new(device_id, StdRng::from_rng(rng), Duration::ZERO);
    let mut synchronizers: Vec<_> = device_ids.iter().map(create_synchronizer).collect();
    add_devices(&mut synchronizers, &base);
    for (device_index, (device_id, mut synchronizer)) in device_ids.into_iter().zip(synchronizers).enumerate() {
        synchronizer.copy_entry_set(&template);
        let log = LayeredLog { base: base.clone(), recent: credentials.clone() };
        let tick_time = Duration::from_micros(rng.random_range(0..250_000));
        network.add_host(
            device_id,
            device_index % SITE_COUNT,
            Node::Gossip(Box::new(GossipNode { synchronizer, log })),
            tick_time,
        );
    }
    Ok((network, index.daemon_devices))
}

/// Runs on all cores, because 10,000 devices take 100 million calls.
fn add_devices(synchronizers: &mut [Synchronizer], log: &Log) {
    let devices: Vec<_> = log.iter_current_devices().collect();
    let add_to_one = |synchronizer: &mut Synchronizer| {
        devices
            .iter()
            .for_each(|device| synchronizer.set_device(device.device_id, device.info.map(|info| &*info.site)));
    };
    let chunk_length = synchronizers.len().div_ceil(std::thread::available_parallelism().map_or(1, usize::from));
    std::thread::scope(|scope| {
        for chunk in synchronizers.chunks_mut(chunk_length) {
            scope.spawn(move || chunk.iter_mut().for_each(add_to_one));
        }
    });
}

pub fn start_replica(device: &DeviceSecrets, log: Log, rng: &mut StdRng, now: Duration) -> Result<Node> {
    let DeviceSecrets { signing_key, agreement_key } = device.clone();
    let identity = Identity { signing_key: Arc::new(signing_key), agreement_key: Arc::new(agreement_key) };
    let stored = StoredState {
        log,
        local_records: Vec::new(),
        copies: Vec::new(),
        outputs: Vec::new(),
        resumed_ids: Vec::new(),
        volume: VolumeSpace::new_empty(1 << 50),
    };
    let replica = Replica::new(identity, Settings::default(), stored, StdRng::from_rng(rng), now)?;
    let (written_entries, copies, last_output) = Default::default();
    Ok(Node::Replica(Box::new(ReplicaNode {
        replica,
        rng: StdRng::from_rng(rng),
        written_entries,
        copies,
        last_output,
    })))
}
