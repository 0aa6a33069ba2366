use reelswarm_log::verify_entry;

use super::generator::PINNED_COPY_COUNT;
use super::*;

#[test]
fn generated_history_verifies_and_leaves_the_configured_live_state() {
    check_generated_index(false);
    check_generated_index(true);
}

fn check_generated_index(should_defer_signing: bool) {
    let config = ReferenceConfig {
        rng_seed: 1,
        member_count: 6,
        device_count: 20,
        file_count: 50,
        holding_count: 200,
        history_length: 1_000,
        replacement_count: 3,
        week_length: 200,
        should_defer_signing,
        ..ReferenceConfig::default()
    };
    let mut history = Vec::new();
    let ReferenceIndex { log, devices, week_old_entries, .. } =
        generate_reference_index(&config, |entry| history.push(entry.to_signed()));
    assert_eq!(history.len() >= config.history_length, !should_defer_signing);
    assert!(log.entry_count() < 200);
    let week_old_log = Log::load(log.group_id(), week_old_entries);
    assert_eq!(week_old_log.count_files(), 50);
    assert_ne!(week_old_log.compute_index_digest(), log.compute_index_digest());
    assert_eq!((log.count_members(), log.current_device_count(), log.count_files()), (6, 20, 50));

    let files = log.list_files();
    let pair_count: usize = files.iter().map(|file| log.list_seeders(file.file_id).len()).sum();
    assert!((200..220).contains(&pair_count), "pair_count={pair_count}");
    assert!(files.iter().all(|file| log.list_pinners(file.file_id).len() == PINNED_COPY_COUNT));
    for keyring in devices.iter().map(DeviceSecrets::create_keyring) {
        assert!(files.iter().all(|file| keyring.unwrap_file_key(&log, file.file_id).is_some()));
    }
    let verified = history.iter().rev().map(|entry| verify_entry(entry.as_bytes(), log.group_id()).unwrap());
    assert!(Log::load(log.group_id(), verified).iter_entries().eq(log.iter_entries()));
    assert_eq!(replay_history(&config).unwrap().entry_count, history.len());
}
