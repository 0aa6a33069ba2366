//! Empty, corrupt, restored, cloned and unwritable disks, and the repair of lost copies.

use std::fs;
use std::path::Path;

use serde_json::json;

use crate::harness::{
    Node, Workspace, collect_field, corrupt_store, list_files_recursively, wait_for_equal_indexes, wait_until,
};

const FILE_BYTES: usize = 300_000;

/// Saves `cut.mov` from the first node, and moves the other holder to the second position.
fn start_group_with_file<const N: usize>(workspace: &Workspace, names: [&str; N]) -> ([Node; N], String) {
    let mut nodes = workspace.start_group(names);
    workspace.write_source("cut.mov", FILE_BYTES);
    let file_id = nodes[0].save_file("cut.mov");
    wait_for_pins(&nodes.each_ref(), 2);
    nodes.sort_by_cached_key(|node| !has_pin(node));
    wait_for_equal_indexes(&nodes.each_ref());
    (nodes, file_id)
}

fn has_pin(node: &Node) -> bool {
    node.run_json(&["status"])["pinned_bytes"] != 0
}

#[track_caller]
fn wait_for_pins(nodes: &[&Node], expected_count: usize) {
    wait_until(|| {
        let holders: Vec<_> = nodes.iter().filter(|node| has_pin(node)).map(|node| &node.name).collect();
        (holders.len() == expected_count).then_some(()).ok_or(format!("pins on {holders:?}"))
    });
}

#[track_caller]
fn assert_fetchable(workspace: &Workspace, node: &Node, file_id: &str) {
    node.fetch_file(file_id, "output").expect_json();
    workspace.assert_equal_files("output", "cut.mov");
    fs::remove_file(workspace.get_path("output")).unwrap();
}

fn rewrite_file(path: &Path, modify: impl FnOnce(&mut Vec<u8>)) {
    let mut content = fs::read(path).unwrap();
    modify(&mut content);
    fs::write(path, content).unwrap();
}

#[test]
fn lost_or_corrupt_entry_database_is_rebuilt_and_the_pin_survives() {
    let workspace = Workspace::new();
    let ([mut alice, bob, carol], file_id) = start_group_with_file(&workspace, ["alice", "bob", "carol"]);
    let damages: [fn(&Path); 5] = [
        |path| fs::remove_file(path).unwrap(),
        |path| rewrite_file(path, |content| content.fill(0x5a)),
        |path| rewrite_file(path, |content| content.truncate(100)),
        |path| rewrite_file(path, |content| content.truncate(content.len() / 2)),
        |path| rewrite_file(path, |content| content.iter_mut().skip(4096).step_by(61).for_each(|byte| *byte ^= 0x81)),
    ];
    for damage_database in damages {
        alice.stop_daemon();
        damage_database(&alice.data_directory.join("entries.redb"));
        alice.start_daemon();
        alice.wait_for_json(&["status", &file_id], |status| status["state"] == "saved");
        let status = wait_for_equal_indexes(&[&alice, &bob, &carol]);
        assert_eq!((&status["member_count"], &status["pinned_bytes"]), (&json!(3), &json!(FILE_BYTES)));
    }
    drop((bob, carol));
    assert_fetchable(&workspace, &alice, &file_id);
}

#[test]
fn device_that_keeps_only_its_identity_and_configuration_catches_up() {
    let workspace = Workspace::new();
    let ([alice, mut holder, other], file_id) = start_group_with_file(&workspace, ["alice", "bob", "carol"]);
    holder.kill_daemon();
    fs::remove_dir_all(holder.data_directory.join("store")).unwrap();
    fs::remove_file(holder.data_directory.join("entries.redb")).unwrap();
    fs::write(holder.data_directory.join("contacts"), "corrupt").unwrap();
    holder.start_daemon();
    wait_for_pins(&[&alice, &holder, &other], 2);
    assert_eq!(wait_for_equal_indexes(&[&alice, &holder, &other])["file_count"], 1);
    drop(alice);
    assert_fetchable(&workspace, &holder, &file_id);

    holder.stop_daemon();
    rewrite_file(&holder.data_directory.join("identity"), |content| content[40] ^= 1);
    holder.run_command(&["daemon"]).expect_failure(1, "backup");
}

#[test]
fn restored_disk_that_shares_while_isolated_loses_no_saved_share() {
    let workspace = Workspace::new();
    let ([mut alice, mut bob, mut carol], old_id) = start_group_with_file(&workspace, ["alice", "bob", "carol"]);
    alice.back_up_device();
    let forgotten_id = alice.save_file("cut.mov");
    alice.run_json(&["retract", &old_id]);
    wait_for_equal_indexes(&[&alice, &bob, &carol]);
    [&mut alice, &mut bob, &mut carol].into_iter().for_each(Node::stop_daemon);

    alice.restore_device();
    let new_id = alice.start_share(&["cut.mov", "--name", "new.mov"]);
    alice.wait_for_json(&["list", "new.mov", "--offline"], |reply| reply["match_count"] == 1);
    assert_eq!(alice.run_json(&["status", &new_id, "--offline"])["state"], "pending");
    [&mut bob, &mut carol].into_iter().for_each(Node::start_daemon);
    alice.wait_for_json(&["status", &new_id], |status| status["state"] == "saved");
    wait_for_equal_indexes(&[&alice, &bob, &carol]);
    assert_eq!(collect_field(&alice.run_json(&["list"])["files"], "file_id"), [&forgotten_id, &new_id]);
    bob.wait_for_json(&["at-risk"], |reply| reply["files"] == json!([]));
    assert_fetchable(&workspace, &alice, &forgotten_id);
}

#[test]
fn restored_device_is_not_drained_before_it_learns_of_its_pins() {
    let workspace = Workspace::new();
    let [mut alice, mut bob] = workspace.start_group(["alice", "bob"]);
    let (database_path, backup_path) = (alice.data_directory.join("entries.redb"), workspace.get_path("backup"));
    alice.stop_daemon();
    fs::copy(&database_path, &backup_path).unwrap();
    alice.start_daemon();
    workspace.write_source("cut.mov", FILE_BYTES);
    bob.wait_for_seeders(&alice.publish_file(&["cut.mov"]), &["alice"]);
    [&mut alice, &mut bob].into_iter().for_each(Node::stop_daemon);
    fs::copy(&backup_path, &database_path).unwrap();
    // As after a block-level rollback, nothing shows the restore.
    fs::remove_file(alice.data_directory.join("commit-count")).unwrap();
    alice.start_daemon();
    alice.run_command(&["drain"]).expect_failure(3, "has not reached the group");
    assert_eq!(alice.run_json(&["status"])["is_draining"], false);
    bob.start_daemon();
    alice.wait_for_json(&["status"], |status| status["state"] == "ready");
    assert_eq!(alice.run_json(&["drain", "--no-wait"])["pinned_file_count"], 1);
}

#[test]
fn running_clone_is_reported() {
    let workspace = Workspace::new();
    let ([_alice, mut original, other], file_id) = start_group_with_file(&workspace, ["alice", "bob", "carol"]);
    original.stop_daemon();
    let mut clone = workspace.create_node("clone");
    clone.copy_device(&original);
    [&mut original, &mut clone].into_iter().for_each(Node::start_daemon);
    for node in [&original, &clone] {
        let status = node.wait_for_json(&["status"], |status| status["is_clone_detected"] == true);
        assert!(status["warnings"].to_string().contains("clone"), "{status}");
    }
    assert_fetchable(&workspace, &other, &file_id);
}

#[test]
fn moved_device_publishes_its_new_address_and_site() {
    let workspace = Workspace::new();
    let [alice, mut bob] = workspace.start_group(["alice", "bob"]);
    bob.stop_daemon();
    let mut moved = workspace.create_node("moved");
    moved.site = "sydney".into();
    moved.copy_device(&bob);
    moved.set_config(r#"advertise = "localhost""#);
    moved.start_daemon();
    let reply = alice.wait_for_json(&["members"], |reply| reply["members"][1]["devices"][0]["site"] == "sydney");
    assert!(reply["members"][1]["devices"][0]["addresses"][0].as_str().unwrap().starts_with("localhost:"), "{reply}");
    let laptop = workspace.add_node("laptop", &moved, &["--device"]);
    assert_eq!(wait_for_equal_indexes(&[&alice, &moved, &laptop])["device_count"], 3);
}

#[test]
fn file_survives_the_loss_of_both_holders_in_turn() {
    let workspace = Workspace::new();
    let (mut nodes, file_id) = start_group_with_file(&workspace, ["alice", "bob", "carol", "dave"]);
    nodes.iter_mut().for_each(|node| node.set_config(r#"repair_delay = "3s""#));
    let [sharer, holder, third, fourth] = nodes;
    drop(sharer);
    wait_for_pins(&[&holder, &third, &fourth], 2);
    drop(holder);
    wait_for_pins(&[&third, &fourth], 2);
    drop(third);
    assert_fetchable(&workspace, &fourth, &file_id);
}

#[test]
fn two_copies_remain_when_both_holders_unseed_with_one_successor() {
    let workspace = Workspace::new();
    let (nodes, file_id) = start_group_with_file(&workspace, ["alice", "bob", "carol"]);
    for command in [&nodes[0], &nodes[1]].map(|holder| holder.spawn_command(&["unseed", &file_id])) {
        command.wait_for_exit().expect_json();
    }
    let [first, second, successor] = nodes;
    wait_for_pins(&[&successor], 1);
    wait_for_pins(&[&first, &second], 1);
    for node in [&first, &second] {
        node.run_json(&["gc"]);
    }
    drop(successor);
    assert_fetchable(&workspace, &first, &file_id);
}

#[test]
fn background_scrub_repairs_a_corrupt_and_then_a_deleted_copy() {
    let workspace = Workspace::new();
    let ([sharer, mut holder, other], file_id) = start_group_with_file(&workspace, ["alice", "bob", "carol"]);
    drop(other);
    holder.set_config(r#"scrub_interval = "1s""#);
    let mut paths = list_files_recursively(&holder.data_directory.join("store")).into_iter();
    let copy_path = paths.find(|path| path.to_string_lossy().contains(&file_id)).unwrap();
    let read_ciphertext = || fs::read(&copy_path).ok().and_then(|content| Some(content.get(..FILE_BYTES)?.to_vec()));
    let expected_ciphertext = read_ciphertext();
    let wait_for_repair = || {
        wait_until(|| (read_ciphertext() == expected_ciphertext).then_some(()).ok_or("the copy is damaged".into()));
    };
    corrupt_store(&holder.data_directory);
    wait_for_repair();
    fs::remove_file(&copy_path).unwrap();
    wait_for_repair();
    holder
        .wait_for_json(&["scrub"], |report| report["checked_file_count"] == 1 && report["damaged_files"] == json!([]));
    drop(sharer);
    assert_fetchable(&workspace, &holder, &file_id);
}

#[test]
fn pinned_copy_is_deleted_when_the_grace_period_ends() {
    let workspace = Workspace::new();
    let ([sharer, mut holder, _other], file_id) = start_group_with_file(&workspace, ["alice", "bob", "carol"]);
    holder.set_config(r#"grace_period = "1s""#);
    sharer.run_json(&["retract", &file_id]);
    wait_until(|| match &list_files_recursively(&holder.data_directory.join("store"))[..] {
        [_marker_file, _owner_file] => Ok(()),
        paths => Err(format!("the store holds {paths:?}")),
    });
    holder.run_command(&["--offline", "recover", &file_id, "--output", "output"]).expect_failure(6, "recoverable");
    assert_eq!(collect_field(&sharer.run_json(&["recover"])["files"], "name"), ["cut.mov"]);
}

/// A limit of 0 makes every write of the daemon fail, as a full disk does, and needs no privileges.
#[cfg(target_os = "linux")]
fn limit_file_size(node: &Node, max_bytes: Option<u64>) {
    use rustix::process::{Resource, Rlimit, prlimit};
    prlimit(Some(node.get_daemon_id()), Resource::Fsize, Rlimit { current: max_bytes, maximum: None }).unwrap();
}

/// Otherwise a write beyond the limit of [`limit_file_size`] terminates the daemon.
#[cfg(target_os = "linux")]
fn restart_without_sigxfsz(node: &mut Node) {
    node.stop_daemon();
    node.start_daemon_after(&[], r#"trap "" XFSZ"#);
}

#[cfg(target_os = "linux")]
#[test]
fn device_that_cannot_write_issues_no_receipt_and_recovers_without_a_restart() {
    let workspace = Workspace::new();
    let [alice, bob, mut carol] = workspace.start_group(["alice", "bob", "carol"]);
    restart_without_sigxfsz(&mut carol);
    wait_for_equal_indexes(&[&alice, &bob, &carol]);

    limit_file_size(&carol, Some(0));
    workspace.write_source("cut.mov", FILE_BYTES);
    let file_id = alice.publish_file(&["cut.mov"]);
    carol.wait_for_json(&["status"], |status| status["warnings"].to_string().contains("entries.redb"));
    wait_for_pins(&[&alice, &bob], 2);
    assert_eq!(alice.run_json(&["status", &file_id])["state"], "pending");
    limit_file_size(&carol, None);
    alice.wait_for_json(&["status", &file_id], |status| status["state"] == "saved");

    drop((alice, bob));
    carol.kill_daemon();
    carol.start_daemon();
    assert_eq!(carol.run_json(&["status"])["file_count"], 1);
}

#[cfg(target_os = "linux")]
#[test]
fn failed_write_of_a_compaction_keeps_the_entries_and_the_recoverable_copy() {
    let workspace = Workspace::new();
    let ([mut sharer, mut holder, other], file_id) = start_group_with_file(&workspace, ["alice", "bob", "carol"]);
    workspace.write_source("kept.mov", 100);
    sharer.save_file("kept.mov");
    drop(other);
    restart_without_sigxfsz(&mut holder);
    wait_for_equal_indexes(&[&sharer, &holder]);
    limit_file_size(&holder, Some(0));
    // The retraction compacts the `Share`, which the holder has to move into the record of its pin.
    sharer.run_json(&["retract", &file_id]);
    holder.wait_for_json(&["status"], |status| status["file_count"] == 1 && status["warnings"] != json!([]));
    holder.kill_daemon();
    sharer.stop_daemon();

    holder.start_daemon();
    assert_eq!(holder.run_json(&["status"])["file_count"], 2);
    sharer.start_daemon();
    assert_eq!(wait_for_equal_indexes(&[&sharer, &holder])["file_count"], 1);
    holder.run_json(&["recover", &file_id, "--output", "output"]);
    workspace.assert_equal_files("output", "cut.mov");
}

#[test]
fn copy_that_is_modified_just_after_its_verification_does_not_save_a_share() {
    for victim_index in [0, 1] {
        let workspace = Workspace::new();
        let mut nodes = workspace.start_group(["alice", "bob", "carol"]);
        nodes[2].stop_daemon();
        workspace.write_source("cut.mov", FILE_BYTES);
        let file_id = nodes[0].publish_file(&["cut.mov"]);
        wait_for_pins(&[&nodes[0], &nodes[1]], 2);
        corrupt_store(&nodes[victim_index].data_directory);
        nodes[2].start_daemon();
        nodes[0].wait_for_json(&["status", &file_id], |status| status["state"] == "saved");
        let reports = nodes.each_ref().map(|node| node.run_json(&["scrub"]));
        assert!(reports.iter().all(|report| report["damaged_files"] == json!([])), "{reports:?}");
        assert!(reports.iter().filter(|report| report["checked_file_count"] == 1).count() >= 2, "{reports:?}");
    }
}

#[test]
fn founder_that_forgot_every_peer_catches_up_and_keeps_its_pin() {
    let workspace = Workspace::new();
    let (mut nodes, file_id) = start_group_with_file(&workspace, ["alice", "bob", "carol"]);
    nodes.iter_mut().for_each(Node::stop_daemon);
    let [mut founder, mut holder, mut other] = nodes;
    for name in ["entries.redb", "contacts"] {
        fs::remove_file(founder.data_directory.join(name)).unwrap();
    }
    founder.start_daemon();
    assert_eq!(wait_for_equal_indexes(&[&founder])["device_count"], 1);
    assert_eq!(founder.run_json(&["gc"])["freed_bytes"], 0);
    other.start_daemon();
    founder.wait_for_json(&["status"], |status| status["device_count"] == 3 && status["pinned_bytes"] == FILE_BYTES);
    // The founder may have lost a retraction that only `holder` has too, so the two are no quorum.
    other.run_command(&["list"]).expect_failure(3, "--offline");
    holder.start_daemon();
    wait_for_equal_indexes(&[&founder, &holder, &other]);
    holder.stop_daemon();
    assert_eq!(wait_for_equal_indexes(&[&founder, &other])["pinned_bytes"], FILE_BYTES);
    assert_fetchable(&workspace, &other, &file_id);
}

#[cfg(target_os = "linux")]
#[test]
#[ignore = "needs unprivileged user namespaces"]
fn store_that_is_an_unplugged_mount_point_is_not_taken_for_an_empty_store() {
    let workspace = Workspace::new();
    let mut node = workspace.create_node("alice");
    node.init_group();
    workspace.create_directory("volume");
    let mount_point = workspace.get_path("volume");
    node.set_config(&format!("store_directory = {mount_point:?}"));
    let (launcher, script) =
        (crate::harness::MOUNT_NAMESPACE_LAUNCHER, format!("mount -t tmpfs tmpfs {mount_point:?}"));
    node.start_daemon_after(launcher, &script);
    node.stop_daemon();
    node.run_command(&["daemon"]).expect_failure(1, "is not mounted");
    workspace.assert_empty_directory("volume");
    // A second volume replaces the first one.
    fs::remove_file(node.data_directory.join("store-volume")).unwrap();
    node.start_daemon_after(launcher, &script);
    node.stop_daemon();
    node.run_command(&["daemon"]).expect_failure(1, "is not mounted");
    fs::remove_file(node.data_directory.join("store-volume")).unwrap();
    node.start_daemon();
}

#[test]
fn copy_on_a_disconnected_store_is_replaced_and_returns_with_its_volume() {
    let workspace = Workspace::new();
    let ([sharer, mut holder, other], file_id) = start_group_with_file(&workspace, ["alice", "bob", "carol"]);
    let [mounted_path, unmounted_path] = ["volume", "unmounted"].map(|name| workspace.get_path(name));
    holder.stop_daemon();
    workspace.create_directory("volume");
    let store_path = mounted_path.join("store");
    fs::rename(holder.data_directory.join("store"), &store_path).unwrap();
    holder.set_config(&format!("store_directory = {store_path:?}\nscrub_interval = '1s'\nstorage_repair_delay = '1s'"));
    holder.start_daemon();
    fs::rename(&mounted_path, &unmounted_path).unwrap();
    wait_for_pins(&[&sharer, &other], 2);
    assert!(!mounted_path.exists());

    drop((sharer, other));
    fs::rename(&unmounted_path, &mounted_path).unwrap();
    assert_fetchable(&workspace, &holder, &file_id);
}
