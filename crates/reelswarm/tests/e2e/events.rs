//! `events`, and the fetches whose outcomes it reports.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::{Value, json};

use crate::harness::{Node, SlowTransfer, Workspace, collect_field, get_string, wait_until};

#[track_caller]
fn wait_for_events(node: &Node, since: &str, expected_kinds: &[&str]) -> Value {
    wait_until(|| {
        let text = node.run_text(&["events", "--since", since, "--no-wait"]);
        let events = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()).collect();
        (collect_field(&events, "kind") == expected_kinds).then_some(events).ok_or(text)
    })
}

#[test]
fn events_are_streamed_and_resume_after_a_crash() {
    let workspace = Workspace::new();
    let [ana, mut ben, _carl] = workspace.start_group(["ana", "ben", "carl"]);
    workspace.write_source("cut.mov", 1000);
    ["first", "second"].into_iter().for_each(|name| workspace.create_directory(name));
    let mut stream = ben
        .build_command()
        .args(["events", "--since", "0"])
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let file_id = ana.save_file("cut.mov");
    wait_for_events(&ana, "0", &["saved"]);
    let output = ben.fetch_file(&file_id, "first/").expect_json();
    workspace.assert_equal_files("first/cut.mov", "cut.mov");
    let event = &wait_for_events(&ben, "0", &["arrived"])[0];
    assert_eq!(
        [&event["file_id"], &event["name"], &event["path"]],
        [&json!(file_id), &json!("cut.mov"), &output["path"]]
    );
    let line = BufReader::new(stream.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    assert_eq!(serde_json::from_str::<Value>(&line).unwrap(), *event);

    ben.kill_daemon();
    assert_eq!(stream.wait().unwrap().code(), Some(8));
    ben.start_daemon();
    ben.run_command(&["events", "--since", "2"]).expect_failure(2, "no event 2");
    ben.fetch_file(&file_id, "first/").expect_failure(4, "first/cut.mov");
    ben.run_json(&["fetch", &file_id, "--output", "second/", "--no-wait", "--mhl"]);
    wait_for_events(&ben, "1", &["fetch_failed", "arrived"]);
    assert_eq!(workspace.list_published_names("second"), ["ascmhl", "cut.mov"]);
    ana.run_json(&["retract", &file_id]);
    let events = wait_for_events(&ben, "0", &["arrived", "fetch_failed", "arrived", "retracted"]);
    assert_eq!([&events[0], &events[3]["event_id"], &events[3]["name"]], [event, &json!(4), &json!("cut.mov")]);
    wait_for_events(&ana, "0", &["saved", "retracted"]);
}

#[test]
fn interrupted_share_is_an_event_and_no_lasting_alarm_of_a_subscriber() {
    let workspace = Workspace::new();
    let SlowTransfer { mut sharer, fetcher, .. } = SlowTransfer::new(&workspace);
    fetcher.run_json(&["subscribe", "outputs", "--tag", "cuts"]);
    std::fs::File::create(workspace.get_path("large.mov")).unwrap().set_len(1 << 30).unwrap();
    sharer.start_share(&["large.mov", "--tag", "cuts"]);
    fetcher.wait_for_json(&["jobs"], |reply| reply["jobs"][0]["state"] == "running");
    sharer.kill_daemon();
    std::fs::remove_file(workspace.get_path("large.mov")).unwrap();
    sharer.start_daemon();
    assert_eq!(wait_for_events(&sharer, "0", &["share_failed"])[0]["name"], "large.mov");
    wait_for_events(&fetcher, "0", &["fetch_failed"]);
    assert!(fetcher.run_text(&["metrics"]).contains("failing_jobs 0"));
}

fn list_audited_shares(node: &Node) -> Vec<String> {
    let reply = node.run_json(&["audit"]);
    let shares = reply["records"].as_array().unwrap().iter().filter(|record| record["action"] == "share");
    shares.map(|record| get_string(record, "file_id")).collect()
}

#[test]
fn clean_stop_keeps_the_event_of_a_share_that_was_just_saved() {
    let workspace = Workspace::new();
    let [mut ana, _ben, _carl] = workspace.start_group(["ana", "ben", "carl"]);
    workspace.write_source("cut.mov", 1000);
    for _ in 0..3 {
        ana.save_file("cut.mov");
        ana.stop_daemon();
        ana.start_daemon();
    }
    wait_for_events(&ana, "0", &["saved"; 3]);
    assert_eq!(list_audited_shares(&ana).len(), 3);
}

#[test]
fn retractions_are_events_although_the_audit_record_cannot_be_written() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["ana"]);
    workspace.write_source("cut.mov", 1000);
    for _ in 0..3 {
        node.publish_file(&["cut.mov", "--tag", "cuts"]);
    }
    assert_eq!(list_audited_shares(&node).len(), 3);
    let path = node.data_directory.join("audit");
    std::fs::remove_dir_all(&path).and_then(|()| std::fs::write(&path, "")).unwrap();
    node.run_json(&["retract", "--tag", "cuts"]);
    wait_for_events(&node, "0", &["retracted"; 3]);
}

#[test]
fn rebuilt_database_repeats_no_audit_record_and_no_event_id() {
    let workspace = Workspace::new();
    let [ana, mut ben] = workspace.start_group(["ana", "ben"]);
    workspace.write_source("cut.mov", 1000);
    let file_id = ana.publish_file(&["cut.mov"]);
    ben.fetch_file(&file_id, "first").expect_json();
    wait_for_events(&ben, "0", &["arrived"]);
    ben.stop_daemon();
    std::fs::remove_file(ben.data_directory.join("entries.redb")).unwrap();
    ben.start_daemon();
    ben.wait_until_listed(&file_id);
    ben.fetch_file(&file_id, "second").expect_json();
    wait_for_events(&ben, "1", &["arrived"]);
    assert_eq!(list_audited_shares(&ben), [file_id]);
}

#[test]
fn offer_of_an_earlier_run_is_no_failure_before_the_reconciliation() {
    for is_resumed in [false, true] {
        let workspace = Workspace::new();
        let [mut ana, mut ben] = workspace.start_group(["ana", "ben"]);
        workspace.write_source("cut.mov", 1000);
        let file_id = ana.publish_file(&["cut.mov"]);
        std::fs::File::create(workspace.get_path("large.mov")).unwrap().set_len(1 << 30).unwrap();
        ana.start_share(&["large.mov"]);
        ana.kill_daemon();
        match is_resumed {
            true => std::fs::remove_file(workspace.get_path("large.mov")).unwrap(),
            false => ana.mark_restored(),
        }
        ben.stop_daemon();
        ana.start_daemon();
        ana.run_json(&["fetch", &file_id, "--offline", "--output", "output"]);
        wait_for_events(&ana, "0", &["arrived"]);
        ben.start_daemon();
        wait_for_events(&ana, "0", &["arrived", "share_failed"]);
    }
}
