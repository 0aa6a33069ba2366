//! Which retractions `--undo`, `--undo-since` and `restore` select when a member has several devices.

use crate::harness::{Node, Workspace, collect_field, get_string, wait_for_equal_indexes};

fn get_device_id(node: &Node) -> String {
    get_string(&node.run_json(&["status"]), "device_id")
}

fn list_file_names(node: &Node) -> String {
    collect_field(&node.run_json(&["list"])["files"], "name").join(" ")
}

#[test]
fn retractions_that_arrived_in_a_catch_up_outlive_a_finalization_and_are_undone_by_file() {
    let workspace = Workspace::new();
    let [mut admin, mut bob, carol, mut dave] = workspace.start_group(["admin", "bob", "carol", "dave"]);
    let laptop = workspace.add_node("laptop", &bob, &["--device"]);
    let [bob_id, laptop_id] = [&bob, &laptop].map(get_device_id);
    wait_for_equal_indexes(&[&admin, &bob, &carol, &dave, &laptop]);
    admin.stop_daemon();
    let names = ["a", "b", "c", "d"];
    for name in names {
        workspace.write_source(name, 1000);
        laptop.wait_until_listed(&bob.save_file(name));
    }
    laptop.run_json(&[&["retract"][..], &names].concat());
    admin.start_daemon();
    wait_for_equal_indexes(&[&admin, &bob, &carol, &dave, &laptop]);
    [&mut bob, &mut dave].into_iter().for_each(Node::stop_daemon);
    admin.run_json(&["remove", "--force", "--device", &bob_id, "--keep-admitted"]);
    admin.run_json(&["remove", "--force", "dave"]);

    admin.run_json(&["remove", "--force", "--device", &laptop_id, "--undo", "a"]);
    admin.run_json(&["restore", "c"]);
    assert_eq!(list_file_names(&admin), "a c");
    admin.run_json(&["reject", "--device", &laptop_id, "--undo-since", "1d"]);
    assert_eq!(list_file_names(&admin), "a b c d");
}

#[test]
fn reissued_retraction_is_not_attributed_to_the_sharing_device() {
    let workspace = Workspace::new();
    let [admin, mut bob, carol] = workspace.start_group(["admin", "bob", "carol"]);
    let laptop = workspace.add_node("laptop", &bob, &["--device"]);
    let [bob_id, laptop_id] = [&bob, &laptop].map(get_device_id);
    workspace.write_source("old.mov", 1000);
    let file_id = bob.save_file("old.mov");
    wait_for_equal_indexes(&[&admin, &bob, &carol, &laptop]);
    bob.stop_daemon();
    laptop.run_json(&["retract", &file_id]);
    wait_for_equal_indexes(&[&admin, &carol, &laptop]);
    bob.set_config("grace_period = \"1s\"");
    bob.start_daemon();
    // The reissue is due when the copy expires, and precedes the next share.
    bob.wait_for_json(&["status"], |status| status["stored_bytes"] == 0);
    workspace.write_source("fake.mov", 1000);
    admin.wait_until_listed(&bob.save_file("fake.mov"));

    let reply = admin.run_json(&["remove", "--force", "--device", &bob_id, "--keep-admitted", "--undo-since", "1d"]);
    assert_eq!(collect_field(&reply["undone_effects"], "subject_name"), ["fake.mov"]);
    let audit = admin.run_json(&["audit"]);
    let retractions = audit["records"].as_array().unwrap().iter().filter(|record| record["action"] == "retract");
    assert_eq!(Vec::from_iter(retractions.map(|record| get_string(record, "device_id"))), [laptop_id]);
}
