//! Default settings never fill a volume (I14). Each test puts one store on a tmpfs of 100 MiB.

#![cfg(target_os = "linux")]

use std::fs;

use crate::harness::{MOUNT_NAMESPACE_LAUNCHER, Node, Workspace, wait_until};

const MIB: usize = 1 << 20;

/// Restarts `node` with its store on a tmpfs at `volume` that only its daemon sees. Returns a path for other processes.
pub fn move_to_small_volume(workspace: &Workspace, node: &mut Node) -> String {
    workspace.create_directory("volume");
    let (mount_point, store_path) = (workspace.get_path("volume"), node.data_directory.join("store"));
    node.stop_daemon();
    node.set_config(&format!("store_directory = {:?}", mount_point.join("store")));
    let script = format!("mount -t tmpfs -o size=100m tmpfs {mount_point:?} && cp -a {store_path:?} {mount_point:?}");
    node.start_daemon_after(MOUNT_NAMESPACE_LAUNCHER, &script);
    node.wait_for_json(&["status"], |status| status["state"] == "ready");
    format!("/proc/{}/root{}", node.get_daemon_id().as_raw_nonzero(), mount_point.display())
}

fn get_free_bytes(volume: &str) -> usize {
    let status = rustix::fs::statvfs(volume).unwrap();
    (status.f_bavail * status.f_frsize) as usize
}

fn save_new_file(workspace: &Workspace, sharer: &Node, name: &str, size_bytes: usize) -> String {
    workspace.write_source(name, size_bytes);
    sharer.save_file(name)
}

#[test]
#[ignore = "needs unprivileged user namespaces"]
fn cache_gives_way_to_fetches_shares_other_programs_and_gc() {
    let workspace = Workspace::new();
    let [alice, _bob, _carol, mut dave] = workspace.start_group(["alice", "bob", "carol", "dave"]);
    // With this quota, all pins go to the others.
    dave.set_config(r#"quota = "1 kB""#);
    let file_ids: Vec<_> =
        (0..11).map(|index| save_new_file(&workspace, &alice, &format!("{index}.mov"), 10 * MIB)).collect();
    let volume = move_to_small_volume(&workspace, &mut dave);
    let output_path = format!("{volume}/output");
    dave.run_json(&["seed", &file_ids[0]]);
    for (index, file_id) in file_ids.iter().enumerate() {
        dave.fetch_file(file_id, "volume/output").expect_json();
        workspace.assert_equal_files(&output_path, &format!("{index}.mov"));
        assert!(get_free_bytes(&volume) >= 20 * MIB);
        fs::remove_file(&output_path).unwrap();
    }
    assert_eq!(dave.run_json(&["status"])["stored_bytes"], 60 * MIB);

    let filler_path = format!("{volume}/filler");
    fs::write(&filler_path, vec![1; 35 * MIB]).unwrap();
    wait_until(|| (get_free_bytes(&volume) >= 20 * MIB).then_some(()).ok_or("the reserve is not free".to_owned()));
    assert_eq!(dave.run_json(&["status"])["stored_bytes"], 40 * MIB);
    workspace.write_source("large.mov", 64 * MIB);
    dave.run_command(&["share", "large.mov"]).expect_failure(7, "bytes needed");
    assert_eq!(dave.run_json(&["gc"])["freed_bytes"], 30 * MIB);
    dave.wait_for_seeders(&file_ids[0], &["alice", "dave"]);

    assert!(get_free_bytes(&volume) < 60 * MIB);
    save_new_file(&workspace, &dave, "cut.mov", 60 * MIB);
}

#[test]
#[ignore = "needs unprivileged user namespaces"]
fn only_workstation_of_a_site_keeps_its_reserve_and_hands_pins_over() {
    let workspace = Workspace::new();
    let [alice, _bob] = workspace.start_group(["alice", "bob"]);
    let mut carol = workspace.create_node("carol");
    carol.site = "sydney".to_owned();
    carol.join_group(&alice.create_token(&["carol"])).expect_json();
    carol.start_daemon();
    let volume = move_to_small_volume(&workspace, &mut carol);
    let file_ids: Vec<_> =
        (0..10).map(|index| save_new_file(&workspace, &alice, &format!("{index}.mov"), 10 * MIB)).collect();
    let pinned_bytes = carol.run_json(&["status"])["pinned_bytes"].as_u64().unwrap() as usize;
    assert!((30 * MIB..=70 * MIB).contains(&pinned_bytes), "{pinned_bytes}");

    fs::write(format!("{volume}/filler"), vec![1; get_free_bytes(&volume) - 5 * MIB]).unwrap();
    wait_until(|| (get_free_bytes(&volume) >= 20 * MIB).then_some(()).ok_or("the reserve is not free".to_owned()));
    for file_id in &file_ids {
        alice.wait_for_json(&["status", file_id], |status| {
            status["copies_by_site"].as_object().unwrap().values().filter_map(|count| count.as_u64()).sum::<u64>() >= 2
        });
    }
}
