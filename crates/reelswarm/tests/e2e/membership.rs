//! `invite`, `join`, `members`, `remove` and `root-key`.

use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use crate::harness::{Workspace, collect_field, get_string, wait_for_equal_indexes};

#[test]
fn token_works_once_before_it_expires_and_tolerates_whitespace() {
    let workspace = Workspace::new();
    let [admin] = workspace.start_group(["admin"]);
    let [mut bob, carol, dave] = ["bob", "carol", "dave"].map(|name| workspace.create_node(name));
    let expiring_token = admin.create_token(&["dave", "--expires-in", "1"]);
    let token = admin.run_text(&["invite", "bob"]);
    let enrollment = bob.join_group(&format!("  {token}\n")).expect_json();
    carol.join_group(&token).expect_failure(5, "used");
    std::thread::sleep(Duration::from_secs(2));
    dave.join_group(&expiring_token).expect_failure(5, "expired");

    admin.run_command(&["invite", "bob"]).expect_failure(1, "bob");
    bob.start_daemon();
    bob.run_command(&["invite", "erin"]).expect_failure(5, "admin");
    let members = &admin.run_json(&["members"])["members"];
    assert_eq!(collect_field(members, "name"), ["admin", "bob"]);
    assert_eq!(members[1]["member_id"], get_string(&enrollment, "member_id"));
    assert_eq!(members[1]["devices"][0]["device_id"], get_string(&enrollment, "device_id"));
    assert_eq!(admin.run_json(&["status"])["group_id"], get_string(&enrollment, "group_id"));
}

#[test]
fn admin_removes_one_device_and_then_its_member() {
    let workspace = Workspace::new();
    let [admin, bob] = workspace.start_group(["admin", "bob"]);
    let laptop = workspace.add_node("laptop", &bob, &["--device"]);
    admin.wait_for_json(&["status"], |status| status["device_count"] == 3);
    bob.run_command(&["remove", "admin"]).expect_failure(5, "admin");
    admin.run_command(&["remove", "nobody"]).expect_failure(1, "nobody");

    admin.run_json(&["remove", "--device", &get_string(&laptop.run_json(&["status"]), "device_id")[..12]]);
    laptop.wait_for_json(&["status"], |status| status["is_removed"] == true);
    workspace.write_source("cut.mov", 1000);
    let file_id = admin.publish_file(&["cut.mov"]);
    laptop.fetch_file(&file_id, "output").expect_failure(5, "removed");
    bob.fetch_file(&file_id, "output").expect_json();

    admin.run_json(&["remove", "bob"]);
    assert_eq!(collect_field(&admin.run_json(&["members"])["members"], "name"), ["admin"]);
    bob.wait_for_json(&["status"], |status| status["is_removed"] == true);
    bob.run_command(&["share", "cut.mov"]).expect_failure(5, "removed");
}

#[test]
fn archive_device_reshares_and_retracts_the_files_of_an_editor_who_has_left() {
    let workspace = Workspace::new();
    let [admin, bob, carol] = workspace.start_group(["admin", "bob", "carol"]);
    for name in ["kept.mov", "obsolete.mov"] {
        workspace.write_source(name, 1000);
        bob.save_file(name);
    }
    let archive = workspace.add_node("archive", &bob, &["--device"]);
    admin.wait_for_json(&["status"], |status| status["device_count"] == 4);
    admin.wait_for_json(&["at-risk"], |reply| collect_field(&reply["files"], "name").is_empty());
    admin.run_json(&["remove", "--keep-admitted", "--device", &get_string(&bob.run_json(&["status"]), "device_id")]);
    let dave = workspace.add_node("dave", &admin, &["dave"]);
    wait_for_equal_indexes(&[&admin, &archive, &dave]);
    dave.fetch_file("kept.mov", "output").expect_failure(5, "reshare");

    archive.run_json(&["reshare", "kept.mov"]);
    archive.run_json(&["retract", "obsolete.mov"]);
    assert_eq!(wait_for_equal_indexes(&[&admin, &archive, &carol, &dave])["file_count"], 1);
    dave.wait_for_json(&["audit"], |reply| collect_field(&reply["records"], "action").contains(&"reshare"));
    dave.fetch_file("kept.mov", "output").expect_json();
    workspace.assert_equal_files("output", "kept.mov");
}

#[test]
fn voided_share_is_handed_over_and_restored() {
    let workspace = Workspace::new();
    let [mut admin, mut sharer, mut holder] = workspace.start_group(["admin", "sharer", "holder"]);
    admin.stop_daemon();
    workspace.write_source("cut.mov", 50_000);
    let file_id = sharer.publish_file(&["cut.mov"]);
    sharer.wait_for_json(&["status", &file_id], |status| status["copies_by_site"]["london"] == 2);
    sharer.stop_daemon();
    holder.stop_daemon();
    admin.start_daemon();
    admin.run_json(&["remove", "sharer", "--force"]);
    holder.start_daemon();

    admin.run_json(&["reject", "sharer"]);
    admin.wait_for_json(&["voided"], |reply| collect_field(&reply["files"], "name") == ["cut.mov"]);
    assert_eq!(admin.run_json(&["list"])["match_count"], 0);
    holder.wait_for_json(&["list"], |reply| reply["match_count"] == 0);
    let status = holder.run_command(&["drain", "--timeout", "1"]).expect_failure(3, "1 pinned file");
    assert_eq!(status["voided_file_count"], 1);
    let _successor = workspace.add_node("successor", &admin, &["successor"]);
    assert_eq!(holder.run_json(&["drain"])["pinned_file_count"], 0);
    holder.kill_daemon();
    assert_eq!(admin.run_json(&["restore", "cut.mov"])["file_id"], file_id);
    admin.fetch_file("cut.mov", "output").expect_json();
    workspace.assert_equal_files("output", "cut.mov");
}

#[test]
fn restored_root_key_lets_another_admin_remove_the_founder() {
    let workspace = Workspace::new();
    let [founder] = workspace.start_group(["founder"]);
    let admin = workspace.add_node("admin", &founder, &["admin", "--admin"]);
    admin.run_command(&["remove", "founder"]).expect_failure(5, "root key");
    admin.run_command(&["invite", "third", "--admin"]).expect_failure(5, "root key");

    let other_founder = workspace.create_node("other");
    other_founder.init_group();
    other_founder.run_json(&["root-key", "backup", "--output", "other.key"]);
    admin.run_command(&["root-key", "restore", "other.key"]).expect_failure(1, "group");
    founder.run_command(&["root-key", "backup", "--output", "other.key"]).expect_failure(4, "exists");

    founder.run_json(&["root-key", "backup", "--output", "root.key"]);
    assert_eq!(workspace.get_path("root.key").metadata().unwrap().mode() & 0o777, 0o600);
    admin.run_json(&["root-key", "restore", "root.key"]);
    admin.run_json(&["remove", "founder"]);
    assert_eq!(collect_field(&admin.run_json(&["members"])["members"], "name"), ["admin"]);
}

#[test]
fn removal_of_the_last_holder_after_the_first_needs_force() {
    let workspace = Workspace::new();
    let [admin, bob, _carol] = workspace.start_group(["admin", "bob", "carol"]);
    admin.run_json(&["drain"]);
    workspace.write_source("cut.mov", 1000);
    let file_id = bob.save_file("cut.mov");
    admin.wait_for_json(&["status", &file_id], |status| status["copies_by_site"]["london"] == 2);
    admin.run_json(&["remove", "carol"]);
    admin.run_command(&["remove", "bob"]).expect_failure(1, "every copy of \"cut.mov\"");
}

#[test]
fn removal_of_every_holder_of_a_file_needs_force() {
    let workspace = Workspace::new();
    let [admin, bob] = workspace.start_group(["admin", "bob"]);
    admin.run_json(&["drain"]);
    let _laptop = workspace.add_node("laptop", &bob, &["--device"]);
    workspace.write_source("cut.mov", 1000);
    let file_id = bob.publish_file(&["cut.mov"]);
    admin.wait_until_listed(&file_id);
    admin.wait_for_json(&["status", &file_id], |status| status["copies_by_site"]["london"] == 2);

    admin.run_command(&["remove", "bob"]).expect_failure(1, "every copy of \"cut.mov\"");
    assert_eq!(collect_field(&admin.run_json(&["members"])["members"], "name"), ["admin", "bob"]);
    admin.run_json(&["remove", "bob", "--force"]);
    assert_eq!(collect_field(&admin.run_json(&["members"])["members"], "name"), ["admin"]);
}
