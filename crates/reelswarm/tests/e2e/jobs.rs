//! `fetch --no-wait` and `jobs`.

use std::fs;

use crate::harness::{Node, SlowTransfer, Workspace, collect_field, get_string};

#[track_caller]
fn wait_for_job_states(node: &Node, expected: &[&str]) {
    node.wait_for_json(&["jobs"], |reply| collect_field(&reply["jobs"], "state") == expected);
}

#[test]
fn queue_survives_a_crash_with_its_states_and_priorities() {
    let workspace = Workspace::new();
    let SlowTransfer { mut sharer, mut fetcher, file_id } = SlowTransfer::new(&workspace);
    for job_id in 1..=4 {
        let job = fetcher.run_json(&["fetch", &file_id, "--no-wait", "--output", &format!("outputs/{job_id}")]);
        assert_eq!(job["job_id"], job_id);
    }
    assert_eq!(fetcher.run_json(&["jobs", "pause", "1"])["state"], "paused");
    assert_eq!(fetcher.run_json(&["jobs", "cancel", "2"])["state"], "cancelled");
    fetcher.run_json(&["jobs", "priority", "3", "-5"]);
    fetcher.run_command(&["jobs", "pause", "9"]).expect_failure(1, "no job 9");
    fetcher.kill_daemon();
    sharer.set_config("");
    fetcher.start_daemon();

    wait_for_job_states(&fetcher, &["paused", "cancelled", "completed", "completed"]);
    assert_eq!(fetcher.run_json(&["jobs"])["jobs"][2]["priority"], -5);
    assert_eq!(workspace.list_published_names("outputs"), ["3", "4"]);
    fetcher.run_json(&["jobs", "resume", "1"]);
    wait_for_job_states(&fetcher, &["completed", "cancelled", "completed", "completed"]);
    assert_eq!(workspace.list_directory("outputs"), ["1", "3", "4"]);
    for output_path in ["outputs/1", "outputs/3", "outputs/4"] {
        workspace.assert_equal_files(output_path, "cut.mov");
    }
}

#[test]
fn crash_between_publication_and_completion_is_not_a_failure() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["alice"]);
    workspace.create_directory("card");
    workspace.write_source("card/cut.mov", 50_000);
    for (source_path, output_path) in [("card/cut.mov", "file"), ("card", "directory"), ("card/cut.mov", "replaced")] {
        node.run_json(&["fetch", &node.publish_file(&[source_path]), "--no-wait", "--output", output_path]);
    }
    wait_for_job_states(&node, &["completed"; 3]);
    node.kill_daemon();
    for job_id in 1..=3 {
        let path = node.data_directory.join(format!("jobs/{job_id}.json"));
        fs::write(&path, fs::read_to_string(&path).unwrap().replace("\"completed\"", "\"queued\"")).unwrap();
    }
    fs::write(workspace.get_path("replaced"), [7; 50_000]).unwrap();
    node.start_daemon();
    wait_for_job_states(&node, &["completed", "completed", "failed"]);
    assert_eq!(workspace.read_file("replaced"), [7; 50_000]);
}

#[test]
fn job_writes_its_manifest_even_after_a_crash_that_follows_the_publication() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["alice"]);
    workspace.create_directory("card");
    workspace.write_source("card/cut.mov", 50_000);
    node.run_json(&["fetch", &node.publish_file(&["card"]), "--no-wait", "--mhl", "--output", "output"]);
    let read_manifest = |node: &Node| {
        wait_for_job_states(node, &["completed"]);
        fs::read_to_string(get_string(&node.run_json(&["jobs"])["jobs"][0], "mhl_path")).unwrap()
    };
    assert!(read_manifest(&node).contains("cut.mov"));
    node.kill_daemon();
    let path = node.data_directory.join("jobs/1.json");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("\"completed\"", "\"queued\"")).unwrap();
    node.start_daemon();
    assert!(read_manifest(&node).contains("verified"));
}

#[test]
fn job_for_an_unknown_file_can_be_cancelled_while_another_file_has_its_path() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["alice"]);
    workspace.write_source("cut.mov", 1000);
    let unknown_id = "1".repeat(node.publish_file(&["cut.mov"]).len());
    node.run_json(&["fetch", &unknown_id, "--no-wait", "--output", "output"]);
    wait_for_job_states(&node, &["running"]);
    node.fetch_file("cut.mov", "output").expect_json();
    assert_eq!(node.run_json(&["jobs", "cancel", "1"])["state"], "cancelled");
    workspace.assert_equal_files("output", "cut.mov");
}
