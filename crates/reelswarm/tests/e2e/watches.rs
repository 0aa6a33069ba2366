//! `watch`, and watches in `config.toml`.

use std::fs::{self, File};
use std::io::Write;

use crate::harness::{Node, Workspace, collect_field, get_string, wait_until};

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
