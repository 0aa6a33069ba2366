//! Divides the memory for pieces among the open files.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_proto::swarm::{Swarm, SwarmId};
use reelswarm_proto::transfer::MAX_READER_BYTES;

use crate::transfer::Phase;
use crate::transfer::directory::LogDirectory;
use crate::transfer::open_file::OpenFile;
use crate::transfer::piece_cache::CacheCapacity;

/// Divides `MAX_READER_BYTES` among the files that have readers. Returns those whose requests have changed.
pub fn resize_windows(files: &mut BTreeMap<SwarmId, OpenFile>) -> Vec<SwarmId> {
    let file_count = files.values().filter(|file| file.windows.has_reader()).count();
    let resize_window = |file: &mut OpenFile| {
        let capacity_bytes = if file.windows.has_reader() { MAX_READER_BYTES / file_count } else { 0 };
        let capacity = capacity_bytes / file.session.storage.layout().piece_bytes();
        file.windows.set_capacity(capacity).then_some(file.session.swarm_id)
    };
    files.values_mut().filter_map(resize_window).collect()
}

/// Divides the cache memory among the files whose new pieces may be uploaded.
pub fn resize_caches(files: &BTreeMap<SwarmId, OpenFile>, swarm: &Swarm<LogDirectory>, now: Duration) {
    let needs_cache = |file: &&OpenFile| match file.get_phase() {
        Phase::Sealing => true,
        Phase::Fetching => swarm.count_peers(file.session.swarm_id) > 1,
        // The peers that are behind still claim the last pieces of a download.
        Phase::Verifying | Phase::Serving => !file.session.cache.lock().is_empty(),
    };
    let cache_count = files.values().filter(needs_cache).count();
    for (&swarm_id, file) in files {
        let (layout, rate) = (file.session.storage.layout(), swarm.get_download_rate(swarm_id, now));
        let mut capacity = needs_cache(&file).then(|| CacheCapacity::new(layout, cache_count, rate));
        if matches!(file.get_phase(), Phase::Verifying | Phase::Serving) {
            capacity.iter_mut().for_each(|capacity| capacity.recent_count = 0);
        }
        let mut cache = file.session.cache.lock();
        cache.set_capacity(capacity.unwrap_or_default());
        cache.evict_pieces(|index| swarm.is_piece_needed(swarm_id, index));
        drop(cache);
        if let Some(recipes) = file.session.recipes.get() {
            recipes.resize_cache(capacity.map(|_| cache_count));
        }
    }
}
