//! `recover` on a device that has the key of a retracted file but no copy, and the retirement of that file's holders.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::fleet::wait_for_check;
use crate::harness::{Node, Workspace, collect_field, corrupt_store, reserve_port, wait_for_equal_indexes};

/// Shares `path`, moves its pins to two members who joined later, and retracts it. Returns the sharer, a member who has
/// the key, the two holders and the file ID.
fn retract_moved_file(workspace: &Workspace, path: &str) -> ([Node; 4], String) {
    let [sharer, mut reader] = workspace.start_group(["sharer", "reader"]);
    // A recovery stores no ciphertext, so the quota must not limit it.
    reader.set_config(r#"quota = "1 kB""#);
    let file_id = sharer.publish_file(&[path]);
    let [first, second] = ["first", "second"].map(|name| workspace.add_node(name, &sharer, &[name]));
    first.wait_until_listed(&file_id);
    second.wait_until_listed(&file_id);
    sharer.run_json(&["drain"]);
    sharer.run_json(&["unseed", &file_id]);
    sharer.run_json(&["gc"]);
    sharer.run_json(&["retract", &file_id]);
    wait_for_equal_indexes(&[&sharer, &reader, &first, &second]);
    assert_eq!([&sharer, &reader].map(|node| node.run_json(&["status"])["stored_bytes"].clone()), [0, 0]);
    ([sharer, reader, first, second], file_id)
}

#[test]
fn device_with_the_key_recovers_from_holders_without_it_although_one_copy_is_damaged() {
    let workspace = Workspace::new();
    workspace.write_source("cut.mov", 3_000_000);
    let ([sharer, reader, mut first, mut second], file_id) = retract_moved_file(&workspace, "cut.mov");
    first.run_command(&["recover", "cut.mov", "--output", "output"]).expect_failure(5, "no key");
    reader.fetch_file(&file_id, "output").expect_failure(6, "retracted");
    let file = &sharer.run_json(&["recover"])["files"][0];
    assert_eq!([&file["name"], &file["is_local"]], [&json!("cut.mov"), &json!(false)]);
    assert_eq!(sharer.run_json(&["--offline", "recover"])["files"], json!([]));

    second.stop_daemon();
    first.stop_daemon();
    corrupt_store(&first.data_directory);
    first.start_daemon();
    first.wait_for_json(&["recover"], |reply| collect_field(&reply["files"], "name") == ["cut.mov"]);
    reader.run_command(&["recover", &file_id, "--output", "output"]).expect_failure(6, "no reachable device supplies");
    assert!(!workspace.get_path("output").exists());
    second.start_daemon();
    for (node, selector) in [(&sharer, "cut.mov"), (&reader, &file_id)] {
        assert_eq!(node.run_json(&["recover", selector, "--output", &node.name])["file_id"], file_id);
        workspace.assert_equal_files(&node.name, "cut.mov");
        node.wait_for_json(&["status"], |status| status["stored_bytes"] == 0 && status["file_count"] == 0);
    }
}

#[test]
fn directory_is_recovered_from_other_devices() {
    let workspace = Workspace::new();
    workspace.create_directory("card");
    (0..3).for_each(|index| workspace.write_source(&format!("card/{index}.mov"), 400_000));
    let ([_sharer, reader, _first, _second], _) = retract_moved_file(&workspace, "card");
    reader.run_json(&["recover", "card/", "--output", "output"]);
    assert_eq!(fs::read_dir(workspace.get_path("output")).unwrap().count(), 3);
    (0..3).for_each(|index| workspace.assert_equal_files(&format!("output/{index}.mov"), &format!("card/{index}.mov")));
}

#[test]
fn retired_holders_hand_over_a_retracted_file_with_its_remaining_time() {
    for (should_drain, grace_period) in [(true, "30d"), (true, "1h"), (false, "30d")] {
        let workspace = Workspace::new();
        workspace.write_source("cut.mov", 600_000);
        let ([admin, reader, first, second], file_id) = retract_moved_file(&workspace, "cut.mov");
        let mut successors = ["third", "fourth"].map(|name| workspace.add_node(name, &admin, &[name]));
        successors.iter_mut().for_each(|node| node.set_config(&format!("grace_period = '{grace_period}'")));
        wait_for_equal_indexes(&[&admin, &first, &second, &successors[0], &successors[1]]);
        for holder in [first, second] {
            if should_drain {
                assert_eq!(holder.run_json(&["drain"])["pinned_bytes"], 0);
            }
            admin.run_json(&["remove", &holder.name]);
            admin.wait_for_json(&["status"], |status| {
                let devices = status["fleet"]["removed_devices"].as_array().unwrap();
                devices.iter().any(|device| device["member"] == holder.name && device["is_safe_to_erase"] == true)
            });
        }
        assert_eq!(successors.each_ref().map(|node| node.run_json(&["status"])["pinned_bytes"].clone()), [600_000; 2]);
        let remaining_seconds = reader.run_json(&["recover"])["files"][0]["remaining_seconds"].as_u64().unwrap();
        assert!((600_000..=604_802).contains(&remaining_seconds), "{remaining_seconds}");
        reader.run_json(&["recover", &file_id, "--output", "output"]);
        workspace.assert_equal_files("output", "cut.mov");
    }
}

#[test]
fn last_holder_of_a_retracted_file_is_neither_drained_nor_removed_nor_safe_to_erase() {
    let workspace = Workspace::new();
    workspace.write_source("cut.mov", 50_000);
    let ([admin, _reader, first, second], _) = retract_moved_file(&workspace, "cut.mov");
    drop(second);
    assert_eq!(first.run_json(&["drain", "--no-wait"])["pinned_file_count"], 1);
    admin.run_command(&["remove", "first"]).expect_failure(1, "every copy of the recoverable file");
    admin.run_json(&["remove", "first", "--force"]);
    wait_for_check(&admin, "warning", &["do not erase \"first\""]);
}

#[test]
fn incomplete_search_says_so_and_accepts_only_a_full_id() {
    let workspace = Workspace::new();
    workspace.write_source("cut.mov", 50_000);
    let ([_sharer, reader, _first, second], file_id) = retract_moved_file(&workspace, "cut.mov");
    drop(second);
    assert!(reader.run_json(&["recover"])["warnings"].to_string().contains("second"));
    reader.run_command(&["recover", "cut.mov", "--output", "output"]).expect_failure(6, &file_id);
    reader.run_json(&["recover", &file_id, "--output", "output"]);
    workspace.assert_equal_files("output", "cut.mov");
}

#[test]
fn holders_that_accept_no_inbound_connection_call_back() {
    let workspace = Workspace::new();
    workspace.write_source("cut.mov", 600_000);
    let ([admin, reader, mut first, mut second], file_id) = retract_moved_file(&workspace, "cut.mov");
    drop(reader);
    let closed_port = reserve_port();
    for holder in [&mut first, &mut second] {
        holder.set_config(&format!("advertise = '{}'", closed_port.local_addr().unwrap()));
    }
    let address = closed_port.local_addr().unwrap().to_string();
    admin.wait_for_json(&["members"], |reply| reply.to_string().matches(&address).count() == 2);
    admin.wait_for_json(&["recover"], |reply| {
        ["first", "second"].iter().all(|name| !reply["warnings"].to_string().contains(name))
    });
    admin.run_json(&["recover", &file_id, "--output", "output"]);
    workspace.assert_equal_files("output", "cut.mov");
}

fn find_removed_device(status: &Value, name: &str) -> Value {
    let devices = status["fleet"]["removed_devices"].as_array().unwrap();
    devices.iter().find(|device| device["member"] == name).cloned().unwrap_or_default()
}

#[test]
fn confirmation_of_a_holder_does_not_make_that_holder_safe_to_erase() {
    let workspace = Workspace::new();
    workspace.write_source("cut.mov", 50_000);
    let ([admin, _reader, first, second], _) = retract_moved_file(&workspace, "cut.mov");
    let third = workspace.add_node("third", &admin, &["third"]);
    wait_for_equal_indexes(&[&admin, &first, &second, &third]);
    admin.run_json(&["remove", "first"]);
    admin.wait_for_json(&["status"], |status| find_removed_device(status, "first")["is_safe_to_erase"] == true);
    // The result of a slow survey is reused for four times its duration.
    third.signal_daemon(Signal::STOP);
    let doctor = admin.spawn_command(&["doctor"]);
    std::thread::sleep(Duration::from_secs(2));
    third.signal_daemon(Signal::CONT);
    doctor.wait_for_exit();
    admin.run_json(&["remove", "second", "--force"]);
    let status =
        admin.wait_for_json(&["status"], |status| find_removed_device(status, "second")["has_reported"] == true);
    assert_eq!(find_removed_device(&status, "second")["is_safe_to_erase"], false);
}

#[test]
fn last_holder_of_a_retracted_file_is_not_removed_while_it_is_off() {
    let workspace = Workspace::new();
    workspace.write_source("cut.mov", 50_000);
    let ([admin, _reader, mut first, mut second], _) = retract_moved_file(&workspace, "cut.mov");
    [&mut first, &mut second].into_iter().for_each(Node::stop_daemon);
    admin.run_command(&["remove", "first"]).expect_failure(1, "every copy of the recoverable file");
    second.start_daemon();
    wait_for_equal_indexes(&[&admin, &second]);
    admin.run_json(&["remove", "first"]);
}

#[test]
fn holder_that_slept_through_the_retraction_places_a_second_pin() {
    let workspace = Workspace::new();
    let [admin, sharer, mut holder] = workspace.start_group(["admin", "sharer", "holder"]);
    admin.run_json(&["drain"]);
    workspace.write_source("cut.mov", 50_000);
    let file_id = sharer.save_file("cut.mov");
    holder.stop_daemon();
    sharer.run_json(&["retract", &file_id]);
    wait_for_equal_indexes(&[&admin, &sharer]);
    drop(sharer);
    admin.run_json(&["remove", "sharer", "--force"]);
    admin.run_json(&["drain", "--cancel"]);
    holder.start_daemon();
    admin.wait_for_json(&["status"], |status| status["pinned_bytes"] == 50_000);
}

#[test]
fn retracted_file_is_repaired_when_a_running_holder_loses_its_copy() {
    let workspace = Workspace::new();
    workspace.write_source("cut.mov", 600_000);
    let ([_admin, reader, first, second], file_id) = retract_moved_file(&workspace, "cut.mov");
    corrupt_store(&first.data_directory);
    assert_eq!(first.run_json(&["scrub"])["damaged_files"], json!([file_id]));
    first.wait_for_json(&["drain", "--cancel"], |status| status["pinned_file_count"] == 1);
    drop(second);
    reader.run_json(&["recover", &file_id, "--output", "output"]);
    workspace.assert_equal_files("output", "cut.mov");
}

#[test]
fn removed_holder_that_missed_the_retraction_is_not_safe_to_erase() {
    let workspace = Workspace::new();
    let [admin, sharer, mut holder] = workspace.start_group(["admin", "sharer", "holder"]);
    admin.run_json(&["drain"]);
    workspace.write_source("cut.mov", 50_000);
    let file_id = sharer.save_file("cut.mov");
    wait_for_equal_indexes(&[&admin, &sharer, &holder]);
    holder.stop_daemon();
    sharer.run_json(&["retract", &file_id]);
    admin.wait_for_json(&["status"], |status| status["file_count"] == 0);
    admin.run_json(&["remove", "holder"]);
    holder.start_daemon();
    let status =
        admin.wait_for_json(&["status"], |status| find_removed_device(status, "holder")["has_reported"] == true);
    assert_eq!(find_removed_device(&status, "holder")["dependent_file_count"], 1);
}

#[test]
fn removed_holder_that_missed_the_retraction_is_safe_to_erase_after_the_recorded_grace_period() {
    let workspace = Workspace::new();
    let [mut admin, sharer, mut holder] = workspace.start_group(["admin", "sharer", "holder"]);
    admin.set_config("grace_period = '8 s'");
    admin.run_json(&["drain"]);
    workspace.write_source("cut.mov", 50_000);
    let file_id = sharer.save_file("cut.mov");
    wait_for_equal_indexes(&[&admin, &sharer, &holder]);
    holder.stop_daemon();
    sharer.run_json(&["retract", &file_id]);
    admin.wait_for_json(&["status"], |status| status["file_count"] == 0);
    admin.run_json(&["remove", "holder", "--force"]);
    std::thread::sleep(Duration::from_secs(10));
    holder.start_daemon();
    let status =
        admin.wait_for_json(&["status"], |status| find_removed_device(status, "holder")["has_reported"] == true);
    assert_eq!(find_removed_device(&status, "holder")["is_safe_to_erase"], true);
}

#[test]
fn last_key_holder_of_a_retracted_file_is_not_removed() {
    let workspace = Workspace::new();
    workspace.write_source("cut.mov", 50_000);
    let ([founder, _reader, first, second], _) = retract_moved_file(&workspace, "cut.mov");
    let admin = workspace.add_node("admin", &founder, &["admin", "--admin"]);
    wait_for_equal_indexes(&[&founder, &admin, &first, &second]);
    admin.run_json(&["remove", "reader"]);
    let root_key = founder.data_directory.join("root.key");
    admin
        .run_command(&["remove", "sharer", "--root-key", root_key.to_str().unwrap()])
        .expect_failure(1, "the key of the recoverable file");
}

#[test]
fn last_holder_of_a_retracted_file_that_the_admin_never_listed_is_not_removed_while_it_is_off() {
    let workspace = Workspace::new();
    workspace.write_source("cut.mov", 50_000);
    let ([founder, _reader, mut first, mut second], _) = retract_moved_file(&workspace, "cut.mov");
    let admin = workspace.add_node("admin", &founder, &["admin", "--admin"]);
    wait_for_equal_indexes(&[&founder, &admin, &first, &second]);
    [&mut first, &mut second].into_iter().for_each(Node::stop_daemon);
    admin.run_command(&["remove", "first"]).expect_failure(1, "last copy of retracted files (1)");
    second.start_daemon();
    wait_for_equal_indexes(&[&admin, &second]);
    admin.run_json(&["remove", "first"]);
}

#[test]
fn retracted_file_is_repaired_when_a_holder_loses_its_database_and_restarts_before_its_report() {
    let workspace = Workspace::new();
    workspace.write_source("cut.mov", 50_000);
    let ([admin, reader, mut first, mut second], file_id) = retract_moved_file(&workspace, "cut.mov");
    [&mut first, &mut second].into_iter().for_each(Node::stop_daemon);
    for name in ["entries.redb".to_owned(), format!("store/{file_id}.copy")] {
        fs::remove_file(first.data_directory.join(name)).unwrap();
    }
    first.start_daemon();
    wait_for_equal_indexes(&[&admin, &reader, &first]);
    // The command returns once the withdrawal of the pin, which is due by then, is on disk too.
    std::thread::sleep(Duration::from_secs(1));
    first.run_json(&["drain", "--cancel"]);
    first.stop_daemon();
    [&mut second, &mut first].into_iter().for_each(Node::start_daemon);
    first.wait_for_json(&["status"], |status| status["pinned_bytes"] == 50_000);
}

#[test]
fn pin_of_a_retracted_file_moves_for_lack_of_space() {
    let workspace = Workspace::new();
    workspace.write_source("cut.mov", 50_000);
    let ([admin, _reader, mut first, second], _) = retract_moved_file(&workspace, "cut.mov");
    let third = workspace.add_node("third", &admin, &["third"]);
    first.set_config("quota = '1 kB'");
    first.wait_for_json(&["status"], |status| status["stored_bytes"] == 0);
    assert_eq!([&second, &third].map(|node| node.run_json(&["status"])["pinned_bytes"].clone()), [50_000; 2]);
}

#[test]
fn holder_that_has_lost_the_entries_confirms_nothing_until_it_has_received_them_again() {
    let workspace = Workspace::new();
    workspace.write_source("cut.mov", 50_000);
    let ([admin, reader, mut first, mut second], file_id) = retract_moved_file(&workspace, "cut.mov");
    [&mut first, &mut second].into_iter().for_each(Node::stop_daemon);
    fs::remove_file(first.data_directory.join("entries.redb")).unwrap();
    first.start_daemon();
    wait_for_equal_indexes(&[&admin, &reader, &first]);
    first.wait_for_json(&["status"], |status| status["pinned_bytes"] == 50_000);
    admin.run_command(&["remove", "second"]).expect_failure(1, "every copy of the recoverable file");
    first.stop_daemon();
    [&mut second, &mut first].into_iter().for_each(Node::start_daemon);
    first.wait_for_json(&["--offline", "recover"], |reply| collect_field(&reply["files"], "name") == ["cut.mov"]);
    drop(second);
    reader.run_json(&["recover", &file_id, "--output", "output"]);
    workspace.assert_equal_files("output", "cut.mov");
}
