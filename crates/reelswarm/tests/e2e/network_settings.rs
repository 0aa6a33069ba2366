//! Changes of address and configuration, and the diagnosis of network faults.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Relay, RunningCommand, SlowTransfer, Workspace, reserve_port, wait_until};

#[track_caller]
fn wait_for_finding(mut command: Command, severity: &str, expected_text: &str) {
    command.args(["--json", "doctor"]);
    wait_until(|| {
        let report: Value = serde_json::from_str(&RunningCommand::spawn(&mut command).wait_for_exit().stdout).unwrap();
        let is_match =
            |check: &Value| check["severity"] == severity && check["message"].as_str().unwrap().contains(expected_text);
        report["checks"].as_array().unwrap().iter().any(is_match).then_some(()).ok_or(report.to_string())
    });
}

#[test]
#[cfg(target_os = "linux")]
#[ignore = "needs unprivileged user namespaces and iproute2"]
fn daemon_follows_its_address_within_the_configured_network() {
    let workspace = Workspace::new();
    let mut node = workspace.create_node("ana");
    node.run_json(&["init", "--group", "test", "--name", "ana", "--site", "london", "--listen", "192.0.2.2:7400"]);
    let enter_namespace = |node: &crate::harness::Node| {
        let (mut command, process_id) = (Command::new("nsenter"), node.get_daemon_id().as_raw_nonzero().to_string());
        command.args(["--user", "--net", "--preserve-credentials", "--target", &process_id]);
        command
    };
    let build_namespace_command = |node: &crate::harness::Node| {
        let mut command = enter_namespace(node);
        command.arg(&node.binary_path).args(node.build_command().get_args());
        command
    };
    // The namespace has only a loopback interface.
    let build_script = |ip| {
        format!("ip link set lo up && ip address add {ip}/32 dev lo && ip route replace 192.0.2.0/24 dev lo src {ip}")
    };
    node.start_daemon_after(&["unshare", "--map-root-user", "--net"], &build_script("192.0.2.3"));
    wait_for_finding(build_namespace_command(&node), "ok", "192.0.2.3:7400 leads to this daemon");
    node.stop_daemon();

    node.start_daemon_after(&["unshare", "--map-root-user", "--net"], &build_script("198.51.100.1"));
    // A start outside the network writes no entry, so the last address stays published.
    wait_for_finding(build_namespace_command(&node), "warning", "192.0.2.3:7400 does not lead");
    wait_for_finding(build_namespace_command(&node), "warning", "lacks the listen address");
    assert!(enter_namespace(&node).args(["sh", "-c", &build_script("192.0.2.4")]).status().unwrap().success());
    wait_for_finding(build_namespace_command(&node), "ok", "192.0.2.4:7400 leads to this daemon");
    node.wait_for_json(&["members"], |reply| {
        reply["members"][0]["devices"][0]["addresses"] == json!(["192.0.2.4:7400"])
    });
}

#[test]
fn sighup_applies_the_address_and_rate_limit_and_survives_an_invalid_file() {
    let workspace = Workspace::new();
    let SlowTransfer { sharer, fetcher, file_id } = SlowTransfer::new(&workspace);
    let (path, port_lock) = (sharer.data_directory.join("config.toml"), reserve_port());
    let (text, address) = (fs::read_to_string(&path).unwrap(), port_lock.local_addr().unwrap().to_string());
    fs::write(&path, "invalid").unwrap();
    sharer.signal_daemon(Signal::HUP);
    sharer.run_json(&["status"]);

    let text = text.replace("200 kB/s", "1 GB/s").replace(&sharer.get_listen_address().to_string(), &address);
    fs::write(&path, text + "quota = \"1 GB\"\n").unwrap();
    assert_eq!(sharer.run_json(&["config"])["needs_reload"], json!(["listen", "lan_rate_limit"]));
    sharer.signal_daemon(Signal::HUP);
    let config = sharer.wait_for_json(&["config"], |config| config["needs_reload"] == json!([]));
    assert_eq!(config["needs_restart"], json!(["quota"]));
    fetcher.wait_for_json(&["members"], |reply| reply.to_string().contains(&address));
    wait_for_finding(fetcher.build_command(), "ok", "1 of 1 dialed");
    fetcher.run_json(&["fetch", &file_id, "--output", "output", "--timeout", "15"]);
}

#[test]
fn doctor_of_an_editor_names_a_path_that_drops_large_packets_and_a_stopped_storage_device() {
    let workspace = Workspace::new();
    let [_ana, ben, mut vault] = workspace.start_group(["ana", "ben", "vault"]);
    let relay = Relay::start(vault.get_listen_address());
    vault.set_config(&format!("storage_role = \"storage\"\nadvertise = \"{}\"", relay.address));
    ben.wait_for_json(&["members"], |reply| reply.to_string().contains(&relay.address.to_string()));
    assert!(!ben.run_command(&["doctor"]).stdout.contains("vault"));
    relay.limit_packet_size(4000);
    wait_for_finding(ben.build_command(), "warning", "drops large packets");
    vault.stop_daemon();
    wait_for_finding(ben.build_command(), "warning", "storage device \"vault\"");
}

#[test]
fn lack_of_descriptors_is_logged_once() {
    let workspace = Workspace::new();
    let mut node = workspace.create_node("ana");
    node.init_group();
    node.start_daemon_after(&[], "ulimit -n 64");
    let streams = [(); 80].map(|()| TcpStream::connect(node.get_listen_address()).unwrap());
    let status = node.spawn_command(&["status"]);
    std::thread::sleep(Duration::from_secs(2));
    drop(streams);
    status.wait_for_exit().expect_json();
    node.stop_daemon();
    assert!(node.log.contains("cannot accept a connection error=Too many open files"), "{}", node.log);
    // The first write of the contacts may fail too.
    for line in node.log.lines().filter(|line| line.contains("Too many open files")) {
        let message = line.split_once(' ').unwrap().1.split('=').next().unwrap();
        assert_eq!(node.log.matches(message).count(), 1, "{}", node.log);
    }
}

#[test]
fn address_that_cannot_be_applied_stays_pending_and_blocks_no_rate_limit() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["ana"]);
    let (path, listener) = (node.data_directory.join("config.toml"), TcpListener::bind("127.0.0.1:0").unwrap());
    let text = fs::read_to_string(&path).unwrap();
    for (address, rate) in [("203.0.113.2:7400".to_owned(), 1), (listener.local_addr().unwrap().to_string(), 2)] {
        let text = text.replace(&node.get_listen_address().to_string(), &address);
        fs::write(&path, format!("{text}\nlan_rate_limit = \"{rate} MB/s\"\n")).unwrap();
        node.signal_daemon(Signal::HUP);
        node.wait_for_json(&["config"], |config| config["needs_reload"] == json!(["listen"]));
    }
}

#[test]
fn daemon_runs_and_warns_until_the_metrics_address_is_available() {
    let workspace = Workspace::new();
    let ([mut node], port_lock) = (workspace.start_group(["ana"]), reserve_port());
    let address = port_lock.local_addr().unwrap();
    let listener = TcpListener::bind(address).unwrap();
    node.set_config(&format!("metrics_listen = \"{address}\""));
    wait_for_finding(node.build_command(), "warning", "metrics_listen");
    drop(listener);
    node.wait_for_json(&["status"], |status| !status["warnings"].to_string().contains("metrics_listen"));
    TcpStream::connect(address).unwrap();
}
