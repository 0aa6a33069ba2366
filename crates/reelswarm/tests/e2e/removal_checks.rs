//! What `remove` checks without `--force`, and the key holders that `at-risk`, `doctor` and `status FILE` report.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Node, Workspace, collect_field, get_string, list_files_recursively, wait_for_equal_indexes};

/// Starts an admin that holds nothing, and two members that pin `cut.mov`.
fn start_holders(workspace: &Workspace) -> [Node; 3] {
    let [admin, bob, dave] = workspace.start_group(["admin", "bob", "dave"]);
    admin.run_json(&["drain"]);
    workspace.write_source("cut.mov", 50_000);
    let file_id = bob.save_file("cut.mov");
    admin.wait_for_json(&["status", &file_id], |status| status["copies_by_site"]["london"] == 2);
    [admin, bob, dave]
}

fn get_key_counts(document: &Value) -> [u64; 2] {
    ["member_count", "reachable_member_count"].map(|field| document["key_holders"][field].as_u64().unwrap_or(u64::MAX))
}

#[test]
fn removal_beside_a_dead_holder_is_refused_until_the_copy_has_moved() {
    let workspace = Workspace::new();
    let [admin, mut bob, _dave] = start_holders(&workspace);
    bob.kill_daemon();
    let reply = admin.run_command(&["remove", "dave"]).expect_failure(1, "every copy of \"cut.mov\"");
    assert!(get_string(&reply["error"], "message").contains("belong to \"bob\""), "{reply}");
    assert_eq!(admin.run_json(&["status"])["member_count"], 3);

    admin.run_json(&["seed", "cut.mov"]);
    admin.run_json(&["remove", "dave"]);
}

#[test]
fn removal_is_refused_if_the_other_holder_runs_without_its_copy() {
    let workspace = Workspace::new();
    let [admin, bob, mut dave] = start_holders(&workspace);
    dave.stop_daemon();
    let paths = list_files_recursively(&bob.data_directory.join("store"));
    std::fs::remove_file(paths.iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap()).unwrap();
    admin.run_command(&["remove", "dave"]).expect_failure(1, "every copy of \"cut.mov\"");
}

#[test]
fn cut_off_admin_removes_only_with_force() {
    let workspace = Workspace::new();
    let [admin, bob, dave] = workspace.start_group(["admin", "bob", "dave"]);
    [&bob, &dave].into_iter().for_each(|node| node.signal_daemon(Signal::STOP));
    let unforced_removal = admin.spawn_command(&["remove", "bob"]);
    admin.run_json(&["remove", "dave", "--force"]);
    unforced_removal.wait_for_exit().expect_failure(1, "no other device answers");
    assert_eq!(admin.run_json(&["status"])["member_count"], 2);
}

#[test]
fn file_whose_key_holders_leave_or_die_is_at_risk_and_keeps_the_last_one() {
    let workspace = Workspace::new();
    let [founder, sharer, mut carol] = workspace.start_group(["founder", "sharer", "carol"]);
    workspace.write_source("cut.mov", 50_000);
    let file_id = sharer.save_file("cut.mov");
    let admin = workspace.add_node("admin", &founder, &["admin", "--admin"]);
    founder.run_json(&["root-key", "backup", "--output", "root.key"]);
    admin.run_json(&["root-key", "restore", "root.key"]);
    admin.run_json(&["seed", &file_id]);
    let is_reported = || admin.run_command(&["doctor"]).stdout.contains("too few reachable members can read: 1");
    assert_eq!(get_key_counts(&admin.run_json(&["status", &file_id])), [3, 2]);
    assert!(!is_reported());

    admin.run_json(&["remove", "founder"]);
    admin.wait_for_json(&["at-risk"], |reply| reply["files"] == json!([]));
    carol.kill_daemon();
    let reply = admin.wait_for_json(&["at-risk"], |reply| get_key_counts(&reply["files"][0]) == [2, 1]);
    assert_eq!(collect_field(&reply["files"], "name"), ["cut.mov"]);
    let advice = format!("ask \"sharer\" to run `reelswarm reshare {}`", &file_id[..12]);
    assert!(admin.run_text(&["at-risk"]).contains(&advice));
    assert!(admin.run_text(&["status", &file_id]).contains(&advice));
    assert!(is_reported());
    admin.run_command(&["remove", "sharer"]).expect_failure(1, "derive the key of \"cut.mov\"");

    sharer.run_json(&["reshare", &file_id[..12]]);
    wait_for_equal_indexes(&[&admin, &sharer]);
    admin.wait_for_json(&["status", &file_id], |status| get_key_counts(status) == [3, 2]);
    assert!(!is_reported());
    admin.run_json(&["remove", "sharer"]);
    admin.fetch_file(&file_id, "output").expect_json();
    workspace.assert_equal_files("output", "cut.mov");
}
