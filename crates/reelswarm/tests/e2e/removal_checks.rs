//! What `remove` checks without `--force`, and the key holders that `at-risk`, `doctor` and `status FILE` report.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{
    Node, Workspace, collect_field, corrupt_store, get_string, list_files_recursively, wait_for_equal_indexes,
};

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
    unforced_removal.wait_for_exit().expect_failure(1, "too few devices answer");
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

#[test]
fn removal_is_refused_if_the_other_copy_was_modified() {
    let workspace = Workspace::new();
    let [admin, bob, mut dave] = start_holders(&workspace);
    dave.stop_daemon();
    corrupt_store(&bob.data_directory);
    admin.run_command(&["remove", "dave"]).expect_failure(1, "every copy of \"cut.mov\"");
}

#[test]
fn removal_of_a_seeder_is_refused_while_no_pinned_holder_answers() {
    let workspace = Workspace::new();
    let [admin, bob, dave] = start_holders(&workspace);
    let seeder = workspace.add_node("seeder", &admin, &["seeder"]);
    wait_for_equal_indexes(&[&admin, &seeder]);
    seeder.run_json(&["drain"]);
    let file_id = get_string(&seeder.run_json(&["seed", "cut.mov"]), "file_id");
    admin.wait_for_json(&["seeders", &file_id], |reply| reply.to_string().contains(r#""member":"seeder""#));
    drop((bob, dave));
    admin.run_command(&["remove", "seeder"]).expect_failure(1, "every copy of \"cut.mov\"");
}

/// Runs the commands at the same time, and counts those that succeed.
fn count_successes(commands: [(&Node, &[&str]); 2]) -> usize {
    let commands = commands.map(|(node, arguments)| node.spawn_command(arguments));
    commands.map(|command| command.wait_for_exit().exit_code).into_iter().filter(|&code| code == Some(0)).count()
}

#[test]
fn overlapping_removals_keep_a_copy() {
    for has_two_admins in [false, true] {
        let workspace = Workspace::new();
        let [admin, bob, dave] = start_holders(&workspace);
        let second_admin = workspace.add_node("second", &admin, &["second", "--admin"]);
        second_admin.run_json(&["drain"]);
        wait_for_equal_indexes(&[&admin, &second_admin, &bob, &dave]);
        let other_admin = if has_two_admins { &second_admin } else { &admin };
        let success_count = count_successes([(&admin, &["remove", "bob"]), (other_admin, &["remove", "dave"])]);
        // Two admins can both be refused, which leaves nothing that blocks the next attempt.
        if has_two_admins && success_count == 0 {
            admin.run_json(&["remove", "bob"]);
        } else {
            assert_eq!(success_count, 1);
        }
    }
}

#[test]
fn overlapping_removals_of_two_admins_keep_a_device_of_the_member() {
    let workspace = Workspace::new();
    let [admin, bob] = workspace.start_group(["admin", "bob"]);
    let second_admin = workspace.add_node("second", &admin, &["second", "--admin"]);
    let laptop = workspace.add_node("laptop", &bob, &["--device"]);
    wait_for_equal_indexes(&[&admin, &second_admin, &bob, &laptop]);
    let device_ids = [&bob, &laptop].map(|node| get_string(&node.run_json(&["status"]), "device_id"));
    let [first, second] = device_ids.each_ref().map(|id| ["remove", "--device", id, "--keep-admitted"]);
    assert!(count_successes([(&admin, &first), (&second_admin, &second)]) <= 1);
}

#[test]
fn admins_that_cannot_reach_each_other_do_not_both_remove_a_holder() {
    let workspace = Workspace::new();
    let [mut admin, mut bob, mut dave] = start_holders(&workspace);
    let mut second_admin = workspace.add_node("second", &admin, &["second", "--admin"]);
    let voter = workspace.add_node("voter", &admin, &["voter"]);
    [&second_admin, &voter].into_iter().for_each(|node| drop(node.run_json(&["drain"])));
    wait_for_equal_indexes(&[&admin, &second_admin, &bob, &dave, &voter]);
    // To each side of a partition, the other side is off. `voter` gives both sides a quorum.
    [&mut admin, &mut bob].into_iter().for_each(Node::stop_daemon);
    second_admin.run_command(&["remove", "bob"]).expect_failure(1, "devices of admins: \"admin\"");
    [&mut admin, &mut bob].into_iter().for_each(Node::start_daemon);
    wait_for_equal_indexes(&[&admin, &second_admin, &bob, &dave]);
    [&mut second_admin, &mut dave].into_iter().for_each(Node::stop_daemon);
    admin.run_json(&["remove", "dave"]);
}

#[test]
fn gc_keeps_a_cached_copy_while_no_pinned_holder_answers() {
    let workspace = Workspace::new();
    let [admin, mut bob, mut dave] = start_holders(&workspace);
    let other = workspace.add_node("other", &admin, &["other"]);
    other.run_json(&["drain"]);
    let file_id = get_string(&admin.run_json(&["seed", "cut.mov"]), "file_id");
    admin.run_json(&["unseed", &file_id]);
    wait_for_equal_indexes(&[&admin, &other, &bob, &dave]);
    [&mut bob, &mut dave].into_iter().for_each(Node::kill_daemon);
    wait_for_equal_indexes(&[&admin, &other]);
    assert_eq!(admin.run_json(&["gc"]), json!({"freed_bytes": 0, "unconfirmed_copy_count": 1}));
    bob.start_daemon();
    admin.wait_for_json(&["gc"], |reply| reply["freed_bytes"] == 50_000);
}

#[test]
fn gc_of_an_isolated_device_keeps_a_cached_copy() {
    let workspace = Workspace::new();
    let [admin, bob, dave] = start_holders(&workspace);
    let file_id = get_string(&admin.run_json(&["seed", "cut.mov"]), "file_id");
    admin.run_json(&["unseed", &file_id]);
    drop((bob, dave));
    admin.wait_for_json(&["status"], |status| status["state"] == "isolated");
    assert_eq!(admin.run_json(&["gc"]), json!({"freed_bytes": 0, "unconfirmed_copy_count": 1}));
}

#[test]
fn gc_of_a_removed_device_frees_a_cached_copy_only_if_the_group_declines_it() {
    let workspace = Workspace::new();
    let [admin, bob, dave] = start_holders(&workspace);
    let mut other = workspace.add_node("other", &admin, &["other"]);
    other.run_json(&["drain"]);
    let file_id = get_string(&other.run_json(&["seed", "cut.mov"]), "file_id");
    other.run_json(&["unseed", &file_id]);
    admin.run_json(&["remove", "other"]);
    other.wait_for_json(&["status"], |status| status["is_removed"] == true);
    other.stop_daemon();
    let mut members = [admin, bob, dave];
    members.iter_mut().for_each(Node::stop_daemon);
    other.start_daemon();
    assert_eq!(other.run_json(&["gc"]), json!({"freed_bytes": 0, "unconfirmed_copy_count": 1}));
    members.iter_mut().for_each(Node::start_daemon);
    other.wait_for_json(&["gc"], |reply| reply["freed_bytes"] == 50_000);
}

#[test]
fn removed_admin_counts_among_the_admins_unless_all_others_answer() {
    let workspace = Workspace::new();
    let [admin, bob, dave] = start_holders(&workspace);
    let [mut second, mut third] = ["second", "third"].map(|name| workspace.add_node(name, &admin, &[name, "--admin"]));
    second.run_json(&["drain"]);
    third.run_json(&["seed", "cut.mov"]);
    wait_for_equal_indexes(&[&admin, &second, &third, &bob, &dave]);
    // Beyond a partition, these two would be a majority.
    [&mut second, &mut third].into_iter().for_each(Node::stop_daemon);
    admin.run_command(&["remove", "third"]).expect_failure(1, "devices of admins: \"second\"");
    admin.run_json(&["remove", "second", "--force"]);
    admin.run_json(&["remove", "third"]);
}

#[test]
fn corrupt_audit_record_does_not_stop_a_forced_removal() {
    let workspace = Workspace::new();
    let [mut admin, bob, dave] = start_holders(&workspace);
    let archive = workspace.add_node("archive", &bob, &["--device"]);
    wait_for_equal_indexes(&[&admin, &bob, &archive]);
    archive.run_json(&["retract", "cut.mov"]);
    wait_for_equal_indexes(&[&admin, &archive, &dave]);
    admin.run_json(&["remove", "bob", "--force"]);
    admin.stop_daemon();
    let path = admin.data_directory.join("audit/00000000.jsonl");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path, text.replacen(r#""action":"#, r#""action";"#, 1)).unwrap();
    admin.start_daemon();
    wait_for_equal_indexes(&[&admin, &dave]);
    assert!(admin.run_json(&["remove", "dave", "--force"])["warnings"].to_string().contains("is corrupt"));
}

#[test]
fn doctor_of_a_member_reports_a_file_without_a_pin() {
    let workspace = Workspace::new();
    let [admin, bob, dave] = start_holders(&workspace);
    let member = workspace.add_node("member", &admin, &["member"]);
    member.run_json(&["drain"]);
    wait_for_equal_indexes(&[&admin, &member]);
    let is_reported = || member.run_command(&["doctor"]).stdout.contains("files without a pinned copy: 1");
    assert!(!is_reported());
    drop((bob, dave));
    ["bob", "dave"].into_iter().for_each(|name| drop(admin.run_json(&["remove", name, "--force"])));
    wait_for_equal_indexes(&[&admin, &member]);
    assert!(is_reported());
}
