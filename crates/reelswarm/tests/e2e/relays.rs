//! Idle devices that relay a crowd's pieces.

use crate::harness::{Workspace, collect_field};

#[test]
fn idle_device_without_the_key_relays_from_memory_unless_it_has_opted_out() {
    let workspace = Workspace::new();
    let mut nodes = workspace.start_group(["sharer", "a", "b", "c", "d", "e", "unwilling"]);
    let [crowd @ .., unwilling] = &mut nodes;
    unwilling.set_config("relay = false");
    crowd.iter_mut().for_each(|node| node.set_config(r#"lan_rate_limit = "400 kB/s""#));
    workspace.write_source("cut.mov", 5_000_000);
    let file_id = crowd[0].save_file("cut.mov");
    let relay = workspace.add_node("relay", &crowd[0], &["relay"]);
    crowd.iter().for_each(|node| _ = node.wait_for_json(&["status"], |status| status["member_count"] == 8));

    let fetches = crowd[1..].iter().map(|node| node.spawn_command(&["fetch", &file_id, "--output", &node.name]));
    let fetches = Vec::from_iter(fetches);
    relay.wait_for_json(&["transfers"], |reply| reply["relay"]["file_id"] == *file_id);
    let has_bottleneck = |node: &crate::harness::Node| {
        node.run_json(&["transfers"])["transfers"].as_array().unwrap().iter().any(|row| row["bottleneck"].is_string())
    };
    assert!(crowd[1..].iter().any(has_bottleneck));
    fetches.into_iter().for_each(|fetch| _ = fetch.wait_for_exit().expect_json());
    crowd[1..].iter().for_each(|node| workspace.assert_equal_files(&node.name, "cut.mov"));

    let status = relay.wait_for_json(&["transfers"], |reply| reply["relay"]["file_id"].is_null());
    assert!(status["relay"]["uploaded_bytes"].as_u64() > Some(0), "{status}");
    assert_eq!(relay.run_json(&["status"])["stored_bytes"], 0);
    assert!(!collect_field(&relay.run_json(&["seeders", &file_id])["seeders"], "member").contains(&"relay"));
    assert_eq!(unwilling.run_json(&["transfers"])["relay"]["downloaded_bytes"], 0);
}
