//! `seed`, `unseed`, `gc`, `at-risk`, `drain`, `scrub` and `recover`.

use serde_json::json;

use crate::harness::{Workspace, collect_field, corrupt_store};

#[test]
fn gc_frees_a_cached_copy_only_after_unseed() {
    let workspace = Workspace::new();
    let [alice, _bob, _carol] = workspace.start_group(["alice", "bob", "carol"]);
    workspace.write_source("cut.mov", 300_000);
    let file_id = alice.save_file("cut.mov");
    let dave = workspace.add_node("dave", &alice, &["dave"]);
    for (command, is_seeding) in [("seed", true), ("unseed", false)] {
        assert_eq!(dave.run_json(&[command, "cut.mov"])["file_id"], file_id);
        alice.wait_for_json(&["seeders", &file_id], |reply| {
            collect_field(&reply["seeders"], "member").contains(&"dave") == is_seeding
        });
        assert_eq!(dave.run_json(&["gc"])["freed_bytes"] == 0, is_seeding);
    }
    assert_eq!(dave.run_json(&["status"])["stored_bytes"], 0);
}

#[test]
fn file_is_at_risk_until_it_has_the_requested_copies() {
    let workspace = Workspace::new();
    let [alice, _bob] = workspace.start_group(["alice", "bob"]);
    workspace.write_source("cut.mov", 1000);
    alice.run_command(&["share", "cut.mov", "--copies", "1"]).expect_failure(2, "minimum");
    let file_id = alice.publish_file(&["cut.mov", "--copies", "3"]);
    let reply = alice.wait_for_json(&["at-risk"], |reply| reply["files"][0]["copy_count"] == 2);
    assert_eq!(reply["files"][0]["required_copy_count"], 3);

    let mut carol = workspace.create_node("carol");
    carol.site = "sydney".to_owned();
    carol.join_group(&alice.create_token(&["carol"])).expect_json();
    carol.start_daemon();
    alice.wait_for_json(&["status", &file_id], |status| status["copies_by_site"] == json!({"london": 2, "sydney": 1}));
    assert_eq!(alice.run_json(&["at-risk"])["files"], json!([]));
}

#[test]
fn drain_completes_only_after_another_device_takes_over() {
    let workspace = Workspace::new();
    let [mut alice, mut bob] = workspace.start_group(["alice", "bob"]);
    workspace.write_source("cut.mov", 100_000);
    let file_id = alice.publish_file(&["cut.mov"]);
    bob.wait_for_json(&["status", &file_id], |status| status["copies_by_site"]["london"] == 2);
    let status = bob.run_command(&["drain", "--timeout", "1"]).expect_failure(3, "1 pinned file");
    assert_eq!(status["pinned_file_count"], 1);
    assert_eq!(bob.run_json(&["drain", "--cancel"])["is_draining"], false);

    let laptop = workspace.add_node("laptop", &alice, &["--device"]);
    assert_eq!(bob.run_json(&["drain"])["pinned_file_count"], 0);
    alice.kill_daemon();
    bob.kill_daemon();
    laptop.fetch_file(&file_id, "output").expect_json();
    workspace.assert_equal_files("output", "cut.mov");
}

#[test]
fn scrub_repairs_a_copy_that_stays_recoverable_after_retraction() {
    let workspace = Workspace::new();
    let [sharer, holder] = workspace.start_group(["sharer", "holder"]);
    workspace.write_source("cut.mov", 500_000);
    let file_id = sharer.publish_file(&["cut.mov"]);
    holder.wait_for_json(&["status", &file_id], |status| status["copies_by_site"]["london"] == 2);
    corrupt_store(&holder.data_directory);
    assert_eq!(holder.run_json(&["scrub"])["damaged_files"], json!([file_id]));
    holder
        .wait_for_json(&["scrub"], |report| report["checked_file_count"] == 1 && report["damaged_files"] == json!([]));
    holder.wait_for_json(&["at-risk"], |reply| reply["files"] == json!([]));

    sharer.run_json(&["retract", &file_id]);
    holder.wait_for_json(&["recover"], |reply| collect_field(&reply["files"], "name") == ["cut.mov"]);
    holder.run_command(&["recover", "cut.mov", "--output", "cut.mov"]).expect_failure(4, "exists");
    assert_eq!(holder.run_json(&["recover", "cut.mov", "--output", "output"])["file_id"], file_id);
    workspace.assert_equal_files("output", "cut.mov");
    assert_eq!(holder.run_json(&["list"])["files"], json!([]));
}

#[test]
fn offline_gc_keeps_cache_and_eviction_frees_it_unless_the_data_directory_was_restored() {
    let workspace = Workspace::new();
    let mut nodes = workspace.start_group(["alice", "bob", "carol"]);
    workspace.write_source("cut.mov", 1000);
    let file_id = nodes[0].save_file("cut.mov");
    let mut dave = workspace.add_node("dave", &nodes[0], &["dave"]);
    for command in ["seed", "unseed"] {
        dave.run_json(&[command, &file_id]);
    }
    dave.stop_daemon();
    nodes.iter_mut().for_each(|node| node.stop_daemon());
    let restored = workspace.create_node("restored");
    restored.copy_device(&dave);
    // The backup cannot know whether its device has pinned the copy since.
    for (mut node, expected_bytes) in [(restored, 1000), (dave, 0)] {
        node.start_daemon();
        node.wait_for_json(&["status"], |status| status["state"] == "isolated");
        assert_eq!(node.run_json(&["gc"]), json!({"freed_bytes": 0, "unconfirmed_copy_count": 1}));
        node.set_config("quota = '500 B'");
        node.wait_for_json(&["status"], |status| status["state"] == "isolated");
        // An eviction takes up to 2 s, so an earlier status could not show a wrong one.
        std::thread::sleep(std::time::Duration::from_secs(3));
        node.wait_for_json(&["status"], |status| status["stored_bytes"] == expected_bytes);
    }
}
