//! `watch`, and watches in `config.toml`.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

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
        for name in ["._.DS_Store", "Thumbs.db", "desktop.ini", ".smbdeleteAAA1f4.4"] {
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
    // The fingerprints of release 0.1.0, as `docs/formats/data-directory.md` specifies them.
    let versions = ["browsed", "edited", "unchanged"].map(|item_name| {
        let mut hasher = blake3::Hasher::new();
        hasher.update(item_name.as_bytes()).update(&[0]);
        for relative_path in ["@eaDir/index", "Thumbs.db", "cut.mov"] {
            let name = format!("exports/{item_name}/{relative_path}");
            write_nested_source(&workspace, &name);
            let metadata = workspace.get_path(name).metadata().unwrap();
            let fields = [metadata.len() as i64, metadata.mtime(), metadata.mtime_nsec()].map(i64::to_le_bytes);
            hasher.update(relative_path.as_bytes()).update(&[0]).update(fields.as_flattened());
        }
        hasher.finalize().to_string()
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
        state.contains("/exports").then_some(()).ok_or(state)
    });
    workspace.write_source("volume/z.mov", 100);
    wait_for_names(&node, &["z.mov"]);
}
