//! A removed device uploads the copies that the group needs, and returns if its removal is undone.

use serde_json::json;

use crate::harness::{Node, Workspace, corrupt_store, wait_for_equal_indexes};

/// Saves `cut.mov` on `sharer` and `holder`, and removes `holder`. Returns the nodes in that order after the admin.
fn remove_holder(workspace: &Workspace, size_bytes: usize) -> ([Node; 3], String) {
    let [admin, sharer, holder] = workspace.start_group(["admin", "sharer", "holder"]);
    admin.run_json(&["drain"]);
    workspace.write_source("cut.mov", size_bytes);
    let file_id = sharer.save_file("cut.mov");
    admin.wait_for_json(&["status", &file_id], |status| status["copies_by_site"]["london"] == 2);
    admin.run_json(&["remove", "holder"]);
    holder.wait_for_json(&["status"], |status| status["is_removed"] == true);
    ([admin, sharer, holder], file_id)
}

#[test]
fn file_that_was_saved_on_a_device_after_its_removal_survives_the_sharer() {
    let workspace = Workspace::new();
    let [mut admin, mut sharer, mut holder, mut witness] =
        workspace.start_group(["admin", "sharer", "holder", "witness"]);
    witness.run_json(&["drain"]);
    wait_for_equal_indexes(&[&admin, &sharer, &holder, &witness]);
    [&mut sharer, &mut holder, &mut witness].into_iter().for_each(Node::stop_daemon);
    admin.run_json(&["remove", "holder", "--force"]);
    admin.stop_daemon();
    [&mut sharer, &mut holder, &mut witness].into_iter().for_each(Node::start_daemon);
    wait_for_equal_indexes(&[&sharer, &holder, &witness]);
    workspace.write_source("cut.mov", 1_000_000);
    let file_id = sharer.save_file("cut.mov");
    sharer.kill_daemon();
    admin.start_daemon();
    witness.wait_for_json(&["status"], |status| status["member_count"] == 3);
    witness.run_json(&["drain", "--cancel"]);

    for node in [&admin, &witness] {
        node.wait_for_json(&["status"], |status| status["pinned_bytes"] == 1_000_000);
    }
    holder.stop_daemon();
    admin.fetch_file(&file_id, "output").expect_json();
    workspace.assert_equal_files("output", "cut.mov");
}

#[test]
fn restarted_removed_device_uploads_only_after_the_other_holder_dies_and_learns_nothing() {
    let workspace = Workspace::new();
    let ([admin, mut sharer, mut holder], file_id) = remove_holder(&workspace, 1_000_000);
    holder.stop_daemon();
    holder.start_daemon();
    let initial_digest = holder.run_json(&["status"])["index_digest"].clone();
    workspace.write_source("later.mov", 1000);
    admin.wait_until_listed(&sharer.publish_file(&["later.mov"]));
    // The first two rounds of offers.
    std::thread::sleep(std::time::Duration::from_secs(4));
    assert_eq!(admin.run_json(&["status"])["stored_bytes"], 0);

    sharer.kill_daemon();
    admin.fetch_file(&file_id, "output").expect_json();
    workspace.assert_equal_files("output", "cut.mov");
    let status = holder.run_json(&["status"]);
    assert_eq!([&status["index_digest"], &status["pinned_bytes"]], [&initial_digest, &json!(1_000_000)]);
}

#[test]
fn cached_copy_of_a_removed_device_survives_both_holders() {
    let workspace = Workspace::new();
    let [admin, mut sharer, mut holder, viewer] = workspace.start_group(["admin", "sharer", "holder", "viewer"]);
    admin.run_json(&["drain"]);
    viewer.run_json(&["drain"]);
    workspace.write_source("cut.mov", 1_000_000);
    let file_id = sharer.save_file("cut.mov");
    viewer.fetch_file(&file_id, "viewed").expect_json();
    admin.run_json(&["remove", "viewer", "--force"]);
    viewer.wait_for_json(&["status"], |status| status["is_removed"] == true && status["pinned_bytes"] == 0);
    [&mut sharer, &mut holder].into_iter().for_each(Node::kill_daemon);
    admin.run_json(&["remove", "sharer", "--force"]);
    admin.run_json(&["remove", "holder", "--force"]);
    admin.fetch_file(&file_id, "output").expect_json();
    workspace.assert_equal_files("output", "cut.mov");
}

#[test]
fn upload_skips_the_preferred_receivers_that_have_no_space() {
    let workspace = Workspace::new();
    let [admin, mut sharer, holder, mut first_storage, mut second_storage] =
        workspace.start_group(["admin", "sharer", "holder", "first", "second"]);
    for node in [&mut first_storage, &mut second_storage] {
        node.set_config("storage_role = 'storage'\nquota = '1 kB'");
    }
    admin.run_json(&["drain"]);
    workspace.write_source("cut.mov", 1_000_000);
    let file_id = sharer.save_file("cut.mov");
    wait_for_equal_indexes(&[&admin, &sharer, &holder, &first_storage, &second_storage]);
    sharer.kill_daemon();
    admin.run_json(&["remove", "holder", "--force"]);
    admin.run_json(&["drain", "--cancel"]);

    admin.wait_for_json(&["status"], |status| status["pinned_bytes"] == 1_000_000);
    admin.fetch_file(&file_id, "output").expect_json();
    workspace.assert_equal_files("output", "cut.mov");
}

#[test]
fn interrupted_upload_resumes_at_the_first_missing_piece() {
    const SIZE_BYTES: u64 = 4_000_000;
    let workspace = Workspace::new();
    let ([admin, mut sharer, mut holder], file_id) = remove_holder(&workspace, SIZE_BYTES as usize);
    holder.set_config(r#"lan_rate_limit = "200 kB/s""#);
    sharer.kill_daemon();
    let transfer = admin.wait_for_transfer(&file_id, |transfer| transfer["completed_bytes"] != 0);
    holder.set_config("");
    admin.wait_for_seeders(&file_id, &["admin", "sharer"]);

    let metrics = holder.run_text(&["metrics"]);
    let line = metrics.lines().find(|line| line.contains(r#"sent_bytes_total{kind="piece"}"#)).unwrap();
    let sent_bytes: u64 = line.rsplit(' ').next().unwrap().parse().unwrap();
    let missing_bytes = SIZE_BYTES - transfer["completed_bytes"].as_u64().unwrap();
    assert!((1..missing_bytes + missing_bytes / 100).contains(&sent_bytes), "sent {sent_bytes} of {missing_bytes}");
    admin.fetch_file(&file_id, "output").expect_json();
    workspace.assert_equal_files("output", "cut.mov");
}

#[test]
fn damaged_copy_of_a_removed_device_is_never_seeded() {
    let workspace = Workspace::new();
    let ([admin, mut sharer, holder], file_id) = remove_holder(&workspace, 1_000_000);
    corrupt_store(&holder.data_directory);
    sharer.kill_daemon();
    admin.wait_for_json(&["status"], |status| status["stored_bytes"] != 0);
    admin.run_command(&["fetch", &file_id, "--output", "output", "--timeout", "2"]).expect_failure(3, "timed out");
    admin.wait_for_seeders(&file_id, &["sharer"]);

    sharer.start_daemon();
    admin.fetch_file(&file_id, "output").expect_json();
    workspace.assert_equal_files("output", "cut.mov");
}

#[test]
fn void_share_is_uploaded_only_after_it_is_restored() {
    let workspace = Workspace::new();
    let [mut admin, mut sharer, mut witness] = workspace.start_group(["admin", "sharer", "witness"]);
    witness.run_json(&["drain"]);
    // Two restarted devices without any file would wait for a third, since both may have lost their databases.
    workspace.write_source("earlier.mov", 1000);
    sharer.save_file("earlier.mov");
    wait_for_equal_indexes(&[&admin, &sharer, &witness]);
    [&mut sharer, &mut witness].into_iter().for_each(Node::stop_daemon);
    admin.run_json(&["remove", "sharer", "--force"]);
    admin.stop_daemon();
    [&mut sharer, &mut witness].into_iter().for_each(Node::start_daemon);
    wait_for_equal_indexes(&[&sharer, &witness]);
    workspace.write_source("cut.mov", 50_000);
    witness.wait_until_listed(&sharer.publish_file(&["cut.mov"]));
    sharer.stop_daemon();
    admin.start_daemon();
    wait_for_equal_indexes(&[&admin, &witness]);
    admin.run_json(&["reject", "sharer"]);

    sharer.start_daemon();
    sharer.wait_for_json(&["status"], |status| status["is_removed"] == true);
    // The first two rounds of offers.
    std::thread::sleep(std::time::Duration::from_secs(4));
    assert_eq!([&admin, &witness].map(|node| node.run_json(&["status"])["stored_bytes"].clone()), [1000, 0]);
    assert_eq!(admin.run_json(&["list"])["match_count"], 1);
    admin.run_json(&["restore", "cut.mov"]);
    admin.wait_for_json(&["status"], |status| status["pinned_bytes"] == 51_000);
    sharer.stop_daemon();
    admin.fetch_file("cut.mov", "output").expect_json();
    workspace.assert_equal_files("output", "cut.mov");
}

#[test]
fn suspended_device_returns_through_a_device_that_it_knows_as_suspended() {
    let workspace = Workspace::new();
    let [mut founder, mut first, mut second, mut relay] =
        workspace.start_group(["founder", "first", "second", "relay"]);
    let mut former_admin = workspace.add_node("former", &founder, &["former", "--admin"]);
    workspace.write_source("cut.mov", 50_000);
    let file_id = second.save_file("cut.mov");
    wait_for_equal_indexes(&[&founder, &first, &second, &relay, &former_admin]);
    [&mut former_admin, &mut first, &mut second, &mut relay].into_iter().for_each(Node::stop_daemon);
    founder.run_json(&["remove", "former", "--force"]);
    founder.stop_daemon();
    [&mut former_admin, &mut first, &mut second, &mut relay].into_iter().for_each(Node::start_daemon);
    former_admin.run_json(&["remove", "first", "--force"]);
    wait_for_equal_indexes(&[&former_admin, &second]);
    former_admin.run_json(&["remove", "second", "--force"]);
    for node in [&first, &second] {
        node.wait_for_json(&["status"], |status| status["is_removed"] == true);
    }
    wait_for_equal_indexes(&[&former_admin, &relay]);
    [&mut former_admin, &mut second].into_iter().for_each(Node::stop_daemon);

    // A rejection undoes only the suspensions that its author has seen.
    founder.start_daemon();
    wait_for_equal_indexes(&[&founder, &relay]);
    founder.run_json(&["reject", "former"]);
    wait_for_equal_indexes(&[&founder, &first]);
    [&mut founder, &mut relay].into_iter().for_each(Node::stop_daemon);
    second.start_daemon();
    let status = wait_for_equal_indexes(&[&second, &first]);
    assert_eq!([&status["is_removed"], &status["pinned_bytes"]], [&json!(false), &json!(50_000)]);
    second.fetch_file(&file_id, "output").expect_json();
    workspace.assert_equal_files("output", "cut.mov");
}

#[test]
fn upload_skips_a_drained_device_while_another_has_room() {
    let workspace = Workspace::new();
    let [mut admin, mut sharer, mut holder] = workspace.start_group(["admin", "sharer", "holder"]);
    admin.run_json(&["drain"]);
    workspace.write_source("cut.mov", 100_000);
    sharer.save_file("cut.mov");
    admin.set_config("storage_role = 'storage'");
    let successor = workspace.add_node("successor", &admin, &["successor"]);
    wait_for_equal_indexes(&[&admin, &sharer, &holder, &successor]);
    sharer.kill_daemon();
    holder.stop_daemon();
    admin.run_json(&["remove", "holder", "--force"]);
    wait_for_equal_indexes(&[&admin, &successor]);
    holder.start_daemon();
    successor.wait_for_json(&["status"], |status| status["pinned_bytes"] == 100_000);
    assert_eq!(admin.run_json(&["status"])["stored_bytes"], 0);
}
