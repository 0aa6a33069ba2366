//! `contents` and `fetch --include`.

use std::fs;

use serde_json::json;

use crate::attributes::{assert_tagged_file, write_tagged_file};
use crate::harness::{Node, Workspace, collect_field, copy_directory};
use crate::playback::NO_STORAGE_CONFIG;

const CLIP_BYTES: usize = 2_000_000;

/// Returns the sharer, a device that stores no replica, and the ID of the directory `card`.
fn share_card(workspace: &Workspace) -> (Node, Node, String) {
    let [ana, mut ben] = workspace.start_group(["ana", "ben"]);
    ben.set_config(NO_STORAGE_CONFIG);
    ["outputs", "card", "card/audio", "card/audio/empty", "card/clips"]
        .into_iter()
        .for_each(|name| workspace.create_directory(name));
    ["a.mov", "b [1].mov", "c.mov"]
        .into_iter()
        .for_each(|name| workspace.write_source(&format!("card/clips/{name}"), CLIP_BYTES));
    write_tagged_file(workspace, "card/audio/a.WAV", 100);
    std::os::unix::fs::symlink("clips/a.mov", workspace.get_path("card/latest")).unwrap();
    let file_id = ana.start_share(&["card"]);
    (ana, ben, file_id)
}

fn count_received_bytes(node: &Node) -> usize {
    let metrics = node.run_text(&["metrics"]);
    let line =
        metrics.lines().find(|line| !line.starts_with('#') && line.contains("piece") && line.contains("received"));
    line.expect(&metrics).rsplit(' ').next().unwrap().parse().unwrap()
}

#[test]
fn one_clip_costs_its_own_bytes_and_is_not_seeded() {
    let workspace = Workspace::new();
    let (ana, ben, file_id) = share_card(&workspace);
    ben.run_json(&["fetch", &file_id, "--include", "clips/b [1].mov", "-o", "outputs/clip"]);
    assert_eq!(
        [workspace.list_directory("outputs/clip"), workspace.list_directory("outputs/clip/clips")],
        [["clips"], ["b [1].mov"]]
    );
    workspace.assert_equal_files("outputs/clip/clips/b [1].mov", "card/clips/b [1].mov");
    let received_bytes = count_received_bytes(&ben);
    assert!((CLIP_BYTES..CLIP_BYTES * 105 / 100).contains(&received_bytes), "received_bytes={received_bytes}");

    ben.run_json(&[
        "fetch",
        &file_id,
        "--include",
        "audio/",
        "--include",
        "*A.mov",
        "--include",
        "latest",
        "-o",
        "outputs/some",
    ]);
    assert_eq!(workspace.list_directory("outputs/some/audio"), ["a.WAV", "empty"]);
    assert_eq!(workspace.list_directory("outputs/some/clips"), ["a.mov"]);
    workspace.assert_equal_files("outputs/some/latest", "card/clips/a.mov");
    assert_tagged_file(&workspace, "outputs/some/audio/a.WAV", 100);
    assert_eq!(collect_field(&ben.run_json(&["seeders", &file_id])["seeders"], "member"), ["ana"]);

    let entries = &ben.run_json(&["contents", "card"])["entries"];
    let expected =
        ["audio", "audio/a.WAV", "audio/empty", "clips", "clips/a.mov", "clips/b [1].mov", "clips/c.mov", "latest"];
    assert_eq!(collect_field(entries, "path"), expected);
    assert_eq!(entries[4], json!({"path": "clips/a.mov", "kind": "file", "size_bytes": CLIP_BYTES}));
    assert_eq!([&entries[0]["kind"], &entries[7]["kind"]], ["directory", "symlink"]);

    let fetch_items = |file: &str, pattern, path| {
        ben.run_command(&["fetch", file, "--include", "clips", "--include", pattern, "-o", path])
    };
    fetch_items("card", "*.r3d", "outputs/none").expect_failure(6, r#"no item matches "*.r3d""#);
    fetch_items("card", "audio", "outputs/clip").expect_failure(4, "exists");
    assert_eq!(fetch_items("card", "[", "outputs/none").exit_code, Some(2));
    let single_id = ana.start_share(&["card/clips/a.mov"]);
    fetch_items(&single_id, "*", "outputs/none").expect_failure(2, "single file");
    ben.run_command(&["contents", &single_id]).expect_failure(2, "single file");
    assert_eq!(workspace.list_directory("outputs"), ["clip", "some"]);
}

#[test]
fn job_resumes_after_a_crash_and_refetches_a_damaged_staging() {
    for is_damaged in [false, true] {
        let workspace = Workspace::new();
        let (mut ana, mut ben, file_id) = share_card(&workspace);
        ana.wait_until_listed(&file_id);
        ana.set_config(r#"lan_rate_limit = "200 kB/s""#);
        ben.run_json(&["fetch", &file_id, "--no-wait", "--include", "clips/c.mov", "-o", "outputs/clip"]);
        ben.wait_for_transfer(&file_id, |transfer| transfer["completed_bytes"].as_u64() > Some(400_000));
        ben.kill_daemon();
        assert_eq!(workspace.list_published_names("outputs"), [""; 0]);
        if is_damaged {
            let staging = workspace.list_directory("outputs").remove(0);
            workspace.write_source(&format!("outputs/{staging}/content/clips/c.mov"), 300_000);
        }
        let (jobs_path, backup_path) = (ben.data_directory.join("jobs"), workspace.get_path("jobs"));
        copy_directory(&jobs_path, &backup_path);
        ana.set_config("");
        ben.start_daemon();
        ben.wait_for_json(&["jobs"], |reply| reply["jobs"][0]["state"] == "completed");
        workspace.assert_equal_files("outputs/clip/clips/c.mov", "card/clips/c.mov");
        assert_eq!(
            [workspace.list_directory("outputs"), workspace.list_directory("outputs/clip/clips")],
            [["clip"], ["c.mov"]]
        );
        assert_eq!(count_received_bytes(&ben) > CLIP_BYTES, is_damaged);

        // The state after a crash between the publication and its record.
        ben.kill_daemon();
        fs::remove_dir_all(&jobs_path).and_then(|()| fs::rename(backup_path, jobs_path)).unwrap();
        if is_damaged {
            workspace.write_source("outputs/clip/clips/c.mov", CLIP_BYTES);
        }
        ben.start_daemon();
        ben.wait_for_json(&["jobs"], |reply| {
            reply["jobs"][0]["state"] == if is_damaged { "failed" } else { "completed" }
        });
    }
}

#[test]
fn retraction_leaves_no_part_of_a_selection() {
    let workspace = Workspace::new();
    let (mut ana, ben, file_id) = share_card(&workspace);
    ana.wait_until_listed(&file_id);
    ana.set_config(r#"lan_rate_limit = "200 kB/s""#);
    let fetch = ben.spawn_command(&["fetch", &file_id, "--include", "clips", "-o", "outputs/clips"]);
    ben.wait_for_transfer(&file_id, |transfer| transfer["completed_bytes"].as_u64() > Some(50_000));
    ana.run_json(&["retract", &file_id]);
    fetch.wait_for_exit().expect_failure(6, "retracted");
    workspace.assert_empty_directory("outputs");
}

#[test]
fn copy_that_starts_during_a_selection_counts_with_its_whole_size() {
    let workspace = Workspace::new();
    let (mut ana, mut ben, file_id) = share_card(&workspace);
    ben.wait_until_listed(&file_id);
    ben.run_json(&["drain"]);
    ana.set_config(r#"lan_rate_limit = "200 kB/s""#);
    ben.set_config("");
    ben.run_json(&["fetch", &file_id, "--no-wait", "--include", "clips/c.mov", "-o", "outputs/clip"]);
    ben.wait_for_transfer(&file_id, |transfer| transfer["completed_bytes"].as_u64() > Some(50_000));
    ben.run_command(&["seed", &file_id, "--timeout", "1"]).expect_failure(3, "timed out");
    ana.set_config("");
    ben.run_json(&["seed", &file_id]);
    assert_eq!(ben.run_json(&["status"])["stored_bytes"], ana.run_json(&["status"])["stored_bytes"]);
}

#[test]
fn job_recognizes_a_whole_directory_that_was_published_without_its_record() {
    let workspace = Workspace::new();
    let (mut ana, mut ben, file_id) = share_card(&workspace);
    ben.wait_until_listed(&file_id);
    ana.fetch_file(&file_id, "published").expect_json();
    ana.stop_daemon();
    ben.run_json(&["fetch", &file_id, "--no-wait", "--offline", "-o", "outputs/card"]);
    ben.kill_daemon();
    fs::rename(workspace.get_path("published"), workspace.get_path("outputs/card")).unwrap();
    [&mut ana, &mut ben].into_iter().for_each(Node::start_daemon);
    ben.wait_for_json(&["jobs"], |reply| reply["jobs"][0]["state"] == "completed");
}

#[test]
fn selection_with_a_manifest_is_verified_against_the_history_of_the_share() {
    let workspace = Workspace::new();
    let (ana, ben, file_id) = share_card(&workspace);
    ana.run_json(&["fetch", &file_id, "--mhl", "-o", "offload"]);
    fs::write(workspace.get_path("offload/clips/a.mov"), "corrupt").unwrap();
    let file_id = ana.start_share(&["offload"]);
    let fetch_clip = |path| ben.run_command(&["fetch", &file_id, "--include", path, "--mhl", "-o", "outputs/clip"]);
    fetch_clip("clips/a.mov").expect_failure(1, "the existing manifest has");
    assert_eq!(workspace.list_published_names("outputs"), [""; 0]);
    fetch_clip("clips/c.mov").expect_json();
    assert_eq!(workspace.list_directory("outputs/clip"), ["ascmhl", "clips"]);
}

#[test]
fn selected_history_is_left_out_only_if_it_requires_an_unselected_file() {
    let workspace = Workspace::new();
    let (ana, ben, file_id) = share_card(&workspace);
    ana.run_json(&["fetch", &file_id, "--mhl", "-o", "offload"]);
    fs::write(workspace.get_path("offload/unlisted.txt"), "notes").unwrap();
    let file_id = ana.start_share(&["offload"]);
    for (patterns, output_path, expected_manifest_count) in [
        (&["ascmhl", "clips/a.mov"][..], "outputs/directory", 1),
        (&["*.xml", "*.mhl", "clips/a.mov"], "outputs/documents", 1),
        (&["ascmhl", "clips", "audio", "latest"], "outputs/listed", 2),
    ] {
        let mut arguments = vec!["fetch", &file_id, "--mhl", "-o", output_path];
        arguments.extend(patterns.iter().flat_map(|pattern| ["--include", *pattern]));
        ben.run_json(&arguments);
        assert_eq!(workspace.list_directory(&format!("{output_path}/ascmhl")).len(), expected_manifest_count + 1);
    }
}
