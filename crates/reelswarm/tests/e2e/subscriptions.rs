//! `subscribe`, and subscriptions in `config.toml`.

use std::fs;

use rustix::process::Signal;

use crate::harness::{Node, SlowTransfer, Workspace, collect_field, get_string};

/// Returns a sharer and a subscriber. The sources `first` and `second` and the directory `incoming` exist.
fn start_pair(workspace: &Workspace) -> [Node; 2] {
    workspace.write_source("first", 40_000);
    workspace.write_source("second", 50_000);
    workspace.create_directory("incoming");
    workspace.start_group(["ana", "ben"])
}

#[track_caller]
fn wait_for_completed_jobs(node: &Node, job_count: usize) {
    node.wait_for_json(&["jobs"], |reply| collect_field(&reply["jobs"], "state") == vec!["completed"; job_count]);
}

#[test]
fn only_new_shares_that_pass_every_filter_are_fetched() {
    let workspace = Workspace::new();
    let [ana, ben] = start_pair(&workspace);
    let cleo = workspace.add_node("cleo", &ana, &["cleo"]);
    ben.wait_until_listed(&ana.start_share(&["first", "--name", "old.mov", "--tag", "cuts"]));
    let arguments = ["subscribe", "incoming", "--tag", "CUTS", "--sharer", "ana", "--pattern", "*.mov"];
    let rule_id = get_string(&ben.run_json(&arguments), "rule_id");
    assert_eq!(ben.run_json(&arguments)["rule_id"], rule_id);
    for (sharer, name, tag) in
        [(&ana, "a.wav", "cuts"), (&ana, "b.mov", "dailies"), (&cleo, "c.mov", "cuts"), (&ana, "new.MOV", "cuts")]
    {
        ben.wait_until_listed(&sharer.start_share(&["second", "--name", name, "--tag", tag]));
    }
    wait_for_completed_jobs(&ben, 1);
    assert_eq!(workspace.list_directory("incoming"), ["new.MOV"]);
    workspace.assert_equal_files("incoming/new.MOV", "second");

    ben.run_json(&["unsubscribe", &rule_id]);
    ben.wait_until_listed(&ana.start_share(&["first", "--name", "late.mov", "--tag", "cuts"]));
    ben.publish_file(&["first", "--name", "own.mov"]);
    ben.run_json(&["subscribe", "incoming", "--pattern", "o*", "--include-existing"]);
    wait_for_completed_jobs(&ben, 2);
    assert_eq!(workspace.list_directory("incoming"), ["new.MOV", "old.mov"]);
}

#[test]
fn subscription_survives_a_crash_and_sleep_and_does_not_restore_deleted_files() {
    let workspace = Workspace::new();
    let [ana, mut ben] = start_pair(&workspace);
    ben.run_json(&["subscribe", "incoming"]);
    ana.publish_file(&["first"]);
    wait_for_completed_jobs(&ben, 1);
    ben.signal_daemon(Signal::STOP);
    let retracted_id = ana.publish_file(&["first", "--name", "during-sleep"]);
    ben.signal_daemon(Signal::CONT);
    wait_for_completed_jobs(&ben, 2);

    ben.kill_daemon();
    fs::remove_file(workspace.get_path("incoming/first")).unwrap();
    // The queue forgets old jobs, so the subscription must not depend on it.
    fs::remove_dir_all(ben.data_directory.join("jobs")).unwrap();
    ana.run_json(&["retract", &retracted_id]);
    ana.publish_file(&["second"]);
    ben.start_daemon();
    wait_for_completed_jobs(&ben, 1);
    assert_eq!(workspace.list_directory("incoming"), ["during-sleep", "second"]);
}

#[test]
fn job_starts_from_the_offer_while_the_sharer_is_sealing() {
    let workspace = Workspace::new();
    let [ana, ben] = start_pair(&workspace);
    ben.run_json(&["subscribe", "incoming"]);
    fs::File::create(workspace.get_path("large")).unwrap().set_len(1 << 30).unwrap();
    let file_id = ana.start_share(&["large"]);
    // The change fails the share, so that no `Share` entry ever follows the offer.
    fs::File::options().write(true).open(workspace.get_path("large")).unwrap().set_len((1 << 30) + 1).unwrap();
    ana.wait_for_json(&["status", &file_id], |status| status["state"] == "failed");
    let reply = ben.wait_for_json(&["jobs"], |reply| collect_field(&reply["jobs"], "state") == ["failed"]);
    assert_eq!(reply["jobs"][0]["file_id"], file_id);
    workspace.assert_empty_directory("incoming");
}

#[test]
fn names_neither_overwrite_nor_leave_the_directory() {
    let workspace = Workspace::new();
    let [ana, ben] = start_pair(&workspace);
    fs::write(workspace.get_path("incoming/cut.mov"), "local").unwrap();
    ben.run_json(&["subscribe", "incoming"]);
    ben.run_json(&["subscribe", "incoming", "--sharer", "ana"]);
    let (absolute_name, long_name) = (workspace.get_path("escaped").display().to_string(), "é".repeat(400) + ".mov");
    let file_id = ana.publish_file(&["first", "--name", "cut.mov"]);
    let mut expected_names = vec![format!("cut ({}).mov", &file_id[..12])];
    for (name, expected) in [
        ("../escaped", "_._escaped".to_owned()),
        ("..", "_.".to_owned()),
        (".profile", "_profile".to_owned()),
        ("cut\u{202e}vom.exe", "cut_vom.exe".to_owned()),
        ("a\\b\n", "a_b_".to_owned()),
        (&absolute_name, absolute_name.replace('/', "_")),
        (&long_name, "é".repeat(125) + ".mov"),
    ] {
        ana.publish_file(&["first", "--name", name]);
        expected_names.push(expected);
    }
    wait_for_completed_jobs(&ben, expected_names.len());
    expected_names.iter().for_each(|name| workspace.assert_equal_files(&format!("incoming/{name}"), "first"));
    assert_eq!(workspace.list_directory("incoming").len(), expected_names.len() + 1);
    assert_eq!(workspace.read_file("incoming/cut.mov"), b"local");
    assert!(!workspace.get_path("escaped").exists());
}

#[test]
fn configured_subscription_waits_for_its_directory_and_for_the_key() {
    let workspace = Workspace::new();
    let [ana] = workspace.start_group(["ana"]);
    workspace.write_source("cut.mov", 40_000);
    let file_id = ana.publish_file(&["cut.mov"]);
    let mut ben = workspace.add_node("ben", &ana, &["ben"]);
    let directory = workspace.get_path("volume");
    ben.set_config(&format!("[[subscription]]\ndirectory = {directory:?}\ninclude_existing = true"));
    let reply = ben.wait_for_json(&["subscriptions"], |reply| reply["rules"][0]["error"].is_string());
    ben.run_command(&["doctor"]).expect_failure(1, "failed");
    ben.run_command(&["unsubscribe", &get_string(&reply["rules"][0], "rule_id")]).expect_failure(2, "config.toml");
    workspace.create_directory("volume");
    ben.wait_for_json(&["subscriptions"], |reply| reply["rules"][0]["error"].is_null());
    wait_for_completed_jobs(&ben, 0);
    ana.run_json(&["reshare", &file_id]);
    wait_for_completed_jobs(&ben, 1);
    workspace.assert_equal_files("volume/cut.mov", "cut.mov");
}

#[test]
fn job_is_retried_until_its_directory_returns_and_avoids_a_file_that_appeared() {
    let workspace = Workspace::new();
    let mut transfer = SlowTransfer::new(&workspace);
    transfer.fetcher.run_json(&["subscribe", "outputs", "--include-existing"]);
    transfer.fetcher.wait_for_transfer(&transfer.file_id, |progress| progress["completed_bytes"] != 0);
    transfer.fetcher.wait_for_json(&["jobs"], |reply| reply["jobs"][0]["state"] == "running");
    transfer.fetcher.stop_daemon();
    fs::remove_dir_all(workspace.get_path("outputs")).unwrap();
    transfer.remove_rate_limit();
    transfer.fetcher.start_daemon();
    let reply = transfer.fetcher.wait_for_json(&["jobs"], |reply| reply["jobs"][0]["reason"].is_string());
    assert_eq!(reply["jobs"][0]["state"], "queued");

    workspace.create_directory("volume");
    fs::write(workspace.get_path("volume/cut.mov"), "local").unwrap();
    fs::rename(workspace.get_path("volume"), workspace.get_path("outputs")).unwrap();
    wait_for_completed_jobs(&transfer.fetcher, 1);
    workspace.assert_equal_files(&format!("outputs/cut ({}).mov", &transfer.file_id[..12]), "cut.mov");
    assert_eq!(workspace.read_file("outputs/cut.mov"), b"local");
}

#[test]
fn invalid_rules_are_refused() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["ana"]);
    workspace.create_directory("exports");
    node.run_command(&["subscribe", "missing"]).expect_failure(1, "create or mount");
    node.run_command(&["subscribe", "exports", "--pattern", "[a"]).expect_failure(2, "*.mov");
    node.run_command(&["subscribe", "exports", "--sharer", "anna"]).expect_failure(1, "no member");
    node.run_command(&["watch", "exports", "--quiet-period", "0"]).expect_failure(2, "1 s");
    node.run_command(&["unsubscribe", "../identity"]).expect_failure(1, "no rule");
    node.run_json(&["watch", "exports"]);
    node.run_command(&["subscribe", "exports"]).expect_failure(2, "separate directories");
    node.stop_daemon();
    for line in ["directory = \"~/incoming\"", "tag = \"\"", "tags = [\"cuts\"]", "pattern = \"[a\""] {
        node.set_config(&format!("[[subscription]]\n{line}"));
        node.run_command(&["config"]).expect_failure(1, line);
    }
    node.set_config(&"[[watch]]\ndirectory = \"/exports\"\n".repeat(2));
    node.run_command(&["config"]).expect_failure(1, "two watches");
}
