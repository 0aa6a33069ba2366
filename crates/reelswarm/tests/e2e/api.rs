//! The local API as a client other than the command line sees it.

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::net::UnixStream;

use serde_json::Value;

use crate::harness::{Node, Workspace, get_string};

/// Returns the status code and the body of the reply.
pub fn send_request(node: &Node, route: &str, body: &str) -> (u16, Value) {
    let mut stream = UnixStream::connect(node.data_directory.join("api.sock")).unwrap();
    let headers = "Host: localhost\r\nConnection: close\r\nContent-Type: application/json";
    let request = format!("{route} HTTP/1.1\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    stream.write_all(request.as_bytes()).unwrap();
    let response = io::read_to_string(stream).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head.split(' ').nth(1).unwrap().parse().unwrap(), serde_json::from_str(body).unwrap())
}

#[test]
fn invalid_requests_get_json_errors() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["alice"]);
    let cases = [
        ("GET /v1/missing", "", 404, "no route"),
        ("DELETE /v1/files", "", 404, "no route"),
        ("GET /v1/files?limit=-1", "", 400, "limit"),
        ("GET /v1/files?serach=reel", "", 400, "serach"),
        ("GET /v1/drain?timeout_seconds=NaN", "", 400, "NaN"),
        ("POST /v1/share", "{", 400, "JSON"),
        ("POST /v1/share", r#"{"path": "cut.mov"}"#, 400, "absolute"),
        ("POST /v1/seed", r#"{"file": "cut.mov", "timeout_seconds": 1e30}"#, 400, "100 years"),
        ("POST /v1/remove", "{}", 400, "member"),
        ("POST /v1/retract", "{}", 400, "expected either"),
        ("POST /v1/retract?is_dry_run=true", r#"{"file": "cut.mov"}"#, 400, "query string"),
        ("POST /v1/jobs/update", r#"{"job_id": 7, "action": "pause"}"#, 422, "no job 7"),
        ("POST /v1/retract", r#"{"file": "cut.mov"}"#, 404, "cut.mov"),
    ];
    for (route, body, expected_code, expected_text) in cases {
        let (status_code, reply) = send_request(&node, route, body);
        assert_eq!(status_code, expected_code, "{route} {reply}");
        assert!(get_string(&reply["error"], "message").contains(expected_text), "{route} {reply}");
    }
    assert_eq!(send_request(&node, "GET /v1/status", "").1["member_count"], 1);
}

#[test]
fn socket_is_private_and_reachable_in_a_long_data_directory_path() {
    let workspace = Workspace::new();
    let mut node = workspace.create_node("alice");
    node.data_directory = workspace.get_path("d".repeat(200));
    node.init_group();
    fs::set_permissions(&node.data_directory, Permissions::from_mode(0o755)).unwrap();
    node.start_daemon();
    assert_eq!(node.run_json(&["status"])["member"], "alice");
    let modes = ["", "api.sock"].map(|name| node.data_directory.join(name).metadata().unwrap().mode() & 0o777);
    assert_eq!(modes, [0o700, 0o600]);
}
