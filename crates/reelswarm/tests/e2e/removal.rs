//! I13: removals that miss an entry of their target, `unconfirmed`, `confirm` and `reject`.

use crate::harness::{Node, Workspace, collect_field, get_string, wait_for_equal_indexes};

fn get_device_id(node: &Node) -> String {
    get_string(&node.run_json(&["status"]), "device_id")
}

fn list_member_names(node: &Node) -> String {
    collect_field(&node.run_json(&["members"])["members"], "name").join(" ")
}

/// Removes `target` on the stopped `admin` while `others` are stopped, and starts them again.
fn remove_in_isolation(admin: &mut Node, others: &mut [&mut Node], target: &[&str]) {
    others.iter_mut().for_each(|node| node.stop_daemon());
    admin.start_daemon();
    admin.run_json(&[&["remove", "--force"], target].concat());
    others.iter_mut().for_each(|node| node.start_daemon());
}

fn wait_for_effects(node: &Node, expected_kinds: &[&str]) {
    node.wait_for_json(&["status"], |status| status["state"] == "ready");
    node.wait_for_json(&["unconfirmed"], |reply| collect_field(&reply["effects"], "kind") == expected_kinds);
}

#[test]
fn saved_share_that_a_removal_missed_is_repaired_and_returns_after_a_rejection() {
    let workspace = Workspace::new();
    let [mut admin, mut bob, mut carol, mut dave] = workspace.start_group(["admin", "bob", "carol", "dave"]);
    admin.stop_daemon();
    workspace.write_source("cut.mov", 50_000);
    let file_id = bob.save_file("cut.mov");
    bob.stop_daemon();
    remove_in_isolation(&mut admin, &mut [&mut carol, &mut dave], &["bob"]);
    wait_for_effects(&admin, &["share"]);
    admin.wait_for_json(&["status", &file_id], |status| status["copies_by_site"]["london"] == 2);

    carol.run_command(&["reject", "bob"]).expect_failure(5, "admin");
    assert_eq!(collect_field(&admin.run_json(&["reject", "bob"])["effects"], "subject_name"), ["cut.mov"]);
    assert_eq!(collect_field(&admin.run_json(&["voided"])["files"], "name"), ["cut.mov"]);
    assert_eq!(wait_for_equal_indexes(&[&admin, &carol])["file_count"], 0);
    dave.kill_daemon();
    assert_eq!(admin.run_json(&["restore", "cut.mov"])["file_id"], file_id);
    admin.fetch_file("cut.mov", "output").expect_json();
    workspace.assert_equal_files("output", "cut.mov");
}

#[test]
fn member_stays_removed_although_its_remover_is_removed_until_an_admin_rejects_that() {
    let workspace = Workspace::new();
    let [mut founder, mut bob, mut carol, mut dave] = workspace.start_group(["founder", "bob", "carol", "dave"]);
    let mut admin = workspace.add_node("admin", &founder, &["admin", "--admin"]);
    wait_for_equal_indexes(&[&founder, &admin, &bob, &carol, &dave]);
    founder.stop_daemon();
    dave.stop_daemon();
    ["bob", "dave"].into_iter().for_each(|name| _ = admin.run_json(&["remove", "--force", name]));
    wait_for_equal_indexes(&[&admin, &carol]);
    admin.stop_daemon();
    remove_in_isolation(&mut founder, &mut [&mut carol, &mut bob], &["admin"]);
    wait_for_effects(&founder, &["suspension"; 2]);
    wait_for_equal_indexes(&[&founder, &carol]);
    assert_eq!(list_member_names(&carol), "carol founder");
    founder.run_command(&["invite", "bob"]).expect_failure(1, "suspended");
    workspace.write_source("later.mov", 1000);
    let later_id = carol.publish_file(&["later.mov"]);
    bob.fetch_file(&later_id, "output").expect_failure(5, "removed");

    founder.run_json(&["reject", "admin", "--keep", "dave"]);
    bob.wait_for_json(&["status"], |status| status["is_removed"] == false && status["state"] == "ready");
    wait_for_equal_indexes(&[&founder, &bob, &carol]);
    assert_eq!(list_member_names(&bob), "bob carol founder");
    bob.wait_for_json(&["audit"], |reply| collect_field(&reply["records"], "action").contains(&"reshare"));
    bob.fetch_file(&later_id, "output").expect_json();
    workspace.assert_equal_files("output", "later.mov");
}

#[test]
fn rejection_keeps_a_suspension_that_arrived_after_an_empty_review() {
    let workspace = Workspace::new();
    let [mut founder, mut carol, mut dave] = workspace.start_group(["founder", "carol", "dave"]);
    let mut admin = workspace.add_node("admin", &founder, &["admin", "--admin"]);
    wait_for_equal_indexes(&[&founder, &admin, &carol, &dave]);
    [&mut founder, &mut dave].into_iter().for_each(Node::stop_daemon);
    admin.run_json(&["remove", "--force", "dave"]);
    wait_for_equal_indexes(&[&admin, &carol]);
    [&mut admin, &mut carol].into_iter().for_each(Node::stop_daemon);
    remove_in_isolation(&mut founder, &mut [], &["admin"]);
    assert!(collect_field(&founder.run_json(&["unconfirmed", "--offline"])["effects"], "kind").is_empty());

    carol.start_daemon();
    founder.wait_for_json(&["status"], |status| status["state"] == "ready" && status["device_count"] == 2);
    let reply = founder.run_json(&["reject", "admin"]);
    assert_eq!(collect_field(&reply["remaining_effects"], "kind"), ["suspension"]);

    // The removed member is listed again, but gets no key and resolves no name, and the admin is asked to decide.
    assert!(founder.run_json(&["status"])["warnings"].to_string().contains("dave"));
    dave.start_daemon();
    wait_for_equal_indexes(&[&founder, &carol, &dave]);
    ["cut.mov", "fake.mov"].into_iter().for_each(|name| workspace.write_source(name, 1000));
    let [file_id, fake_id] = [carol.publish_file(&["cut.mov"]), dave.publish_file(&["fake.mov"])];
    dave.wait_until_listed(&file_id);
    dave.fetch_file(&file_id, "output").expect_failure(5, "key");
    carol.wait_until_listed(&fake_id);
    carol.fetch_file("fake.mov", "output").expect_failure(6, "unconfirmed");
    founder.run_json(&["unconfirmed"]);
    founder.run_json(&["confirm", "admin"]);
    assert_eq!(list_member_names(&founder), "carol founder");
}

#[test]
fn missed_retractions_keep_their_files_hidden_until_an_admin_decides() {
    let workspace = Workspace::new();
    let [mut admin, mut bob, mut carol] = workspace.start_group(["admin", "bob", "carol"]);
    // The only other holder then compacts the shares before it sees the removal.
    admin.run_json(&["drain"]);
    let [obsolete_id, attacked_id] = ["obsolete.mov", "attacked.mov"].map(|name| {
        workspace.write_source(name, 1000);
        bob.save_file(name)
    });
    let mut laptop = workspace.add_node("laptop", &bob, &["--device"]);
    let [bob_id, laptop_id] = [&bob, &laptop].map(get_device_id);
    wait_for_equal_indexes(&[&admin, &bob, &carol, &laptop]);
    admin.stop_daemon();
    laptop.run_json(&["retract", &obsolete_id]);
    bob.run_json(&["retract", &attacked_id]);
    carol.wait_for_json(&["status"], |status| status["file_count"] == 0);
    [&mut bob, &mut laptop].into_iter().for_each(Node::stop_daemon);
    remove_in_isolation(&mut admin, &mut [&mut carol], &["bob"]);
    wait_for_effects(&admin, &["retraction"; 2]);
    assert_eq!(wait_for_equal_indexes(&[&admin, &carol])["file_count"], 0);
    admin.fetch_file(&obsolete_id, "output").expect_failure(6, "retracted");

    admin.run_json(&["confirm", "--device", &laptop_id]);
    admin.run_json(&["reject", "--device", &bob_id]);
    wait_for_effects(&admin, &[]);
    assert_eq!(collect_field(&admin.run_json(&["list"])["files"], "name"), ["attacked.mov"]);
    admin.fetch_file(&attacked_id, "output").expect_json();
    workspace.assert_equal_files("output", "attacked.mov");
}

#[test]
fn device_that_a_removed_device_admitted_joins_only_when_an_admin_names_it() {
    let workspace = Workspace::new();
    let [mut admin, mut bob, mut carol] = workspace.start_group(["admin", "bob", "carol"]);
    admin.stop_daemon();
    let mut laptop = workspace.add_node("laptop", &bob, &["--device"]);
    let [bob_id, laptop_id] = [&bob, &laptop].map(get_device_id);
    wait_for_equal_indexes(&[&bob, &carol, &laptop]);
    bob.stop_daemon();
    remove_in_isolation(&mut admin, &mut [&mut carol, &mut laptop], &["--device", &bob_id]);
    wait_for_effects(&admin, &["admission"]);
    laptop.wait_for_json(&["status"], |status| status["is_removed"] == true);

    admin.run_command(&["confirm", "bob"]).expect_failure(1, "--admit");
    assert_eq!(list_member_names(&admin), "admin carol");
    admin.run_json(&["confirm", "bob", "--admit", &laptop_id]);
    laptop.wait_for_json(&["status"], |status| status["is_removed"] == false && status["state"] == "ready");
}

#[test]
fn removal_of_a_device_includes_the_devices_that_it_admitted_unless_they_are_kept() {
    let workspace = Workspace::new();
    let [admin, laptop] = workspace.start_group(["admin", "bob"]);
    let [desktop, intruder] = ["desktop", "intruder"].map(|name| workspace.add_node(name, &laptop, &["--device"]));
    let accomplice = workspace.add_node("accomplice", &intruder, &["--device"]);
    admin.wait_for_json(&["status"], |status| status["device_count"] == 5);
    let [laptop_id, desktop_id] = [&laptop, &desktop].map(get_device_id);
    let mut expected = [&intruder, &accomplice].map(get_device_id);
    expected.sort();

    admin
        .run_command(&["remove", "--device", &laptop_id, "--keep", "12345678"])
        .expect_failure(1, "no admitted device");
    admin.run_command(&["remove", "--force", "--device", &laptop_id]).expect_failure(1, "no device left");
    let reply = admin.run_json(&["remove", "--device", &laptop_id, "--keep", &desktop_id]);
    assert_eq!(collect_field(&reply["admitted_devices"], "device_id"), expected);
    assert_eq!(
        collect_field(&admin.run_json(&["members"])["members"][1]["devices"], "device_id"),
        [desktop_id.as_str()]
    );

    admin.run_command(&["remove", "--device", &desktop_id]).expect_failure(1, "no device left");
    assert_eq!(admin.run_json(&["remove", "--force", "--device", &desktop_id])["ended_member"], "bob");
}

#[test]
fn confirmation_applies_only_to_the_entries_that_were_shown() {
    let workspace = Workspace::new();
    let [mut admin, mut bob, mut carol, mut dave] = workspace.start_group(["admin", "bob", "carol", "dave"]);
    workspace.write_source("cut.mov", 1000);
    workspace.write_source("missed.mov", 1000);
    let file_id = bob.save_file("cut.mov");
    let mut laptop = workspace.add_node("laptop", &bob, &["--device"]);
    wait_for_equal_indexes(&[&admin, &bob, &carol, &dave, &laptop]);
    admin.stop_daemon();
    bob.save_file("missed.mov");
    wait_for_equal_indexes(&[&bob, &carol, &dave]);
    carol.stop_daemon();
    laptop.run_json(&["retract", &file_id]);
    dave.wait_for_json(&["status"], |status| status["file_count"] == 1);
    [&mut bob, &mut laptop, &mut dave].into_iter().for_each(Node::stop_daemon);
    remove_in_isolation(&mut admin, &mut [], &["bob"]);
    carol.start_daemon();
    admin.wait_for_json(&["status"], |status| status["file_count"] == 2);
    admin.run_command(&["confirm", "bob"]).expect_failure(1, "has shown");
    wait_for_effects(&admin, &["share"]);

    dave.start_daemon();
    admin.wait_for_json(&["status"], |status| status["file_count"] == 1);
    let reply = admin.run_json(&["confirm", "bob"]);
    assert_eq!(
        ["effects", "remaining_effects"].map(|field| collect_field(&reply[field], "kind")),
        [["share"], ["retraction"]]
    );
    admin.run_json(&["reject", "bob"]);
    assert_eq!(collect_field(&admin.run_json(&["list"])["files"], "name"), ["cut.mov", "missed.mov"]);
    admin.run_command(&["reject", "bob"]).expect_failure(1, "nothing was rejected");
    admin.run_command(&["confirm", "bob"]).expect_failure(1, "nothing was confirmed");
}

/// Bob's laptop shares `EP101.mov` and `honest.mov`. A thief then admits a device, which shares `planted.mov`, and replaces
/// `EP101.mov`, whose content stays in `real.mov`. Returns the admin, the ID of the laptop and the other members.
fn replace_file_before_removal(workspace: &Workspace) -> (Node, String, [Node; 2]) {
    let [admin, mut laptop, carol, dave] = workspace.start_group(["admin", "bob", "carol", "dave"]);
    ["EP101.mov", "honest.mov", "planted.mov"].into_iter().for_each(|name| workspace.write_source(name, 5000));
    let [real_id, _] = ["EP101.mov", "honest.mov"].map(|name| laptop.save_file(name));
    carol.fetch_file(&real_id, "real.mov").expect_json();
    let mut intruder = workspace.add_node("intruder", &laptop, &["--device"]);
    wait_for_equal_indexes(&[&admin, &laptop, &carol, &dave, &intruder]);
    laptop.run_json(&["retract", &real_id]);
    workspace.write_source("EP101.mov", 3000);
    laptop.save_file("EP101.mov");
    intruder.save_file("planted.mov");
    wait_for_equal_indexes(&[&admin, &laptop, &carol, &dave, &intruder]);
    let laptop_id = get_device_id(&laptop);
    [&mut laptop, &mut intruder].into_iter().for_each(Node::stop_daemon);
    (admin, laptop_id, [carol, dave])
}

fn assert_real_file_is_back(workspace: &Workspace, admin: &Node, member: &Node) {
    wait_for_equal_indexes(&[admin, member]);
    assert_eq!(collect_field(&member.run_json(&["list"])["files"], "name"), ["EP101.mov", "honest.mov"]);
    member.fetch_file("EP101.mov", "output").expect_json();
    workspace.assert_equal_files("output", "real.mov");
}

#[test]
fn removal_undoes_the_shares_and_retractions_that_the_admin_names() {
    let workspace = Workspace::new();
    let (admin, laptop_id, [_carol, dave]) = replace_file_before_removal(&workspace);
    assert_eq!(
        admin.run_json(&["unconfirmed", "--device", &laptop_id, "--since", "1h"])["effects"].as_array().unwrap().len(),
        5
    );
    admin.run_command(&["remove", "bob", "--force", "--undo", "other.mov"]).expect_failure(6, "no kept share");
    let reply = admin.run_json(&["remove", "bob", "--force", "--undo", "EP101.mov", "--undo", "planted.mov"]);
    assert_eq!(
        (reply["undone_effects"].as_array().unwrap().len(), reply["warnings"].as_array().unwrap().len()),
        (3, 0)
    );
    assert_real_file_is_back(&workspace, &admin, &dave);
}

#[test]
fn admin_undoes_what_a_removal_has_kept() {
    let workspace = Workspace::new();
    let (admin, laptop_id, [_carol, dave]) = replace_file_before_removal(&workspace);
    admin.run_json(&["remove", "bob", "--force"]);
    admin.run_json(&["reject", "--device", &laptop_id]);
    wait_for_effects(&admin, &[]);
    let real_id = get_string(&admin.run_json(&["restore", "EP101.mov"]), "file_id");
    assert_eq!(admin.run_json(&["status"])["file_count"], 4);

    let reply = admin.run_json(&["reject", "--device", &laptop_id, "--undo-since", "1h"]);
    assert_eq!(
        (reply["effects"].as_array().unwrap().len(), &admin.run_json(&["status"])["file_count"]),
        (4, &0.into())
    );
    [real_id.as_str(), "honest.mov"].into_iter().for_each(|file| _ = admin.run_json(&["restore", file]));
    assert_real_file_is_back(&workspace, &admin, &dave);
}
