//! Default settings never fill a volume (I14). Each test puts one store on a small volume.

#![cfg(target_os = "linux")]

use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use serde_json::Value;

use crate::harness::{MOUNT_NAMESPACE_LAUNCHER, Node, Workspace, wait_until};

const MIB: usize = 1 << 20;

/// Restarts `node` with its store on a tmpfs at `volume` that only its daemon sees. Returns a path for other processes.
pub fn move_to_small_volume(workspace: &Workspace, node: &mut Node) -> String {
    move_to_volume(workspace, node, MOUNT_NAMESPACE_LAUNCHER, "-t tmpfs -o size=100m tmpfs")
}

fn move_to_volume(workspace: &Workspace, node: &mut Node, launcher: &[&str], mount_arguments: &str) -> String {
    workspace.create_directory("volume");
    let (mount_point, store_path) = (workspace.get_path("volume"), node.data_directory.join("store"));
    node.stop_daemon();
    node.set_config(&format!("store_directory = {:?}", mount_point.join("store")));
    let script = format!("mount {mount_arguments} {mount_point:?} && cp -a {store_path:?} {mount_point:?}");
    node.start_daemon_after(launcher, &script);
    node.wait_for_json(&["status"], |status| status["state"] == "ready");
    format!("/proc/{}/root{}", node.get_daemon_id().as_raw_nonzero(), mount_point.display())
}

fn get_free_bytes(volume: &str) -> usize {
    let status = rustix::fs::statvfs(volume).unwrap();
    (status.f_bavail * status.f_frsize) as usize
}

/// Leaves a sealed copy that may be evicted and collected.
fn cache_file(node: &Node, file_id: &str) {
    ["seed", "unseed"].into_iter().for_each(|command| drop(node.run_json(&[command, file_id])));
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
        if index > 0 {
            cache_file(&dave, file_id);
        }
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
    dave.run_command(&["share", "large.mov"]).expect_failure(7, "MB needed");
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
    // Each file is saved in its sharer's site, and reaches the other site at least 10 s later.
    let get_pinned_bytes = |status: &Value| status["pinned_bytes"].as_u64().unwrap() as usize;
    carol.wait_for_json(&["status"], |status| get_pinned_bytes(status) >= 70 * MIB);
    // The other three files become due within this time, and nothing reports that they do not fit.
    for _ in 0..20 {
        assert_eq!(get_pinned_bytes(&carol.run_json(&["status"])), 70 * MIB);
        sleep(Duration::from_secs(1));
    }

    fs::write(format!("{volume}/filler"), vec![1; get_free_bytes(&volume) - 5 * MIB]).unwrap();
    wait_until(|| (get_free_bytes(&volume) >= 20 * MIB).then_some(()).ok_or("the reserve is not free".to_owned()));
    for file_id in &file_ids {
        alice.wait_for_json(&["status", file_id], |status| {
            status["copies_by_site"].as_object().unwrap().values().filter_map(|count| count.as_u64()).sum::<u64>() >= 2
        });
    }
}

#[test]
#[ignore = "needs unprivileged user namespaces"]
fn cache_gives_way_on_a_volume_without_a_free_inode() {
    let workspace = Workspace::new();
    let [alice, _bob, _carol, mut dave] = workspace.start_group(["alice", "bob", "carol", "dave"]);
    dave.run_json(&["drain"]);
    let file_ids: Vec<_> =
        (0..6).map(|index| save_new_file(&workspace, &alice, &format!("{index}.mov"), MIB)).collect();
    let volume =
        move_to_volume(&workspace, &mut dave, MOUNT_NAMESPACE_LAUNCHER, "-t tmpfs -o size=100m,nr_inodes=50 tmpfs");
    file_ids[1..].iter().for_each(|file_id| cache_file(&dave, file_id));
    assert!((0..50).any(|index| fs::write(format!("{volume}/empty-{index}"), "").is_err()));
    dave.fetch_file(&file_ids[0], "volume/output").expect_json();
    workspace.assert_equal_files(&format!("{volume}/output"), "0.mov");
}

#[test]
#[ignore = "needs root, loop devices and btrfs-progs"]
fn btrfs_loses_no_more_cache_than_the_missing_space_even_under_a_snapshot() {
    let workspace = Workspace::new();
    let [alice, _bob, _carol, mut dave] = workspace.start_group(["alice", "bob", "carol", "dave"]);
    dave.run_json(&["drain"]);
    let file_ids: Vec<_> =
        (0..16).map(|index| save_new_file(&workspace, &alice, &format!("{index}.mov"), 5 * MIB)).collect();
    let large_ids = ["first.mov", "second.mov"].map(|name| save_new_file(&workspace, &alice, name, 60 * MIB));
    let image_path = workspace.get_path("btrfs.img");
    fs::File::create(&image_path).unwrap().set_len(300 << 20).unwrap();
    assert!(Command::new("mkfs.btrfs").arg("--mixed").arg(&image_path).output().unwrap().status.success());
    let volume = move_to_volume(&workspace, &mut dave, &["unshare", "--mount"], &format!("-o loop {image_path:?}"));
    let count_stored_mib = || dave.run_json(&["status"])["stored_bytes"].as_u64().unwrap() as usize / MIB;
    // Btrfs reports allocations and frees only at a commit.
    let commit_volume = || rustix::fs::syncfs(fs::File::open(&volume).unwrap()).unwrap();
    let daemon_id = dave.get_daemon_id().as_raw_nonzero().to_string();
    let run_in_volume = |script: &str| {
        let script = format!("cd {:?} && {script}", workspace.get_path("volume"));
        let output = Command::new("nsenter").args(["--target", &daemon_id, "--mount", "sh", "-c", &script]).output();
        assert!(output.as_ref().unwrap().status.success(), "{output:?}");
    };
    file_ids.iter().for_each(|file_id| cache_file(&dave, file_id));
    assert_eq!(count_stored_mib(), 80);

    // The reserve is about 60 MiB, so 2 or 3 copies are missing. Further measurements precede the next commit.
    commit_volume();
    let (filler, filler_bytes) =
        (fs::File::create(format!("{volume}/filler")).unwrap(), get_free_bytes(&volume) - 50 * MIB);
    rustix::fs::fallocate(filler, rustix::fs::FallocateFlags::empty(), 0, filler_bytes as u64).unwrap();
    commit_volume();
    sleep(Duration::from_secs(9));
    let stored_mib = count_stored_mib();
    assert!((65..=70).contains(&stored_mib), "stored_mib={stored_mib}, free_bytes={}", get_free_bytes(&volume));

    // The fetch fits only into the space of the cache, which the snapshot keeps.
    run_in_volume("btrfs subvolume snapshot -r . snapshot");
    dave.fetch_file(&large_ids[0], "volume/first-output").expect_failure(7, "snapshot");
    let remaining_mib = count_stored_mib();
    assert!(remaining_mib >= stored_mib - 20, "remaining_mib={remaining_mib}");

    run_in_volume("btrfs subvolume delete snapshot && btrfs subvolume sync . && sync --file-system .");
    dave.fetch_file(&large_ids[1], "volume/second-output").expect_json();
    workspace.assert_equal_files(&format!("{volume}/second-output"), "second.mov");
}
