//! The web page's listener and routes. `tests/browser` at the repository's root tests the page itself.

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use serde_json::{Value, json};

use crate::harness::{
    Node, SlowTransfer, Workspace, collect_field, exceed_connection_limit, get_string, list_files_recursively,
    wait_until,
};

struct WebClient {
    address: SocketAddr,
    host_header: String,
    token_header: String,
}

struct Reply {
    status_code: u16,
    head: String,
    body: String,
}

impl WebClient {
    fn new(node: &Node) -> Self {
        let url = get_string(&node.run_json(&["ui", "--no-open"]), "url");
        let (host, token) = url.strip_prefix("http://").unwrap().split_once("/#token=").unwrap();
        let (host_header, token_header) = (format!("Host: {host}"), format!("Authorization: Bearer {token}"));
        Self { address: host.parse().unwrap(), host_header, token_header }
    }

    fn start_request(&self, route: &str, headers: &[&str], body: &str) -> TcpStream {
        let mut stream = TcpStream::connect(self.address).unwrap();
        let headers = [headers, &["Connection: close", "Content-Type: application/json"]].concat().join("\r\n");
        let request = format!("{route} HTTP/1.1\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        stream.write_all(request.as_bytes()).unwrap();
        stream
    }

    fn send_request(&self, route: &str, headers: &[&str], body: &str) -> Reply {
        read_reply(self.start_request(route, headers, body))
    }

    fn get_json(&self, path: &str) -> Value {
        let reply = self.send_request(&format!("GET {path}"), &[&self.host_header, &self.token_header], "");
        serde_json::from_str(&reply.body).unwrap()
    }
}

fn read_reply(stream: TcpStream) -> Reply {
    let response = io::read_to_string(stream).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    Reply { status_code: head.split(' ').nth(1).unwrap().parse().unwrap(), head: head.into(), body: body.into() }
}

#[test]
fn api_requires_token_host_and_origin() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["alice"]);
    let client = WebClient::new(&node);
    assert!(client.address.ip().is_loopback());
    let (host, token) = (client.host_header.as_str(), client.token_header.as_str());
    let origin = format!("Origin: http://{}", client.address);
    let (other_host, longer_origin) = (format!("Host: site.invalid:{}", client.address.port()), format!("{origin}0"));
    let cases: [(&[&str], u16, &str); 9] = [
        (&[host], 401, "token"),
        (&[host, "Authorization: Bearer"], 401, "token"),
        (&[host, &token[..token.len() - 1]], 401, "token"),
        (&[token], 403, "Host"),
        (&[&other_host, token], 403, "Host"),
        (&[host, &other_host, token], 403, "Host"),
        (&[host, token, "Origin: http://site.invalid"], 403, "Origin"),
        (&[host, token, "Origin: null"], 403, "Origin"),
        (&[host, token, &longer_origin], 403, "Origin"),
    ];
    let body = r#"{"is_draining": true}"#;
    for (headers, expected_code, expected_text) in cases {
        for route in ["GET /v1/status", "POST /v1/drain", "POST /v1/ui", "OPTIONS /v1/drain", "GET /../Cargo.toml"] {
            let reply = client.send_request(route, headers, body);
            assert_eq!(reply.status_code, expected_code, "{route} {headers:?}");
            assert!(reply.body.contains(expected_text), "{route} {}", reply.body);
            assert!(!reply.head.contains("access-control-"), "{route} {}", reply.head);
        }
    }
    assert_eq!(client.get_json("/v1/status")["is_draining"], false);
    assert_eq!(client.send_request("POST /v1/drain", &[host, token, &origin], body).status_code, 200);
    assert_eq!(node.run_json(&["status"])["is_draining"], true);
}

#[test]
fn every_asset_is_embedded_and_served_with_the_security_policy() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["alice"]);
    let client = WebClient::new(&node);
    let asset_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../reelswarm-node/web");
    let asset_paths = list_files_recursively(&asset_directory);
    assert!(asset_paths.contains(&asset_directory.join("index.html")));
    for path in asset_paths {
        let route =
            format!("GET /{}", path.strip_prefix(&asset_directory).unwrap().display()).replace("index.html", "");
        let reply = client.send_request(&route, &[&client.host_header], "");
        assert_eq!(reply.body, fs::read_to_string(path).unwrap(), "{route}");
        for expected in ["content-security-policy: default-src 'none';", "frame-ancestors 'none'", "nosniff"] {
            assert!(reply.head.contains(expected), "{route} {}", reply.head);
        }
        assert_eq!(client.send_request(&route, &["Host: site.invalid"], "").status_code, 403, "{route}");
    }
}

#[test]
fn token_is_valid_until_the_daemon_stops() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["alice"]);
    let old_client = WebClient::new(&node);
    assert_eq!(WebClient::new(&node).token_header, old_client.token_header);
    node.stop_daemon();
    node.start_daemon();
    let client = WebClient::new(&node);
    let reply = client.send_request("GET /v1/status", &[&client.host_header, &old_client.token_header], "");
    assert_eq!(reply.status_code, 401);
    assert_eq!(client.get_json("/v1/status")["member"], "alice");
}

#[test]
fn idle_connections_are_closed_at_the_limit_and_a_pending_request_is_kept() {
    let workspace = Workspace::new();
    let mut transfer = SlowTransfer::new(&workspace);
    let client = WebClient::new(&transfer.fetcher);
    let body = json!({ "file": transfer.file_id, "path": workspace.get_path("outputs/cut.mov") }).to_string();
    let pending_fetch = client.start_request("POST /v1/fetch", &[&client.host_header, &client.token_header], &body);
    transfer.fetcher.wait_for_transfer(&transfer.file_id, |_| true);
    let _idle_streams = exceed_connection_limit(client.address);
    assert_eq!(client.get_json("/v1/status")["member"], "fetcher");
    transfer.remove_rate_limit();
    assert_eq!(read_reply(pending_fetch).status_code, 200);
}

#[test]
fn browser_is_started_with_a_private_file_instead_of_the_token() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["alice"]);
    workspace.create_directory("bin");
    let arguments_path = workspace.get_path("arguments.txt");
    for name in ["bin/open", "bin/xdg-open"] {
        fs::write(workspace.get_path(name), format!("#!/bin/sh\nprintf %s \"$*\" > {arguments_path:?}\n")).unwrap();
        fs::set_permissions(workspace.get_path(name), Permissions::from_mode(0o700)).unwrap();
    }
    let output = node.build_command().args(["--json", "ui"]).env("PATH", workspace.get_path("bin")).output().unwrap();
    let address: Value = serde_json::from_slice(&output.stdout).unwrap();
    let read_arguments = || fs::read_to_string(&arguments_path).ok().filter(|text| !text.is_empty());
    let launch_path = wait_until(|| read_arguments().ok_or_else(|| format!("the opener has not run: {output:?}")));
    assert_eq!(launch_path, get_string(&address, "launch_path"));
    assert_eq!(fs::metadata(&launch_path).unwrap().mode() & 0o777, 0o600);
    assert!(fs::read_to_string(&launch_path).unwrap().contains(&get_string(&address, "url")));
}

#[test]
fn directory_listing_is_sorted_and_bounded() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["alice"]);
    workspace.create_directory("frames");
    workspace.create_directory("frames/proxies");
    for name in (0..2_001).map(|index| format!("{index:04}.dpx")).chain([".hidden".to_owned()]) {
        fs::write(workspace.get_path("frames").join(name), "").unwrap();
    }
    let client = WebClient::new(&node);
    let list_directory = |name| client.get_json(&format!("/v1/directory?path={}", workspace.get_path(name).display()));
    let listing = list_directory("frames");
    let names = collect_field(&listing["entries"], "name");
    assert_eq!((names.len(), names[0], names[1], names[1_999]), (2_000, "proxies", "0000.dpx", "1998.dpx"));
    assert_eq!(listing["entry_count"], 2_002);
    assert!(get_string(&list_directory("missing")["error"], "message").contains("cannot list"));
    assert_eq!(client.get_json("/v1/directory?path=frames")["error"]["kind"], "usage");
}

#[test]
fn files_are_ordered_before_paging() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["alice"]);
    for (name, size_bytes) in [("a.mov", 10), ("b.mov", 30), ("c.mov", 20)] {
        workspace.write_source(name, size_bytes);
        node.publish_file(&[name]);
    }
    let page = WebClient::new(&node).get_json("/v1/files?order=largest&offset=1");
    assert_eq!(collect_field(&page["files"], "name"), ["c.mov", "a.mov"]);
}
