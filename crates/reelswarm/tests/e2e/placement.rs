//! Where pinned copies end up, and which of them count.

use std::thread::sleep;
use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::{Node, SlowTransfer, Workspace, collect_field, corrupt_store, wait_for_equal_indexes, wait_until};

fn count_copies(status: &Value) -> u64 {
    status["copies_by_site"].as_object().unwrap().values().map(|count| count.as_u64().unwrap()).sum()
}

fn has_pins(node: &Node) -> bool {
    node.run_json(&["status"])["pinned_bytes"].as_u64().unwrap() > 0
}

#[test]
fn dead_holder_is_reported_by_an_admin_and_replaced_by_a_holder_that_rarely_runs() {
    let workspace = Workspace::new();
    let mut nodes = workspace.start_group(["admin", "laptop", "holder", "other"]);
    nodes.iter_mut().for_each(|node| node.set_config("repair_delay = '12s'"));
    wait_for_equal_indexes(&nodes.each_ref());
    let [admin, mut laptop, holder, other] = nodes;
    for node in [&admin, &other] {
        node.run_json(&["drain"]);
    }
    workspace.write_source("cut.mov", 50_000);
    let file_id = laptop.save_file("cut.mov");
    admin.wait_for_json(&["status", &file_id], |status| count_copies(status) == 2);
    other.run_json(&["drain", "--cancel"]);
    drop(holder);
    laptop.stop_daemon();

    // Both holders have stopped together, so either can be the first to become overdue.
    let list_uncounted_members = |status: &Value| {
        let holders = status["unreachable_holders"].as_array().unwrap().iter();
        Vec::from_iter(holders.filter(|holder| holder["is_counted"] == false).map(|holder| holder["member"].clone()))
    };
    let status = admin.wait_for_json(&["status", &file_id], |status| count_copies(status) < 2);
    assert_eq!(list_uncounted_members(&status).len() as u64, 2 - count_copies(&status), "{status}");
    admin.wait_for_json(&["status", &file_id], |status| list_uncounted_members(status).contains(&json!("holder")));
    assert!(admin.run_text(&["status", &file_id]).contains("no longer counted"));
    assert_eq!(collect_field(&admin.run_json(&["at-risk"])["files"], "name"), ["cut.mov"]);
    wait_until(|| {
        laptop.start_daemon();
        sleep(Duration::from_secs(8));
        laptop.kill_daemon();
        has_pins(&other).then_some(()).ok_or("the copy of the dead holder is not replaced".to_owned())
    });
    other.fetch_file(&file_id, "output").expect_json();
    workspace.assert_equal_files("output", "cut.mov");
}

#[test]
fn pins_leave_the_laptops_when_storage_devices_appear() {
    let workspace = Workspace::new();
    let mut nodes = workspace.start_group(["alice", "bob", "vault1", "vault2"]);
    nodes[2..].iter_mut().for_each(Node::stop_daemon);
    workspace.write_source("cut.mov", 100_000);
    let file_id = nodes[0].publish_file(&["cut.mov"]);
    nodes[1].wait_for_json(&["status", &file_id], |status| count_copies(status) == 2);
    for node in &mut nodes[2..] {
        node.set_config("storage_role = 'storage'");
        node.start_daemon();
    }
    wait_until(|| {
        let actual = nodes.each_ref().map(has_pins);
        (actual == [false, false, true, true]).then_some(()).ok_or(format!("pins are at {actual:?}"))
    });
    nodes[..2].iter_mut().for_each(Node::kill_daemon);
    nodes[3].fetch_file(&file_id, "output").expect_json();
    workspace.assert_equal_files("output", "cut.mov");
}

#[test]
fn daemons_on_one_machine_are_one_copy_unless_the_group_has_no_other_machine() {
    let workspace = Workspace::new();
    let [alice, bob, mut carol] = workspace.start_group(["alice", "bob", "carol"]);
    carol.run_json(&["drain"]);
    workspace.write_source("first.mov", 1000);
    let first_id = alice.save_file("first.mov");
    alice.wait_for_json(&["status", &first_id], |status| status["is_single_machine"] == true);
    assert!(alice.run_text(&["status", &first_id]).contains("the whole group runs on one machine"));

    carol.set_config("machine = 'second'");
    wait_for_equal_indexes(&[&alice, &bob, &carol]);
    alice.wait_for_json(&["at-risk"], |reply| reply["files"][0]["copy_count"] == 1);
    workspace.write_source("second.mov", 1000);
    let second_id = alice.publish_file(&["second.mov"]);
    alice.wait_for_json(&["status", &second_id], |status| {
        status["reason"].as_str().is_some_and(|reason| reason.contains("1 on a machine that has a copy"))
    });
    carol.run_json(&["drain", "--cancel"]);
    alice.wait_for_json(&["status", &second_id], |status| status["state"] == "saved");
    alice.wait_for_json(&["at-risk"], |reply| reply["files"] == json!([]));
    assert_eq!(carol.run_json(&["status"])["pinned_bytes"], 2000);
}

#[test]
#[cfg(target_os = "linux")]
#[ignore = "needs unprivileged user namespaces"]
fn daemons_on_one_machine_stay_one_copy_when_its_host_name_changes() {
    let workspace = Workspace::new();
    let [mut alice, mut bob, mut carol] = workspace.start_group(["alice", "bob", "carol"]);
    carol.set_config("machine = 'second'\nquota = '1 kB'");
    alice.stop_daemon();
    bob.stop_daemon();
    alice.start_daemon_after(&["unshare", "--map-root-user", "--uts"], "true");
    let daemon_id = alice.get_daemon_id().as_raw_nonzero().to_string();
    let launcher = ["nsenter", "--target", &daemon_id, "--user", "--uts", "--preserve-credentials"];
    bob.start_daemon_after(&launcher, "hostname renamed");
    workspace.write_source("cut.mov", 10_000);
    let file_id = alice.publish_file(&["cut.mov"]);
    alice.wait_for_json(&["status", &file_id], |status| {
        assert_eq!(status["state"], "pending");
        status["reason"].as_str().is_some_and(|reason| reason.contains("1 on a machine that has a copy"))
    });
}

#[test]
fn pending_share_fails_and_its_replica_frees_the_space_when_the_only_source_is_lost() {
    let workspace = Workspace::new();
    let mut transfer = SlowTransfer::new(&workspace);
    transfer.fetcher.wait_for_json(&["status"], |status| status["stored_bytes"] != 0);
    corrupt_store(&transfer.sharer.data_directory);
    // The restart drops the pieces that the sharer would serve from memory.
    transfer.remove_rate_limit();
    let status = transfer.sharer.wait_for_json(&["status", &transfer.file_id], |status| status["state"] == "failed");
    assert!(status["reason"].as_str().unwrap().contains("lost"), "{status}");
    transfer.fetcher.wait_for_json(&["status"], |status| status["stored_bytes"] == 0);
    assert!(!has_pins(&transfer.sharer));
}

#[test]
fn second_storage_device_gets_its_copy_although_the_sharer_stops_at_saved() {
    let workspace = Workspace::new();
    let mut nodes = workspace.start_group(["laptop", "vault1", "vault2"]);
    nodes[1..].iter_mut().for_each(|node| node.set_config("storage_role = 'storage'"));
    wait_for_equal_indexes(&nodes.each_ref());
    workspace.write_source("cut.mov", 100_000);
    nodes[0].save_file("cut.mov");
    nodes[0].kill_daemon();
    for node in &nodes[1..] {
        node.wait_for_json(&["status"], |status| status["pinned_bytes"] == 100_000);
    }
}
