//! A command line and a daemon of different versions. `mixed_builds.rs` has the tests with real earlier builds.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixListener;

use crate::harness::Workspace;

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
