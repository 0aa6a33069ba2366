//! Groups that mix this build with earlier ones (I15). `docs/testing.md` says how to supply their binaries.

use std::path::PathBuf;

use reelswarm_proto::version::WIRE_VERSION;
use serde_json::json;

use crate::attributes::{assert_tagged_file, write_tagged_file};
use crate::fleet::wait_for_check;
use crate::harness::{Node, Workspace, collect_field, wait_for_equal_indexes, wait_until};
use crate::playback::{NO_STORAGE_CONFIG, Reply, get_address};

const STABLE_BINARY_VARIABLE: &str = "REELSWARM_3583B36_BINARY";
const FIRST_BINARY_VARIABLE: &str = "REELSWARM_06ACCBC_BINARY";
const LATEST_BINARY_VARIABLE: &str = "REELSWARM_8964BDE_BINARY";
const LATEST_RELEASE_WIRE_VERSION: u16 = 4;

/// Declares the module `$module`, whose tests call the functions of the same names with the variable of one release.
macro_rules! declare_release_tests {
    ($module:ident, $variable:expr) => {
        declare_release_tests!($module, $variable, [
            group_keeps_one_index_saves_fetches_and_removes,
            crowd_of_both_builds_fetches_from_either_build_across_sites,
            decisions_about_removed_devices_give_both_builds_one_index,
            version_links_pass_through_the_earlier_build_and_appear_after_its_upgrade,
            rolling_upgrade_keeps_files_and_names_the_remaining_devices,
            earlier_build_indexes_fetches_and_serves_shares_with_attributes,
            item_of_an_earlier_builds_directory_is_fetched_and_played_twice
        ]);
    };
    ($module:ident, $variable:expr, [$($test:ident),+]) => {
        mod $module {$(
            #[test]
            #[ignore = "needs the binary of that release"]
            fn $test() {
                super::$test($variable);
            }
        )+}
    };
}

declare_release_tests!(release_3583b36, super::STABLE_BINARY_VARIABLE);
declare_release_tests!(release_62e5c46, "REELSWARM_62E5C46_BINARY");
declare_release_tests!(release_8964bde, super::LATEST_BINARY_VARIABLE);

/// Each member runs the binary in its environment variable, or else this build.
fn create_mixed_nodes<const N: usize>(workspace: &Workspace, members: [(&str, Option<&str>); N]) -> [Node; N] {
    members.map(|(name, variable)| {
        let mut node = workspace.create_node(name);
        if let Some(variable) = variable {
            node.binary_path = PathBuf::from(std::env::var_os(variable).expect(variable));
        }
        node
    })
}

fn start_mixed_group<const N: usize>(workspace: &Workspace, members: [(&str, Option<&str>); N]) -> [Node; N] {
    let mut nodes = create_mixed_nodes(workspace, members);
    Workspace::start_nodes(&mut nodes);
    nodes
}

fn upgrade_node(node: &mut Node) {
    node.stop_daemon();
    node.binary_path = env!("CARGO_BIN_EXE_reelswarm").into();
    node.start_daemon();
}

fn share_source(workspace: &Workspace, sharer: &Node, name: &str) -> String {
    workspace.write_source(name, 3_000_000);
    sharer.save_file(name)
}

#[track_caller]
fn assert_fetches(workspace: &Workspace, fetcher: &Node, file_id: &str, name: &str) {
    let output_path = format!("{}-{name}", fetcher.name);
    fetcher.wait_until_listed(file_id);
    fetcher.fetch_file(file_id, &output_path).expect_json();
    workspace.assert_equal_files(&output_path, name);
}

fn group_keeps_one_index_saves_fetches_and_removes(variable: &str) {
    let earlier = Some(variable);
    for (first, second) in [(None, earlier), (earlier, None)] {
        let workspace = Workspace::new();
        let members = [("ana", first), ("ben", second), ("cleo", second), ("dev", second), ("eve", first)];
        let [ana, ben, cleo, dev, mut eve] = start_mixed_group(&workspace, members);
        // Only the other build can confirm and store this share.
        eve.stop_daemon();
        let ana_file_id = share_source(&workspace, &ana, "ana.mov");
        eve.start_daemon();
        let ben_file_id = share_source(&workspace, &ben, "ben.mov");
        assert_fetches(&workspace, &cleo, &ana_file_id, "ana.mov");
        assert_fetches(&workspace, &ana, &ben_file_id, "ben.mov");
        assert_eq!(wait_for_equal_indexes(&[&ana, &ben, &cleo, &dev, &eve])["file_count"], 2);

        // A removal reaches the sharers of both builds, whichever build its target runs.
        for (target, member_count) in [(&dev, 4), (&eve, 3)] {
            ana.run_json(&["remove", &target.name]);
            target.wait_for_json(&["status"], |status| status["is_removed"] == true);
            ben.wait_for_json(&["status"], |status| status["member_count"] == member_count);
        }
        let file_id = share_source(&workspace, &ben, "later.mov");
        assert_fetches(&workspace, &ana, &file_id, "later.mov");
        for target in [&dev, &eve] {
            assert_ne!(target.run_command(&["fetch", &file_id, "--output", "x", "--timeout", "1"]).exit_code, Some(0));
        }
        ben.run_json(&["retract", &ben_file_id]);
        ana.run_json(&["retract", &ana_file_id]);
        cleo.wait_for_json(&["status"], |status| status["file_count"] == 1);
        assert_eq!(wait_for_equal_indexes(&[&ana, &ben, &cleo])["member_count"], 3);
    }
}

fn crowd_of_both_builds_fetches_from_either_build_across_sites(variable: &str) {
    let (workspace, earlier) = (Workspace::new(), Some(variable));
    let members = [("ana", None), ("ben", earlier), ("cleo", None), ("dev", earlier), ("eve", None), ("finn", earlier)];
    let mut nodes = create_mixed_nodes(&workspace, members);
    nodes[2..].iter_mut().for_each(|node| node.site = "sydney".to_owned());
    Workspace::start_nodes(&mut nodes);
    for sharer in &nodes[..2] {
        let name = format!("{}.mov", sharer.name);
        workspace.write_source(&name, 40_000_000);
        let file_id = sharer.start_share(&[&name]);
        std::thread::scope(|scope| {
            for fetcher in nodes.iter().filter(|node| node.name != sharer.name) {
                scope.spawn(|| assert_fetches(&workspace, fetcher, &file_id, &name));
            }
        });
        sharer.wait_for_json(&["status", &file_id], |status| status["state"] == "saved");
    }
    assert_eq!(wait_for_equal_indexes(&nodes.each_ref())["file_count"], 2);
}

/// Waits until `nodes` list `file_count` files, and store equally many entries, of which a digest covers only some.
#[track_caller]
fn wait_for_equal_logs(nodes: &[&Node], file_count: usize) {
    nodes.iter().for_each(|node| _ = node.wait_for_json(&["status"], |status| status["file_count"] == file_count));
    wait_for_equal_indexes(nodes);
    let read_entry_count = |node: &&Node| {
        node.run_text(&["metrics"]).lines().find(|line| line.starts_with("reelswarm_log_entries")).unwrap().to_owned()
    };
    wait_until(|| {
        let counts: Vec<_> = nodes.iter().map(read_entry_count).collect();
        counts.iter().all(|count| *count == counts[0]).then_some(()).ok_or(counts.join(", "))
    });
}

fn decisions_about_removed_devices_give_both_builds_one_index(variable: &str) {
    let (workspace, earlier) = (Workspace::new(), Some(variable));
    let members = [("ana", None), ("ben", earlier), ("cleo", earlier), ("dev", None), ("eve", None)];
    let [mut ana, mut ben, mut cleo, mut dev, mut eve] = start_mixed_group(&workspace, members);
    ana.stop_daemon();
    let file_id = share_source(&workspace, &ben, "late.mov");
    [&cleo, &dev].into_iter().for_each(|node| node.wait_until_listed(&file_id));
    [&mut ben, &mut cleo, &mut dev, &mut eve].into_iter().for_each(Node::stop_daemon);
    ana.start_daemon();
    ana.run_json(&["remove", "ben", "--force"]);
    [&mut cleo, &mut dev, &mut eve].into_iter().for_each(Node::start_daemon);
    ana.wait_for_json(&["unconfirmed"], |reply| collect_field(&reply["effects"], "kind") == ["share"]);
    ana.run_json(&["reject", "ben"]);
    wait_for_equal_logs(&[&ana, &cleo, &dev], 0);
    ana.run_json(&["restore", "late.mov"]);
    wait_for_equal_logs(&[&ana, &cleo, &dev], 1);
    assert_fetches(&workspace, &cleo, &file_id, "late.mov");

    // This removal comes with an entry of a kind that 3583b36 does not know.
    ana.wait_until_listed(&share_source(&workspace, &eve, "forged.mov"));
    ana.run_json(&["remove", "eve", "--force", "--undo", "forged.mov"]);
    wait_for_equal_logs(&[&ana, &cleo, &dev], 1);
}

fn version_links_pass_through_the_earlier_build_and_appear_after_its_upgrade(variable: &str) {
    let (workspace, earlier) = (Workspace::new(), Some(variable));
    let [mut ana, mut ben, cleo] = start_mixed_group(&workspace, [("ana", None), ("ben", earlier), ("cleo", earlier)]);
    let first_id = share_source(&workspace, &ana, "v1.mov");
    workspace.write_source("v2.mov", 3_000_000);
    let status = ana.run_json(&["share", "v2.mov", "--replaces", "v1.mov"]);
    assert_eq!(status["state"], "saved");
    assert_fetches(&workspace, &cleo, status["file_id"].as_str().unwrap(), "v2.mov");
    wait_for_equal_logs(&[&ana, &ben, &cleo], 2);
    let expected = ana.run_json(&["versions", &first_id]);
    assert_eq!(collect_field(&expected["versions"], "name"), ["v1.mov", "v2.mov"]);
    ana.stop_daemon();
    upgrade_node(&mut ben);
    assert_eq!(ben.run_json(&["versions", &first_id]), expected);
}

fn rolling_upgrade_keeps_files_and_names_the_remaining_devices(variable: &str) {
    let workspace = Workspace::new();
    let members = ["ana", "ben", "cleo"].map(|name| (name, Some(variable)));
    let [mut ana, mut ben, mut cleo] = start_mixed_group(&workspace, members);
    let file_id = share_source(&workspace, &ben, "cut.mov");
    upgrade_node(&mut ana);
    // A device is outdated only by its wire version.
    let is_outdated = variable != LATEST_BINARY_VARIABLE || WIRE_VERSION > LATEST_RELEASE_WIRE_VERSION;
    if is_outdated {
        assert_eq!(wait_for_check(&ana, "warning", &["upgrade \"ben\"", "\"cleo\""]), Some(0));
    }
    upgrade_node(&mut ben);
    let expected: &[&str] = if is_outdated { &["cleo"] } else { &[] };
    ana.wait_for_json(&["status"], |status| collect_field(&status["fleet"]["outdated_devices"], "member") == expected);
    assert_fetches(&workspace, &cleo, &file_id, "cut.mov");
    upgrade_node(&mut cleo);
    ana.wait_for_json(&["status"], |status| status["warnings"] == json!([]));
    assert_eq!(ben.run_json(&["status", &file_id])["state"], "saved");
    assert_fetches(&workspace, &ana, &file_id, "cut.mov");
    assert_eq!(wait_for_equal_indexes(&[&ana, &ben, &cleo])["file_count"], 1);
}

#[test]
#[ignore = "needs the binary of 3583b36"]
fn stable_release_follows_an_undo_at_the_removal_and_is_named_by_a_later_one() {
    let workspace = Workspace::new();
    let members = [("ana", None), ("ben", None), ("cleo", Some(STABLE_BINARY_VARIABLE)), ("dev", None)];
    let [ana, mut ben, mut cleo, dev] = start_mixed_group(&workspace, members);
    let [real_id, ..] = ["real.mov", "fake.mov", "other.mov"].map(|name| share_source(&workspace, &ben, name));
    wait_for_equal_indexes(&[&ana, &ben, &cleo, &dev]);
    ben.run_json(&["retract", &real_id]);
    wait_for_equal_indexes(&[&ana, &ben, &cleo, &dev]);
    ben.stop_daemon();
    ana.run_json(&["remove", "ben", "--force", "--undo", "real.mov", "--undo", "fake.mov"]);
    assert_eq!(wait_for_equal_indexes(&[&ana, &cleo, &dev])["file_count"], 2);
    assert_fetches(&workspace, &cleo, &real_id, "real.mov");

    let reply = ana.run_command(&["reject", "ben", "--undo", "other.mov"]).expect_failure(1, "\"cleo\"");
    assert_eq!(collect_field(&reply["unreached_devices"], "member"), ["cleo"]);
    upgrade_node(&mut cleo);
    assert_eq!(wait_for_equal_indexes(&[&ana, &cleo, &dev])["file_count"], 1);
}

#[test]
#[ignore = "needs the binary of 06accbc"]
fn removal_reaches_the_devices_of_the_first_release_after_their_upgrade() {
    let workspace = Workspace::new();
    let members = ["ana", "ben", "cleo", "dev", "eve"].map(|name| (name, Some(FIRST_BINARY_VARIABLE)));
    let [mut ana, mut ben, mut cleo, mut dev, _eve] = start_mixed_group(&workspace, members);
    let file_id = share_source(&workspace, &cleo, "cut.mov");
    ana.wait_until_listed(&file_id);
    ana.wait_for_json(&["members"], |reply| reply.to_string().matches("127.0.0.1").count() == 5);
    dev.stop_daemon();
    [&mut ana, &mut ben].into_iter().for_each(upgrade_node);
    ana.run_json(&["remove", "eve", "--force"]);
    dev.start_daemon();
    [&mut cleo, &mut dev].into_iter().for_each(upgrade_node);
    assert_eq!(wait_for_equal_indexes(&[&ana, &ben, &cleo, &dev])["member_count"], 4);
    assert_fetches(&workspace, &dev, &file_id, "cut.mov");
    ana.run_json(&["remove", "ben", "--force"]);
}

#[test]
#[ignore = "needs the binaries of 06accbc and 3583b36"]
fn share_through_an_earlier_daemon_is_refused_and_publishes_nothing() {
    for variable in [FIRST_BINARY_VARIABLE, STABLE_BINARY_VARIABLE] {
        let workspace = Workspace::new();
        let [mut ana] = start_mixed_group(&workspace, [("ana", Some(variable))]);
        workspace.write_source("cut.mov", 1000);
        ana.binary_path = env!("CARGO_BIN_EXE_reelswarm").into();
        ana.run_command(&["share", "--no-wait", "cut.mov"]).expect_failure(1, "restart the daemon");
        upgrade_node(&mut ana);
        assert_eq!(ana.run_json(&["status"])["file_count"], 0);
        assert_eq!(ana.run_json(&["shares"])["shares"].to_string(), "[]");
    }
}

fn earlier_build_indexes_fetches_and_serves_shares_with_attributes(variable: &str) {
    let (workspace, earlier) = (Workspace::new(), Some(variable));
    let [mut ana, ben, cleo] = start_mixed_group(&workspace, [("ana", None), ("ben", earlier), ("cleo", None)]);
    workspace.create_directory("card");
    write_tagged_file(&workspace, "card/a.mov", 2320);
    let [file_id, directory_id] = ["card/a.mov", "card"].map(|path| ana.save_file(path));
    wait_for_equal_logs(&[&ana, &ben, &cleo], 2);
    for fetcher in [&ben, &cleo] {
        let [file_path, directory_path] = ["a.mov", "card"].map(|name| format!("{}-{name}", fetcher.name));
        fetcher.fetch_file(&file_id, &file_path).expect_json();
        fetcher.fetch_file(&directory_id, &directory_path).expect_json();
        workspace.assert_equal_files(&file_path, "card/a.mov");
        workspace.assert_equal_files(&format!("{directory_path}/a.mov"), "card/a.mov");
        if fetcher.name == "ben" {
            cleo.wait_for_json(&["seeders", &directory_id], |reply| {
                collect_field(&reply["seeders"], "member").contains(&"ben")
            });
            ana.stop_daemon();
        }
    }
    if variable == STABLE_BINARY_VARIABLE {
        assert_eq!(workspace.list_directory("ben-card"), [".reelswarm-attributes", ".reelswarm-digests", "a.mov"]);
    } else {
        assert_tagged_file(&workspace, "ben-card/a.mov", 2320);
    }
    ["cleo-a.mov", "cleo-card/a.mov"].into_iter().for_each(|path| assert_tagged_file(&workspace, path, 2320));
    // A share of 3583b36 has no file record.
    assert_fetches(&workspace, &cleo, &ben.publish_file(&["ben-a.mov"]), "ben-a.mov");

    ana.start_daemon();
    [&file_id, &directory_id].into_iter().for_each(|file_id| _ = ana.run_json(&["retract", file_id]));
    wait_for_equal_logs(&[&ana, &ben, &cleo], 1);
}

fn item_of_an_earlier_builds_directory_is_fetched_and_played_twice(variable: &str) {
    let workspace = Workspace::new();
    let [mut ana, ben] = start_mixed_group(&workspace, [("ana", None), ("ben", Some(variable))]);
    ana.set_config(NO_STORAGE_CONFIG);
    workspace.create_directory("card");
    workspace.write_source("card/a.mov", 100_000_000);
    workspace.write_source("card/b.mov", 1000);
    let file_id = ben.start_share(&["card"]);
    ana.run_json(&["fetch", &file_id, "--include", "b.mov", "-o", "clip"]);
    assert_eq!(workspace.list_directory("clip"), ["b.mov"]);
    workspace.assert_equal_files("clip/b.mov", "card/b.mov");
    let url = get_address(&ana, &[&file_id, "--path", "a.mov"]);
    for _ in 0..2 {
        assert!(Reply::request(&url, "").read_body() == workspace.read_file("card/a.mov"));
    }
}
