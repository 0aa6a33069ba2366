//! `recover` on a device that has the key of a retracted file, but no copy.

use std::fs;

use serde_json::json;

use crate::harness::{Node, Workspace, collect_field, corrupt_store, wait_for_equal_indexes};

/// Shares `path`, moves its pins to two members who joined later, and retracts it. Returns the sharer, a member who has
/// the key, the two holders and the file ID.
fn retract_moved_file(workspace: &Workspace, path: &str) -> ([Node; 4], String) {
    let [sharer, mut reader] = workspace.start_group(["sharer", "reader"]);
    // A recovery stores no ciphertext, so the quota must not limit it.
    reader.set_config(r#"quota = "1 kB""#);
    let file_id = sharer.publish_file(&[path]);
    let [first, second] = ["first", "second"].map(|name| workspace.add_node(name, &sharer, &[name]));
    first.wait_until_listed(&file_id);
    second.wait_until_listed(&file_id);
    sharer.run_json(&["drain"]);
    sharer.run_json(&["unseed", &file_id]);
    sharer.run_json(&["gc"]);
    sharer.run_json(&["retract", &file_id]);
    wait_for_equal_indexes(&[&sharer, &reader, &first, &second]);
    assert_eq!([&sharer, &reader].map(|node| node.run_json(&["status"])["stored_bytes"].clone()), [0, 0]);
    ([sharer, reader, first, second], file_id)
}

#[test]
fn device_with_the_key_recovers_from_holders_without_it_although_one_copy_is_damaged() {
    let workspace = Workspace::new();
    workspace.write_source("cut.mov", 3_000_000);
    let ([sharer, reader, mut first, mut second], file_id) = retract_moved_file(&workspace, "cut.mov");
    first.run_command(&["recover", "cut.mov", "--output", "output"]).expect_failure(5, "no key");
    reader.fetch_file(&file_id, "output").expect_failure(6, "retracted");
    let file = &sharer.run_json(&["recover"])["files"][0];
    assert_eq!([&file["name"], &file["is_local"]], [&json!("cut.mov"), &json!(false)]);
    assert_eq!(sharer.run_json(&["--offline", "recover"])["files"], json!([]));

    second.stop_daemon();
    first.stop_daemon();
    corrupt_store(&first.data_directory);
    first.start_daemon();
    first.wait_for_json(&["recover"], |reply| collect_field(&reply["files"], "name") == ["cut.mov"]);
    reader.run_command(&["recover", &file_id, "--output", "output"]).expect_failure(6, "no reachable device supplies");
    assert!(!workspace.get_path("output").exists());
    second.start_daemon();
    for (node, selector) in [(&sharer, "cut.mov"), (&reader, &file_id)] {
        assert_eq!(node.run_json(&["recover", selector, "--output", &node.name])["file_id"], file_id);
        workspace.assert_equal_files(&node.name, "cut.mov");
        node.wait_for_json(&["status"], |status| status["stored_bytes"] == 0 && status["file_count"] == 0);
    }
}

#[test]
fn directory_is_recovered_from_other_devices() {
    let workspace = Workspace::new();
    workspace.create_directory("card");
    (0..3).for_each(|index| workspace.write_source(&format!("card/{index}.mov"), 400_000));
    let ([_sharer, reader, _first, _second], _) = retract_moved_file(&workspace, "card");
    reader.run_json(&["recover", "card/", "--output", "output"]);
    assert_eq!(fs::read_dir(workspace.get_path("output")).unwrap().count(), 3);
    (0..3).for_each(|index| workspace.assert_equal_files(&format!("output/{index}.mov"), &format!("card/{index}.mov")));
}
