//! A daemon or a group of another version. `mixed_builds.rs` has the tests with real earlier builds.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::{UnixListener, UnixStream};

use crate::harness::Workspace;

/// For a mock daemon: accepts a connection, answers its version check, and returns it with the next request line.
pub fn accept_request(listener: &UnixListener) -> (UnixStream, String) {
    let stream = listener.accept().unwrap().0;
    let mut lines = BufReader::new(&stream).lines().map(Result::unwrap);
    lines.find(String::is_empty).unwrap();
    let body = concat!(r#"{"version":""#, env!("CARGO_PKG_VERSION"), r#""}"#);
    write!(&stream, "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
    let request_line = lines.next().unwrap();
    (stream, request_line)
}

/// Answers every request on the first connection with `status_line` and `body`, and returns the request lines.
fn serve_connection(listener: &UnixListener, status_line: &str, body: &str) -> Vec<String> {
    let stream = listener.accept().unwrap().0;
    let lines = BufReader::new(&stream).lines().map_while(Result::ok).inspect(|line| {
        if line.is_empty() {
            write!(&stream, "HTTP/1.1 {status_line}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
        }
    });
    lines.filter(|line| line.ends_with(" HTTP/1.1")).collect()
}

#[test]
fn command_sends_no_request_to_a_daemon_of_another_version() {
    let workspace = Workspace::new();
    let ana = workspace.create_node("ana");
    ana.init_group();
    workspace.write_source("cut.mov", 1000);
    let listener = UnixListener::bind(ana.data_directory.join("api.sock")).unwrap();
    for (status_line, body, expected) in [
        ("404 Not Found", r#"{"error":{"kind":"usage","message":"no route"}}"#, "runs reelswarm 0.1.0"),
        ("200 OK", r#"{"version":"9.0.0","added_field":1}"#, "runs reelswarm 9.0.0"),
    ] {
        let command = ana.spawn_command(&["share", "cut.mov"]);
        assert_eq!(serve_connection(&listener, status_line, body), ["GET /v1/version HTTP/1.1"]);
        command.wait_for_exit().expect_failure(1, expected);
    }
}

#[test]
#[cfg(target_os = "linux")]
#[ignore = "needs unprivileged user namespaces"]
fn admin_of_the_first_release_removes_devices_whose_version_is_unknown() {
    let workspace = Workspace::new();
    workspace.extract_archive(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/admin-directory-0.1.0.tar.gz"));
    let mut ana = workspace.create_node("ana");
    // The archive has fixed ports, which are free in a network namespace of its own.
    ana.start_daemon_after(&["unshare", "--map-root-user", "--net"], "ip link set lo up");
    crate::fleet::wait_for_check(&ana, "ok", &["unknown version", "\"ben\"", "\"cleo\""]);

    ana.run_json(&["remove", "ben", "--force"]);
    assert_eq!(ana.run_json(&["status"])["member_count"], 2);
    ana.run_json(&["remove", "cleo", "--force"]);
}
