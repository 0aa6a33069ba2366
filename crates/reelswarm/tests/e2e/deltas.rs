//! Delta transfer: a device that has an earlier version downloads only what has changed.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use crate::formats::extract_fixture;
use crate::harness::{Node, Workspace, get_string, list_files_recursively};

const BASE_BYTES: usize = 6_000_000;
const NEW_BYTES: usize = 300_000;

/// Returns a sharer and two devices that take no pins. The first of them has fetched `monday.mov`.
fn start_group(workspace: &Workspace) -> [Node; 3] {
    let nodes = workspace.start_group(["sharer", "fetcher", "other"]);
    nodes[1..].iter().for_each(|node| drop(node.run_json(&["drain"])));
    write_versions(workspace);
    nodes[1].fetch_file(&nodes[0].publish_file(&["monday.mov"]), "base").expect_json();
    nodes
}

fn write_versions(workspace: &Workspace) {
    workspace.write_source("monday.mov", BASE_BYTES);
    workspace.write_source("insert", NEW_BYTES);
    let (base, insert) = (workspace.read_file("monday.mov"), workspace.read_file("insert"));
    fs::write(workspace.get_path("final.mov"), [&base[4_000_003..], &insert, &base[77..4_000_000]].concat()).unwrap();
}

fn count_received_bytes(node: &Node) -> usize {
    let (metrics, name) = (node.run_text(&["metrics"]), r#"reelswarm_received_bytes_total{kind="piece"} "#);
    metrics.lines().find_map(|line| line.strip_prefix(name)).unwrap().parse().unwrap()
}

/// Returns the bytes of the pieces that `node` has received for it.
#[track_caller]
fn fetch_next_version(workspace: &Workspace, node: &Node, file_id: &str) -> usize {
    let initial_bytes = count_received_bytes(node);
    node.wait_for_json(&["fetch", file_id, "--output", &node.name], |_| true);
    workspace.assert_equal_files(&node.name, "final.mov");
    count_received_bytes(node) - initial_bytes
}

#[test]
fn base_is_selected_by_content_and_only_new_bytes_are_sent_during_sealing() {
    let workspace = Workspace::new();
    let [sharer, fetcher, other] = start_group(&workspace);
    workspace.write_source("final_v0.mov", BASE_BYTES);
    sharer.publish_file(&["final_v0.mov"]);
    let file_id = sharer.start_share(&["final.mov"]);
    assert!(fetch_next_version(&workspace, &fetcher, &file_id) < NEW_BYTES + 2000);
    assert!(fetch_next_version(&workspace, &other, &file_id) > BASE_BYTES);
}

#[test]
fn replaced_file_is_a_candidate_after_many_later_shares() {
    let workspace = Workspace::new();
    let [sharer, fetcher, _other] = start_group(&workspace);
    for name in (0..8).map(|index| format!("final{index}.mov")) {
        workspace.write_source(&name, 1_000_000);
        sharer.publish_file(&[&name]);
    }
    let file_id = sharer.publish_file(&["final.mov", "--replaces", "monday.mov"]);
    assert!(fetch_next_version(&workspace, &fetcher, &file_id) < NEW_BYTES + 2000);
}

#[test]
fn base_is_a_file_of_the_same_project_or_of_the_group() {
    for (base_option, next_option, is_delta) in [
        ("--project=heron", "--project=heron", true),
        ("--everyone", "--project=heron", true),
        ("--project=heron", "--project=egret", false),
        ("--project=heron", "--everyone", false),
    ] {
        let workspace = Workspace::new();
        let [sharer, fetcher, other] = workspace.start_group(["sharer", "fetcher", "other"]);
        [&fetcher, &other].iter().for_each(|node| drop(node.run_json(&["drain"])));
        for project in ["heron", "egret"] {
            sharer.run_json(&["project", "create", project]);
            sharer.run_json(&["project", "add", project, "sharer", "fetcher"]);
        }
        write_versions(&workspace);
        let base_id = sharer.publish_file(&["monday.mov", base_option]);
        fetcher.wait_for_json(&["fetch", &base_id, "--output", "base"], |_| true);
        let received_bytes =
            fetch_next_version(&workspace, &fetcher, &sharer.publish_file(&["final.mov", next_option]));
        assert_eq!(received_bytes < BASE_BYTES, is_delta, "{next_option} after {base_option}");
    }
}

#[test]
fn device_without_the_base_serves_gaps_after_a_restart() {
    let workspace = Workspace::new();
    let [mut sharer, fetcher, mut other] = start_group(&workspace);
    let file_id = sharer.publish_file(&["final.mov"]);
    fetch_next_version(&workspace, &other, &file_id);
    fetcher.wait_for_seeders(&file_id, &["other", "sharer"]);
    [&mut sharer, &mut other].into_iter().for_each(Node::stop_daemon);
    other.start_daemon();
    assert!(fetch_next_version(&workspace, &fetcher, &file_id) < NEW_BYTES + 2000);
}

#[test]
fn edited_part_of_the_base_is_fetched_whole() {
    for (edited_bytes, expected_bytes) in
        [(10, NEW_BYTES + 10_000..NEW_BYTES + 50_000), (5_000_000, 5_000_000..7_000_000)]
    {
        let workspace = Workspace::new();
        let [sharer, mut fetcher, _other] = start_group(&workspace);
        fetcher.stop_daemon();
        let base = File::options().write(true).open(workspace.get_path("base")).unwrap();
        let modified_time = base.metadata().unwrap().modified().unwrap();
        base.write_all_at(&vec![0; edited_bytes], 500_000).and_then(|()| base.set_modified(modified_time)).unwrap();
        fetcher.start_daemon();
        let received_bytes = fetch_next_version(&workspace, &fetcher, &sharer.publish_file(&["final.mov"]));
        assert!(expected_bytes.contains(&received_bytes), "received_bytes={received_bytes}");
        fetcher.stop_daemon();
        assert!(!fetcher.log.contains("invalid piece"), "{}", fetcher.log);
    }
}

#[test]
fn base_that_its_user_has_saved_again_is_not_read() {
    let workspace = Workspace::new();
    let [sharer, fetcher, _other] = start_group(&workspace);
    let file_id = sharer.publish_file(&["final.mov"]);
    fs::write(workspace.get_path("base"), workspace.read_file("monday.mov")).unwrap();
    assert!(fetch_next_version(&workspace, &fetcher, &file_id) > BASE_BYTES);
}

#[test]
fn later_joiner_gets_no_recipe_and_retracting_the_base_harms_nobody() {
    let workspace = Workspace::new();
    let [sharer, fetcher, _other] = start_group(&workspace);
    let joiner = workspace.add_node("joiner", &sharer, &["joiner"]);
    joiner.wait_for_json(&["drain"], |_| true);
    let file_id = sharer.publish_file(&["final.mov"]);
    assert!(fetch_next_version(&workspace, &joiner, &file_id) > BASE_BYTES);
    let has_recipes = |node: &Node| {
        list_files_recursively(&node.data_directory).iter().any(|path| path.parent().unwrap().ends_with("recipes"))
    };
    assert_eq!([&sharer, &joiner].map(has_recipes), [true, false]);
    sharer.run_json(&["retract", "monday.mov"]);
    fs::remove_file(workspace.get_path("base")).unwrap();
    assert!(fetch_next_version(&workspace, &fetcher, &file_id) > BASE_BYTES);
}

#[test]
fn replica_rebuilds_a_directory_from_its_sealed_copy_of_the_previous_one() {
    let workspace = Workspace::new();
    let [sharer, replica, other] = workspace.start_group(["sharer", "replica", "other"]);
    other.run_json(&["drain"]);
    workspace.create_directory("card");
    (0..100).for_each(|index| workspace.write_source(&format!("card/{index}.dpx"), BASE_BYTES / 100));
    sharer.save_file("card");
    workspace.write_source("card/50b.dpx", NEW_BYTES);
    fs::rename(workspace.get_path("card/10.dpx"), workspace.get_path("card/renamed.dpx")).unwrap();
    let (initial_bytes, file_id) = (count_received_bytes(&replica), sharer.save_file("card"));
    replica.fetch_file(&file_id, "output").expect_json();
    assert!(count_received_bytes(&replica) - initial_bytes < NEW_BYTES + 100_000);
    for name in workspace.list_directory("card") {
        workspace.assert_equal_files(&format!("output/{name}"), &format!("card/{name}"));
    }
}

/// `fixtures/write-delta-directory` has written the same contents.
#[test]
fn released_recipes_are_served_and_a_released_copy_becomes_a_base() {
    const MAX_GAP_BYTES: usize = 20_000;
    let base = String::from_iter((1..=70_000).map(|number| format!("{number}\n")));
    let second_version = &format!("title\n{}", base.repeat(3))[..1 << 20];
    let workspace = Workspace::new();
    let mut ana = extract_fixture(&workspace, "delta-directory-62e5c46");
    ana.start_daemon();
    ana.wait_for_json(&["status"], |status| status["state"] == "ready");
    let mut laptop = workspace.create_node("laptop");
    laptop.join_group(&ana.create_token(&["--device"])).expect_json();
    // A replica would receive both files before it has a base.
    laptop.set_config("quota = '1 kB'");
    laptop.start_daemon();
    let fetch_version = |name: &str, expected: &str| {
        let initial_bytes = count_received_bytes(&laptop);
        laptop.wait_until_listed(&get_string(&ana.run_json(&["status", name]), "file_id"));
        laptop.fetch_file(name, &format!("fetched-{name}")).expect_json();
        assert!(workspace.read_file(format!("fetched-{name}")) == expected.as_bytes(), "{name} has other bytes");
        count_received_bytes(&laptop) - initial_bytes
    };
    assert!(fetch_version("monday.mov", &base) >= base.len());
    let received_bytes = fetch_version("final.mov", second_version);
    assert!(received_bytes < MAX_GAP_BYTES, "received_bytes={received_bytes}");

    let third_version = format!("credits\n{second_version}");
    fs::write(workspace.get_path("third.mov"), &third_version).unwrap();
    ana.publish_file(&["third.mov"]);
    let received_bytes = fetch_version("third.mov", &third_version);
    assert!(received_bytes < MAX_GAP_BYTES, "received_bytes={received_bytes}");
}
