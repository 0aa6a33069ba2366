//! Temporary switches for the comparisons in journal/large-files.md: `REELSWARM_EXPERIMENT=name=value,...`.

use std::sync::LazyLock;

static SWITCHES: LazyLock<String> = LazyLock::new(|| std::env::var("REELSWARM_EXPERIMENT").unwrap_or_default());

pub fn get_switch(name: &str) -> u64 {
    SWITCHES.split(',').find_map(|item| item.strip_prefix(name)?.strip_prefix('=')?.parse().ok()).unwrap_or(0)
}
