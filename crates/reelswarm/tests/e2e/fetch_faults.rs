//! Faults at the destination of a fetch, and interrupted fetches.

use std::fs;
use std::io::Write;
use std::os::unix::fs::symlink;
use std::os::unix::net::UnixListener;

use serde_json::json;

use crate::api::send_request;
use crate::harness::{SlowTransfer, Workspace};
use crate::versions::accept_request;

#[test]
fn existing_output_is_never_replaced() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["alice"]);
    workspace.write_source("cut.mov", 1000);
    node.publish_file(&["cut.mov"]);
    fs::write(workspace.get_path("file"), "original").unwrap();
    symlink("missing", workspace.get_path("symlink")).unwrap();
    workspace.create_directory("directory");
    for output_path in ["file", "symlink", "directory"] {
        node.fetch_file("cut.mov", output_path).expect_failure(4, output_path);
        node.run_command(&["fetch", "cut.mov", "-o", output_path, "--no-wait"]).expect_failure(4, output_path);
    }
    node.fetch_file("cut.mov", "missing/").expect_failure(1, "ends with a slash");
    assert_eq!(workspace.read_file("file"), b"original");
    assert!(!workspace.get_path("missing").exists());
    workspace.assert_empty_directory("directory");
}

#[test]
fn output_that_appears_in_mid_fetch_is_kept_and_one_of_two_racers_wins() {
    let workspace = Workspace::new();
    let mut transfer = SlowTransfer::new(&workspace);
    let [fetch, racers @ ..] = ["outputs/taken", "outputs/raced", "outputs/raced"]
        .map(|path| transfer.fetcher.start_fetch(&transfer.file_id, path));
    fs::write(workspace.get_path("outputs/taken"), "original").unwrap();
    transfer.remove_rate_limit();

    fetch.wait_for_exit().expect_failure(4, "exists");
    assert_eq!(workspace.read_file("outputs/taken"), b"original");
    let mut exit_codes = racers.map(|racer| racer.wait_for_exit().exit_code);
    exit_codes.sort();
    assert_eq!(exit_codes, [Some(0), Some(4)]);
    workspace.assert_equal_files("outputs/raced", "cut.mov");
    assert_eq!(workspace.list_directory("outputs"), ["raced", "taken"]);
}

#[test]
fn ending_the_command_cancels_its_output() {
    let workspace = Workspace::new();
    let mut transfer = SlowTransfer::new(&workspace);
    let fetch = transfer.fetcher.start_fetch(&transfer.file_id, "outputs/killed");
    let arguments = ["fetch", &transfer.file_id, "-o", "outputs/expired", "--timeout", "1"];
    transfer.fetcher.run_command(&arguments).expect_failure(3, "verified pieces are kept");
    drop(fetch);
    transfer.remove_rate_limit();
    transfer.fetcher.fetch_file(&transfer.file_id, "outputs/retry").expect_json();
    transfer.fetcher.stop_daemon();
    assert_eq!(workspace.list_directory("outputs"), ["retry"]);
}

/// The timeout rises after each expiry and falls after each success, so it keeps expiring around the publication.
#[test]
fn fetch_that_reports_a_timeout_publishes_nothing() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["alice"]);
    workspace.write_source("cut.mov", 2_000_000);
    workspace.create_directory("outputs");
    let file_id = node.publish_file(&["cut.mov"]);
    let (mut timeout_seconds, mut expiry_count, mut expected_names) = (0.001, 0, Vec::new());
    while expected_names.len().min(expiry_count) < 30 {
        let name = format!("{:03}", expected_names.len() + expiry_count);
        assert!(name.len() == 3, "only {expiry_count} of 1000 fetches timed out");
        let path = workspace.get_path("outputs").join(&name);
        let body = json!({"file": file_id, "path": path, "timeout_seconds": timeout_seconds});
        let (status_code, reply) = send_request(&node, "POST /v1/fetch", &body.to_string());
        if status_code == 200 {
            expected_names.push(name);
            timeout_seconds /= 1.2;
        } else {
            assert!(reply.to_string().contains("timed out"), "{reply}");
            expiry_count += 1;
            timeout_seconds *= 1.2;
        }
    }
    node.stop_daemon();
    assert_eq!(workspace.list_directory("outputs"), expected_names);
}

#[test]
fn fetch_resumes_from_its_verified_pieces_after_a_restart() {
    let workspace = Workspace::new();
    let SlowTransfer { mut sharer, mut fetcher, file_id } = SlowTransfer::new(&workspace);
    let fetch = fetcher.start_fetch(&file_id, "outputs/cut.mov");
    sharer.stop_daemon();
    fetcher.stop_daemon();
    fetch.wait_for_exit().expect_failure(8, "daemon");
    workspace.assert_empty_directory("outputs");

    // The only seeder is stopped, so the progress comes from the piece store.
    fetcher.start_daemon();
    let fetch = fetcher.spawn_command(&["fetch", &file_id, "--output", "outputs/cut.mov", "--offline"]);
    fetcher.wait_for_transfer(&file_id, |transfer| transfer["completed_bytes"] != 0);
    sharer.set_config("");
    sharer.start_daemon();
    fetch.wait_for_exit().expect_json();
    workspace.assert_equal_files("outputs/cut.mov", "cut.mov");
}

#[test]
fn retraction_fails_a_running_fetch() {
    let workspace = Workspace::new();
    let SlowTransfer { sharer, fetcher, file_id } = SlowTransfer::new(&workspace);
    let fetch = fetcher.start_fetch(&file_id, "outputs/cut.mov");
    sharer.run_json(&["retract", &file_id]);
    fetch.wait_for_exit().expect_failure(6, "retracted");
    assert!(!workspace.get_path("outputs/cut.mov").exists());
}

#[test]
fn fetch_waits_past_its_timeout_for_the_result_of_a_responsive_daemon() {
    let workspace = Workspace::new();
    let node = workspace.create_node("alice");
    node.init_group();
    let listener = UnixListener::bind(node.data_directory.join("api.sock")).unwrap();
    std::thread::spawn(move || {
        let body = json!({"error": {"kind": "output_exists", "message": "a late result"}}).to_string();
        let response = format!("HTTP/1.1 409 Conflict\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        let (mut delayed_streams, mut probe_count) = (Vec::new(), 0);
        // These probes take longer than the client's grace period.
        while probe_count < 12 {
            let (mut stream, request_line) = accept_request(&listener);
            if request_line.contains("/v1/status") {
                stream.write_all(response.as_bytes()).unwrap();
                probe_count += 1;
            } else {
                delayed_streams.push(stream);
            }
        }
        delayed_streams[0].write_all(response.as_bytes()).unwrap();
    });
    node.run_command(&["fetch", "cut.mov", "-o", "output", "--timeout", "0"]).expect_failure(4, "a late result");
}

#[test]
fn missing_destination_directory_is_not_recreated() {
    let workspace = Workspace::new();
    let mut transfer = SlowTransfer::new(&workspace);
    let fetch = transfer.fetcher.start_fetch(&transfer.file_id, "outputs/cut.mov");
    fs::remove_dir_all(workspace.get_path("outputs")).unwrap();
    transfer.fetcher.fetch_file(&transfer.file_id, "outputs/second").expect_failure(1, "outputs");
    transfer.remove_rate_limit();
    fetch.wait_for_exit().expect_failure(1, "outputs");
    assert!(!workspace.get_path("outputs").exists());
}

#[test]
fn quota_below_the_file_size_is_an_early_error_except_for_a_fetch() {
    let workspace = Workspace::new();
    let [sharer, mut fetcher] = workspace.start_group(["sharer", "fetcher"]);
    fetcher.set_config(r#"quota = "100 kB""#);
    workspace.write_source("cut.mov", 500_000);
    let file_id = sharer.publish_file(&["cut.mov"]);
    fetcher.run_command(&["seed", &file_id]).expect_failure(7, "quota");
    fetcher.run_command(&["share", "cut.mov"]).expect_failure(7, "quota");
    fetcher.fetch_file(&file_id, "output").expect_json();
    workspace.assert_equal_files("output", "cut.mov");
}

/// The fetcher's store and outputs share a tmpfs that exists only in its daemon's mount namespace.
#[cfg(target_os = "linux")]
#[test]
#[ignore = "needs unprivileged user namespaces"]
fn full_volume_fails_the_fetch_and_a_retry_succeeds() {
    let workspace = Workspace::new();
    let [mut sharer, mut fetcher] = workspace.start_group(["sharer", "fetcher"]);
    sharer.set_config(r#"lan_rate_limit = "1 MB/s""#);
    let volume = crate::small_volumes::move_to_small_volume(&workspace, &mut fetcher);

    workspace.write_source("cut.mov", 20_000_000);
    let file_id = sharer.publish_file(&["cut.mov"]);
    let fetch = fetcher.start_fetch(&file_id, "volume/first");
    let filler_path = format!("{volume}/filler");
    fs::write(&filler_path, vec![1; 101 << 20]).unwrap_err();
    fetcher.fetch_file(&file_id, "volume/second").expect_failure(7, " 20.0 MB needed");
    sharer.set_config("");
    // The first fetch fails unless it had preallocated all of its space.
    let output = fetch.wait_for_exit();
    if output.exit_code == Some(0) {
        workspace.assert_equal_files(&format!("{volume}/first"), "cut.mov");
    } else {
        output.expect_failure(7, "space");
        assert_eq!(workspace.list_directory(&volume), ["filler", "store"]);
    }

    fs::remove_file(filler_path).unwrap();
    fetcher.fetch_file(&file_id, "volume/second").expect_json();
    workspace.assert_equal_files(&format!("{volume}/second"), "cut.mov");
}
