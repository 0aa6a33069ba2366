//! A record of a job or a rule that cannot be read is an error.

use std::fs;
use std::path::PathBuf;

use serde_json::json;

use crate::harness::{Node, RunningCommand, Workspace, get_string};

/// Returns a stopped node and the path of the record of its subscription.
fn create_subscription(workspace: &Workspace) -> (Node, PathBuf) {
    let [mut node] = workspace.start_group(["ana"]);
    workspace.create_directory("incoming");
    let rule_id = get_string(&node.run_json(&["subscribe", "incoming"]), "rule_id");
    node.stop_daemon();
    let path = node.data_directory.join(format!("subscriptions/{rule_id}.json"));
    (node, path)
}

#[test]
fn unreadable_record_or_directory_keeps_the_daemon_from_starting() {
    let workspace = Workspace::new();
    let (mut node, rule_path) = create_subscription(&workspace);
    let (backup_path, jobs_path) = (workspace.get_path("backup"), node.data_directory.join("jobs"));
    let job_path = jobs_path.join("1.json");
    fs::write(&job_path, "").unwrap();
    for path in [&job_path, &jobs_path, &rule_path, rule_path.parent().unwrap()] {
        // Unlike a mode of 0, a link to itself is unreadable for root too.
        fs::rename(path, &backup_path).unwrap();
        std::os::unix::fs::symlink(path, path).unwrap();
        let output = RunningCommand::spawn(node.build_command().arg("daemon")).wait_for_exit();
        let expected = format!("cannot read {}", path.display());
        assert!(output.exit_code == Some(1) && output.stderr.contains(&expected), "{output:?}");
        fs::remove_file(path).unwrap();
        fs::rename(&backup_path, path).unwrap();
    }
    node.start_daemon();
    assert_eq!(node.run_json(&["subscriptions"])["rules"].as_array().unwrap().len(), 1);
}

#[test]
fn damaged_record_is_kept_and_reported_until_the_user_deletes_it() {
    let workspace = Workspace::new();
    let (mut node, rule_path) = create_subscription(&workspace);
    fs::write(&rule_path, "{\"format_version\":1,").unwrap();
    node.start_daemon();
    node.stop_daemon();
    node.start_daemon();
    let expected = format!("subscriptions-{}", rule_path.file_name().unwrap().display());
    assert!(node.run_text(&["status"]).contains(&expected));
    let output = node.run_command(&["doctor"]);
    assert!(output.exit_code == Some(1) && output.stdout.contains(&expected), "{output:?}");
    fs::remove_dir_all(node.data_directory.join("damaged")).unwrap();
    assert_eq!(node.run_json(&["status"])["warnings"], json!([]));
}
