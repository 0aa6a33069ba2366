//! Address changes and descriptor limits.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::api::send_request;
use crate::harness::{
    Node, Relay, SlowTransfer, Workspace, get_string, reserve_port, wait_for_equal_indexes, wait_until,
};

const SEEDED_FILE_COUNT: usize = 2000;
const CLIENT_COUNT: usize = 16;
/// Sets the hard limit too, so the daemon cannot raise it.
const DESCRIPTOR_LIMIT_SCRIPT: &str = "ulimit -n 256";
/// Exceeds the timeouts of links, gossip subscriptions, piece claims and idle uploads.
const SUSPENSION_DURATION: Duration = Duration::from_secs(35);

/// Sums whitespace-separated fields of a file in the daemon's `/proc` directory. Returns 0 on systems other than Linux.
fn read_process_counter(node: &Node, file_name: &str, field_indexes: &[usize]) -> u64 {
    if !cfg!(target_os = "linux") {
        return 0;
    }
    let text = fs::read_to_string(format!("/proc/{}/{file_name}", node.get_daemon_id().as_raw_nonzero())).unwrap();
    field_indexes.iter().map(|&index| text.split_whitespace().nth(index).unwrap().parse::<u64>().unwrap()).sum()
}

#[test]
fn fetch_advances_between_repeated_stalls_of_its_daemon() {
    let workspace = Workspace::new();
    let SlowTransfer { sharer: _sharer, fetcher, file_id } = SlowTransfer::new(&workspace);
    let _fetch = fetcher.start_fetch(&file_id, "output");
    let get_completed_bytes = || fetcher.wait_for_transfer(&file_id, |_| true)["completed_bytes"].as_u64();
    let mut samples = Vec::new();
    for _ in 0..4 {
        fetcher.signal_daemon(Signal::STOP);
        sleep(Duration::from_millis(3500));
        fetcher.signal_daemon(Signal::CONT);
        sleep(Duration::from_millis(500));
        samples.push(get_completed_bytes());
    }
    assert!(samples[3] > samples[1], "completed_bytes={samples:?}");
}

#[test]
fn suspended_fetcher_that_loses_its_address_finishes_without_rereading_its_pieces() {
    check_suspended_fetcher(false);
}

#[test]
fn suspended_fetcher_that_is_also_a_replica_reads_only_its_output_and_its_pin() {
    check_suspended_fetcher(true);
}

fn check_suspended_fetcher(is_replica: bool) {
    const FILE_BYTES: usize = 4_000_000;
    let workspace = Workspace::new();
    let [mut sharer] = workspace.start_group(["sharer"]);
    let relay = Relay::start(sharer.get_listen_address());
    sharer.set_config(&format!("advertise = \"{}\"\nlan_rate_limit = \"500 kB/s\"", relay.address));
    // Nothing listens at the fetcher's published address, as after a move to another network.
    let (mut fetcher, port_lock) = (workspace.create_node("fetcher"), reserve_port());
    let lost_address = port_lock.local_addr().unwrap().to_string();
    fetcher.run_enrollment(&["join", &sharer.create_token(&["fetcher"]), "--advertise", &lost_address]).expect_json();
    if !is_replica {
        fetcher.set_config("quota = '1 kB'");
    }
    fetcher.start_daemon();
    workspace.write_source("cut.mov", FILE_BYTES);
    workspace.write_source("notes.txt", 100);
    let file_id = sharer.publish_file(&["cut.mov"]);
    let fetch = fetcher.start_fetch(&file_id, "output");
    fetcher.wait_for_transfer(&file_id, |transfer| transfer["completed_bytes"].as_u64() >= Some(1_500_000));

    fetcher.signal_daemon(Signal::STOP);
    relay.cut_connections();
    // `rchar` counts reads of files and not of sockets.
    let count_read_bytes = || read_process_counter(&fetcher, "io", &[1]);
    let initial_read_bytes = count_read_bytes();
    sharer.publish_file(&["notes.txt"]);
    sleep(SUSPENSION_DURATION);
    assert!(relay.count_relayed_bytes() < FILE_BYTES, "the fetch ended before the suspension");
    fetcher.signal_daemon(Signal::CONT);

    fetch.wait_for_exit().expect_json();
    sharer.wait_for_json(&["status", &file_id], |status| {
        let copy_counts = status["copies_by_site"].as_object().unwrap().values().filter_map(Value::as_u64);
        copy_counts.sum::<u64>() == 1 + u64::from(is_replica)
    });
    let (read_bytes, relayed_bytes) = (count_read_bytes() - initial_read_bytes, relay.count_relayed_bytes());
    // The output is read back once before its publication, and a replica once before it becomes a pin.
    let expected_bytes = FILE_BYTES * (1 + usize::from(is_replica));
    assert!(
        (expected_bytes..expected_bytes + 500_000).contains(&(read_bytes as usize)),
        "the fetcher read {read_bytes} bytes from its disk"
    );
    assert!(relayed_bytes < FILE_BYTES + 500_000, "the fetch transferred {relayed_bytes} bytes");
    workspace.assert_equal_files("output", "cut.mov");
    assert_eq!(wait_for_equal_indexes(&[&sharer, &fetcher])["file_count"], 2);
}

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

fn restart_with_descriptor_limit(node: &mut Node) {
    node.stop_daemon();
    node.start_daemon_after(&[], DESCRIPTOR_LIMIT_SCRIPT);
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
    wait_until_idle(&seeder);
    restart_with_descriptor_limit(&mut seeder);
    fetcher.start_daemon_after(&[], DESCRIPTOR_LIMIT_SCRIPT);

    workspace.create_directory("outputs");
    let build_body = |(share, name)| {
        let path = workspace.get_path(format!("outputs/{name}"));
        json!({"file": get_string(share, "file_id"), "path": path, "timeout_seconds": 90})
    };
    let bodies: Vec<_> = shares.iter().zip(&names).map(build_body).collect();
    send_requests(&fetcher, "POST /v1/fetch", &bodies);
    names.iter().for_each(|name| workspace.assert_equal_files(&format!("outputs/{name}"), name));
    // Neither daemon is idle until the fetcher has pinned every file. Each step of that work has its own timeout.
    let get_pinned_bytes = |status: &Value| status["pinned_bytes"].as_u64().unwrap();
    let stored_bytes = get_pinned_bytes(&seeder.run_json(&["status"]));
    assert!(stored_bytes >= 100 * SEEDED_FILE_COUNT as u64, "{stored_bytes}");
    for tenth in 1..=10 {
        fetcher.wait_for_json(&["status"], |status| get_pinned_bytes(status) >= stored_bytes * tenth / 10);
    }
    [&seeder, &fetcher].into_iter().for_each(wait_until_idle);
}

/// Waits for a second in which the daemon uses at most 5% of a core, which a busy loop never allows.
fn wait_until_idle(node: &Node) {
    // `utime` and `stime`, in units of 10 ms.
    let count_ticks = || read_process_counter(node, "stat", &[13, 14]);
    wait_until(|| {
        let initial_tick_count = count_ticks();
        sleep(Duration::from_secs(1));
        let cpu_percent = count_ticks() - initial_tick_count;
        (cpu_percent <= 5).then_some(()).ok_or(format!("{} uses {cpu_percent}% of a core", node.name))
    });
}
