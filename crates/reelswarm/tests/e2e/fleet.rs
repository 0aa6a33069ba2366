//! What `status` and `doctor` tell an admin about the other devices.

use serde_json::Value;

use crate::harness::{Node, Workspace, get_string, wait_until};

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
