//! `delivery`, `audit`, `metrics`, `doctor` and the daemon's log.

use std::io::{self, Write};
use std::net::TcpStream;
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::{SlowTransfer, Workspace, collect_field, exceed_connection_limit, get_string, reserve_port};

#[test]
fn delivery_counts_fetching_and_complete_devices_by_site() {
    let workspace = Workspace::new();
    let mut transfer = SlowTransfer::new(&workspace);
    let file_id = transfer.file_id.clone();
    let describe_sites = |complete_count, fetching_count| json!([{ "site": "london", "device_count": 2, "complete_count": complete_count, "fetching_count": fetching_count }]);
    let fetch = transfer.fetcher.start_fetch(&file_id, "outputs/cut.mov");
    transfer.sharer.wait_for_json(&["delivery", &file_id], |reply| reply["sites"] == describe_sites(1, 1));
    transfer.remove_rate_limit();
    fetch.wait_for_exit().expect_json();
    transfer.sharer.wait_for_json(&["delivery", &file_id], |reply| reply["sites"] == describe_sites(2, 0));
    transfer.sharer.run_command(&["delivery", "missing.mov"]).expect_failure(6, "missing.mov");
}

#[test]
fn audit_record_outlives_compaction_and_exports_inert_csv() {
    let workspace = Workspace::new();
    let [mut ana, ben] = workspace.start_group(["ana", "ben"]);
    workspace.write_source("cut.mov", 1000);
    let name = "=1+1;=2,\"x\"\n.mov";
    let file_id = ben.publish_file(&["cut.mov", "--name", name]);
    ana.wait_until_listed(&file_id);
    ana.fetch_file(&file_id, "output").expect_json();
    ana.run_json(&["audit"]);
    ben.run_json(&["retract", &file_id]);
    ana.wait_for_json(&["status"], |status| status["file_count"] == 0);
    ana.run_json(&["remove", "ben"]);
    ana.stop_daemon();
    ana.start_daemon();

    let records = &ana.run_json(&["audit", "--newer-than", "1h"])["records"];
    assert_eq!(collect_field(records, "action"), ["invite", "admit", "share", "fetch", "retract", "remove"]);
    assert_eq!([2, 3, 4].map(|index| get_string(&records[index], "member")), ["ben", "ana", "ben"]);
    assert_eq!([2, 3, 4].map(|index| get_string(&records[index], "file_name")), [name; 3]);
    let csv = ana.run_text(&["audit", "--csv"]);
    assert_eq!(csv.lines().count(), 7);
    assert!(csv.contains(&format!(r#""{file_id}","'=1+1;'=2,""x""\n.mov""#)), "{csv}");
}

#[test]
fn metrics_port_serves_counters_and_no_other_route() {
    let workspace = Workspace::new();
    let [ana, mut ben] = workspace.start_group(["ana", "ben"]);
    let port_lock = reserve_port();
    let address = port_lock.local_addr().unwrap();
    ben.set_config(&format!("metrics_listen = \"{address}\""));
    workspace.write_source("cut.mov", 100_000);
    ben.fetch_file(&ana.start_share(&["cut.mov"]), "output").expect_json();
    let _idle_streams = exceed_connection_limit(address);
    let send_request = |path| {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
        io::read_to_string(stream).unwrap()
    };
    for text in [send_request("/metrics"), ben.run_text(&["metrics"])] {
        let get_sample = |name| text.lines().find_map(|line| line.strip_prefix(name)?.parse::<u64>().ok());
        assert_eq!(get_sample("reelswarm_files "), Some(1), "{text}");
        assert!(get_sample("reelswarm_received_bytes_total{kind=\"piece\"} ") >= Some(100_000), "{text}");
    }
    assert!(send_request("/v1/status").starts_with("HTTP/1.0 404"));
}

#[test]
fn doctor_reports_an_unreachable_site_a_stopped_daemon_and_a_bad_key() {
    let workspace = Workspace::new();
    let [mut ana, mut ben] = workspace.start_group(["ana", "ben"]);
    let has_finding = |report: &Value, text| collect_field(&report["checks"], "message").concat().contains(text);
    let report = ana.wait_for_json(&["doctor"], |report| has_finding(report, "1 of 1 dialed"));
    assert!(["loopback", "3 members", "store's volume"].into_iter().all(|text| has_finding(&report, text)), "{report}");
    ben.stop_daemon();
    let report = serde_json::from_str(&ana.run_command(&["doctor"]).stdout).unwrap();
    assert!(has_finding(&report, "0 of 1 dialed"), "{report}");
    ana.stop_daemon();
    ana.set_config("qouta = 1");
    let report = ana.run_command(&["doctor"]).expect_failure(1, "2 checks failed");
    assert!(has_finding(&report, "qouta") && has_finding(&report, "reelswarm daemon"), "{report}");
}

#[test]
fn log_is_json_and_contains_no_secret() {
    let workspace = Workspace::new();
    let mut ana = workspace.create_node("ana");
    ana.init_group();
    let (daemon, mut wrapper) = (ana.build_command(), Command::new("sh"));
    wrapper.args(["-c", r#"exec "$@" --log-level trace --log-format json 2>"$0""#]).arg(workspace.get_path("log"));
    wrapper.arg(daemon.get_program()).args(daemon.get_args());
    ana.start_daemon_with(wrapper);
    let (token, mut ben) = (ana.create_token(&["ben"]), workspace.create_node("ben"));
    ben.join_group(&token).expect_json();
    ben.start_daemon();
    workspace.write_source("cut.mov", 1000);
    let file_id = ben.start_share(&["cut.mov"]);
    ana.fetch_file(&file_id, "output").expect_json();
    let mut public_ids = [&ana, &ben].map(|node| get_string(&node.run_json(&["status"]), "device_id")).to_vec();
    public_ids.push(file_id);
    ana.stop_daemon();

    let log = String::from_utf8(workspace.read_file("log")).unwrap();
    assert!(log.contains("admitted a device") && log.contains("fetched a file"), "{log}");
    assert!(log.lines().all(|line| serde_json::from_str::<Value>(line).is_ok()), "{log}");
    // Keys and tokens are encoded as at least 32 hexadecimal digits.
    for digits in log.split(|character: char| !character.is_ascii_hexdigit()).filter(|digits| digits.len() >= 32) {
        assert!(public_ids.iter().any(|id| id == digits), "{digits} in {log}");
    }
}
