//! The size of a generated index and of its history.

use reelswarm_log::DeviceInfo;

#[derive(Clone, Debug, clap::Args)]
pub struct ReferenceConfig {
    #[arg(long = "seed", default_value_t = Self::default().rng_seed)]
    pub rng_seed: u64,
    #[arg(long, default_value_t = Self::default().member_count)]
    pub member_count: usize,
    #[arg(long, default_value_t = Self::default().device_count)]
    pub device_count: usize,
    #[arg(long, default_value_t = Self::default().file_count)]
    pub file_count: usize,
    /// The minimum number of (file, seeder) pairs.
    #[arg(long, default_value_t = Self::default().holding_count)]
    pub holding_count: usize,
    /// The minimum number of entries signed, compacted ones included.
    #[arg(long, default_value_t = Self::default().history_length)]
    pub history_length: usize,
    /// How many devices are replaced during the history, each with an admission, a removal and a rekey.
    #[arg(long, default_value_t = Self::default().replacement_count)]
    pub replacement_count: usize,
    /// The entries of the last week. The default replaces 12,000 files: 300 an hour for 40 hours.
    #[arg(long, default_value_t = Self::default().week_length)]
    pub week_length: usize,
    /// Counts every entry of the history, but signs a device's shares, retractions and holdings only before its
    /// removal, a week before the end and at the end. That skips nearly all entries that compaction would drop.
    #[arg(long = "defer-signing")]
    pub should_defer_signing: bool,
    /// Removes devices without the root key, so that nothing of a removed device is finalized and compacted.
    #[arg(long = "offline-root-key")]
    pub is_root_key_offline: bool,
    /// Additional devices that share and hold nothing and are never replaced, for daemons to run as.
    #[arg(skip)]
    pub daemon_infos: Vec<DeviceInfo>,
}

impl ReferenceConfig {
    pub fn validate_counts(&self) -> anyhow::Result<()> {
        let &Self { member_count, device_count, file_count, holding_count, .. } = self;
        anyhow::ensure!(device_count >= 6, "device_count is {device_count}, expected at least 6");
        anyhow::ensure!(
            (1..=device_count).contains(&member_count),
            "member_count is {member_count}, expected 1 to {device_count}"
        );
        let max_count = file_count.saturating_mul(device_count / 2);
        anyhow::ensure!(holding_count <= max_count, "holding_count is {holding_count}, expected at most {max_count}");
        Ok(())
    }
}

impl Default for ReferenceConfig {
    fn default() -> Self {
        Self {
            rng_seed: 0,
            member_count: 600,
            device_count: 2_000,
            file_count: 50_000,
            holding_count: 1_000_000,
            history_length: 5_000_000,
            replacement_count: 100,
            week_length: 750_000,
            should_defer_signing: false,
            is_root_key_offline: false,
            daemon_infos: Vec::new(),
        }
    }
}
