//! `share --replaces`, `versions`, `fetch --latest`, and the links of a watch.

use std::fs;

use serde_json::Value;

use crate::harness::{Node, Workspace, collect_field, get_string, wait_for_equal_indexes};

#[track_caller]
fn wait_for_versions(node: &Node, file: &str, expected_count: usize) -> Vec<Value> {
    let is_expected = |versions: &Vec<Value>| {
        versions.len() == expected_count && versions.iter().all(|version| version["is_sealing"] == false)
    };
    let reply = node.wait_for_json(&["versions", file], |reply| reply["versions"].as_array().is_some_and(is_expected));
    reply["versions"].as_array().unwrap().clone()
}

fn collect_values(versions: &[Value], field: &str) -> Vec<Value> {
    versions.iter().map(|version| version[field].clone()).collect()
}

#[test]
fn members_see_one_stack_fetch_its_latest_version_and_are_warned_about_older_ones() {
    let workspace = Workspace::new();
    let [mut ana, ben] = workspace.start_group(["ana", "ben"]);
    ["v1.mov", "v2.mov", "v3.mov", "v4.mov"].into_iter().for_each(|name| workspace.write_source(name, 50_000));
    let first_id = ana.publish_file(&["v1.mov"]);
    let second_id = ana.publish_file(&["v2.mov", "--replaces", "v1.mov"]);
    ana.kill_daemon();
    ana.start_daemon();
    let third_id = ana.publish_file(&["v3.mov", "--replaces", &second_id[..8]]);
    ben.wait_until_listed(&ana.start_share(&["v4.mov"]));
    let versions = wait_for_versions(&ben, "v2.mov", 3);
    assert_eq!(collect_values(&versions, "name"), ["v1.mov", "v2.mov", "v3.mov"]);
    assert_eq!(collect_values(&versions, "is_latest"), [false, false, true]);
    assert_eq!(versions, wait_for_versions(&ana, &third_id, 3));
    assert_eq!(collect_values(&wait_for_versions(&ben, "v4.mov", 1), "is_latest"), [true]);
    assert!(ben.run_text(&["versions", "v1.mov"]).ends_with("latest\n"));

    let reply = ben.run_json(&["fetch", "v1.mov", "--latest", "--output", "latest"]);
    assert_eq!((get_string(&reply, "file_id"), reply.get("warnings")), (third_id.clone(), None));
    workspace.assert_equal_files("latest", "v3.mov");
    assert_eq!(ben.run_json(&["fetch", &first_id, "--latest", "--no-wait", "--output", "queued"])["file_id"], third_id);
    for options in [&["--output", "older"][..], &["--no-wait", "--output", "queued-older"]] {
        let output = ben.run_command(&[&["fetch", "v1.mov"], options].concat());
        assert!(output.stderr.contains(r#"a newer version exists: "v3.mov""#), "{output:?}");
        assert!(output.expect_json()["warnings"][0].is_string());
    }
    workspace.assert_equal_files("older", "v1.mov");

    ben.run_command(&["share", "v4.mov", "--replaces", "v3.mov"]).expect_failure(5, "another member");
    ana.run_command(&["share", "v4.mov", "--replaces", "v0.mov"]).expect_failure(6, "no file has the name");
    ana.run_json(&["retract", &second_id]);
    ana.run_command(&["share", "v4.mov", "--replaces", &second_id]).expect_failure(6, "retracted");
    assert_eq!(collect_values(&wait_for_versions(&ben, &first_id, 2), "version_number"), [1, 3]);
    ben.run_command(&["versions", &second_id]).expect_failure(6, "retracted");

    let output = ana.run_command(&["share", "--no-wait", "v2.mov", "--replaces", "v1.mov"]);
    assert!(output.stderr.contains("ambiguous"), "{output:?}");
    assert_eq!(collect_values(&wait_for_versions(&ben, &first_id, 3), "is_latest"), [false; 3]);
    ben.run_command(&["fetch", "v1.mov", "--latest", "--output", "forked"]).expect_failure(6, &third_id[..12]);
    ana.run_json(&["retract", &third_id]);
    wait_for_versions(&ben, &first_id, 2);
    ben.run_json(&["fetch", "v1.mov", "--latest", "--output", "forked"]);
    workspace.assert_equal_files("forked", "v2.mov");
}

#[test]
fn equal_names_select_a_stack_only_if_the_sharer_linked_them() {
    let workspace = Workspace::new();
    let [ana] = workspace.start_group(["ana"]);
    workspace.write_source("cut.mov", 100);
    let mut file_ids = vec![ana.publish_file(&["cut.mov"])];
    file_ids.extend((0..2).map(|_| ana.publish_file(&["cut.mov", "--replaces", "cut.mov"])));
    assert_eq!(collect_field(&ana.run_json(&["versions", "cut.mov"])["versions"], "file_id"), file_ids);
    assert_eq!(ana.run_json(&["fetch", "cut.mov", "--latest", "--output", "latest"])["file_id"], file_ids[2]);
    ana.fetch_file("cut.mov", "output").expect_failure(6, "--latest");

    ana.publish_file(&["cut.mov"]);
    ana.run_command(&["versions", "cut.mov"]).expect_failure(6, "matches 4 files");
    ana.run_command(&["fetch", "cut.mov", "--latest", "--output", "output"]).expect_failure(6, "matches 4 files");
    ana.run_command(&["share", "cut.mov", "--replaces", "cut.mov"]).expect_failure(6, "matches 4 files");
}

#[test]
fn watch_links_the_exports_of_one_path_across_restarts_and_retractions() {
    let workspace = Workspace::new();
    let [mut ana] = workspace.start_group(["ana"]);
    workspace.create_directory("exports");
    ana.run_json(&["watch", "exports", "--quiet-period", "1"]);
    let write_export = |name, content| fs::write(workspace.get_path("exports").join(name), content).unwrap();
    write_export("cut.raw", "first");
    write_export("other.raw", "unrelated");
    let first_id = get_string(&wait_for_versions(&ana, "cut.raw", 1)[0], "file_id");
    wait_for_versions(&ana, "other.raw", 1);
    write_export("cut.raw", "second");
    wait_for_versions(&ana, "cut.raw", 2);
    write_export("cut.raw", "the third");
    let third_id = get_string(&wait_for_versions(&ana, "cut.raw", 3)[2], "file_id");
    [first_id, third_id].iter().for_each(|file_id| _ = ana.run_json(&["retract", file_id]));
    ana.stop_daemon();
    write_export("cut.raw", "and a fourth");
    ana.start_daemon();
    assert_eq!(collect_values(&wait_for_versions(&ana, "cut.raw", 2), "is_latest"), [false, true]);
    ana.run_json(&["fetch", "cut.raw", "--latest", "--output", "latest"]);
    assert_eq!(workspace.read_file("latest"), b"and a fourth");
    wait_for_versions(&ana, "other.raw", 1);
}

#[test]
fn version_from_a_removed_device_is_fetched_as_the_latest_only_after_its_confirmation() {
    let workspace = Workspace::new();
    let [mut admin, mut laptop, mut editor] = workspace.start_group(["admin", "laptop", "editor"]);
    ["v1.mov", "v2.mov"].into_iter().for_each(|name| workspace.write_source(name, 50_000));
    let first_id = laptop.save_file("v1.mov");
    wait_for_equal_indexes(&[&admin, &laptop, &editor]);
    admin.stop_daemon();
    let second_id = laptop.publish_file(&["v2.mov", "--replaces", "v1.mov"]);
    editor.wait_until_listed(&second_id);
    editor.run_json(&["seed", &second_id]);
    [&mut laptop, &mut editor].into_iter().for_each(Node::stop_daemon);
    admin.start_daemon();
    admin.run_json(&["remove", "laptop", "--force"]);
    editor.start_daemon();
    editor.wait_for_json(&["versions", &first_id], |reply| reply["versions"][1]["is_unconfirmed"] == true);
    for file_id in [&first_id, &second_id] {
        editor.run_command(&["fetch", file_id, "--latest", "--output", "latest"]).expect_failure(6, "unconfirmed");
    }
    admin.wait_for_json(&["unconfirmed"], |reply| collect_field(&reply["effects"], "kind") == ["share"]);
    admin.run_json(&["confirm", "laptop"]);
    editor.wait_for_json(&["versions", &first_id], |reply| reply["versions"][1]["is_latest"] == true);
    editor.run_json(&["fetch", &first_id, "--latest", "--output", "latest"]);
    workspace.assert_equal_files("latest", "v2.mov");
}

#[test]
fn latest_version_of_an_unknown_full_id_is_awaited() {
    let workspace = Workspace::new();
    let [mut ana, mut ben] = workspace.start_group(["ana", "ben"]);
    ["v1.mov", "v2.mov"].into_iter().for_each(|name| workspace.write_source(name, 1000));
    ben.stop_daemon();
    let first_id = ana.publish_file(&["v1.mov"]);
    ana.publish_file(&["v2.mov", "--replaces", &first_id]);
    ana.stop_daemon();
    ben.start_daemon();
    let arguments = ["fetch", &first_id, "--latest", "--output", "latest", "--offline", "--timeout", "1"];
    ben.run_command(&arguments).expect_failure(3, "have not reached this device");
    ana.start_daemon();
    ben.run_json(&[&arguments[..5], &["--timeout", "60"]].concat());
    workspace.assert_equal_files("latest", "v2.mov");
}
