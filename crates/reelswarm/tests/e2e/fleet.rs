//! What `status` and `doctor` tell an admin about the other devices.

use serde_json::Value;

use crate::harness::{Node, Workspace, get_string, list_files_recursively, wait_for_equal_indexes, wait_until};

const STORAGE_CONFIG: &str = "storage_role = \"storage\"\nquota = \"1 MB\"";
/// Leaves no room for a file of these tests.
const FULL_CONFIG: &str = "quota = \"1 kB\"";

/// Waits until `doctor` has a check with `severity` whose message contains all of `texts`, and returns its exit code.
#[track_caller]
pub fn wait_for_check(node: &Node, severity: &str, texts: &[&str]) -> Option<i32> {
    wait_until(|| {
        let output = node.run_command(&["doctor"]);
        let report: Value = serde_json::from_str(&output.stdout).unwrap();
        let is_match = |check: &Value| {
            check["severity"] == severity && texts.iter().all(|text| get_string(check, "message").contains(text))
        };
        report["checks"].as_array().unwrap().iter().any(is_match).then_some(output.exit_code).ok_or(report.to_string())
    })
}

#[test]
fn admin_sees_capacity_full_storage_a_missing_reserve_and_a_dead_device() {
    let workspace = Workspace::new();
    let [mut ana, mut nas1, mut nas2] = workspace.start_group(["ana", "nas1", "nas2"]);
    ana.set_config(FULL_CONFIG);
    [&mut nas1, &mut nas2].into_iter().for_each(|node| node.set_config(STORAGE_CONFIG));
    wait_for_check(&ana, "ok", &["storage devices have 0 B pinned and 2.0 MB available"]);
    assert_eq!(ana.run_json(&["status"])["warnings"].to_string(), "[]");

    workspace.write_source("cut.mov", 850_000);
    nas1.save_file("cut.mov");
    for name in ["\"nas1\"", "\"nas2\""] {
        wait_for_check(&ana, "warning", &[name, "nearly full", "150.0 kB available"]);
    }
    wait_for_check(&ana, "warning", &["could not absorb", "850.0 kB would need a new copy", "room for 1.0 kB"]);
    let status = ana.run_json(&["status"]);
    assert_eq!(status["fleet"]["capacity"]["storage"]["pinned_bytes"], 1_700_000);
    assert_eq!(status["warnings"].as_array().unwrap().len(), 3, "{status}");
    assert!(ana.run_text(&["status"]).contains("1.7 MB pinned and 300.0 kB available"));
    assert_eq!(nas1.run_json(&["status"])["fleet"]["capacity"], Value::Null);

    ana.set_config("");
    wait_for_check(&ana, "ok", &["could absorb"]);
    nas2.kill_daemon();
    let status = ana.wait_for_json(&["status"], |status| status["warnings"].to_string().contains("does not answer"));
    let devices = &status["fleet"]["capacity"]["devices"];
    assert_eq!([&devices[1]["member"], &devices[1]["state"]], ["nas2", "unreachable"]);
    assert_eq!(status["fleet"]["capacity"]["storage"]["available_bytes"], 150_000);
}

#[test]
#[cfg(target_os = "linux")]
#[ignore = "needs unprivileged user namespaces"]
fn read_only_store_is_an_error_on_its_device_and_for_the_admin() {
    let workspace = Workspace::new();
    let [ana, mut ben] = workspace.start_group(["ana", "ben"]);
    ben.stop_daemon();
    let path = ben.data_directory.join("store");
    let script = format!("mount --bind {path:?} {path:?} && mount -o remount,bind,ro {path:?}");
    ben.start_daemon_after(crate::harness::MOUNT_NAMESPACE_LAUNCHER, &script);
    assert_eq!(wait_for_check(&ana, "error", &["\"ben\"", "Read-only file system"]), Some(1));
    assert_eq!(wait_for_check(&ben, "error", &["Read-only file system"]), Some(1));
}

#[test]
fn removed_machine_is_safe_to_erase_only_after_its_copies_are_replaced() {
    // With the root key, a removal also drops the record of what the device held.
    for has_root_key in [true, false] {
        let workspace = Workspace::new();
        let [mut ana, ben, mut cleo] = workspace.start_group(["ana", "ben", "cleo"]);
        if !has_root_key {
            ana.run_json(&["root-key", "backup", "--output", "root-key.txt", "--delete-original"]);
        }
        ana.set_config(FULL_CONFIG);
        workspace.write_source("cut.mov", 100_000);
        let file_id = cleo.save_file("cut.mov");
        ana.wait_for_json(&["status", &file_id], |status| status["copies_by_site"]["london"] == 2);
        ana.run_json(&["remove", &ben.name]);
        wait_for_check(&ana, "warning", &["do not erase \"ben\""]);
        assert_eq!(ana.run_json(&["status"])["fleet"]["removed_devices"][0]["dependent_file_count"], 1);

        ana.set_config("");
        // A restart ends the pause after ana's refusals.
        cleo.set_config("");
        wait_for_check(&ana, "ok", &["safe to erase: \"ben\""]);
        assert_eq!(ana.run_json(&["status", &file_id])["copies_by_site"]["london"], 2);
    }
}

#[test]
fn admin_sees_the_moves_to_a_new_storage_device_until_they_finish() {
    let workspace = Workspace::new();
    let mut nodes = workspace.start_group(["ana", "ben", "cleo"]);
    workspace.write_source("cut.mov", 900_000);
    nodes[1].save_file("cut.mov");
    nodes.iter_mut().for_each(|node| node.set_config("lan_rate_limit = \"10 kB/s\""));
    let mut nas = workspace.add_node("nas", &nodes[0], &["nas"]);
    nas.set_config(STORAGE_CONFIG);
    wait_for_check(&nodes[0], "ok", &["await a move: 1 (900.0 kB)"]);
    nodes.iter_mut().for_each(|node| node.set_config(""));
    wait_for_check(&nodes[0], "ok", &["storage devices have 900.0 kB pinned"]);
    nodes[0].wait_for_json(&["status"], |status| status["fleet"]["capacity"]["backlog"]["move_bytes"] == 0);
}

fn is_safe_to_erase(admin: &Node, member: &str) -> bool {
    let report: Value = serde_json::from_str(&admin.run_command(&["doctor"]).stdout).unwrap();
    let mut messages = report["checks"].as_array().unwrap().iter().map(|check| get_string(check, "message"));
    messages.any(|message| message.starts_with("safe to erase") && message.contains(&format!("{member:?}")))
}

#[test]
fn finalized_machine_is_safe_to_erase_only_while_two_others_confirm_its_file() {
    let workspace = Workspace::new();
    let [mut ana, mut ben, cleo] = workspace.start_group(["ana", "ben", "cleo"]);
    workspace.write_source("cut.mov", 100_000);
    let file_id = ben.save_file("cut.mov");
    ana.run_json(&["remove", "ben"]);
    wait_for_check(&ana, "ok", &["safe to erase: \"ben\""]);
    workspace.create_node("intern").join_group(&ana.create_token(&["intern"])).expect_json();
    ana.run_json(&["remove", "intern"]);
    // After a restart, ana has neither ben's inventory nor his address.
    ana.set_config("");
    wait_for_check(&ana, "ok", &["safe to erase: \"ben\""]);

    ben.stop_daemon();
    for node in [&ana, &cleo] {
        let mut paths = list_files_recursively(&node.data_directory.join("store")).into_iter();
        std::fs::remove_file(paths.find(|path| path.to_string_lossy().contains(&file_id)).unwrap()).unwrap();
    }
    assert!(!is_safe_to_erase(&ana, "ben"));
}

#[test]
fn machine_is_not_safe_to_erase_before_it_has_reported_the_pins_that_the_log_lacks() {
    let workspace = Workspace::new();
    let [mut ana, mut ben, mut cleo] = workspace.start_group(["ana", "ben", "cleo"]);
    [&mut ana, &mut cleo].into_iter().for_each(Node::stop_daemon);
    workspace.write_source("cut.mov", 100_000);
    let file_id = ben.start_share(&["cut.mov"]);
    ben.wait_for_json(&["list", "--offline"], |reply| reply["files"][0]["file_id"] == file_id);
    ben.stop_daemon();
    [&mut ana, &mut cleo].into_iter().for_each(Node::start_daemon);
    wait_for_equal_indexes(&[&ana, &cleo]);
    ana.run_json(&["remove", "ben"]);
    wait_for_check(&ana, "ok", &["no report from \"ben\""]);
    assert!(!is_safe_to_erase(&ana, "ben"));
    ben.start_daemon();
    wait_for_check(&ana, "warning", &["do not erase \"ben\""]);
}

#[test]
fn device_whose_daemon_has_never_answered_has_an_unknown_version_and_is_not_outdated() {
    let workspace = Workspace::new();
    let [ana, ben] = workspace.start_group(["ana", "ben"]);
    let archive = workspace.create_node("archive");
    archive.join_group(&ben.create_token(&["--device"])).expect_json();
    ana.wait_for_json(&["members"], |reply| reply.to_string().contains(&archive.get_listen_address().to_string()));
    assert_eq!(wait_for_check(&ana, "ok", &["unknown version", "\"ben\""]), Some(0));
    assert_eq!(ana.run_json(&["status"])["fleet"]["outdated_devices"].to_string(), "[]");
}

#[test]
fn loss_is_not_absorbable_if_the_file_fits_no_single_device() {
    let workspace = Workspace::new();
    let [mut ana, mut ben, cleo, _dan] = workspace.start_group(["ana", "ben", "cleo", "dan"]);
    [&mut ana, &mut ben].into_iter().for_each(|node| node.set_config("quota = '60 kB'"));
    workspace.write_source("cut.mov", 100_000);
    cleo.save_file("cut.mov");
    wait_for_check(&ana, "warning", &["could not absorb", "100.0 kB would need a new copy", "room for 120.0 kB"]);
}
