//! The end of tokens, member names and the offline root key. Stopping one side at a time stands for a partition.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{
    Node, RollbackMethod, Workspace, collect_field, copy_directory, get_string, list_files_recursively,
    wait_for_equal_indexes, wait_until,
};

/// The index digest does not cover invitations, so this compares the numbers of entries.
fn wait_for_equal_logs(nodes: &[&Node]) {
    let read_entry_count = |node: &&Node| {
        node.run_text(&["metrics"]).lines().find(|line| line.starts_with("reelswarm_log_entries")).unwrap().to_owned()
    };
    wait_for_equal_indexes(nodes);
    wait_until(|| {
        let counts: Vec<_> = nodes.iter().map(read_entry_count).collect();
        counts.iter().all(|count| *count == counts[0]).then_some(()).ok_or_else(|| format!("{counts:?}"))
    });
}

fn get_root_key_severity(node: &Node) -> String {
    let report: Value = serde_json::from_str(&node.run_command(&["doctor"]).stdout).unwrap();
    let check = report["checks"].as_array().unwrap().iter().find(|check| check["subject"] == "root key");
    get_string(check.unwrap(), "severity")
}

#[test]
fn new_invitation_replaces_the_earlier_one_and_a_removal_ends_both() {
    let workspace = Workspace::new();
    let [mut admin] = workspace.start_group(["admin"]);
    let [ben, other] = ["ben", "other"].map(|name| workspace.create_node(name));
    let [first_token, second_token] = ["Ben", "ben"].map(|name| admin.create_token(&[name]));
    other.join_group(&first_token).expect_failure(5, "replaced");
    ben.join_group(&second_token).expect_json();
    admin.run_json(&["remove", "ben", "--force"]);
    admin.stop_daemon();
    admin.start_daemon();
    other.join_group(&first_token).expect_failure(5, "replaced");
    other.join_group(&second_token).expect_failure(5, "already used");
    assert_eq!(other.join_group(&admin.create_token(&["ben"])).expect_json()["member"], "ben");
}

#[test]
fn invitation_by_another_admin_replaces_the_token_of_a_stopped_inviter() {
    let workspace = Workspace::new();
    let [mut founder] = workspace.start_group(["founder"]);
    let mut admin = workspace.add_node("admin", &founder, &["admin", "--admin"]);
    wait_for_equal_indexes(&[&founder, &admin]);
    let [ben_token, cleo_token, dave_token] = ["ben", "cleo", "dave"].map(|name| founder.create_token(&[name]));
    wait_for_equal_logs(&[&founder, &admin]);
    founder.stop_daemon();
    workspace.create_node("ben").join_group(&admin.create_token(&["ben"])).expect_json();
    admin.run_json(&["remove", "ben", "--force"]);
    admin.create_token(&["Cleo"]);
    admin.stop_daemon();

    founder.start_daemon();
    let joiner = workspace.create_node("joiner");
    joiner.join_group(&ben_token).expect_failure(1, "reached no other device");
    admin.start_daemon();
    wait_for_equal_logs(&[&founder, &admin]);
    joiner.join_group(&ben_token).expect_failure(5, "replaced");
    joiner.join_group(&cleo_token).expect_failure(5, "replaced");
    joiner.join_group(&dave_token).expect_json();
}

#[test]
fn device_token_of_a_member_that_was_removed_during_a_suspension_is_refused() {
    let workspace = Workspace::new();
    let [mut admin, ben] = workspace.start_group(["admin", "ben"]);
    let token = ben.create_token(&["--device"]);
    ben.signal_daemon(Signal::STOP);
    // Without the link, no entry waits in the socket of the suspended daemon.
    admin.stop_daemon();
    admin.start_daemon();
    admin.run_json(&["remove", "ben", "--force"]);
    admin.stop_daemon();
    std::thread::sleep(Duration::from_secs(15));
    ben.signal_daemon(Signal::CONT);
    let laptop = workspace.create_node("laptop");
    laptop.join_group(&token).expect_failure(1, "reached no other device");
    admin.start_daemon();
    ben.wait_for_json(&["status"], |status| status["is_removed"] == true);
    laptop.join_group(&token).expect_failure(5, "removed");
}

#[test]
fn inviter_on_a_rolled_back_volume_does_not_trust_a_stale_peer() {
    check_stale_peer_after_rollback(RollbackMethod::Snapshot);
}

#[test]
fn inviter_with_copied_files_does_not_trust_a_stale_peer() {
    check_stale_peer_after_rollback(RollbackMethod::FileCopy);
}

fn check_stale_peer_after_rollback(method: RollbackMethod) {
    let workspace = Workspace::new();
    let [mut admin, mut stale_peer, mut recent_peer] = workspace.start_group(["admin", "stale", "recent"]);
    wait_for_equal_logs(&[&admin, &stale_peer, &recent_peer]);
    stale_peer.stop_daemon();
    let token = admin.create_token(&["--device"]);
    // Like a snapshot of the volume, the rename of a directory keeps the ctimes of its files.
    let snapshot_path = workspace.get_path("snapshot");
    workspace.create_directory("snapshot");
    fs::rename(admin.data_directory.join("tokens"), snapshot_path.join("tokens")).unwrap();
    admin.signal_daemon(Signal::STOP);
    copy_directory(&admin.data_directory, &snapshot_path);
    admin.signal_daemon(Signal::CONT);
    let [laptop, other] = ["laptop", "other"].map(|name| workspace.create_node(name));
    laptop.join_group(&token).expect_json();
    wait_for_equal_logs(&[&admin, &recent_peer]);
    [&mut admin, &mut recent_peer].into_iter().for_each(Node::stop_daemon);

    admin.roll_back_volume(&snapshot_path, method);
    [&mut stale_peer, &mut admin].into_iter().for_each(Node::start_daemon);
    let status = match method {
        RollbackMethod::Snapshot => wait_for_equal_indexes(&[&admin, &stale_peer]),
        // The two are no quorum, so they do not become ready.
        RollbackMethod::FileCopy => wait_until(|| {
            let [status, peer_status] = [&admin, &stale_peer].map(|node| node.run_json(&["status"]));
            if status["index_digest"] == peer_status["index_digest"] { Ok(status) } else { Err(status.to_string()) }
        }),
    };
    assert_eq!(status["device_count"], 3);
    other.join_group(&token).expect_failure(1, "cannot check that the token is unused");
    recent_peer.start_daemon();
    other.join_group(&token).expect_failure(5, "already used");
}

#[test]
fn other_spellings_of_a_current_name_are_refused() {
    let workspace = Workspace::new();
    let [admin] = workspace.start_group(["zo\u{eb} roy"]);
    for name in ["Zo\u{cb} Roy", "zoe\u{308} roy", " zo\u{eb}\u{a0} roy ", "zo\u{200b}\u{eb} roy\u{fe0f}"] {
        admin.run_command(&["invite", name]).expect_failure(1, "already exists");
        fs::write(workspace.get_path("names.txt"), format!("ben\n{name}")).unwrap();
        admin.run_command(&["invite", "--from-file", "names.txt"]).expect_failure(2, "line 2");
    }
    fs::write(workspace.get_path("names.txt"), "ben\nBEN").unwrap();
    admin.run_command(&["invite", "--from-file", "names.txt"]).expect_failure(2, "line 2");
    admin.run_command(&["invite", "\u{200b}"]).expect_failure(2, "no visible character");
    admin.create_token(&["zoe roy"]);
}

#[test]
fn equal_names_from_both_sides_of_a_partition_need_a_member_id() {
    let workspace = Workspace::new();
    let [mut founder] = workspace.start_group(["founder"]);
    let mut admin = workspace.add_node("admin", &founder, &["admin", "--admin"]);
    wait_for_equal_logs(&[&founder, &admin]);
    admin.stop_daemon();
    let mut first = workspace.add_node("first", &founder, &["ben"]);
    [&mut founder, &mut first].into_iter().for_each(Node::stop_daemon);
    admin.start_daemon();
    let second = workspace.add_node("second", &admin, &["Ben"]);
    [&mut founder, &mut first].into_iter().for_each(Node::start_daemon);
    wait_for_equal_indexes(&[&founder, &admin, &first, &second]);
    let member_ids = [&first, &second].map(|node| {
        workspace.write_source(&node.name, 1000);
        admin.wait_until_listed(&node.save_file(&node.name));
        get_string(&node.run_json(&["status"]), "member_id")
    });
    let check_listings = || {
        admin.run_command(&["list", "--sharer", "ben"]).expect_failure(1, &member_ids[0][..12]);
        for (member_id, expected) in member_ids.iter().zip(["first", "second"]) {
            let reply = admin.run_json(&["list", "--sharer", &member_id[..12]]);
            assert_eq!(collect_field(&reply["files"], "name"), [expected]);
        }
    };
    check_listings();
    admin.run_command(&["remove", "ben"]).expect_failure(1, "2 members match");
    admin.run_json(&["remove", &member_ids[0][..12], "--force"]);
    check_listings();
}

#[test]
fn root_key_on_a_drive_admits_and_removes_admins_without_being_stored() {
    let workspace = Workspace::new();
    let [mut founder, mut admin] = ["founder", "admin"].map(|name| workspace.create_node(name));
    let init_arguments = ["init", "--group", "test", "--name", "founder", "--root-key", "drive/key.txt"];
    founder.run_enrollment(&init_arguments).expect_failure(1, "key.txt");
    workspace.create_directory("drive");
    founder.run_enrollment(&init_arguments).expect_json();
    admin.run_enrollment(&init_arguments).expect_failure(4, "exists");
    founder.start_daemon();
    assert_eq!(get_root_key_severity(&founder), "ok");
    founder.run_command(&["invite", "admin", "--admin"]).expect_failure(5, "--root-key");
    workspace.write_source("cut.mov", 100_000);
    founder.run_command(&["invite", "admin", "--admin", "--root-key", "cut.mov"]).expect_failure(1, "not a valid");
    let token = founder.create_token(&["admin", "--admin", "--root-key", "drive/key.txt"]);

    fs::rename(workspace.get_path("drive"), workspace.get_path("unmounted")).unwrap();
    admin.join_group(&token).expect_failure(1, "connect the key's drive");
    fs::rename(workspace.get_path("unmounted"), workspace.get_path("drive")).unwrap();
    founder.stop_daemon();
    founder.start_daemon();
    admin.join_group(&token).expect_json();
    admin.start_daemon();
    wait_for_equal_indexes(&[&founder, &admin]);
    admin.run_command(&["remove", "founder"]).expect_failure(5, "--root-key");
    admin.run_json(&["remove", "founder", "--root-key", "drive/key.txt"]);
    assert_eq!(collect_field(&admin.run_json(&["members"])["members"], "name"), ["admin"]);

    let key_text = workspace.read_file("drive/key.txt").trim_ascii().to_vec();
    for node in [&mut founder, &mut admin] {
        node.stop_daemon();
        for path in list_files_recursively(&node.data_directory) {
            assert!(!fs::read(&path).unwrap().windows(key_text.len()).any(|window| window == key_text), "{path:?}");
        }
    }
}

#[test]
fn removed_device_keeps_its_root_key_but_does_not_use_it() {
    let workspace = Workspace::new();
    let [founder] = workspace.start_group(["founder"]);
    assert_eq!(get_root_key_severity(&founder), "warning");
    let admin = workspace.add_node("admin", &founder, &["admin", "--admin"]);
    let token = founder.create_token(&["third", "--admin"]);
    founder.run_json(&["root-key", "backup", "--output", "key.txt"]);
    let reply = admin.run_json(&["remove", "founder", "--root-key", "key.txt"]);
    assert!(reply["warnings"].to_string().contains("may still have the root key"), "{reply}");

    founder.wait_for_json(&["status"], |status| status["is_removed"] == true);
    founder.run_command(&["invite", "fourth", "--admin"]).expect_failure(5, "removed");
    assert_eq!(founder.run_command(&["remove", "admin", "--force"]).exit_code, Some(5));
    workspace.create_node("third").join_group(&token).expect_failure(5, "removed");
    assert_eq!(get_root_key_severity(&founder), "error");
    founder.run_json(&["root-key", "backup", "--output", "moved.txt", "--delete-original"]);
    workspace.assert_equal_files("moved.txt", "key.txt");
    assert_eq!(get_root_key_severity(&founder), "ok");
}
