//! A fetcher writes only its output, and serves from it (I8 and I9).

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use crate::harness::{Node, SlowTransfer, Workspace, list_files_recursively, wait_until};

const CHECK_CONFIG: &str = r#"scrub_interval = "1s""#;

/// Returns a sharer and a fetcher that takes no pins, and a device that is stopped.
fn start_group(workspace: &Workspace) -> [Node; 3] {
    let [sharer, mut fetcher, mut latecomer] = workspace.start_group(["sharer", "fetcher", "latecomer"]);
    fetcher.run_json(&["drain"]);
    fetcher.set_config(CHECK_CONFIG);
    latecomer.stop_daemon();
    workspace.create_directory("outputs");
    [sharer, fetcher, latecomer]
}

fn count_store_bytes(node: &Node) -> u64 {
    list_files_recursively(&node.data_directory.join("store")).iter().map(|path| path.metadata().unwrap().len()).sum()
}

#[track_caller]
fn wait_for_empty_directory(workspace: &Workspace, name: &str) {
    wait_until(|| Some(workspace.list_directory(name)).filter(Vec::is_empty).ok_or(format!("{name} has entries")));
}

#[test]
fn file_and_directory_are_served_from_their_outputs_after_a_restart() {
    let workspace = Workspace::new();
    let [mut sharer, mut fetcher, mut latecomer] = start_group(&workspace);
    workspace.create_directory("card");
    let names = Vec::from_iter((0..300).map(|index| format!("card/{index:0200}")));
    names.iter().for_each(|name| workspace.write_source(name, 7000));
    workspace.write_source("cut.mov", 3_000_000);
    for name in ["cut.mov", "card"] {
        let file_id = sharer.publish_file(&[name]);
        fetcher.fetch_file(&file_id, &format!("outputs/{name}")).expect_json();
        sharer.wait_for_seeders(&file_id, &["fetcher", "sharer"]);
        assert_eq!(sharer.run_json(&["status", &file_id])["state"], "pending");
    }
    assert!(count_store_bytes(&fetcher) < 150_000);
    sharer.stop_daemon();
    fetcher.kill_daemon();
    [&mut fetcher, &mut latecomer].into_iter().for_each(Node::start_daemon);
    workspace.create_directory("late");
    for name in ["cut.mov", "card"] {
        latecomer.wait_for_json(&["fetch", name, "--output", &format!("late/{name}")], |_| true);
    }
    names
        .iter()
        .map(String::as_str)
        .chain(["cut.mov"])
        .for_each(|name| workspace.assert_equal_files(&format!("late/{name}"), name));
}

#[test]
fn edited_moved_or_deleted_output_is_withdrawn() {
    let workspace = Workspace::new();
    let [sharer, fetcher, _latecomer] = start_group(&workspace);
    let changes: [fn(&std::path::Path) -> std::io::Result<()>; 3] = [
        |path| fs::write(path, "edit"),
        |path| fs::rename(path, path.with_extension("moved")),
        |path| fs::remove_file(path),
    ];
    for (index, change_output) in changes.into_iter().enumerate() {
        workspace.write_source(&index.to_string(), 50_000);
        let (file_id, path) = (sharer.publish_file(&[&index.to_string()]), format!("outputs/{index}"));
        fetcher.fetch_file(&file_id, &path).expect_json();
        sharer.wait_for_seeders(&file_id, &["fetcher", "sharer"]);
        change_output(&workspace.get_path(path)).unwrap();
        sharer.wait_for_seeders(&file_id, &["sharer"]);
    }
    wait_until(|| (count_store_bytes(&fetcher) == 0).then_some(()).ok_or("a record remains".to_owned()));
}

#[test]
fn edit_that_keeps_the_mtime_reaches_no_other_device() {
    let workspace = Workspace::new();
    let [mut sharer, mut fetcher, mut latecomer] = start_group(&workspace);
    workspace.write_source("cut.mov", 500_000);
    let file_id = sharer.publish_file(&["cut.mov"]);
    fetcher.fetch_file(&file_id, "outputs/cut.mov").expect_json();
    sharer.wait_for_seeders(&file_id, &["fetcher", "sharer"]);
    sharer.stop_daemon();
    let file = File::options().write(true).open(workspace.get_path("outputs/cut.mov")).unwrap();
    let modified_time = file.metadata().unwrap().modified().unwrap();
    fetcher.stop_daemon();
    file.write_all_at(b"edit", 400_000).and_then(|()| file.set_modified(modified_time)).unwrap();
    [&mut fetcher, &mut latecomer].into_iter().for_each(Node::start_daemon);
    latecomer.wait_until_listed(&file_id);
    let fetch = latecomer.spawn_command(&["fetch", &file_id, "--output", "late"]);
    latecomer.wait_for_seeders(&file_id, &["sharer"]);
    sharer.start_daemon();
    fetch.wait_for_exit().expect_json();
    workspace.assert_equal_files("late", "cut.mov");
    latecomer.stop_daemon();
    assert!(!latecomer.log.contains("invalid piece"), "{}", latecomer.log);
}

#[test]
fn output_becomes_a_pin_when_it_is_the_last_copy() {
    let workspace = Workspace::new();
    let [admin, mut sharer, holder] = workspace.start_group(["admin", "sharer", "holder"]);
    [&admin, &holder].into_iter().for_each(|node| drop(node.run_json(&["drain"])));
    workspace.write_source("cut.mov", 500_000);
    let file_id = sharer.publish_file(&["cut.mov"]);
    holder.fetch_file(&file_id, "output").expect_json();
    assert_eq!(holder.run_json(&["status"])["stored_bytes"], 0);
    sharer.stop_daemon();
    admin.run_json(&["remove", "sharer", "--force"]);
    holder.wait_for_json(&["status"], |status| status["pinned_bytes"] == 500_000);
    admin.run_json(&["drain", "--cancel"]);
    admin.wait_for_json(&["status"], |status| status["pinned_bytes"] == 500_000);
}

#[test]
fn pause_and_crash_keep_the_staging_and_a_cancellation_seals_it() {
    let workspace = Workspace::new();
    let SlowTransfer { mut sharer, mut fetcher, file_id } = SlowTransfer::new(&workspace);
    // It would otherwise hold the second copy, and has begun to.
    fetcher.run_json(&["drain"]);
    fetcher.wait_for_json(&["status"], |status| status["stored_bytes"] == 0);
    fetcher.run_json(&["fetch", &file_id, "--no-wait", "--output", "outputs/first"]);
    fetcher.wait_for_transfer(&file_id, |transfer| transfer["completed_bytes"].as_u64() > Some(200_000));
    sharer.stop_daemon();
    fetcher.run_json(&["jobs", "pause", "1"]);
    wait_until(|| (count_store_bytes(&fetcher) > 1200).then_some(()).ok_or("no checkpoint".to_owned()));
    fetcher.kill_daemon();
    fetcher.start_daemon();
    assert_eq!(
        (workspace.list_directory("outputs").len(), &fetcher.run_json(&["status"])["stored_bytes"]),
        (1, &0.into())
    );
    fetcher.run_json(&["jobs", "resume", "1"]);
    fetcher.wait_for_transfer(&file_id, |transfer| transfer["completed_bytes"].as_u64() > Some(150_000));

    fetcher.run_json(&["jobs", "cancel", "1"]);
    wait_for_empty_directory(&workspace, "outputs");
    let fetch = fetcher.spawn_command(&["fetch", &file_id, "--output", "outputs/second", "--offline"]);
    fetcher.wait_for_transfer(&file_id, |transfer| transfer["completed_bytes"].as_u64() > Some(150_000));
    sharer.set_config("");
    sharer.start_daemon();
    fetch.wait_for_exit().expect_json();
    workspace.assert_equal_files("outputs/second", "cut.mov");
    fetcher.wait_for_seeders(&file_id, &["fetcher", "sharer"]);
}

#[test]
fn crashed_command_and_retracted_job_leave_no_plaintext() {
    let workspace = Workspace::new();
    let SlowTransfer { sharer, mut fetcher, file_id } = SlowTransfer::new(&workspace);
    let _fetch = fetcher.start_fetch(&file_id, "outputs/foreground");
    fetcher.kill_daemon();
    fetcher.start_daemon();
    wait_for_empty_directory(&workspace, "outputs");

    fetcher.run_json(&["fetch", &file_id, "--no-wait", "--output", "outputs/queued"]);
    fetcher.wait_for_transfer(&file_id, |transfer| transfer["downloaded_bytes"] != 0);
    wait_until(|| workspace.list_directory("outputs").pop().ok_or("no staging".to_owned()));
    fetcher.run_json(&["jobs", "pause", "1"]);
    sharer.run_json(&["retract", &file_id]);
    wait_for_empty_directory(&workspace, "outputs");
}

#[cfg(target_os = "linux")]
#[test]
#[ignore = "needs unprivileged user namespaces"]
fn drive_is_ejected_while_it_is_seeded_or_awaited_and_is_cleaned_when_it_returns() {
    let workspace = Workspace::new();
    let [mut sharer, mut fetcher, mut latecomer] = start_group(&workspace);
    workspace.create_directory("drive");
    let mount_script = format!("mount --bind {:?} {:?}", workspace.get_path("drive"), workspace.get_path("outputs"));
    fetcher.stop_daemon();
    fetcher.start_daemon_after(crate::harness::MOUNT_NAMESPACE_LAUNCHER, &mount_script);
    let daemon_id = fetcher.get_daemon_id().as_raw_nonzero().to_string();
    let run_script = |script: &str| {
        let arguments = ["--target", &daemon_id, "--user", "--mount", "--preserve-credentials", "sh", "-c", script];
        let output = std::process::Command::new("nsenter").args(arguments).output().unwrap();
        output.status.success().then_some(()).ok_or(format!("{output:?}"))
    };
    let [seeded_id, awaited_id] = ["seeded", "awaited"].map(|name| {
        workspace.write_source(name, 500_000);
        sharer.publish_file(&[name])
    });
    fetcher.fetch_file(&seeded_id, "outputs/seeded").expect_json();
    fetcher.wait_until_listed(&awaited_id);
    fetcher.wait_for_seeders(&seeded_id, &["fetcher", "sharer"]);
    sharer.stop_daemon();
    latecomer.start_daemon();
    latecomer.run_json(&["drain"]);
    latecomer.fetch_file(&seeded_id, "late").expect_json();
    fetcher.run_json(&["fetch", &awaited_id, "--no-wait", "--output", "outputs/awaited"]);
    fetcher.wait_for_transfer(&awaited_id, |transfer| transfer["phase"] == "fetching");

    wait_until(|| run_script(&format!("umount {:?}", workspace.get_path("outputs"))));
    latecomer.wait_for_seeders(&seeded_id, &["latecomer", "sharer"]);
    fetcher.run_json(&["jobs", "cancel", "1"]);
    assert_eq!(workspace.list_directory("drive").len(), 2);
    run_script(&mount_script).unwrap();
    latecomer.wait_for_seeders(&seeded_id, &["fetcher", "latecomer", "sharer"]);
    wait_until(|| {
        (workspace.list_directory("drive") == ["seeded"]).then_some(()).ok_or("a staging remains".to_owned())
    });
}

#[test]
fn output_is_served_as_it_was_shared_after_its_history_has_gained_a_generation() {
    let workspace = Workspace::new();
    let [mut sharer, mut fetcher, mut latecomer] = start_group(&workspace);
    workspace.create_directory("card");
    workspace.write_source("card/clip.mov", 50_000);
    sharer.run_json(&["fetch", &sharer.publish_file(&["card"]), "--mhl", "--output", "offload"]);
    let file_id = sharer.publish_file(&["offload"]);
    fetcher.run_json(&["fetch", &file_id, "--mhl", "--output", "outputs/card"]);
    sharer.wait_for_seeders(&file_id, &["fetcher", "sharer"]);
    sharer.stop_daemon();
    fetcher.kill_daemon();
    [&mut fetcher, &mut latecomer].into_iter().for_each(Node::start_daemon);
    latecomer.wait_for_json(&["fetch", &file_id, "--offline", "--output", "late"], |_| true);
    workspace.assert_equal_files("late/ascmhl/ascmhl_chain.xml", "offload/ascmhl/ascmhl_chain.xml");
}
