//! Admissions and removals while devices are stopped or separated. Stopping one side at a time stands for a partition.

use std::fs;

use rustix::process::Signal;

use crate::harness::{Node, RollbackMethod, Workspace, collect_field, copy_directory, wait_for_equal_indexes};

fn list_member_names(node: &Node) -> Vec<String> {
    collect_field(&node.run_json(&["members"])["members"], "name").into_iter().map(str::to_owned).collect()
}

/// Returns once the joiner has the index of `inviter`, and has noticed that the two are no quorum.
fn join_stale_inviter(workspace: &Workspace, name: &str, inviter: &Node, invite_arguments: &[&str]) -> Node {
    let mut node = workspace.create_node(name);
    node.join_group(&inviter.create_token(invite_arguments)).expect_json();
    node.start_daemon();
    node.wait_for_json(&["status"], |status| {
        status["state"] == "isolated" && status["index_digest"] == inviter.run_json(&["status"])["index_digest"]
    });
    node
}

#[test]
fn join_can_be_repeated_after_a_lost_reply_and_a_crash_of_the_inviter() {
    let workspace = Workspace::new();
    let [mut admin] = workspace.start_group(["admin"]);
    let token = admin.create_token(&["--device"]);
    let [mut laptop, first_attempt, other] = ["laptop", "attempt", "other"].map(|name| workspace.create_node(name));
    laptop.join_group(&token[..token.len() - 10]).expect_failure(2, "incomplete");
    admin.kill_daemon();
    laptop.join_group(&token).expect_failure(1, "run the same command again");

    // The reply reaches only a copy of the directory, so for `laptop` it is lost.
    admin.start_daemon();
    copy_directory(&laptop.data_directory, &first_attempt.data_directory);
    let expected_enrollment = first_attempt.join_group(&token).expect_json();
    admin.kill_daemon();
    admin.start_daemon();
    other.join_group(&token).expect_failure(5, "already used");
    assert_eq!(laptop.join_group(&token).expect_json(), expected_enrollment);
    laptop.start_daemon();
    assert_eq!(wait_for_equal_indexes(&[&admin, &laptop])["device_count"], 2);
}

#[test]
fn exactly_one_of_several_concurrent_joins_redeems_a_token() {
    let workspace = Workspace::new();
    let [admin] = workspace.start_group(["admin"]);
    let token = admin.create_token(&["--device"]);
    let joiners = ["a", "b", "c", "d"].map(|name| workspace.create_node(name));
    let mut exit_codes = std::thread::scope(|scope| {
        let joins = joiners.each_ref().map(|joiner| scope.spawn(|| joiner.join_group(&token).exit_code));
        joins.map(|join| join.join().unwrap())
    });
    exit_codes.sort_unstable();
    assert_eq!(exit_codes, [0, 5, 5, 5].map(Some));
    assert_eq!(admin.run_json(&["status"])["device_count"], 2);
}

#[test]
fn joiners_find_each_other_after_the_inviter_stops() {
    let workspace = Workspace::new();
    let [mut admin] = workspace.start_group(["admin"]);
    let mut nodes = ["bob", "carol", "dave"].map(|name| workspace.create_node(name));
    for node in &nodes {
        node.join_group(&admin.create_token(&[&node.name])).expect_json();
    }
    admin.kill_daemon();
    nodes.iter_mut().for_each(Node::start_daemon);
    assert_eq!(wait_for_equal_indexes(&nodes.each_ref())["member_count"], 4);
    workspace.write_source("cut.mov", 50_000);
    nodes[2].fetch_file(&nodes[0].save_file("cut.mov"), "output").expect_json();
    workspace.assert_equal_files("output", "cut.mov");
}

#[test]
fn changes_on_both_sides_of_a_partition_merge_into_one_membership() {
    let workspace = Workspace::new();
    let [mut founder, mut bob, mut carol] = workspace.start_group(["founder", "bob", "carol"]);
    let mut admin = workspace.add_node("admin", &founder, &["admin", "--admin"]);
    wait_for_equal_indexes(&[&founder, &admin, &bob, &carol]);
    [&mut admin, &mut bob, &mut carol].into_iter().for_each(Node::stop_daemon);
    founder.run_json(&["remove", "bob", "--force"]);
    let mut dave = workspace.add_node("dave", &founder, &["dave"]);
    [&mut founder, &mut dave].into_iter().for_each(Node::stop_daemon);
    admin.start_daemon();
    admin.run_json(&["remove", "carol", "--force"]);
    let erin = join_stale_inviter(&workspace, "erin", &admin, &["erin"]);

    [&mut founder, &mut dave, &mut bob, &mut carol].into_iter().for_each(Node::start_daemon);
    wait_for_equal_indexes(&[&founder, &admin, &dave, &erin]);
    assert_eq!(list_member_names(&dave), ["admin", "dave", "erin", "founder"]);
    workspace.write_source("cut.mov", 50_000);
    let file_id = dave.save_file("cut.mov");
    for node in [&founder, &admin, &erin] {
        node.fetch_file(&file_id, &node.name).expect_json();
        workspace.assert_equal_files(&node.name, "cut.mov");
    }
    for node in [&bob, &carol] {
        node.fetch_file(&file_id, "output").expect_failure(5, "removed");
    }
}

#[test]
fn relayed_entries_of_a_removed_admin_admit_nobody_and_are_undone_by_a_rejection() {
    let workspace = Workspace::new();
    let [mut founder, mut relay, mut victim] = workspace.start_group(["founder", "relay", "victim"]);
    let mut removed_admin = workspace.add_node("removed", &founder, &["removed", "--admin"]);
    wait_for_equal_indexes(&[&founder, &relay, &victim, &removed_admin]);
    [&mut removed_admin, &mut relay, &mut victim].into_iter().for_each(Node::stop_daemon);
    founder.run_json(&["remove", "removed", "--force"]);
    founder.stop_daemon();

    // Only with the victim are they a quorum.
    [&mut removed_admin, &mut relay, &mut victim].into_iter().for_each(Node::start_daemon);
    wait_for_equal_indexes(&[&removed_admin, &relay, &victim]);
    victim.stop_daemon();
    let invitee = workspace.add_node("invitee", &removed_admin, &["invitee"]);
    removed_admin.run_json(&["remove", "victim"]);
    wait_for_equal_indexes(&[&removed_admin, &relay, &invitee]);
    victim.start_daemon();
    victim.wait_for_json(&["status"], |status| status["is_removed"] == true);

    founder.start_daemon();
    founder.wait_for_json(&["unconfirmed", "--offline"], |reply| {
        collect_field(&reply["effects"], "kind").contains(&"suspension")
    });
    founder.run_json(&["reject", "removed"]);
    wait_for_equal_indexes(&[&founder, &relay, &victim]);
    assert_eq!(list_member_names(&relay), ["founder", "relay", "victim"]);
    workspace.write_source("cut.mov", 50_000);
    let file_id = relay.save_file("cut.mov");
    for node in [&removed_admin, &invitee] {
        node.fetch_file(&file_id, "output").expect_failure(5, "removed");
    }
    victim.fetch_file(&file_id, "output").expect_json();
}

#[test]
fn returning_device_revives_neither_a_retracted_file_nor_a_removed_member() {
    let workspace = Workspace::new();
    let [mut admin, mut sleeper, mut removed] = workspace.start_group(["admin", "sleeper", "removed"]);
    workspace.write_source("cut.mov", 50_000);
    let file_id = admin.save_file("cut.mov");
    [&mut sleeper, &mut removed].into_iter().for_each(Node::stop_daemon);
    admin.run_json(&["retract", &file_id]);
    admin.run_json(&["remove", "removed", "--force"]);
    admin.stop_daemon();

    sleeper.start_daemon();
    let laptop = join_stale_inviter(&workspace, "laptop", &sleeper, &["--device"]);
    laptop.run_command(&["list"]).expect_failure(3, "--offline");
    assert_eq!(collect_field(&laptop.run_json(&["list", "--offline"])["files"], "file_id"), [&file_id]);
    admin.start_daemon();
    assert_eq!(wait_for_equal_indexes(&[&admin, &sleeper, &laptop])["file_count"], 0);
    assert_eq!(list_member_names(&laptop), ["admin", "sleeper"]);
}

#[test]
fn root_key_backup_replaces_a_lost_only_admin() {
    let workspace = Workspace::new();
    let [mut founder, bob] = workspace.start_group(["founder", "bob"]);
    founder.run_json(&["root-key", "backup", "--output", "root.key", "--delete-original"]);
    founder.run_command(&["invite", "admin", "--admin"]).expect_failure(5, "root key");
    founder.run_command(&["remove", "founder"]).expect_failure(5, "itself");
    founder.kill_daemon();
    bob.run_json(&["root-key", "restore", "root.key"]);
    let admin = workspace.add_node("admin", &bob, &["admin", "--admin"]);
    bob.run_json(&["remove", "founder"]);
    let carol = workspace.add_node("carol", &admin, &["carol"]);
    wait_for_equal_indexes(&[&admin, &bob, &carol]);
    assert_eq!(list_member_names(&carol), ["admin", "bob", "carol"]);
}

#[test]
fn later_device_of_a_member_fetches_and_retracts_its_earlier_share() {
    let workspace = Workspace::new();
    let [alice, mut bob, carol] = workspace.start_group(["alice", "bob", "carol"]);
    workspace.write_source("cut.mov", 50_000);
    let file_id = bob.save_file("cut.mov");
    let laptop = workspace.add_node("laptop", &bob, &["--device"]);
    bob.kill_daemon();
    laptop.fetch_file(&file_id, "output").expect_json();
    workspace.assert_equal_files("output", "cut.mov");
    laptop.run_json(&["retract", &file_id]);
    assert_eq!(wait_for_equal_indexes(&[&alice, &carol, &laptop])["file_count"], 0);
}

#[test]
fn restored_inviter_refuses_a_used_token_although_its_only_peer_lacks_the_admission() {
    let workspace = Workspace::new();
    let [mut admin, mut bob] = workspace.start_group(["admin", "bob"]);
    let token = admin.create_token(&["--device"]);
    let [laptop, other] = ["laptop", "other"].map(|name| workspace.create_node(name));
    admin.back_up_device();
    wait_for_equal_indexes(&[&admin, &bob]);
    bob.stop_daemon();
    laptop.join_group(&token).expect_json();
    admin.stop_daemon();

    bob.start_daemon();
    admin.restore_device();
    assert_eq!(wait_for_equal_indexes(&[&admin, &bob])["device_count"], 2);
    other.join_group(&token).expect_failure(5, "restored");
    other.join_group(&admin.create_token(&["--device"])).expect_json();
}

#[test]
fn inviter_on_a_rolled_back_volume_refuses_a_used_token_and_accepts_an_unused_one() {
    check_tokens_after_rollback(RollbackMethod::Snapshot);
}

#[test]
fn inviter_with_copied_files_refuses_a_used_token_and_accepts_an_unused_one() {
    check_tokens_after_rollback(RollbackMethod::FileCopy);
}

fn check_tokens_after_rollback(method: RollbackMethod) {
    let workspace = Workspace::new();
    let [mut admin, mut bob] = workspace.start_group(["admin", "bob"]);
    let [used_token, unused_token] = [(); 2].map(|()| admin.create_token(&["--device"]));
    let [mut laptop, other] = ["laptop", "other"].map(|name| workspace.create_node(name));
    // Like a snapshot of the volume, the rename of a directory keeps the ctimes of its files.
    let snapshot_path = workspace.get_path("snapshot");
    workspace.create_directory("snapshot");
    fs::rename(admin.data_directory.join("tokens"), snapshot_path.join("tokens")).unwrap();
    admin.signal_daemon(Signal::STOP);
    copy_directory(&admin.data_directory, &snapshot_path);
    admin.signal_daemon(Signal::CONT);
    laptop.join_group(&used_token).expect_json();
    wait_for_equal_indexes(&[&admin, &bob]);
    [&mut admin, &mut bob].into_iter().for_each(Node::stop_daemon);

    admin.roll_back_volume(&snapshot_path, method);
    admin.start_daemon();
    other.join_group(&used_token).expect_failure(1, "cannot check that the token is unused");
    bob.start_daemon();
    if method == RollbackMethod::FileCopy {
        // `admin` and `bob` are no quorum, so the inviter needs `laptop` once.
        admin.wait_for_json(&["status"], |status| status["device_count"] == 3);
        assert_ne!(other.join_group(&used_token).exit_code, Some(0));
        laptop.start_daemon();
        wait_for_equal_indexes(&[&admin, &bob, &laptop]);
        laptop.stop_daemon();
    }
    assert_eq!(wait_for_equal_indexes(&[&admin, &bob])["device_count"], 3);
    other.join_group(&used_token).expect_failure(5, "already used");
    other.join_group(&unused_token).expect_failure(1, "only 1 of the 2 other devices");
    laptop.start_daemon();
    other.join_group(&unused_token).expect_json();
}

#[test]
fn founder_restored_from_before_the_first_join_warns_until_it_finds_the_group() {
    let workspace = Workspace::new();
    let [mut founder] = workspace.start_group(["founder"]);
    founder.back_up_device();
    assert_eq!(founder.run_command(&["list"]).stderr, "");
    let mut bob = workspace.add_node("bob", &founder, &["bob"]);
    [&mut founder, &mut bob].into_iter().for_each(Node::stop_daemon);

    founder.restore_device();
    assert!(founder.run_command(&["list"]).stderr.contains("may be stale"));
    let diagnosis = founder.run_command(&["doctor"]);
    assert!(diagnosis.exit_code == Some(1) && diagnosis.stdout.contains("earlier address"), "{}", diagnosis.stdout);
    bob.start_daemon();
    wait_for_equal_indexes(&[&founder, &bob]);
    assert_eq!(founder.run_command(&["list"]).stderr, "");
}
