//! `watch`, and watches in `config.toml`.

use std::fs::{self, File};
use std::io::Write;

use crate::harness::{Node, Workspace, collect_field, get_string, wait_until};

const MEDIA_ARCHIVE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../reelswarm-store/fixtures/media.tar.gz");

#[track_caller]
fn wait_for_names(node: &Node, expected: &[&str]) {
    node.wait_for_json(&["list"], |reply| collect_field(&reply["files"], "name") == expected);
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
        ["cut.mov", "frames/1.dpx"].map(|name| File::create(workspace.get_path("exports").join(name)).unwrap());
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
    assert_eq!(workspace.read_file("incoming/frames/1.dpx"), b"header and frames");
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
    write_exports(&["again/1.dpx", "again.ts", "continued/1.dpx", "continued.ts"], 40_000);
    ana.run_json(&["watch", "exports", "--quiet-period", "1", "--include-existing"]);
    let names = ["again", "again.ts", "continued", "continued.ts"];
    wait_for_names(&ben, &names);

    ana.stop_daemon();
    ben.stop_daemon();
    write_exports(&["again/1.dpx", "again/2.dpx", "continued/2.dpx"], 40_000);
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
    assert_eq!(workspace.list_directory("output"), ["1.dpx", "2.dpx"]);
}

#[test]
fn existing_item_that_cannot_be_inspected_refuses_the_watch() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["ana"]);
    ["exports", "exports/old"].into_iter().for_each(|name| workspace.create_directory(name));
    std::os::unix::net::UnixListener::bind(workspace.get_path("exports/old/socket")).unwrap();
    node.run_command(&["watch", "exports"]).expect_failure(1, "old/socket");
}
