//! `demo`, `init`, `daemon`, `config` and usage errors.

use crate::harness::{RunningCommand, Workspace};

#[test]
fn demo_verifies_every_node_and_cleans_up() {
    let workspace = Workspace::new();
    workspace.create_directory("temporary");
    workspace.write_source("cut.mov", 1_000_000);
    for source_options in [["--file", "cut.mov"], ["--size", "1MB"]] {
        let mut command = workspace.create_node("unused").build_command();
        command.env("TMPDIR", workspace.get_path("temporary")).args(["--json", "demo", "--nodes", "4"]);
        let report = RunningCommand::spawn(command.args(source_options)).wait_for_exit().expect_json();
        assert_eq!([&report["node_count"], &report["verified_count"], &report["size_bytes"]], [4, 4, 1_000_000]);
        assert_eq!(report["state"], "saved");
        workspace.assert_empty_directory("temporary");
    }
}

#[test]
fn invalid_arguments_are_usage_errors() {
    let workspace = Workspace::new();
    let node = workspace.create_node("alice");
    let cases: [(&[&str], &str); 7] = [
        (&["fetch", "cut.mov"], "--output"),
        (&["fetch", "", "--output", "output"], "FILE"),
        (&["share", "cut.mov", "--timeout", "soon"], "soon"),
        (&["list", "--min-size", "large"], "500 GB"),
        (&["invite", "bob", "--device"], "--device"),
        (&["recover", "cut.mov"], "--output"),
        (&["shar"], "share"),
    ];
    for (arguments, expected_text) in cases {
        node.run_command(arguments).expect_failure(2, expected_text);
    }
}

#[test]
fn data_directory_holds_one_device_and_one_daemon() {
    let workspace = Workspace::new();
    let mut node = workspace.create_node("alice");
    node.run_command(&["status"]).expect_failure(8, "reelswarm init");
    let enrollment = node.init_group();
    node.run_enrollment(&["init", "--group", "second", "--name", "bob"]).expect_failure(1, "already");
    node.run_command(&["list"]).expect_failure(8, "reelswarm daemon");

    node.start_daemon();
    node.run_command(&["daemon"]).expect_failure(1, "already running");
    assert_eq!(node.run_json(&["status"])["device_id"], enrollment["device_id"]);
    node.run_command(&["share", "missing.mov"]).expect_failure(1, "missing.mov");
    node.kill_daemon();
    node.run_command(&["status"]).expect_failure(8, "reelswarm daemon");
}

#[test]
fn config_prints_the_settings_and_names_an_unknown_key() {
    let workspace = Workspace::new();
    let mut node = workspace.create_node("alice");
    node.init_group();
    node.set_config(r#"quota = "1.5 GB""#);
    assert_eq!(node.run_json(&["config"])["quota"], 1_500_000_000);
    assert!(node.run_text(&["config"]).contains("1.5 GB"));
    node.set_config("qouta = 1");
    node.run_command(&["config"]).expect_failure(1, "qouta");
}
