//! Modification times, modes, extended attributes and links that leave a directory.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::time::{Duration, SystemTime};

use rustix::fs::XattrFlags;
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{RunningCommand, Workspace, get_string};

const NAME_PREFIX: &str = if cfg!(target_os = "linux") { "user." } else { "" };
pub const RESOURCE_FORK: &str = "com.apple.ResourceFork";
pub const FINDER_TAGS: &str = "com.apple.metadata:_kMDItemUserTags";
pub const OLD_MTIME_SECONDS: u64 = 1_000_000_000;

pub fn set_attribute(workspace: &Workspace, path: &str, name: &str, value: &[u8]) {
    rustix::fs::setxattr(workspace.get_path(path), format!("{NAME_PREFIX}{name}"), value, XattrFlags::empty()).unwrap();
}

pub fn get_attribute(workspace: &Workspace, path: &str, name: &str) -> Option<Vec<u8>> {
    let mut value = vec![0; 4096];
    let length = rustix::fs::getxattr(workspace.get_path(path), format!("{NAME_PREFIX}{name}"), &mut value[..]).ok()?;
    Some(value[..length].to_vec())
}

/// Writes an old, executable file with a Finder tag and a resource fork.
pub fn write_tagged_file(workspace: &Workspace, path: &str, fork_bytes: usize) {
    workspace.write_source(path, 300_000);
    set_attribute(workspace, path, FINDER_TAGS, b"approved");
    set_attribute(workspace, path, RESOURCE_FORK, &vec![7; fork_bytes]);
    let file = File::open(workspace.get_path(path)).unwrap();
    file.set_permissions(Permissions::from_mode(0o4755)).unwrap();
    file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(OLD_MTIME_SECONDS)).unwrap();
}

#[track_caller]
pub fn assert_tagged_file(workspace: &Workspace, path: &str, fork_bytes: usize) {
    let metadata = fs::metadata(workspace.get_path(path)).unwrap();
    assert_eq!((metadata.mtime() as u64, metadata.mode() & 0o7100), (OLD_MTIME_SECONDS, 0o100), "{path}");
    assert_eq!(get_attribute(workspace, path, FINDER_TAGS).unwrap(), b"approved");
    assert_eq!(get_attribute(workspace, path, RESOURCE_FORK).unwrap(), vec![7; fork_bytes]);
}

#[test]
fn single_file_keeps_its_metadata_in_a_fetch_a_subscription_and_a_recovery() {
    let workspace = Workspace::new();
    let [ana, ben] = workspace.start_group(["ana", "ben"]);
    workspace.create_directory("incoming");
    ben.run_json(&["subscribe", "incoming"]);
    write_tagged_file(&workspace, "cut.mov", 2320);
    let file_id = ana.publish_file(&["cut.mov"]);
    ben.wait_for_json(&["jobs"], |reply| reply["jobs"][0]["state"] == "completed");
    assert!(fs::metadata(workspace.get_path("incoming/cut.mov")).unwrap().mtime() as u64 > OLD_MTIME_SECONDS);
    assert_eq!(get_attribute(&workspace, "incoming/cut.mov", FINDER_TAGS).unwrap(), b"approved");

    let reply = ben.fetch_file(&file_id, "fetched").expect_json();
    assert_eq!(reply["digest"], blake3::hash(&workspace.read_file("cut.mov")).to_string());
    assert_eq!(reply["warnings"], Value::Null);
    assert_tagged_file(&workspace, "fetched", 2320);
    ana.run_json(&["retract", &file_id]);
    ana.run_json(&["recover", &file_id, "--output", "recovered"]);
    assert_tagged_file(&workspace, "recovered", 2320);
}

#[test]
fn fork_that_exceeds_the_share_of_a_single_file_is_reported() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["ana"]);
    write_tagged_file(&workspace, "cut.mov", 3000);
    let reply = node.run_json(&["share", "--no-wait", "cut.mov"]);
    assert!(reply["warnings"][0].as_str().unwrap().contains("resource fork"), "{reply}");
    let output = RunningCommand::spawn(node.build_command().args(["fetch", "cut.mov", "-o", "a"])).wait_for_exit();
    assert!(output.exit_code == Some(0) && output.stderr.contains("warning: "), "{output:?}");
    node.run_json(&["fetch", "cut.mov", "--no-wait", "-o", "b"]);
    let reply = node.wait_for_json(&["jobs"], |reply| reply["jobs"][0]["state"] == "completed");
    assert!(reply["jobs"][0]["warnings"][0].as_str().unwrap().contains("too large"), "{reply}");
}

#[test]
fn directory_keeps_its_attributes_and_is_served_from_its_output_after_a_restart() {
    let workspace = Workspace::new();
    let [mut ana, mut ben, mut cleo] = ["ana", "ben", "cleo"].map(|name| workspace.create_node(name));
    ana.init_group();
    ana.start_daemon();
    for node in [&mut ben, &mut cleo] {
        node.join_group(&ana.create_token(&[&node.name])).expect_json();
        // With this quota, neither keeps a pinned copy.
        node.set_config(r#"quota = "1 kB""#);
        node.start_daemon();
    }
    workspace.create_directory("card");
    write_tagged_file(&workspace, "card/a.mov", 3000);
    set_attribute(&workspace, "card", FINDER_TAGS, b"day 1");
    let file_id = ana.publish_file(&["card"]);
    ben.fetch_file(&file_id, "first").expect_json();
    cleo.wait_for_seeders(&file_id, &["ana", "ben"]);
    ana.stop_daemon();
    ben.stop_daemon();
    ben.start_daemon();
    cleo.fetch_file(&file_id, "second").expect_json();
    for output in ["first", "second"] {
        assert_eq!(workspace.list_directory(output), ["a.mov"]);
        assert_tagged_file(&workspace, &format!("{output}/a.mov"), 3000);
        assert_eq!(get_attribute(&workspace, output, FINDER_TAGS).unwrap(), b"day 1");
    }
}

#[test]
fn finder_and_a_player_do_not_fail_a_share_during_sealing() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["ana"]);
    workspace.create_directory("card");
    File::create(workspace.get_path("card/large.mov")).unwrap().set_len(256 << 20).unwrap();
    let file_id = node.start_share(&["card"]);
    node.signal_daemon(Signal::STOP);
    workspace.write_source("card/.DS_Store", 6148);
    set_attribute(&workspace, "card/large.mov", "com.apple.lastuseddate#PS", &[1; 16]);
    node.signal_daemon(Signal::CONT);
    node.wait_until_listed(&file_id);
}

#[test]
fn share_and_watch_include_the_targets_of_links_on_request() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["ana"]);
    ["exports", "exports/film.fcpbundle"].into_iter().for_each(|name| workspace.create_directory(name));
    workspace.write_source("original.bin", 50_000);
    symlink(workspace.get_path("original.bin"), workspace.get_path("exports/film.fcpbundle/clip.bin")).unwrap();
    node.run_command(&["share", "exports/film.fcpbundle"]).expect_failure(1, "--follow-links");

    let shared_id = node.publish_file(&["exports/film.fcpbundle", "--follow-links", "--name", "manual"]);
    node.run_json(&["watch", "exports", "--follow-links", "--include-existing", "--quiet-period", "1"]);
    let reply = node.wait_for_json(&["status", "film.fcpbundle"], |_| true);
    for (file_id, output) in [(shared_id, "shared"), (get_string(&reply, "file_id"), "watched")] {
        node.fetch_file(&file_id, output).expect_json();
        assert!(!workspace.get_path(output).join("clip.bin").is_symlink());
        workspace.assert_equal_files(&format!("{output}/clip.bin"), "original.bin");
    }
}
