//! Directories as one share, and `fetch --mhl`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime};

use crate::harness::{RunningCommand, Workspace, get_string};

/// Maps each path below `root` to its content, or link target, and to the mtime of anything but a link.
fn describe_tree(root: &Path) -> BTreeMap<PathBuf, (Vec<u8>, Option<SystemTime>)> {
    let (mut entries, mut pending_paths) = (BTreeMap::new(), vec![root.to_owned()]);
    while let Some(path) = pending_paths.pop() {
        let metadata = path.symlink_metadata().unwrap();
        let content = if metadata.is_dir() {
            pending_paths.extend(fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().path()));
            b"directory".to_vec()
        } else if metadata.is_symlink() {
            fs::read_link(&path).unwrap().into_os_string().into_encoded_bytes()
        } else {
            blake3::hash(&fs::read(&path).unwrap()).as_bytes().to_vec()
        };
        let modified_time = metadata.modified().ok().filter(|_| !metadata.is_symlink());
        entries.insert(path.strip_prefix(root).unwrap().to_owned(), (content, modified_time));
    }
    entries
}

fn write_card(workspace: &Workspace) {
    ["card", "card/clips", "card/empty"].into_iter().for_each(|name| workspace.create_directory(name));
    for (name, size_bytes) in [("a.r3d", 2_000_000), ("cafe\u{301} & co.rmd", 1), ("zero", 0)] {
        workspace.write_source(&format!("card/clips/{name}"), size_bytes);
    }
}

#[test]
fn card_keeps_names_times_links_and_empty_directories() {
    let workspace = Workspace::new();
    let [ana, ben] = workspace.start_group(["ana", "ben"]);
    write_card(&workspace);
    (0..300).for_each(|index| workspace.write_source(&format!("card/{index:04}.dpx"), 3000 + index));
    workspace.write_source(&format!("card/{}", "n".repeat(255)), 10);
    symlink("clips/a.r3d", workspace.get_path("card/latest")).unwrap();
    let modified_time = SystemTime::UNIX_EPOCH + Duration::new(1_500_000_000, 123_456_789);
    File::open(workspace.get_path("card/clips/a.r3d")).unwrap().set_modified(modified_time).unwrap();
    for (source, output) in [("card", "output"), ("card/empty", "empty-output")] {
        let file_id = ana.start_share(&[source]);
        ben.fetch_file(&file_id, output).expect_json();
        assert_eq!(describe_tree(&workspace.get_path(output)), describe_tree(&workspace.get_path(source)));
        ben.fetch_file(&file_id, output).expect_failure(4, "exists");
    }
    symlink("../output", workspace.get_path("card/outside")).unwrap();
    ana.run_command(&["share", "card"]).expect_failure(1, "outside");
}

#[test]
fn directory_appears_whole_or_not_at_all_across_a_crash() {
    let workspace = Workspace::new();
    let [mut ana, mut ben] = workspace.start_group(["ana", "ben"]);
    ana.set_config(r#"lan_rate_limit = "100 kB/s""#);
    write_card(&workspace);
    workspace.create_directory("outputs");
    let file_id = ana.publish_file(&["card"]);
    ben.run_json(&["fetch", &file_id, "--no-wait", "--output", "outputs/card"]);
    ben.wait_for_transfer(&file_id, |transfer| transfer["completed_bytes"] != 0);
    ben.kill_daemon();
    assert!(!workspace.get_path("outputs/card").exists());
    ana.set_config("");
    ben.start_daemon();
    ben.wait_for_json(&["jobs"], |reply| reply["jobs"][0]["state"] == "completed");
    assert_eq!(workspace.list_directory("outputs"), ["card"]);
    assert_eq!(describe_tree(&workspace.get_path("outputs/card")), describe_tree(&workspace.get_path("card")));
}

#[test]
fn mhl_history_is_created_extended_and_checked() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["ana"]);
    write_card(&workspace);
    let copy_card = |source, output| node.run_command(&["fetch", &node.start_share(&[source]), "--mhl", "-o", output]);
    let read_manifest = |reply| fs::read_to_string(get_string(&reply, "mhl_path")).unwrap();
    let manifest = read_manifest(copy_card("card", "first").expect_json());
    // The XXH64 hash of the empty file.
    assert!(manifest.contains("clips/zero") && manifest.contains("ef46db3751d8e999"), "{manifest}");
    assert!(read_manifest(copy_card("first", "second").expect_json()).contains("verified"));
    assert_eq!(workspace.list_directory("second/ascmhl").len(), 3);
    workspace.write_source("second/clips/a.r3d", 10);
    copy_card("second", "third").expect_failure(1, "existing manifest");
}

#[test]
#[ignore = "needs `ascmhl` from PyPI on the PATH"]
fn reference_tool_verifies_fetched_cards() {
    let workspace = Workspace::new();
    let [ana, ben] = workspace.start_group(["ana", "ben"]);
    let run_tool = |program, action, directory| {
        RunningCommand::spawn(Command::new(program).arg(action).arg(workspace.get_path(directory))).wait_for_exit()
    };
    write_card(&workspace);
    ben.run_json(&["fetch", &ana.start_share(&["card"]), "--mhl", "--output", "created"]);
    run_tool("ascmhl", "create", "card").expect_text();
    let file_id = ana.start_share(&["card"]);
    ben.fetch_file(&file_id, "copied").expect_json();
    ben.run_json(&["fetch", &file_id, "--mhl", "--output", "extended"]);
    for directory in ["created", "copied", "extended"] {
        run_tool("ascmhl-debug", "verify", directory).expect_text();
        workspace.write_source(&format!("{directory}/clips/a.r3d"), 10);
        assert_ne!(run_tool("ascmhl-debug", "verify", directory).exit_code, Some(0));
    }
}

#[test]
fn stored_directory_with_a_listing_of_many_pieces_is_fetched_and_recovered() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["sharer"]);
    workspace.create_directory("links");
    // Long link targets give a listing of about 2 MB, or 120 pieces, from few entries.
    for index in 0..2000 {
        std::os::unix::fs::symlink("target/".repeat(140) + "file", workspace.get_path(format!("links/{index}")))
            .unwrap();
    }
    let file_id = node.publish_file(&["links"]);
    node.fetch_file(&file_id, "fetched").expect_json();
    node.run_json(&["retract", &file_id]);
    node.run_json(&["recover", &file_id, "--output", "recovered"]);
    for output_directory in ["fetched", "recovered"] {
        assert_eq!(workspace.list_directory(output_directory), workspace.list_directory("links"));
    }
}
