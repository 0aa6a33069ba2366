//! Address changes and descriptor limits.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use crate::api::send_request;
use crate::harness::{Node, Workspace, get_string, reserve_port};

/// Exceeds the limit of 256 descriptors. 2,000 files take over a minute in a debug build.
const SEEDED_FILE_COUNT: usize = 400;
const CLIENT_COUNT: usize = 16;

#[test]
fn stopped_fetcher_resumes_at_another_listen_address() {
    let workspace = Workspace::new();
    let [mut sharer] = workspace.start_group(["sharer"]);
    sharer.set_config(r#"lan_rate_limit = "200 kB/s""#);
    let mut fetcher = workspace.add_node("fetcher", &sharer, &["fetcher"]);
    workspace.write_source("cut.mov", 2_000_000);
    let file_id = sharer.publish_file(&["cut.mov"]);
    let fetch = fetcher.start_fetch(&file_id, "output");
    let get_count = |transfer: &Value, field: &str| transfer[field].as_u64().unwrap();
    fetcher.wait_for_transfer(&file_id, |transfer| get_count(transfer, "completed_bytes") >= 300_000);
    fetcher.stop_daemon();
    fetch.wait_for_exit().expect_failure(8, "daemon");

    let port_lock = reserve_port();
    let address = port_lock.local_addr().unwrap().to_string();
    let config_path = fetcher.data_directory.join("config.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    let listen_line = config.lines().find(|line| line.starts_with("listen =")).unwrap();
    fs::write(config_path, config.replace(listen_line, &format!("listen = {address:?}"))).unwrap();
    fetcher.start_daemon();

    let fetch = fetcher.start_fetch(&file_id, "output");
    // The difference is the pieces that were stored before the restart.
    fetcher.wait_for_transfer(&file_id, |transfer| {
        get_count(transfer, "completed_bytes") >= get_count(transfer, "downloaded_bytes") + 290_000
    });
    fetch.wait_for_exit().expect_json();
    workspace.assert_equal_files("output", "cut.mov");
    sharer.wait_for_json(&["members"], |reply| {
        reply["members"].as_array().unwrap().iter().any(|member| member["devices"][0]["addresses"][0] == address)
    });
}

/// Sends the requests from `CLIENT_COUNT` threads, asserts their success, and returns the replies in order.
fn send_requests(node: &Node, route: &str, bodies: &[Value]) -> Vec<Value> {
    let send_body = |body: &Value| {
        let (status_code, reply) = send_request(node, route, &body.to_string());
        assert_eq!(status_code, 200, "{route} {body}: {reply}");
        reply
    };
    std::thread::scope(|scope| {
        let chunks = bodies.chunks(bodies.len().div_ceil(CLIENT_COUNT));
        let clients: Vec<_> =
            chunks.map(|chunk| scope.spawn(move || chunk.iter().map(send_body).collect::<Vec<_>>())).collect();
        clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
    })
}

/// `ulimit -n` sets the hard limit too, so the daemon cannot raise it.
fn restart_with_descriptor_limit(node: &mut Node) {
    node.stop_daemon();
    let (mut command, daemon) = (Command::new("sh"), node.build_command());
    command.args(["-c", r#"ulimit -n 256 && exec "$@""#, "sh"]).arg(daemon.get_program()).args(daemon.get_args());
    node.start_daemon_with(command);
}

#[test]
fn restarted_daemon_serves_more_seeded_files_than_its_descriptor_limit() {
    let workspace = Workspace::new();
    let [mut seeder, mut fetcher] = workspace.start_group(["seeder", "fetcher"]);
    let names: Vec<String> = (0..SEEDED_FILE_COUNT).map(|index| format!("frame_{index}.dpx")).collect();
    names.iter().for_each(|name| workspace.write_source(name, 100));
    // A stopped fetcher stores no replica, so the seeder must serve every file after its restart.
    fetcher.stop_daemon();
    restart_with_descriptor_limit(&mut seeder);
    let bodies: Vec<_> = names.iter().map(|name| json!({"path": workspace.get_path(name)})).collect();
    let shares = send_requests(&seeder, "POST /v1/share", &bodies);
    seeder.wait_for_json(&["status"], |status| status["file_count"] == SEEDED_FILE_COUNT);
    restart_with_descriptor_limit(&mut seeder);
    fetcher.start_daemon();

    workspace.create_directory("outputs");
    let build_body = |(share, name)| {
        let path = workspace.get_path(format!("outputs/{name}"));
        json!({"file": get_string(share, "file_id"), "path": path, "timeout_seconds": 90})
    };
    let bodies: Vec<_> = shares.iter().zip(&names).map(build_body).collect();
    send_requests(&fetcher, "POST /v1/fetch", &bodies);
    names.iter().for_each(|name| workspace.assert_equal_files(&format!("outputs/{name}"), name));
}
