//! Writes the reference index to a file, and measures the log on such a file in a fresh process. Linux only.
//!
//! ```text
//! cargo run --release -p reelswarm-sim --example reference_index -- generate index.bin
//! cargo run --release -p reelswarm-sim --example reference_index -- measure index.bin
//! ```

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::hint::black_box;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use cpu_time::ProcessTime;
use reelswarm_crypto::{AgreementKey, SigningKey};
use reelswarm_log::{
    Author, EntryKind, GroupId, Holding, Log, MAX_ENTRY_BYTES, RemovalTarget, VerifiedEntry, verify_entries,
};
use reelswarm_sim::reference::{ADMIN_INDEX, DeviceSecrets, HistoryEntry, ReferenceConfig, generate_reference_index};

const VERIFICATION_BATCH_LENGTH: usize = 512;

#[derive(Parser)]
enum Command {
    /// Writes the group ID, the admin's secrets and the retained entries to a new file.
    Generate {
        path: PathBuf,
        /// Live files. Each has 20 seeders on average.
        #[arg(long, default_value_t = ReferenceConfig::default().file_count)]
        file_count: usize,
        /// Entries signed, compacted ones included.
        #[arg(long, default_value_t = ReferenceConfig::default().history_length)]
        history_length: usize,
        /// Devices replaced during the history.
        #[arg(long, default_value_t = ReferenceConfig::default().replacement_count)]
        replacement_count: usize,
    },
    /// Prints the size of the index, and the CPU time of loading, querying and joining.
    Measure { path: PathBuf },
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Generate { path, file_count, history_length, replacement_count } => {
            let holding_count = 20 * file_count;
            write_index(
                &path,
                &ReferenceConfig { file_count, holding_count, history_length, replacement_count, ..Default::default() },
            )
        }
        Command::Measure { path } => measure_index(&path),
    }
}

fn measure_cpu<T>(label: &str, operation: impl FnOnce() -> T) -> T {
    let start = ProcessTime::now();
    let result = black_box(operation());
    println!("{label}: {:.3} ms CPU", start.elapsed().as_secs_f64() * 1e3);
    result
}

fn write_index(path: &Path, config: &ReferenceConfig) -> Result<()> {
    let mut writer = BufWriter::new(File::create_new(path).with_context(|| format!("cannot create {path:?}"))?);
    let (mut entry_count, mut size_bytes) = (0, 0);
    let count_entry = |entry: HistoryEntry| {
        entry_count += 1;
        size_bytes += entry.to_signed().as_bytes().len();
    };
    let index = measure_cpu("generate", || generate_reference_index(config, count_entry));
    println!("history: {entry_count} entries, {size_bytes} bytes");
    let admin = &index.devices[ADMIN_INDEX];
    for field in
        [index.log.group_id().as_bytes(), admin.signing_key.expose_secret(), admin.agreement_key.expose_secret()]
    {
        writer.write_all(field)?;
    }
    for entry in index.log.iter_entries() {
        writer.write_all(&u32::try_from(entry.as_bytes().len())?.to_le_bytes())?;
        writer.write_all(entry.as_bytes())?;
    }
    Ok(writer.flush()?)
}

fn read_array<const LENGTH: usize>(reader: &mut impl Read) -> Result<[u8; LENGTH]> {
    let mut array = [0; LENGTH];
    reader.read_exact(&mut array)?;
    Ok(array)
}

fn read_entries(mut reader: impl BufRead) -> Result<Vec<VerifiedEntry>> {
    let (mut entries, mut buffer) = (Vec::new(), vec![0; MAX_ENTRY_BYTES]);
    while !reader.fill_buf()?.is_empty() {
        let length = u32::from_le_bytes(read_array(&mut reader)?) as usize;
        let bytes = buffer.get_mut(..length).context("an entry exceeds MAX_ENTRY_BYTES")?;
        reader.read_exact(bytes)?;
        entries.push(VerifiedEntry::from_trusted_bytes(bytes)?);
    }
    Ok(entries)
}

fn measure_index(path: &Path) -> Result<()> {
    let mut reader = BufReader::new(File::open(path).with_context(|| format!("cannot open {path:?}"))?);
    let group_id = GroupId::from_bytes(read_array(&mut reader)?);
    let signing_key = SigningKey::from_secret(read_array(&mut reader)?);
    let admin = DeviceSecrets { signing_key, agreement_key: AgreementKey::from_secret(read_array(&mut reader)?) };
    let entries = measure_cpu("restart: read, hash and parse", || read_entries(reader))?;
    let mut log = measure_cpu("restart: fold", || Log::load(group_id, entries));
    let keyring = admin.create_keyring();
    measure_cpu("restart: derive epoch keys", || keyring.count_uncovered_devices(&log));
    let status = fs::read_to_string("/proc/self/status")?;
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).context("no VmHWM in /proc/self/status")?);

    let mut entries_by_kind: BTreeMap<EntryKind, Vec<&[u8]>> = BTreeMap::new();
    log.iter_entries().for_each(|entry| entries_by_kind.entry(entry.kind()).or_default().push(entry.as_bytes()));
    for (kind, entries) in &entries_by_kind {
        println!(
            "{kind:?}: {} entries, {} bytes",
            entries.len(),
            entries.iter().map(|bytes| bytes.len()).sum::<usize>()
        );
    }
    let digest = measure_cpu("index digest, first call", || log.compute_index_digest());
    measure_cpu("index digest, later call", || log.compute_index_digest());
    let mut joiner = Log::new(group_id);
    measure_cpu("join: verify and insert", || {
        let batches = entries_by_kind.values().flat_map(|entries| entries.chunks(VERIFICATION_BATCH_LENGTH));
        batches
            .flat_map(|batch| verify_entries(batch, group_id, &mut rand::rng()))
            .try_for_each(|entry| entry.map(|entry| _ = joiner.insert(entry)))
    })?;
    println!("join: {} entries need a second delivery", log.entry_count() - joiner.entry_count());
    ensure!(
        joiner.entry_count() < log.entry_count() || joiner.compute_index_digest() == digest,
        "the joiner's index differs"
    );

    if let Some(file) = measure_cpu("list files", || log.list_files()).pop() {
        measure_cpu("resolve a name", || log.snapshot_files().resolve_file(&file.description.name))?;
        measure_cpu("resolve an ID prefix", || log.snapshot_files().resolve_file(&file.file_id.to_string()[..12]))?;
        measure_cpu("list seeders", || log.list_seeders(file.file_id));
        let change = (file.file_id, Holding { is_seeded: false, is_pinned: true });
        measure_cpu("sign a holding", || Author::new(&log, &admin.signing_key, &keyring).update_holdings([change]))?;
    }
    let device_id = log.iter_current_device_ids().find(|device_id| *device_id != admin.signing_key.device_id());
    let target = RemovalTarget::Device(device_id.context("the group has only one device")?);
    let removals = Author::new(&log, &admin.signing_key, &keyring).remove_target(target)?;
    measure_cpu("insert a removal", || removals.into_iter().for_each(|entry| _ = log.insert(entry)));
    let rekeys =
        measure_cpu("sign a rekey", || Author::new(&log, &admin.signing_key, &keyring).rotate_epoch(&mut rand::rng()))?;
    println!("rekey: {} bytes", rekeys.iter().map(|entry| entry.as_bytes().len()).sum::<usize>());
    Ok(())
}
