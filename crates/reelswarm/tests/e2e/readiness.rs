//! Devices that were stopped, suspended or cut off, and commands whose effect has not left the device.

use std::fs;
use std::io::Write;
use std::os::unix::net::UnixListener;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::api::send_request;
use crate::harness::{Node, Relay, Workspace, collect_field, get_string, wait_for_equal_indexes, wait_until};
use crate::versions::accept_request;

const SHORT_SUSPENSION: Duration = Duration::from_secs(2);

fn list_names(reply: &Value) -> Vec<&str> {
    collect_field(&reply["files"], "name")
}

#[test]
fn requests_that_arrive_during_a_short_suspension_see_what_the_device_missed() {
    let workspace = Workspace::new();
    let mut nodes = workspace.start_group(["alice", "bob"]);
    let relays = nodes.each_mut().map(|node| {
        let relay = Relay::start(node.get_listen_address());
        node.set_config(&format!("advertise = \"{}\"", relay.address));
        node.wait_for_json(&["members"], |reply| reply.to_string().contains(&relay.address.to_string()));
        relay
    });
    let [alice, mut bob] = nodes;
    wait_for_equal_indexes(&[&alice, &bob]);
    // The restart ends every link that bypasses the relays.
    bob.stop_daemon();
    bob.start_daemon();
    workspace.write_source("old.mov", 1000);
    workspace.create_directory("outputs");
    let old_id = alice.publish_file(&["old.mov"]);
    bob.fetch_file(&old_id, "first").expect_json();

    bob.signal_daemon(Signal::STOP);
    relays.iter().for_each(|relay| relay.cut_connections());
    alice.publish_file(&["old.mov", "--name", "new.mov"]);
    let retraction = alice.spawn_command(&["retract", &old_id]);
    alice.wait_for_json(&["list", "--offline"], |reply| list_names(reply) == ["new.mov"]);
    let list = bob.spawn_command(&["list"]);
    let fetch = bob.spawn_command(&["fetch", &old_id, "--output", "outputs/old.mov"]);
    sleep(SHORT_SUSPENSION);
    bob.signal_daemon(Signal::CONT);
    assert_eq!(list_names(&list.wait_for_exit().expect_json()), ["new.mov"]);
    fetch.wait_for_exit().expect_failure(6, "retracted");
    workspace.assert_empty_directory("outputs");
    retraction.wait_for_exit().expect_json();
}

#[test]
fn restarted_device_without_peers_acts_only_on_request_for_the_local_view() {
    let workspace = Workspace::new();
    let [mut alice, mut bob] = workspace.start_group(["alice", "bob"]);
    workspace.write_source("cut.mov", 1000);
    ["outputs", "exports"].into_iter().for_each(|name| workspace.create_directory(name));
    let file_id = alice.publish_file(&["cut.mov"]);
    bob.wait_until_listed(&file_id);
    bob.run_json(&["seed", &file_id]);
    bob.run_json(&["watch", "exports", "--quiet-period", "1"]);
    bob.run_json(&["fetch", &file_id, "--output", "outputs/job.mov", "--no-wait"]);
    bob.wait_for_json(&["jobs"], |reply| reply["jobs"][0]["state"] == "completed");
    bob.stop_daemon();
    // A backup from the middle of the job has it as queued.
    let job_path = bob.data_directory.join("jobs/1.json");
    fs::write(&job_path, fs::read_to_string(&job_path).unwrap().replace("\"completed\"", "\"queued\"")).unwrap();
    fs::remove_file(workspace.get_path("outputs/job.mov")).unwrap();
    alice.run_json(&["retract", &file_id]);
    alice.stop_daemon();
    workspace.write_source("exports/notes.txt", 100);

    bob.start_daemon();
    let gated_commands: [&[&str]; 10] = [
        &["seed", "later.mov"],
        &["retract", "later.mov"],
        &["list"],
        &["members"],
        &["at-risk"],
        &["shares"],
        &["status", &file_id],
        &["seeders", &file_id],
        &["fetch", &file_id, "--output", "outputs/cut.mov"],
        &["fetch", &file_id, "--output", "outputs/queued.mov", "--no-wait"],
    ];
    for command in gated_commands.map(|arguments| bob.spawn_command(arguments)) {
        command.wait_for_exit().expect_failure(3, "--offline");
    }
    assert_eq!(send_request(&bob, "GET /v1/share?file=cut.mov&timeout_seconds=0", "").0, 504);
    assert_eq!(bob.run_json(&["status"])["has_reconciled"], false);
    assert!(bob.run_command(&["doctor"]).stdout.contains("too few devices answer; check the network"));
    assert_eq!(collect_field(&bob.run_json(&["jobs"])["jobs"], "state"), ["running"]);
    assert_eq!(list_names(&bob.run_json(&["list", "--offline"])), ["cut.mov"]);
    bob.run_json(&["fetch", "cut.mov", "--output", "offline.mov", "--offline"]);
    workspace.assert_equal_files("offline.mov", "cut.mov");

    alice.start_daemon();
    bob.wait_for_json(&["list"], |reply| list_names(reply) == ["notes.txt"]);
    bob.wait_for_json(&["jobs"], |reply| reply["jobs"][0]["state"] == "failed");
    workspace.assert_empty_directory("outputs");
}

#[test]
fn two_emptied_devices_do_not_make_each_other_ready() {
    let workspace = Workspace::new();
    let mut nodes = workspace.start_group(["alice", "bob", "carol"]);
    workspace.write_source("cut.mov", 1000);
    nodes[2].save_file("cut.mov");
    nodes.iter_mut().for_each(Node::stop_daemon);
    for node in &mut nodes[..2] {
        fs::remove_file(node.data_directory.join("entries.redb")).unwrap();
    }
    // The second start finds the entries of the contacts in the database.
    for _ in 0..2 {
        nodes[..2].iter_mut().for_each(Node::start_daemon);
        // Every attempt has to fail. The last one does so after the two devices have found each other.
        wait_until(|| {
            let failure = nodes[1].run_command(&["list"]).expect_failure(3, "--offline").to_string();
            if failure.contains("still catching up") { Ok(()) } else { Err(failure) }
        });
        nodes[..2].iter_mut().for_each(Node::stop_daemon);
    }
    nodes[..2].iter_mut().for_each(Node::start_daemon);
    nodes[2].start_daemon();
    assert_eq!(list_names(&nodes[1].run_json(&["list"])), ["cut.mov"]);
}

#[test]
fn changes_say_whether_another_device_has_them() {
    let workspace = Workspace::new();
    let [alice, bob, _carol] = workspace.start_group(["alice", "bob", "carol"]);
    let dave = workspace.add_node("dave", &alice, &["dave"]);
    workspace.write_source("cut.mov", 1000);
    let file_ids = [(); 3].map(|()| alice.publish_file(&["cut.mov"]));
    let check_changes = |file_id: &str, member: &str, expected: bool| {
        for arguments in [&["reshare", file_id][..], &["retract", file_id], &["remove", member, "--force"]] {
            assert_eq!(alice.run_json(arguments)["is_propagated"], expected, "{arguments:?}");
        }
    };
    check_changes(&file_ids[0], "carol", true);
    // The links stay open, so the first command runs on a device that still looks connected.
    [&bob, &dave].into_iter().for_each(|node| node.signal_daemon(Signal::STOP));
    check_changes(&file_ids[1], "dave", false);
    assert!(alice.run_text(&["retract", &file_ids[2]]).contains("the group does not know yet"));
    bob.signal_daemon(Signal::CONT);
    assert_eq!(wait_for_equal_indexes(&[&alice, &bob])["file_count"], 0);
}

#[test]
fn pending_and_failed_shares_stay_listed_across_restarts_until_dismissed() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["alice"]);
    workspace.write_source("pending.mov", 1000);
    node.publish_file(&["pending.mov"]);
    let source = fs::File::create(workspace.get_path("large.mov")).unwrap();
    source.set_len(1 << 30).unwrap();
    node.start_share(&["large.mov", "--name", "interrupted.mov"]);
    node.kill_daemon();
    node.mark_restored();
    node.start_daemon();
    let resumed_id = node.start_share(&["large.mov", "--name", "resumed.mov"]);
    node.kill_daemon();
    source.set_len(1 << 29).unwrap();
    node.start_daemon();
    node.wait_for_json(&["status", &resumed_id], |status| status["state"] == "failed");
    let changed_id = node.start_share(&["large.mov", "--name", "changed.mov"]);
    source.set_len(1).unwrap();
    node.wait_for_json(&["status", &changed_id], |status| status["state"] == "failed");

    node.stop_daemon();
    node.start_daemon();
    let reply = node.run_json(&["shares"]);
    let expected = [
        ("pending.mov", "pending", "member"),
        ("interrupted.mov", "failed", "interrupted"),
        ("resumed.mov", "failed", "changed"),
        ("changed.mov", "failed", "changed"),
    ];
    for (name, state, reason) in expected {
        let share = reply["shares"].as_array().unwrap().iter().find(|share| share["name"] == name).unwrap();
        assert!(share["state"] == state && get_string(share, "reason").contains(reason), "{share}");
        assert!(node.run_text(&["shares"]).contains(name));
    }
    node.run_command(&["shares", "dismiss", "pending.mov"]).expect_failure(1, "retract");
    node.run_command(&["shares", "dismiss", "missing.mov"]).expect_failure(6, "missing.mov");
    node.run_json(&["shares", "dismiss", "interrupted.mov"]);
    node.run_json(&["shares", "dismiss", "resumed.mov"]);
    node.run_json(&["retract", "pending.mov"]);
    node.stop_daemon();
    node.start_daemon();
    assert_eq!(collect_field(&node.run_json(&["shares"])["shares"], "name"), ["changed.mov"]);
}

#[test]
fn commands_that_time_out_on_a_suspended_daemon_have_no_later_effect() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["alice"]);
    workspace.write_source("cut.mov", 1000);
    workspace.create_directory("outputs");
    let file_id = node.publish_file(&["cut.mov"]);
    node.signal_daemon(Signal::STOP);
    let fetch = node.spawn_command(&["fetch", &file_id, "--output", "outputs/late", "--timeout", "1"]);
    node.run_command(&["share", "cut.mov", "--name", "late.mov", "--timeout", "1"]).expect_failure(3, "suspended");
    fetch.wait_for_exit().expect_failure(3, "cancelled");
    node.signal_daemon(Signal::CONT);
    // The daemon may resume just before the publication, and not notice the closed connection in time.
    let body = json!({"file": file_id, "path": workspace.get_path("outputs/revoked"), "ticket_id": 1});
    assert_eq!(send_request(&node, "POST /v1/fetch", &body.to_string()).0, 504);
    node.run_json(&["fetch", &file_id, "--output", "outputs/retry", "--timeout", "60"]);
    assert_eq!(collect_field(&node.run_json(&["shares"])["shares"], "name"), ["cut.mov"]);
    node.stop_daemon();
    assert_eq!(workspace.list_directory("outputs"), ["retry"]);
    assert!(!workspace.list_directory("alice.data").iter().any(|name| name.starts_with("ticket-")));
}

#[test]
fn fetch_waits_for_a_daemon_that_is_suspended_during_the_publication() {
    let workspace = Workspace::new();
    let node = workspace.create_node("alice");
    node.init_group();
    let listener = UnixListener::bind(node.data_directory.join("api.sock")).unwrap();
    let fetch = node.spawn_command(&["fetch", "cut.mov", "--output", "output", "--timeout", "0"]);
    let mut requests = vec![accept_request(&listener)];
    while !requests.last().unwrap().1.contains("/v1/fetch") {
        requests.push(accept_request(&listener));
    }
    let ticket_name = workspace.list_directory("alice.data").into_iter().find(|name| name.starts_with("ticket-"));
    fs::remove_file(node.data_directory.join(ticket_name.unwrap())).unwrap();
    // Exceeds the client's grace period.
    sleep(Duration::from_secs(13));
    let body = json!({"error": {"kind": "output_exists", "message": "a late result"}}).to_string();
    let response = format!("HTTP/1.1 409 Conflict\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    requests.last_mut().unwrap().0.write_all(response.as_bytes()).unwrap();
    fetch.wait_for_exit().expect_failure(4, "a late result");
}
