//! I13: an unconfirmed share reaches nobody who has not asked for its full ID.

use serde_json::json;

use crate::harness::{Node, Workspace, collect_field, wait_for_equal_indexes};

fn wait_for_job_states(node: &Node, expected: &[&str]) {
    node.wait_for_json(&["jobs"], |reply| collect_field(&reply["jobs"], "state") == expected);
}

fn wait_for_waiting_files(node: &Node, expected_count: usize) {
    node.wait_for_json(&["subscriptions"], |reply| reply["rules"][0]["unconfirmed_file_count"] == expected_count);
}

#[test]
fn replacement_by_a_removed_device_is_marked_and_reaches_neither_a_name_nor_a_subscription() {
    let workspace = Workspace::new();
    let [mut admin, mut laptop, mut relay, mut editor] = workspace.start_group(["admin", "laptop", "relay", "editor"]);
    // With the only storage device, the two stale devices below are a quorum.
    relay.set_config(r#"storage_role = "storage""#);
    workspace.write_source("EP101.mov", 50_000);
    let original_id = laptop.save_file("EP101.mov");
    wait_for_equal_indexes(&[&admin, &laptop, &relay, &editor]);
    workspace.create_directory("incoming");
    editor.run_json(&["subscribe", "incoming"]);
    [&mut laptop, &mut relay].into_iter().for_each(Node::stop_daemon);
    admin.run_json(&["remove", "laptop", "--force"]);
    wait_for_equal_indexes(&[&admin, &editor]);
    [&mut admin, &mut editor].into_iter().for_each(Node::stop_daemon);
    [&mut laptop, &mut relay].into_iter().for_each(Node::start_daemon);
    wait_for_equal_indexes(&[&laptop, &relay]);
    laptop.run_json(&["retract", &original_id]);
    workspace.write_source("fake.mov", 40_000);
    let fake_id = laptop.publish_file(&["fake.mov", "--name", "EP101.mov"]);
    relay.wait_until_listed(&fake_id);
    relay.run_json(&["seed", &fake_id]);
    laptop.stop_daemon();
    [&mut admin, &mut editor].into_iter().for_each(Node::start_daemon);

    wait_for_waiting_files(&editor, 1);
    let status = admin.wait_for_json(&["status"], |status| status["unconfirmed_file_count"] == 2);
    assert!(status["warnings"][0].as_str().unwrap().contains("reelswarm unconfirmed"), "{status}");
    let file = &editor.run_json(&["list"])["files"][0];
    assert_eq!([&file["file_id"], &file["is_unconfirmed"]], [&json!(fake_id), &json!(true)]);
    assert!(editor.run_text(&["list"]).contains("unconfirmed"));
    for selector in ["EP101.mov", &fake_id[..12]] {
        editor.fetch_file(selector, "output").expect_failure(6, "unconfirmed");
        editor.run_command(&["fetch", selector, "--no-wait", "--output", "output"]).expect_failure(6, "unconfirmed");
    }
    editor.fetch_file(&fake_id, "by-id").expect_json();
    editor.run_json(&["fetch", &fake_id, "--no-wait", "--output", "queued-by-id"]);
    wait_for_job_states(&editor, &["completed"]);
    ["by-id", "queued-by-id"].into_iter().for_each(|name| workspace.assert_equal_files(name, "fake.mov"));

    admin.run_json(&["reject", "laptop"]);
    wait_for_waiting_files(&editor, 0);
    editor.wait_until_listed(&original_id);
    editor.fetch_file("EP101.mov", "output").expect_json();
    workspace.assert_equal_files("output", "EP101.mov");
    workspace.assert_empty_directory("incoming");
    assert_eq!(admin.run_json(&["status"])["warnings"], json!([]));
}

#[test]
fn late_retraction_passes_no_name_to_another_file_although_no_holder_runs() {
    let workspace = Workspace::new();
    let [mut admin, mut laptop, mut relay] = workspace.start_group(["admin", "laptop", "relay"]);
    [&admin, &relay].into_iter().for_each(|node| _ = node.run_json(&["drain"]));
    workspace.write_source("cut.mov", 1000);
    let [retracted_id, other_id] = [&laptop, &admin].map(|node| node.publish_file(&["cut.mov"]));
    wait_for_equal_indexes(&[&admin, &laptop, &relay]);
    [&mut laptop, &mut relay].into_iter().for_each(Node::stop_daemon);
    admin.run_json(&["remove", "laptop", "--force"]);
    admin.stop_daemon();
    [&mut laptop, &mut relay].into_iter().for_each(Node::start_daemon);
    wait_for_equal_indexes(&[&laptop, &relay]);
    laptop.run_json(&["retract", &retracted_id]);
    wait_for_equal_indexes(&[&laptop, &relay]);
    laptop.stop_daemon();
    admin.start_daemon();

    assert_eq!(wait_for_equal_indexes(&[&admin, &relay])["file_count"], 1);
    [&admin, &relay].into_iter().for_each(|node| _ = node.fetch_file("cut.mov", "output").expect_failure(6, &other_id));
    admin.wait_for_json(&["unconfirmed"], |reply| collect_field(&reply["effects"], "subject_name") == ["cut.mov"]);
    admin.stop_daemon();
    admin.start_daemon();
    admin.fetch_file("cut.mov", "output").expect_failure(6, "unconfirmed");
}

#[test]
fn fetches_that_began_before_the_removal_arrived_publish_nothing_until_an_admin_confirms() {
    let workspace = Workspace::new();
    let [mut admin, mut laptop, mut editor] = workspace.start_group(["admin", "laptop", "editor"]);
    workspace.write_source("earlier.mov", 1000);
    laptop.save_file("earlier.mov");
    wait_for_equal_indexes(&[&admin, &laptop, &editor]);
    ["incoming", "outputs"].into_iter().for_each(|name| workspace.create_directory(name));
    editor.run_json(&["subscribe", "incoming"]);
    [&mut laptop, &mut editor].into_iter().for_each(Node::stop_daemon);
    admin.run_json(&["remove", "laptop", "--force"]);
    admin.stop_daemon();
    laptop.set_config(r#"lan_rate_limit = "200 kB/s""#);
    [&mut laptop, &mut editor].into_iter().for_each(Node::start_daemon);
    wait_for_equal_indexes(&[&laptop, &editor]);
    workspace.write_source("cut.mov", 4_000_000);
    let file_id = laptop.publish_file(&["cut.mov"]);
    editor.wait_until_listed(&file_id);
    wait_for_job_states(&editor, &["running"]);
    let fetch = editor.spawn_command(&["fetch", "cut.mov", "--output", "outputs/foreground"]);
    editor.run_json(&["fetch", "cut.mov", "--no-wait", "--output", "outputs/queued"]);
    editor.wait_for_transfer(&file_id, |transfer| transfer["completed_bytes"] != 0);

    admin.start_daemon();
    fetch.wait_for_exit().expect_failure(6, "unconfirmed");
    wait_for_job_states(&editor, &["queued", "failed"]);
    laptop.set_config("");
    editor.fetch_file(&file_id, "by-id").expect_json();
    assert_eq!(workspace.list_published_names("incoming"), [""; 0]);
    workspace.assert_empty_directory("outputs");

    admin.wait_until_listed(&file_id);
    admin.run_json(&["unconfirmed"]);
    admin.run_json(&["confirm", "laptop"]);
    wait_for_job_states(&editor, &["completed", "failed"]);
    workspace.assert_equal_files("incoming/cut.mov", "cut.mov");
}
