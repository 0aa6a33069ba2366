//! The data directory of a released version stays usable. `fixtures/write-data-directory` describes its content.

use std::fs;
use std::path::{Path, PathBuf};

use crate::harness::{Node, Workspace, collect_field, get_string, list_files_recursively};

/// Each has an archive.
const RELEASES: [&str; 4] = ["0.1.0", "3583b36", "62e5c46", "8964bde"];

fn replace_text(path: &Path, old_text: &str, new_text: &str) {
    let text = fs::read_to_string(path).unwrap();
    assert!(text.contains(old_text), "{path:?} lacks {old_text:?}");
    fs::write(path, text.replace(old_text, new_text)).unwrap();
}

/// Returns the archived device, with a free port.
pub fn extract_fixture(workspace: &Workspace, fixture_name: &str) -> Node {
    workspace.extract_archive(&format!("{}/tests/fixtures/{fixture_name}.tar.gz", env!("CARGO_MANIFEST_DIR")));
    let node = workspace.create_node("ana");
    replace_text(&node.data_directory.join("config.toml"), "127.0.0.1:17401", &node.get_listen_address().to_string());
    node
}

/// As [`extract_fixture`], with the outputs of its jobs in `workspace`.
fn extract_device(workspace: &Workspace, release: &str) -> Node {
    let node = extract_fixture(workspace, &format!("data-directory-{release}"));
    for path in list_files_recursively(&node.data_directory.join("jobs")) {
        replace_text(&path, "/tmp/reelswarm-fixture/", workspace.get_path("").to_str().unwrap());
    }
    node
}

fn find_file(node: &Node, directory: &str, extension: &str) -> PathBuf {
    let mut paths = list_files_recursively(&node.data_directory.join(directory)).into_iter();
    paths.find(|path| path.extension() == Some(extension.as_ref())).unwrap()
}

#[test]
fn released_directory_is_opened_and_fetched_from() {
    RELEASES.into_iter().for_each(check_directory);
}

fn check_directory(release: &str) {
    let workspace = Workspace::new();
    let mut ana = extract_device(&workspace, release);
    ana.start_daemon();
    let names = ["card", "cut.mov", "dailies.mov", "export.mov"];
    assert_eq!(collect_field(&ana.run_json(&["list"])["files"], "name"), names);
    assert_eq!(collect_field(&ana.run_json(&["members"])["members"], "name"), ["ana"]);
    assert_eq!(ana.run_json(&["status", "cut.mov"])["state"], "saved");
    let audit = ana.run_json(&["audit"]);
    for action in ["invite", "admit", "share", "reshare", "retract", "fetch", "remove"] {
        assert!(collect_field(&audit["records"], "action").contains(&action), "{action}");
    }
    // Later releases keep a fetched file only as its output, which the archive lacks.
    let stored_path = if matches!(release, "0.1.0" | "3583b36") { "dailies.mov" } else { "exports/export.mov" };
    ana.fetch_file(stored_path.trim_start_matches("exports/"), "local.mov").expect_json();
    ana.run_json(&["recover", "retracted.mov", "--output", "recovered.mov"]);
    ana.run_json(&["jobs", "resume", "2"]);
    ana.wait_for_json(&["jobs"], |reply| collect_field(&reply["jobs"], "state") == ["completed"; 2]);
    assert_eq!(workspace.list_directory("ascmhl").len(), 2);

    let dev = workspace.add_node("dev", &ana, &["dev", "--admin"]);
    let laptop = workspace.add_node("laptop", &ana, &["--device"]);
    laptop.fetch_file("cut.mov", "remote.mov").expect_json();
    laptop.fetch_file("card", "remote").expect_json();
    dev.fetch_file("cut.mov", "refused.mov").expect_failure(5, "reshare");
    for (actual, expected) in [
        ("local.mov", stored_path),
        ("recovered.mov", "retracted.mov"),
        ("remote.mov", "cut.mov"),
        ("remote/clip.r3d", "card/clip.r3d"),
    ] {
        workspace.assert_equal_files(actual, expected);
    }
    workspace.assert_empty_directory("remote/empty");
}

#[test]
fn released_rules_keep_their_ids_and_repeat_nothing() {
    RELEASES.into_iter().for_each(check_rules);
}

fn check_rules(release: &str) {
    let workspace = Workspace::new();
    let mut ana = extract_device(&workspace, release);
    ana.start_daemon();
    ["incoming", "outgoing"].into_iter().for_each(|name| workspace.create_directory(name));
    // The archived rules name absent directories, so rules in the workspace get their states.
    let rules = [
        ("subscriptions", ["subscribe", "incoming", "--tag=dailies"]),
        ("watches", ["watch", "outgoing", "--quiet-period=1"]),
    ];
    let state_paths = rules.map(|(kind, arguments)| {
        let statuses = [ana.run_json(&[kind])["rules"][0].take(), ana.run_json(&arguments)];
        statuses.map(|status| ana.data_directory.join(kind).join(get_string(&status, "rule_id") + ".state"))
    });
    ana.stop_daemon();
    state_paths.into_iter().for_each(|[archived_path, new_path]| fs::rename(archived_path, new_path).unwrap());
    fs::rename(workspace.get_path("exports"), workspace.get_path("outgoing")).unwrap();
    workspace.write_source("outgoing/z.mov", 100);
    ana.start_daemon();
    if release == "8964bde" {
        // This state shows that it was restored, and its release recorded no removal in the log.
        ana.wait_for_json(&["watches"], |reply| reply["rules"].to_string().contains("watches resume"));
        ana.run_json(&["watch", "outgoing", "--quiet-period=1"]);
        // This state identifies its directory, so the watch holds an unknown item in another one until it changes.
        ana.wait_for_json(&["watches"], |reply| reply["rules"].to_string().contains("z.mov"));
        workspace.write_source("outgoing/z.mov", 101);
    }
    let dev = workspace.add_node("dev", &ana, &["dev"]);
    dev.publish_file(&["cut.mov", "--name", "new.mov", "--tag", "dailies"]);

    let names = ["card", "cut.mov", "dailies.mov", "export.mov", "new.mov", "z.mov"];
    ana.wait_for_json(&["list"], |reply| collect_field(&reply["files"], "name") == names);
    ana.wait_for_json(&["jobs"], |reply| {
        collect_field(&reply["jobs"], "state") == ["completed", "failed", "completed"]
    });
    assert_eq!(workspace.list_directory("incoming"), ["new.mov"]);
}

#[test]
fn json_records_of_a_later_version_are_refused() {
    let workspace = Workspace::new();
    let mut ana = extract_device(&workspace, RELEASES[0]);
    let (current, later, expected) = ("\"format_version\":1", "\"format_version\":2", "format version 2, expected 1");
    for directory in ["jobs", "subscriptions", "watches"] {
        let path = find_file(&ana, directory, "json");
        replace_text(&path, current, later);
        ana.run_command(&["daemon"]).expect_failure(1, expected);
        replace_text(&path, later, current);
    }
    replace_text(&find_file(&ana, "audit", "jsonl"), current, later);
    ana.start_daemon();
    ana.run_command(&["audit"]).expect_failure(1, expected);
}

#[test]
fn configuration_and_store_of_a_later_version_are_refused() {
    let workspace = Workspace::new();
    let mut ana = extract_device(&workspace, RELEASES[0]);
    ana.set_config("added_key = true\nformat_version = 2");
    ana.run_command(&["daemon"]).expect_failure(1, "format version 2, expected 1");
    ana.set_config("format_version = 1");
    fs::write(ana.data_directory.join("store/reelswarm-store"), "2\n").unwrap();
    ana.run_command(&["daemon"]).expect_failure(1, "format version 2, which");
}
