//! Sources that change, interrupted seals, and unusual sizes and names.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;

use rustix::process::Signal;

use crate::harness::{RunningCommand, Workspace, collect_field, get_string};

/// Sealing this much takes far longer than a test needs to interrupt it.
const LARGE_SOURCE_BYTES: u64 = 1 << 30;
const PIECE_BYTES: usize = 16 << 10;

fn create_sparse_source(workspace: &Workspace) -> File {
    let file = File::create(workspace.get_path("large.mov")).unwrap();
    file.set_len(LARGE_SOURCE_BYTES).unwrap();
    file
}

#[test]
fn source_that_changes_during_sealing_fails_the_share() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["alice"]);
    let modifications: [fn(&File) -> std::io::Result<()>; 3] = [
        |file| file.write_all_at(b"appended", LARGE_SOURCE_BYTES),
        |file| file.set_len(1000),
        |file| file.write_all_at(b"rewritten", 0),
    ];
    for modify_source in modifications {
        let source = create_sparse_source(&workspace);
        let modification_time = source.metadata().unwrap().modified().unwrap();
        let file_id = node.start_share(&["large.mov"]);
        node.signal_daemon(Signal::STOP);
        modify_source(&source).unwrap();
        source.set_modified(modification_time).unwrap();
        node.signal_daemon(Signal::CONT);
        let status = node.wait_for_json(&["status", &file_id], |status| status["state"] == "failed");
        assert!(get_string(&status, "reason").contains("changed"), "{status}");
        node.fetch_file(&file_id, "output").expect_failure(6, "failed");
    }
    assert_eq!(node.run_json(&["list"])["match_count"], 0);
}

#[test]
fn source_that_changes_after_a_crash_fails_the_fetches_after_the_restart() {
    let workspace = Workspace::new();
    let [mut sharer, fetchers @ ..] = workspace.start_group(["sharer", "bob", "carol"]);
    let source = create_sparse_source(&workspace);
    workspace.create_directory("outputs");
    let file_id = sharer.start_share(&["large.mov"]);
    sharer.signal_daemon(Signal::STOP);
    let fetches = fetchers
        .each_ref()
        .map(|node| node.spawn_command(&["fetch", &file_id, "-o", &format!("outputs/{}", node.name)]));
    // The sharer runs in short intervals, so that it serves its first pieces but cannot finish sealing.
    fetchers[0].wait_for_json(&["transfers"], |reply| {
        sharer.signal_daemon(Signal::CONT);
        std::thread::sleep(std::time::Duration::from_millis(5));
        sharer.signal_daemon(Signal::STOP);
        reply["transfers"][0]["completed_bytes"].as_u64() > Some(0)
    });
    sharer.kill_daemon();
    source.write_all_at(b"rewritten", LARGE_SOURCE_BYTES / 2).unwrap();
    sharer.start_daemon();
    for fetch in fetches {
        fetch.wait_for_exit().expect_failure(6, "failed");
    }
    workspace.assert_empty_directory("outputs");
    assert_eq!(sharer.run_json(&["status", &file_id])["state"], "failed");
}

#[test]
fn boundary_sizes_and_a_255_byte_name_round_trip() {
    let workspace = Workspace::new();
    let [sharer, _holder, fetcher] = workspace.start_group(["sharer", "holder", "fetcher"]);
    workspace.create_directory("outputs");
    for size_bytes in [0, 1, PIECE_BYTES - 1, PIECE_BYTES, PIECE_BYTES + 1] {
        let name = format!("{size_bytes:x>255}");
        let output_path = format!("outputs/{name}");
        workspace.write_source(&name, size_bytes);
        let file_id = sharer.save_file(&name);
        let reply = fetcher.fetch_file(&name, &output_path).expect_json();
        assert_eq!(reply["file_id"], file_id);
        assert_eq!(reply["size_bytes"], size_bytes);
        assert_eq!(reply["digest"], blake3::hash(&workspace.read_file(&name)).to_string());
        assert_eq!(reply["path"], workspace.get_path(&output_path).canonicalize().unwrap().to_str().unwrap());
        workspace.assert_equal_files(&output_path, &name);
    }
    workspace.create_directory("empty");
    fetcher.fetch_file(&sharer.save_file("empty"), "outputs/empty").expect_json();
    workspace.assert_empty_directory("outputs/empty");
}

#[test]
fn names_are_labels_that_reach_neither_paths_nor_terminal_controls() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["alice"]);
    workspace.write_source("source", 100);
    fs::create_dir_all(workspace.get_path("parent/outputs")).unwrap();
    let absolute_name = workspace.get_path("parent/absolute").display().to_string();
    let names = ["../relative", &absolute_name, "\u{1b}[2Jline\nbreak\u{9b}\u{202e}", "<b>markup</b>", "=1+1"];
    for (index, name) in names.into_iter().enumerate() {
        node.publish_file(&["source", "--name", name]);
        node.fetch_file(name, &format!("parent/outputs/{index}")).expect_json();
        assert!(collect_field(&node.run_json(&["list"])["files"], "name").contains(&name));
    }
    assert_eq!(workspace.list_directory("parent"), ["outputs"]);
    assert_eq!(workspace.list_directory("parent/outputs"), ["0", "1", "2", "3", "4"]);
    let table = node.run_text(&["list"]);
    assert_eq!(table.lines().count(), 1 + names.len(), "{table}");
    assert!(table.contains(r"\u{1b}[2Jline\nbreak\u{9b}\u{202e}"), "{table}");
}

#[test]
#[cfg_attr(target_os = "macos", ignore = "APFS refuses names that are not UTF-8")]
fn paths_that_are_not_utf8_round_trip() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["alice"]);
    let [source_path, output_path] = [b"source\xff", b"output\xfe"].map(|name| OsStr::from_bytes(name));
    fs::write(workspace.get_path(source_path), "content").unwrap();
    let run_json = |arguments: &[&str], path| {
        RunningCommand::spawn(node.build_command().arg("--json").args(arguments).arg(path))
            .wait_for_exit()
            .expect_json()
    };
    let file_id = get_string(&run_json(&["share", "--no-wait"], source_path), "file_id");
    let reply = run_json(&["fetch", &file_id, "--output"], output_path);
    assert_eq!(reply["path"].as_array().unwrap().last().unwrap(), 0xfe);
    assert_eq!(workspace.read_file(output_path), b"content");
}

#[test]
fn missing_store_directory_is_not_recreated_and_nothing_is_retracted() {
    let workspace = Workspace::new();
    let mut node = workspace.create_node("alice");
    node.init_group();
    let [mounted_path, unmounted_path] = ["volume", "unmounted"].map(|name| workspace.get_path(name));
    workspace.create_directory("volume");
    workspace.create_directory("volume/store");
    node.set_config(&format!("store_directory = {:?}", mounted_path.join("store")));
    node.start_daemon();
    workspace.write_source("cut.mov", 100_000);
    let file_id = node.publish_file(&["cut.mov"]);

    fs::rename(&mounted_path, &unmounted_path).unwrap();
    node.run_command(&["share", "cut.mov", "--no-wait"]).expect_failure(1, "volume");
    node.stop_daemon();
    node.run_command(&["daemon"]).expect_failure(1, "volume");
    assert!(!mounted_path.exists());

    fs::rename(&unmounted_path, &mounted_path).unwrap();
    node.start_daemon();
    node.fetch_file(&file_id, "output").expect_json();
    workspace.assert_equal_files("output", "cut.mov");
}
