//! `watch`, and watches in `config.toml`.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime};

use serde_json::Value;

use crate::harness::{Node, Workspace, collect_field, get_string, wait_until};

const MEDIA_ARCHIVE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../reelswarm-media/fixtures/media.tar.gz");

#[track_caller]
fn wait_for_names(node: &Node, expected: &[&str]) {
    node.wait_for_json(&["list"], |reply| collect_field(&reply["files"], "name") == expected);
}

fn write_nested_source(workspace: &Workspace, name: &str) {
    fs::create_dir_all(workspace.get_path(name).parent().unwrap()).unwrap();
    workspace.write_source(name, 100);
}

/// Returns the fingerprint of some files of an export, as `docs/formats/data-directory.md` specifies it.
fn compute_fingerprint(workspace: &Workspace, item_name: &str, relative_paths: &[&str]) -> String {
    let mut hasher = blake3::Hasher::new();
    hasher.update(item_name.as_bytes()).update(&[0]);
    for relative_path in relative_paths {
        let metadata = workspace
            .get_path(format!("exports/{item_name}/{relative_path}").trim_end_matches('/'))
            .metadata()
            .unwrap();
        let fields = [metadata.len() as i64, metadata.mtime(), metadata.mtime_nsec()].map(i64::to_le_bytes);
        hasher.update(relative_path.as_bytes()).update(&[0]).update(fields.as_flattened());
    }
    hasher.finalize().to_string()
}

#[test]
fn export_is_shared_only_after_its_writer_closes_it() {
    let workspace = Workspace::new();
    let [ana, ben] = workspace.start_group(["ana", "ben"]);
    ["exports", "exports/frames", "incoming"].into_iter().for_each(|name| workspace.create_directory(name));
    workspace.write_source("exports/existing.mov", 100);
    ben.run_json(&["subscribe", "incoming", "--tag", "cuts"]);
    let rule = ana.run_json(&["watch", "exports", "--tag", "cuts", "--quiet-period", "1"]);
    let mut writers =
        ["cut.mov", "frames/1.raw"].map(|name| File::create(workspace.get_path("exports").join(name)).unwrap());
    writers.iter_mut().for_each(|writer| writer.write_all(b"header").unwrap());
    for (name, size_bytes) in [(".hidden", 100), ("render.mov.part", 100), ("empty.mov", 0)] {
        workspace.write_source(&format!("exports/{name}"), size_bytes);
    }
    std::os::unix::fs::symlink("existing.mov", workspace.get_path("exports/link.mov")).unwrap();
    // The last item to be written and polled: once it is listed, the quiet period of every other item has passed.
    workspace.write_source("exports/z.mov", 100);
    wait_for_names(&ana, &["z.mov"]);

    writers.into_iter().for_each(|mut writer| writer.write_all(b" and frames").unwrap());
    ben.wait_for_json(&["jobs"], |reply| collect_field(&reply["jobs"], "state") == ["completed"; 3]);
    assert_eq!(workspace.read_file("incoming/cut.mov"), b"header and frames");
    assert_eq!(workspace.read_file("incoming/frames/1.raw"), b"header and frames");
    ana.run_json(&["unwatch", &get_string(&rule, "rule_id")]);
    assert_eq!(ana.run_text(&["watches"]), "No watches.\n");
}

#[test]
fn movie_without_a_visible_writer_is_shared_only_once_it_has_its_index() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["ana"]);
    workspace.create_directory("exports");
    node.run_json(&["watch", "exports", "--quiet-period", "1"]);
    let (path, media) = (workspace.get_path("exports/cut.mov"), "\0\0\0\x0cftypqt  \0\0\0\x0emdatframes");
    fs::write(&path, media).unwrap();
    node.wait_for_json(&["watches"], |reply| reply["rules"][0]["error"].to_string().contains("is incomplete"));
    wait_for_names(&node, &[]);
    fs::write(&path, format!("{media}\0\0\0\x08moov")).unwrap();
    wait_for_names(&node, &["cut.mov"]);
    node.wait_for_json(&["watches"], |reply| reply["rules"][0]["error"].is_null());
}

#[test]
fn sequence_that_keeps_growing_is_not_shared() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["ana"]);
    ["exports", "exports/frames"].into_iter().for_each(|name| workspace.create_directory(name));
    node.run_json(&["watch", "exports", "--quiet-period", "3"]);
    std::thread::scope(|scope| {
        let mut frame_numbers = 0..;
        let mut write_frame =
            || workspace.write_source(&format!("exports/frames/{}", frame_numbers.next().unwrap()), 9);
        write_frame();
        workspace.write_source("exports/z.mov", 100);
        let observer = scope.spawn(|| wait_for_names(&node, &["z.mov"]));
        wait_until(|| {
            write_frame();
            observer.is_finished().then_some(()).ok_or("z.mov is not the only share".to_owned())
        });
    });
    wait_for_names(&node, &["frames", "z.mov"]);
    node.fetch_file("frames", "output").expect_json();
    assert_eq!(workspace.list_directory("output"), workspace.list_directory("exports/frames"));
}

#[test]
fn configured_watch_shares_each_version_once_across_a_crash() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["ana"]);
    workspace.create_directory("exports");
    ["exports/a.mov", "exports/b.mov", "exports/b.wav"].into_iter().for_each(|name| workspace.write_source(name, 100));
    let options = "pattern = \"*.mov\"\nquiet_period = \"1s\"\ninclude_existing = true";
    node.set_config(&format!("[[watch]]\ndirectory = {:?}\n{options}", workspace.get_path("exports")));
    wait_for_names(&node, &["a.mov", "b.mov"]);
    node.kill_daemon();
    ["exports/b.mov", "exports/c.mov"].into_iter().for_each(|name| workspace.write_source(name, 200));
    node.start_daemon();
    wait_for_names(&node, &["a.mov", "b.mov", "b.mov", "c.mov"]);
}

#[test]
fn watch_names_each_item_that_it_waits_for() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["ana"]);
    ["exports", "frames"].into_iter().for_each(|name| workspace.create_directory(name));
    workspace.extract_archive(MEDIA_ARCHIVE_PATH);
    node.run_json(&["watch", "exports", "--quiet-period", "1"]);
    let copy_file = |source: &str, destination: &str| {
        fs::copy(workspace.get_path(source), workspace.get_path(destination)).unwrap()
    };
    let names = ["fragmented.mp4", "op1a.mxf", "pcm.wav"];
    let write_exports = |state| names.map(|name| copy_file(&format!("{state}/{name}"), &format!("exports/{name}")));
    write_exports("killed");
    for name in ["frames/01.exr", "frames/02.exr", "frames/04.exr"] {
        copy_file("finished/frame.exr", name);
    }
    fs::rename(workspace.get_path("frames"), workspace.get_path("exports/frames")).unwrap();
    let mut writer = File::create(workspace.get_path("exports/notes.txt")).unwrap();
    writer.write_all(b"notes").unwrap();
    node.wait_for_json(&["watches"], |reply| {
        let error = reply["rules"][0]["error"].as_str().unwrap_or_default();
        names.iter().all(|name| error.contains(&format!("{name:?} is incomplete")))
            && error.contains(r#""03.exr" is missing"#)
            && error.contains("open for writing")
    });
    wait_for_names(&node, &[]);

    write_exports("finished");
    copy_file("finished/frame.exr", "exports/frames/03.exr");
    drop(writer);
    wait_for_names(&node, &["fragmented.mp4", "frames", "notes.txt", "op1a.mxf", "pcm.wav"]);
}

#[test]
fn continued_export_replaces_its_share_and_a_new_export_does_not() {
    let workspace = Workspace::new();
    let [mut ana, mut ben, _cleo] = workspace.start_group(["ana", "ben", "cleo"]);
    ["exports", "exports/continued", "exports/again"].into_iter().for_each(|name| workspace.create_directory(name));
    // With one name, a longer source starts with the bytes of a shorter one.
    let write_exports = |names: &[&str], size_bytes| {
        names.iter().for_each(|name| workspace.write_source(&format!("exports/{name}"), size_bytes));
    };
    write_exports(&["again/1.raw", "again.ts", "continued/1.raw", "continued.ts"], 40_000);
    ana.run_json(&["watch", "exports", "--quiet-period", "1", "--include-existing"]);
    let names = ["again", "again.ts", "continued", "continued.ts"];
    wait_for_names(&ben, &names);

    ana.stop_daemon();
    ben.stop_daemon();
    write_exports(&["again/1.raw", "again/2.raw", "continued/2.raw"], 40_000);
    write_exports(&["again.ts", "continued.ts"], 50_000);
    let mut content = workspace.read_file("exports/again.ts");
    content[39_999] ^= 1;
    fs::write(workspace.get_path("exports/again.ts"), content).unwrap();
    ana.start_daemon();
    // Nothing is retracted while the later shares are pending.
    wait_for_names(&ana, names.map(|name| [name; 2]).as_flattened());

    ana.kill_daemon();
    ben.start_daemon();
    ana.start_daemon();
    wait_for_names(&ben, &["again", "again", "again.ts", "again.ts", "continued", "continued.ts"]);
    ben.fetch_file("continued.ts", "output.ts").expect_json();
    workspace.assert_equal_files("output.ts", "exports/continued.ts");
    ben.fetch_file("continued", "output").expect_json();
    assert_eq!(workspace.list_directory("output"), ["1.raw", "2.raw"]);
}

#[test]
fn existing_item_that_cannot_be_inspected_refuses_the_watch() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["ana"]);
    ["exports", "exports/old"].into_iter().for_each(|name| workspace.create_directory(name));
    std::os::unix::net::UnixListener::bind(workspace.get_path("exports/old/socket")).unwrap();
    node.run_command(&["watch", "exports"]).expect_failure(1, "old/socket");
}

#[test]
fn system_files_trigger_no_share_and_deleted_files_are_left_out() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["ana"]);
    write_nested_source(&workspace, "exports/old/notes.txt");
    node.run_json(&["watch", "exports", "--quiet-period", "1"]);
    for directory in ["exports", "exports/old", "exports/unused", "exports/z/media"] {
        for name in [
            "#recycle",
            "$Recycle.Bin",
            "@eaDir",
            "@Recycle",
            "#snapshot",
            "System Volume Information",
            ".Trashes",
            ".Trash-1000",
        ] {
            write_nested_source(&workspace, &format!("{directory}/{name}/deleted.txt"));
        }
        for name in ["._.DS_Store", "Thumbs.db", "desktop.ini", ".smbdeleteAAA1f4.4", ".reelswarm-lock-1f/1f.0"] {
            write_nested_source(&workspace, &format!("{directory}/{name}"));
        }
    }
    write_nested_source(&workspace, "exports/z/media/cut.mov");
    wait_for_names(&node, &["z"]);
    node.fetch_file("z", "output").expect_json();
    assert_eq!(workspace.list_directory("output/media"), ["._.DS_Store", "Thumbs.db", "cut.mov", "desktop.ini"]);
    wait_for_names(&node, &["z"]);
}

#[test]
fn upgrade_does_not_share_old_directories_with_system_files_again() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["ana"]);
    workspace.create_directory("exports");
    let rule_id = get_string(&node.run_json(&["watch", "exports", "--quiet-period", "1"]), "rule_id");
    node.stop_daemon();
    // The fingerprints of release 0.1.0 cover system files.
    let versions = ["browsed", "edited", "unchanged"].map(|item_name| {
        let relative_paths = ["@eaDir/index", "Thumbs.db", "cut.mov"];
        relative_paths.iter().for_each(|path| write_nested_source(&workspace, &format!("exports/{item_name}/{path}")));
        compute_fingerprint(&workspace, item_name, &relative_paths)
    });
    let record = serde_json::json!({ "format_version": 1, "value": { "handled_versions": versions, "sealing": null } });
    fs::write(node.data_directory.join(format!("watches/{rule_id}.state")), format!("\n{record}")).unwrap();
    // Exceeds the resolution of the kernel's timestamps.
    std::thread::sleep(Duration::from_millis(20));
    ["exports/browsed/Thumbs.db", "exports/edited/cut.mov"]
        .into_iter()
        .for_each(|name| workspace.write_source(name, 200));
    let mut expected_names = vec!["edited"];
    for name in ["y.mov", "z.mov"] {
        workspace.write_source(&format!("exports/{name}"), 100);
        node.start_daemon();
        expected_names.push(name);
        wait_for_names(&node, &expected_names);
        node.stop_daemon();
    }
}

#[test]
fn slow_render_is_shared_once_and_an_output_without_a_late_frame_is_flagged() {
    let workspace = Workspace::new();
    let [ana, ben, _cleo] = workspace.start_group(["ana", "ben", "cleo"]);
    ["exports", "incoming"].into_iter().for_each(|name| workspace.create_directory(name));
    ben.run_json(&["subscribe", "incoming"]);
    ana.run_json(&["watch", "exports", "--quiet-period", "1"]);
    let write_frame = |number: u32| write_nested_source(&workspace, &format!("exports/shot/shot.{number:04}.exr"));
    write_frame(1);
    ana.wait_for_json(&["watches"], |reply| reply["rules"][0]["waiting_reason"].to_string().contains("new frame"));
    for number in [2, 3] {
        std::thread::sleep(Duration::from_secs(2));
        write_frame(number);
    }
    let reply = ben.wait_for_json(&["jobs"], |reply| collect_field(&reply["jobs"], "state") == ["completed"]);
    assert_eq!(reply["jobs"][0]["is_retracted"], false);
    assert_eq!(workspace.list_directory("incoming/shot").len(), 3);

    write_frame(4);
    let reply = ben.wait_for_json(&["jobs"], |reply| {
        reply["jobs"][0]["is_retracted"] == true && reply["jobs"][1]["state"] == "completed"
    });
    assert_eq!(reply["jobs"][1]["is_retracted"], false);
    assert_eq!(workspace.list_directory(&get_string(&reply["jobs"][1], "path")).len(), 4);
    assert!(ben.run_text(&["jobs"]).contains("its share was retracted"));
}

#[test]
#[cfg(target_os = "linux")]
fn watch_that_began_on_a_bare_mount_point_does_not_share_the_old_items_of_its_volume() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["ana"]);
    workspace.create_directory("exports");
    write_nested_source(&workspace, "volume/old.mov");
    let rule_id = get_string(&node.run_json(&["watch", "exports", "--quiet-period", "1"]), "rule_id");
    node.stop_daemon();
    let script = format!("mount --bind {:?} {:?}", workspace.get_path("volume"), workspace.get_path("exports"));
    node.start_daemon_after(crate::harness::MOUNT_NAMESPACE_LAUNCHER, &script);
    wait_until(|| {
        let state = fs::read_to_string(node.data_directory.join(format!("watches/{rule_id}.state"))).unwrap();
        state.contains("other_volume").then_some(()).ok_or(state)
    });
    workspace.write_source("volume/z.mov", 100);
    wait_for_names(&node, &["z.mov"]);
}

/// Starts a watch on `exports`, and returns its ID.
fn add_watch(node: &Node) -> String {
    get_string(&node.run_json(&["watch", "exports", "--quiet-period", "1"]), "rule_id")
}

/// Writes `exports/NAME` as a new file, with an mtime of `milliseconds` since the Unix epoch.
fn write_export(workspace: &Workspace, name: &str, content: &str, milliseconds: u64) {
    let (temporary_path, path) = (workspace.get_path("export.tmp"), workspace.get_path("exports").join(name));
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(&temporary_path, content).unwrap();
    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(milliseconds);
    File::open(&temporary_path).unwrap().set_modified(time).unwrap();
    fs::rename(temporary_path, path).unwrap();
}

/// Exports a marker that sorts last, and waits for its share, so that the watch has handled every earlier change. Then
/// asserts that the other shares have the `expected` names. Some of those may still be sealed beside the marker.
#[track_caller]
fn assert_shared_names(workspace: &Workspace, node: &Node, expected: &[&str]) {
    let marker = format!("~{}", SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos());
    write_export(workspace, &marker, "marker", 0);
    let reply = node.wait_for_json(&["list"], |reply| collect_field(&reply["files"], "name").contains(&&*marker));
    let list_names = |reply: &Value| {
        let names = collect_field(&reply["files"], "name").into_iter();
        Vec::from_iter(names.filter(|name| !name.starts_with('~')).map(str::to_owned))
    };
    let (names, mut missing_names) = (list_names(&reply), expected.to_vec());
    for name in &names {
        let index = missing_names.iter().position(|missing_name| missing_name == name);
        missing_names.remove(index.unwrap_or_else(|| panic!("the names are {names:?}, expected {expected:?}")));
    }
    node.wait_for_json(&["list"], |reply| list_names(reply) == expected);
}

#[track_caller]
fn wait_for_rule_text(node: &Node, field: &str, expected: &str) {
    node.wait_for_json(&["watches"], |reply| reply["rules"][0][field].to_string().contains(expected));
}

#[test]
fn content_decides_whether_an_item_with_an_old_mtime_is_shared() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["ana"]);
    write_export(&workspace, "private", "secret", 1500);
    add_watch(&node);
    let write_exports = |content, milliseconds| {
        ["card/clip", "cut"].into_iter().for_each(|name| write_export(&workspace, name, content, milliseconds));
    };
    // The second export is an edit that keeps the mtime, and the third a rollback.
    for (content, count) in [("first", 1), ("other", 2), ("first", 3)] {
        write_exports(content, 1500);
        assert_shared_names(&workspace, &node, &[vec!["card"; count], vec!["cut"; count]].concat());
    }
    // A move with tar rounds every mtime.
    node.stop_daemon();
    fs::remove_dir_all(workspace.get_path("exports")).unwrap();
    write_exports("first", 1000);
    write_export(&workspace, "private", "secret", 1000);
    node.start_daemon();
    assert_shared_names(&workspace, &node, &[["card"; 3], ["cut"; 3]].concat());
    assert!(node.run_json(&["watches"])["rules"][0]["waiting_reason"].is_null());
}

#[test]
fn restored_watch_holds_a_retracted_export_and_keeps_the_versions_of_another() {
    let workspace = Workspace::new();
    let [ana, mut ben] = workspace.start_group(["ana", "ben"]);
    workspace.create_directory("exports");
    add_watch(&ben);
    ben.back_up_device();
    ["good", "wrong"].into_iter().for_each(|name| write_export(&workspace, name, name, 1000));
    wait_for_names(&ana, &["good", "wrong"]);
    ben.run_json(&["retract", "wrong"]);
    wait_for_names(&ana, &["good"]);
    ben.stop_daemon();
    ben.restore_device();
    wait_for_rule_text(&ben, "waiting_reason", "wrong");
    assert_shared_names(&workspace, &ben, &["good"]);

    write_export(&workspace, "good", "second version", 9000);
    write_export(&workspace, "wrong", "wrong", 9000);
    assert_shared_names(&workspace, &ben, &["good", "good", "wrong"]);
    ben.run_json(&["fetch", "good", "--latest", "--output", "latest"]);
    workspace.assert_equal_files("latest", "exports/good");
}

#[test]
fn upgrade_recognizes_a_directory_with_an_unpacked_table_and_holds_an_unknown_old_item() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["ana"]);
    workspace.create_directory("exports");
    let rule_id = add_watch(&node);
    node.stop_daemon();
    for name in ["graded/.reelswarm-digests", "graded/clip", "unknown"] {
        write_export(&workspace, name, "content", 1000);
    }
    let version = compute_fingerprint(&workspace, "graded", &[".reelswarm-digests", "clip"]);
    let state = serde_json::json!({ "handled_versions": [version], "migration": { "pending_names": [] } });
    let record = serde_json::json!({ "format_version": 1, "value": state });
    fs::write(node.data_directory.join(format!("watches/{rule_id}.state")), format!("\n{record}")).unwrap();
    node.start_daemon();
    wait_for_rule_text(&node, "waiting_reason", "unknown");
    assert_shared_names(&workspace, &node, &[]);
    assert!(!node.run_text(&["watches"]).contains("graded"));
}

#[test]
fn restored_state_of_an_earlier_release_holds_the_exports_since_its_backup() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["ana"]);
    workspace.create_directory("exports");
    let state_path = node.data_directory.join(format!("watches/{}.state", add_watch(&node)));
    node.stop_daemon();
    write_export(&workspace, "retracted", "content", 9000);
    let state = serde_json::json!({ "handled_versions": [], "migration": { "pending_names": [] } });
    fs::write(&state_path, format!("\n{}", serde_json::json!({ "format_version": 1, "value": state }))).unwrap();
    File::open(state_path).unwrap().set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(1)).unwrap();
    node.start_daemon();
    wait_for_rule_text(&node, "waiting_reason", "retracted");
    assert_shared_names(&workspace, &node, &[]);
}

#[test]
fn new_rule_on_a_directory_inherits_its_versions_and_nothing_else() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["ana"]);
    workspace.create_directory("exports");
    let rule_id = add_watch(&node);
    write_export(&workspace, "cut", "first", 1000);
    assert_shared_names(&workspace, &node, &["cut"]);
    node.run_json(&["unwatch", &rule_id]);
    ["private", "old/notes"].into_iter().for_each(|name| write_export(&workspace, name, "secret", 1000));
    std::os::unix::net::UnixListener::bind(workspace.get_path("exports/old/socket")).unwrap();
    node.set_config(&format!("[[watch]]\ndirectory = {:?}\nquiet_period = \"1s\"", workspace.get_path("exports")));
    // The item that cannot be inspected delays no other.
    wait_for_rule_text(&node, "error", "old/socket");
    write_export(&workspace, "cut", "second", 9000);
    assert_shared_names(&workspace, &node, &["cut", "cut"]);
    fs::remove_file(workspace.get_path("exports/old/socket")).unwrap();
    assert_shared_names(&workspace, &node, &["cut", "cut"]);
    node.run_json(&["fetch", "cut", "--latest", "--output", "latest"]);
    assert_eq!(workspace.read_file("latest"), b"second");
}

#[test]
fn separate_export_that_starts_with_the_bytes_of_an_earlier_one_retracts_nothing() {
    let workspace = Workspace::new();
    let [ana, _ben, _cleo] = workspace.start_group(["ana", "ben", "cleo"]);
    workspace.create_directory("exports");
    add_watch(&ana);
    for (content, count) in [("event 1", 1), ("event 1, event 2", 2)] {
        ["lists/reel.edl", "reel.edl"].into_iter().for_each(|name| write_export(&workspace, name, content, 1000));
        assert_shared_names(&workspace, &ana, &[vec!["lists"; count], vec!["reel.edl"; count]].concat());
    }
    ana.wait_for_json(&["shares"], |reply| reply["shares"] == serde_json::json!([]));
    assert_shared_names(&workspace, &ana, &["lists", "lists", "reel.edl", "reel.edl"]);
}

#[test]
fn data_directory_is_neither_watched_nor_shared() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["ana"]);
    node.back_up_device();
    ["home", "links"].into_iter().for_each(|name| workspace.create_directory(name));
    fs::rename(node.data_directory.with_extension("backup"), workspace.get_path("home/backup")).unwrap();
    let _ = fs::remove_file(workspace.get_path("home/backup/api.sock"));
    std::os::unix::fs::symlink(node.data_directory.join("identity"), workspace.get_path("links/clip")).unwrap();
    let commands: [&[&str]; 5] = [
        &["watch", node.data_directory.to_str().unwrap(), "--include-existing"],
        &["watch", "home/backup/store"],
        &["share", "home", "--no-wait"],
        &["share", "home/backup/identity", "--no-wait"],
        &["share", "links", "--follow-links", "--no-wait"],
    ];
    for arguments in commands {
        node.run_command(arguments).expect_failure(1, "private keys");
    }
}

#[test]
fn output_of_another_device_s_subscription_is_not_shared_again() {
    let workspace = Workspace::new();
    let [ana, ben] = workspace.start_group(["ana", "ben"]);
    workspace.create_directory("exports");
    add_watch(&ana);
    ben.run_json(&["subscribe", "exports", "--pattern", "cut*"]);
    write_export(&workspace, "cut", "content", 1000);
    wait_for_rule_text(&ana, "waiting_reason", "output of a subscription");
    assert_shared_names(&workspace, &ana, &["cut"]);
}

#[test]
fn items_of_a_directory_that_replaces_the_watched_one_are_held() {
    let workspace = Workspace::new();
    write_nested_source(&workspace, "other/payroll");
    let [node] = workspace.start_group(["ana"]);
    workspace.create_directory("exports");
    add_watch(&node);
    fs::rename(workspace.get_path("other"), workspace.get_path("exports")).unwrap();
    wait_for_rule_text(&node, "waiting_reason", "payroll");
    assert_shared_names(&workspace, &node, &[]);
}

#[test]
fn configured_watch_around_a_stored_subscription_fails_alone() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["ana"]);
    ["exports", "exports/incoming"].into_iter().for_each(|name| workspace.create_directory(name));
    node.run_json(&["subscribe", "exports/incoming"]);
    node.set_config(&format!("[[watch]]\ndirectory = {:?}", workspace.get_path("exports")));
    wait_for_rule_text(&node, "error", "separate directories");
}

#[test]
fn share_starts_only_once_its_intent_is_stored() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["ana"]);
    workspace.create_directory("exports");
    let state_path = node.data_directory.join(format!("watches/{}.state", add_watch(&node)));
    let mut writer = File::create(workspace.get_path("exports/cut")).unwrap();
    writer.write_all(b"content").unwrap();
    wait_for_rule_text(&node, "error", "open for writing");
    // A directory in its place fails each write of the state.
    fs::rename(&state_path, workspace.get_path("state")).and_then(|()| fs::create_dir(&state_path)).unwrap();
    drop(writer);
    wait_for_rule_text(&node, "error", ".state");
    fs::remove_dir(&state_path).and_then(|()| fs::rename(workspace.get_path("state"), &state_path)).unwrap();
    assert_shared_names(&workspace, &node, &["cut"]);
}

#[test]
fn item_is_shared_again_after_its_pending_share_has_failed() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["ana"]);
    workspace.create_directory("exports");
    add_watch(&node);
    write_export(&workspace, "cut", "content", 1000);
    wait_for_names(&node, &["cut"]);
    node.stop_daemon();
    let mut copy_paths = crate::harness::list_files_recursively(&node.data_directory.join("store"));
    copy_paths.retain(|path| path.file_name().unwrap().len() > 64);
    copy_paths.into_iter().try_for_each(fs::remove_file).unwrap();
    node.start_daemon();
    wait_for_names(&node, &["cut", "cut"]);
    node.run_json(&["fetch", "cut", "--latest", "--output", "latest"]);
    workspace.assert_equal_files("latest", "exports/cut");
}

#[test]
#[cfg(target_os = "linux")]
fn item_waits_for_a_volume_inside_it_and_a_second_mount_is_no_separate_directory() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["ana"]);
    write_export(&workspace, "day/notes", "notes", 1000);
    ["alias", "exports/day/camera"].into_iter().for_each(|name| workspace.create_directory(name));
    node.stop_daemon();
    let [exports, alias, camera] = ["exports", "alias", "exports/day/camera"].map(|name| workspace.get_path(name));
    let script =
        format!("mount --bind {exports:?} {alias:?} && mount -t tmpfs card {camera:?} && echo a > {camera:?}/clip");
    node.start_daemon_after(crate::harness::MOUNT_NAMESPACE_LAUNCHER, &script);
    node.run_json(&["watch", "exports", "--quiet-period", "1", "--include-existing"]);
    node.run_command(&["subscribe", "alias/day"]).expect_failure(2, "separate directories");
    wait_for_names(&node, &["day"]);
    node.stop_daemon();
    node.start_daemon();
    wait_for_rule_text(&node, "error", "no volume is mounted");
    assert_shared_names(&workspace, &node, &["day"]);
}

/// Returns the number of deleted files.
fn delete_tombstones(directory: &std::path::Path) -> usize {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    let entries = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(".reelswarm-unwatched-"));
    entries.map(|entry| fs::remove_file(entry.path()).unwrap()).count()
}

#[test]
fn watch_that_a_restore_revives_waits_and_then_holds_what_its_directory_has_received() {
    for is_configured in [false, true] {
        let workspace = Workspace::new();
        let [mut node] = workspace.start_group(["ana"]);
        workspace.create_directory("exports");
        let mut directories = [workspace.get_path("exports"), node.data_directory.parent().unwrap().to_owned()];
        if is_configured {
            node.set_config(&format!(
                "[[watch]]\ndirectory = {:?}\nquiet_period = \"1s\"\ninclude_existing = true",
                directories[0]
            ));
            assert_shared_names(&workspace, &node, &[]);
            node.back_up_device();
            node.set_config("");
            let has_tombstone = || workspace.list_directory("exports").iter().any(|name| name.contains("unwatched"));
            wait_until(|| has_tombstone().then_some(()).ok_or("the removal is not recorded".to_owned()));
            directories.reverse();
        } else {
            let rule_id = add_watch(&node);
            node.back_up_device();
            node.run_json(&["unwatch", &rule_id]);
        }
        write_export(&workspace, "private", "secret", 1000);
        node.stop_daemon();
        assert_eq!(delete_tombstones(&directories[0]), 1);
        node.restore_device();
        wait_for_rule_text(&node, "error", "was removed");
        write_export(&workspace, "later", "secret", 1000);
        resume_watch(&node);
        assert_eq!(delete_tombstones(&directories[1]), 0);
        ["private", "later"].into_iter().for_each(|name| wait_for_rule_text(&node, "waiting_reason", name));
        assert_shared_names(&workspace, &node, &[]);
    }
}

#[test]
fn watch_that_a_restore_revives_without_tombstones_holds_what_its_directory_has_received() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["ana"]);
    workspace.create_directory("exports");
    let rule_id = add_watch(&node);
    node.back_up_device();
    node.run_json(&["unwatch", &rule_id]);
    write_export(&workspace, "private", "secret", 1000);
    node.stop_daemon();
    for directory in [&workspace.get_path("exports"), node.data_directory.parent().unwrap()] {
        assert_eq!(delete_tombstones(directory), 1);
    }
    node.restore_device();
    wait_for_rule_text(&node, "error", "no other device can show");
    // A device that joins afterwards cannot know of the removal.
    let _ben = workspace.add_node("ben", &node, &["ben"]);
    node.stop_daemon();
    node.start_daemon();
    wait_for_rule_text(&node, "error", "no other device can show");
    assert_eq!(add_watch(&node), rule_id);
    wait_for_rule_text(&node, "waiting_reason", "private");
    assert_shared_names(&workspace, &node, &[]);
}

#[test]
fn group_shows_which_of_the_restored_watches_were_removed() {
    let workspace = Workspace::new();
    let [_ana, mut ben] = workspace.start_group(["ana", "ben"]);
    ["exports", "private"].into_iter().for_each(|name| workspace.create_directory(name));
    add_watch(&ben);
    let add_private_watch = |node: &Node| node.run_json(&["watch", "private", "--quiet-period", "1"]);
    let rule_id = get_string(&add_private_watch(&ben), "rule_id");
    // An earlier removal of the same rule does not count, and the second pass restores a backup of the resumed watch.
    ben.run_json(&["unwatch", &rule_id]);
    add_private_watch(&ben);
    for unrecorded_name in ["unrecorded-1", "unrecorded-2"] {
        ben.back_up_device();
        assert_eq!(ben.run_json(&["unwatch", &rule_id])["is_propagated"], true);
        ben.stop_daemon();
        for directory in [&workspace.get_path("private"), ben.data_directory.parent().unwrap()] {
            assert_eq!(delete_tombstones(directory), 1);
        }
        write_export(&workspace, unrecorded_name, "secret", 1000);
        ben.restore_device();
        fs::remove_dir_all(ben.data_directory.with_extension("backup")).unwrap();
        // The watch that continues holds every item of its first listing, so the marker has to follow that.
        ben.wait_for_json(&["watches"], |reply| reply.to_string().contains(unrecorded_name));
        let is_paused = |rule: &Value| rule["rule_id"] == rule_id && rule["is_paused"] == true;
        ben.wait_for_json(&["watches"], |reply| reply["rules"].as_array().unwrap().iter().any(is_paused));
        workspace.write_source("private/secret.mov", 1000);
        assert_shared_names(&workspace, &ben, &[]);
        ben.run_json(&["watches", "resume", &rule_id]);
        ben.wait_for_json(&["watches"], |reply| reply.to_string().contains("secret.mov"));
    }
}

fn resume_watch(node: &Node) {
    let rule = &node.run_json(&["watches"])["rules"][0];
    assert_eq!(rule["is_paused"], true);
    node.run_json(&["watches", "resume", &get_string(rule, "rule_id")]);
}

#[test]
fn watch_that_is_added_again_holds_the_versions_that_were_retracted() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["ana"]);
    workspace.create_directory("exports");
    let rule_id = add_watch(&node);
    ["cut", "mix"].into_iter().for_each(|name| write_export(&workspace, name, "wrong", 1000));
    assert_shared_names(&workspace, &node, &["cut", "mix"]);
    node.run_json(&["retract", "cut"]);
    node.run_json(&["retract", "mix"]);
    write_export(&workspace, "cut", "second", 9000);
    assert_shared_names(&workspace, &node, &["cut"]);
    node.run_json(&["unwatch", &rule_id]);
    let rule_id = add_watch(&node);
    write_export(&workspace, "cut", "wrong", 1000);
    assert_shared_names(&workspace, &node, &["cut"]);
    node.run_json(&["unwatch", &rule_id]);
    node.run_json(&["watch", "exports", "--quiet-period", "1", "--pattern", "*", "--include-existing"]);
    assert_shared_names(&workspace, &node, &["cut"]);
}

#[test]
fn configured_watch_replaces_an_added_one() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["ana"]);
    workspace.create_directory("exports");
    add_watch(&node);
    node.set_config(&format!("[[watch]]\ndirectory = {:?}", workspace.get_path("exports")));
    node.set_config("");
    assert_eq!(node.run_text(&["watches"]), "No watches.\n");
}

#[test]
fn watch_that_returns_to_the_configuration_shares_no_export_again() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["ana"]);
    ["cut", "mistake"].into_iter().for_each(|name| write_export(&workspace, name, name, 1000));
    let directory = workspace.get_path("exports");
    let config = format!("[[watch]]\ndirectory = {directory:?}\nquiet_period = \"1s\"\ninclude_existing = true");
    node.set_config(&config);
    assert_shared_names(&workspace, &node, &["cut", "mistake"]);
    node.run_json(&["retract", "mistake"]);
    node.set_config("");
    write_export(&workspace, "mix", "mix", 1000);
    node.set_config(&config);
    assert_shared_names(&workspace, &node, &["cut", "mix"]);
}

#[test]
fn rollback_to_a_retracted_or_private_state_is_held() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["ana"]);
    write_export(&workspace, "private", "first", 1000);
    add_watch(&node);
    write_export(&workspace, "cut", "first", 1000);
    assert_shared_names(&workspace, &node, &["cut"]);
    node.run_json(&["retract", "cut"]);
    for (content, milliseconds) in [("second", 9000), ("first", 1000)] {
        ["cut", "private"].into_iter().for_each(|name| write_export(&workspace, name, content, milliseconds));
        assert_shared_names(&workspace, &node, &["cut", "private"]);
    }
    write_export(&workspace, "cut", "first", 20_000);
    assert_shared_names(&workspace, &node, &["cut", "cut", "private"]);
}

#[test]
fn upgraded_watch_shares_a_new_render_but_no_file_that_differs_from_its_last_share() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["ana"]);
    ["cut", "stems/music"].into_iter().for_each(|name| write_export(&workspace, name, "first", 1000));
    let [cut_id, stems_id] = ["exports/cut", "exports/stems"].map(|path| node.publish_file(&[path]));
    let rule_id = add_watch(&node);
    node.stop_daemon();
    write_export(&workspace, "cut", "retracted", 9000);
    let versions =
        [compute_fingerprint(&workspace, "cut", &[""]), compute_fingerprint(&workspace, "stems", &["music"])];
    let state = serde_json::json!({ "handled_versions": versions, "shares": { "cut": [cut_id], "stems": [stems_id] } });
    let record = serde_json::json!({ "format_version": 1, "value": state });
    fs::write(node.data_directory.join(format!("watches/{rule_id}.state")), format!("\n{record}")).unwrap();
    node.start_daemon();
    workspace.write_source("exports/z", 100);
    File::open(workspace.get_path("exports/z"))
        .unwrap()
        .set_modified(SystemTime::now() + Duration::from_secs(1))
        .unwrap();
    wait_for_names(&node, &["cut", "stems", "z"]);
    write_export(&workspace, "cut", "retracted", 9000);
    fs::remove_dir_all(workspace.get_path("exports/stems")).unwrap();
    assert_shared_names(&workspace, &node, &["cut", "stems", "z"]);
    write_export(&workspace, "stems/music", "other", 9000);
    assert_shared_names(&workspace, &node, &["cut", "stems", "stems", "z"]);
}

#[test]
fn early_share_is_retracted_after_an_older_file_is_moved_into_its_item() {
    let workspace = Workspace::new();
    workspace.write_source("long", 100);
    let [ana, _ben, _cleo] = workspace.start_group(["ana", "ben", "cleo"]);
    workspace.create_directory("exports");
    add_watch(&ana);
    write_export(&workspace, "stems/short", "content", 1000);
    wait_for_names(&ana, &["stems"]);
    let early_id = get_string(&ana.run_json(&["list"])["files"][0], "file_id");
    fs::rename(workspace.get_path("long"), workspace.get_path("exports/stems/long")).unwrap();
    ana.wait_for_json(
        &["list"],
        |reply| matches!(collect_field(&reply["files"], "file_id")[..], [id] if id != early_id),
    );
}

#[test]
fn restored_watch_continues_its_own_shares_and_no_manual_share_of_the_same_name() {
    let workspace = Workspace::new();
    let [ana, mut ben] = workspace.start_group(["ana", "ben"]);
    workspace.create_directory("exports");
    add_watch(&ben);
    ben.back_up_device();
    ["cut", "stems/music"].into_iter().for_each(|name| write_export(&workspace, name, "first", 1000));
    wait_for_names(&ana, &["cut", "stems"]);
    let reply = ana.run_json(&["list"]);
    let [cut_id, stems_id] = [0, 1].map(|index| get_string(&reply["files"][index], "file_id"));
    let manual_ids = ["other/cut", "other/mix"].map(|name| {
        write_nested_source(&workspace, name);
        ben.publish_file(&[name])
    });
    wait_for_names(&ana, &["cut", "cut", "mix", "stems"]);
    ben.stop_daemon();
    ben.restore_device();
    wait_for_rule_text(&ben, "waiting_reason", "stems");

    ["cut", "mix", "stems/music"].into_iter().for_each(|name| write_export(&workspace, name, "second", 9000));
    assert_shared_names(&workspace, &ben, &["cut", "cut", "cut", "mix", "mix", "stems", "stems"]);
    for (file_id, expected_count) in [(&cut_id, 2), (&stems_id, 2), (&manual_ids[0], 1), (&manual_ids[1], 1)] {
        let reply = ben.run_json(&["versions", file_id]);
        assert_eq!(reply["versions"].as_array().unwrap().len(), expected_count, "{reply}");
    }
}

#[test]
fn migrated_watch_that_is_added_again_shares_only_the_items_that_cannot_be_retracted_ones() {
    for is_share_recorded in [true, false] {
        let workspace = Workspace::new();
        let [mut node] = workspace.start_group(["ana"]);
        ["private", "wrong"].into_iter().for_each(|name| write_export(&workspace, name, name, 1000));
        let file_id = node.publish_file(&["exports/wrong"]);
        node.run_json(&["retract", "wrong"]);
        let rule_id = add_watch(&node);
        node.stop_daemon();
        let versions = ["private", "wrong"].map(|name| compute_fingerprint(&workspace, name, &[""]));
        let shares = if is_share_recorded { serde_json::json!({ "wrong": [file_id] }) } else { serde_json::json!({}) };
        let state = serde_json::json!({ "handled_versions": versions, "shares": shares });
        let record = serde_json::json!({ "format_version": 1, "value": state });
        let state_path = node.data_directory.join(format!("watches/{rule_id}.state"));
        fs::write(&state_path, format!("\n{record}")).unwrap();
        node.start_daemon();
        wait_until(|| {
            let state = fs::read_to_string(&state_path).unwrap();
            state.contains("migrated_versions").then_some(()).ok_or(state)
        });
        node.run_json(&["unwatch", &rule_id]);
        node.run_json(&["watch", "exports", "--quiet-period", "1", "--include-existing"]);
        wait_for_rule_text(&node, "waiting_reason", "wrong");
        assert_shared_names(&workspace, &node, if is_share_recorded { &["private"] } else { &[] });
    }
}

#[test]
#[cfg(target_os = "linux")]
fn tombstone_on_a_read_only_volume_is_superseded_until_the_next_removal() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["ana"]);
    workspace.create_directory("exports");
    let rule_id = add_watch(&node);
    node.run_json(&["unwatch", &rule_id]);
    node.stop_daemon();
    let script = format!("mount --bind -o ro {0:?} {0:?}", workspace.get_path("exports"));
    node.start_daemon_after(crate::harness::MOUNT_NAMESPACE_LAUNCHER, &script);
    add_watch(&node);
    assert_shared_names(&workspace, &node, &[]);

    node.stop_daemon();
    fs::remove_file(node.data_directory.join(format!("watches/{rule_id}.volume"))).unwrap();
    node.start_daemon();
    node.back_up_device();
    // The watch holds this item or shares it, once it has recorded the mount point of the writable directory.
    write_export(&workspace, "polled", "content", 1000);
    let state_path = node.data_directory.join(format!("watches/{rule_id}.state"));
    wait_until(|| {
        let state = fs::read_to_string(&state_path).unwrap();
        state.contains("polled").then_some(()).ok_or(state)
    });
    node.run_json(&["unwatch", &rule_id]);
    node.stop_daemon();
    assert_eq!(delete_tombstones(node.data_directory.parent().unwrap()), 1);
    node.restore_device();
    wait_for_rule_text(&node, "error", "was removed");
}
