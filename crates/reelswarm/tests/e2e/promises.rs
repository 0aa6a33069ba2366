//! The five promises, once each.

use std::fs;

use crate::harness::{Workspace, collect_field, corrupt_store, get_string, list_files_recursively, wait_until};

#[test]
fn p1_lists_are_identical_after_members_share_while_separated() {
    let workspace = Workspace::new();
    let [mut alice, mut bob] = workspace.start_group(["alice", "bob"]);
    workspace.write_source("a.mov", 1000);
    workspace.write_source("b.mov", 2000);
    bob.stop_daemon();
    let first_id = alice.publish_file(&["a.mov"]);
    alice.stop_daemon();
    bob.start_daemon();
    let second_id = bob.start_share(&["b.mov"]);
    bob.wait_for_json(&["status"], |status| status["state"] == "isolated" && status["file_count"] == 1);
    let isolated_output = bob.run_command(&["list", "--offline"]);
    assert!(isolated_output.stderr.contains("isolated"), "{isolated_output:?}");
    assert_eq!(collect_field(&isolated_output.expect_json()["files"], "name"), ["b.mov"]);

    alice.start_daemon();
    alice.wait_until_listed(&second_id);
    bob.wait_until_listed(&first_id);
    for query in [&["list"][..], &["seeders", &first_id], &["seeders", &second_id]] {
        wait_until(|| {
            let [left, right] = [&alice, &bob].map(|node| node.run_command(query).expect_text());
            (left == right).then_some(()).ok_or(format!("{left} differs from {right}"))
        });
    }
    alice.wait_for_json(&["status"], |status| status["index_digest"] == bob.run_json(&["status"])["index_digest"]);
}

#[test]
fn p2_only_the_sharer_retracts_or_gives_a_later_member_the_key() {
    let workspace = Workspace::new();
    let [admin, sharer] = workspace.start_group(["admin", "sharer"]);
    workspace.write_source("cut.mov", 100_000);
    let file_id = sharer.publish_file(&["cut.mov"]);
    admin.wait_until_listed(&file_id);
    admin.run_command(&["retract", &file_id]).expect_failure(5, "share");
    admin.run_command(&["reshare", &file_id]).expect_failure(5, "share");

    let joiner = workspace.add_node("joiner", &admin, &["joiner"]);
    joiner.fetch_file(&file_id, "output").expect_failure(5, "key");
    assert_eq!(joiner.run_json(&["seed", &file_id])["file_id"], file_id);
    assert!(!workspace.get_path("output").exists());

    assert_eq!(sharer.run_json(&["reshare", "cut.mov"])["file_id"], file_id);
    joiner.wait_for_json(&["fetch", &file_id, "--output", "output"], |_| true);
    workspace.assert_equal_files("output", "cut.mov");

    assert_eq!(sharer.run_json(&["retract", "cut.mov"])["file_id"], file_id);
    joiner.wait_for_json(&["list"], |reply| reply["match_count"] == 0);
    joiner.fetch_file(&file_id, "second").expect_failure(6, "retracted");
    workspace.assert_equal_files("output", "cut.mov");
}

#[test]
fn p3_share_is_pending_until_saved_and_then_needs_neither_admin_nor_sharer() {
    let workspace = Workspace::new();
    let [mut admin, mut sharer, _holder, mut fetcher] = workspace.start_group(["admin", "sharer", "holder", "fetcher"]);
    admin.stop_daemon();
    fetcher.stop_daemon();
    workspace.write_source("cut.mov", 1_000_000);
    let status = sharer.run_command(&["share", "cut.mov", "--timeout", "2"]).expect_failure(3, "pending");
    assert_eq!(status["state"], "pending");
    let file_id = get_string(&status, "file_id");
    sharer.wait_for_json(&["status", &file_id], |status| get_string(status, "reason").contains("member"));

    fetcher.start_daemon();
    sharer.wait_for_json(&["status", &file_id], |status| status["state"] == "saved");
    sharer.kill_daemon();
    fetcher.fetch_file("cut.mov", "output").expect_json();
    workspace.assert_equal_files("output", "cut.mov");
}

#[test]
fn p4_fetch_from_a_corrupt_seeder_writes_nothing_until_an_intact_one_returns() {
    let workspace = Workspace::new();
    let [mut sharer, mut holder, mut fetcher] = workspace.start_group(["sharer", "holder", "fetcher"]);
    fetcher.stop_daemon();
    workspace.write_source("cut.mov", 1_000_000);
    workspace.create_directory("outputs");
    let file_id = sharer.publish_file(&["cut.mov"]);
    holder.wait_until_listed(&file_id);
    holder.run_json(&["seed", &file_id]);
    sharer.wait_for_seeders(&file_id, &["holder", "sharer"]);
    sharer.stop_daemon();
    holder.stop_daemon();
    corrupt_store(&holder.data_directory);
    holder.start_daemon();
    fetcher.start_daemon();

    let fetch = fetcher.spawn_command(&["fetch", &file_id, "--output", "outputs/cut.mov"]);
    fetcher.wait_for_transfer(&file_id, |transfer| transfer["waiting_reason"].is_string());
    fetcher.run_command(&["fetch", &file_id, "-o", "outputs/other", "--timeout", "2"]).expect_failure(3, "timed out");
    assert!(!workspace.get_path("outputs/cut.mov").exists());
    sharer.start_daemon();
    let reply = fetch.wait_for_exit().expect_json();
    assert_eq!(reply["digest"], blake3::hash(&workspace.read_file("cut.mov")).to_string());
    workspace.assert_equal_files("outputs/cut.mov", "cut.mov");
    assert_eq!(workspace.list_directory("outputs"), ["cut.mov"]);
}

#[test]
fn p5_stores_hold_only_ciphertext_that_differs_between_shares() {
    const MARKER: &[u8] = b"confidential cut";
    let workspace = Workspace::new();
    let mut nodes = workspace.start_group(["alice", "bob", "carol"]);
    let content = MARKER.repeat(10_000);
    fs::write(workspace.get_path("cut.mov"), &content).unwrap();
    assert_ne!(nodes[0].save_file("cut.mov"), nodes[0].save_file("cut.mov"));
    for node in &mut nodes {
        node.stop_daemon();
        for path in list_files_recursively(&node.data_directory) {
            assert!(!fs::read(&path).unwrap().windows(MARKER.len()).any(|window| window == MARKER), "{path:?}");
        }
    }
    let paths = list_files_recursively(&nodes[0].data_directory.join("store"));
    let copies: Vec<_> =
        paths.iter().map(|path| fs::read(path).unwrap()).filter(|copy| copy.len() > content.len()).collect();
    assert_eq!(copies.len(), 2);
    let different_byte_count = copies[0].iter().zip(&copies[1]).filter(|(left, right)| left != right).count();
    assert!(different_byte_count > content.len() * 98 / 100, "only {different_byte_count} bytes differ");
}
