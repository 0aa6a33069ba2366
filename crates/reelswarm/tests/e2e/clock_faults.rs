//! Wall clocks that are wrong or that step while the daemon runs. libfaketime changes the clock of one process.

use std::fs;
use std::time::SystemTime;

use crate::harness::{Node, Workspace, collect_field, wait_for_equal_indexes};

const DAY_SECONDS: i64 = 86_400;
const YEAR_SECONDS: i64 = 365 * DAY_SECONDS;

fn set_clock_offset(node: &Node, offset_seconds: i64) {
    let [staging_path, path] = ["staged", "clock"].map(|extension| node.data_directory.with_extension(extension));
    fs::write(&staging_path, format!("{offset_seconds:+}\n")).unwrap();
    fs::rename(staging_path, path).unwrap();
}

fn restart_with_clock_offset(node: &mut Node, offset_seconds: i64) {
    node.stop_daemon();
    set_clock_offset(node, offset_seconds);
    let mut command = node.build_command();
    command.env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1");
    command.env("FAKETIME_TIMESTAMP_FILE", node.data_directory.with_extension("clock"));
    command.envs([("FAKETIME_NO_CACHE", "1"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1"), ("NO_FAKE_STAT", "1")]);
    node.start_daemon_with(command);
}

#[test]
#[ignore = "needs libfaketime"]
fn wrong_and_stepping_clocks_change_no_list_and_end_no_grace_period() {
    let workspace = Workspace::new();
    let mut nodes = workspace.start_group(["alice", "bob", "carol"]);
    for (node, offset_seconds) in nodes.iter_mut().zip([YEAR_SECONDS, -DAY_SECONDS, 2]) {
        restart_with_clock_offset(node, offset_seconds);
    }
    let [alice, bob, carol] = &nodes;
    workspace.write_source("cut.mov", 50_000);
    let file_id = alice.save_file("cut.mov");
    let shared_at = bob.run_json(&["list"])["files"][0]["shared_at"].as_i64().unwrap();
    let true_time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
    assert!(shared_at > true_time + YEAR_SECONDS - DAY_SECONDS, "libfaketime has no effect");
    let share_time = SystemTime::UNIX_EPOCH + std::time::Duration::from_secs(shared_at as u64);
    assert!(bob.run_text(&["list"]).contains(&humantime::format_rfc3339_seconds(share_time).to_string()));

    carol.run_json(&["seed", &file_id]);
    for step_seconds in [2, DAY_SECONDS, YEAR_SECONDS] {
        set_clock_offset(bob, step_seconds);
        bob.run_json(&["seed", &file_id]);
        nodes.iter().for_each(|node| node.wait_for_seeders(&file_id, &["alice", "bob", "carol"]));
        set_clock_offset(bob, 0);
        bob.run_json(&["unseed", &file_id]);
        nodes.iter().for_each(|node| node.wait_for_seeders(&file_id, &["alice", "carol"]));
    }
    assert!(nodes.iter().all(|node| node.run_json(&["list"]) == alice.run_json(&["list"])));

    set_clock_offset(alice, -YEAR_SECONDS);
    alice.run_json(&["retract", &file_id]);
    set_clock_offset(alice, 2 * YEAR_SECONDS);
    alice.run_json(&["gc"]);
    assert_eq!(wait_for_equal_indexes(&nodes.each_ref())["file_count"], 0);
    assert_eq!(collect_field(&alice.run_json(&["recover"])["files"], "name"), ["cut.mov"]);
}
