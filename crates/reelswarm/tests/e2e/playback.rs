//! `play`: what players read from the address, and when it ends.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::thread::{scope, sleep};
use std::time::Duration;

use rustix::process::Signal;

use crate::harness::{Node, RunningCommand, SlowTransfer, Workspace, get_string, list_files_recursively, wait_until};

/// A device with this setting stores no replica.
pub const NO_STORAGE_CONFIG: &str = r#"quota = "1 kB""#;

pub struct Reply {
    pub status: u16,
    head: String,
    stream: BufReader<TcpStream>,
}

impl Reply {
    /// `headers` are complete lines. They follow `Host`.
    pub fn request(url: &str, headers: &str) -> Self {
        let (host, path) = url.strip_prefix("http://").unwrap().split_once('/').unwrap();
        let (mut stream, mut head) = (BufReader::new(TcpStream::connect(host).unwrap()), String::new());
        stream.get_ref().set_read_timeout(Some(Duration::from_secs(90))).unwrap();
        write!(stream.get_mut(), "GET /{path} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n{headers}\r\n").unwrap();
        while stream.read_line(&mut head).unwrap() > 2 {}
        Self { status: head[9..12].parse().unwrap(), head, stream }
    }

    pub fn read_body(mut self) -> Vec<u8> {
        let mut body = Vec::new();
        self.stream.read_to_end(&mut body).unwrap();
        body
    }
}

#[track_caller]
pub fn get_address(node: &Node, arguments: &[&str]) -> String {
    get_string(&node.run_json(&[&["play", "--no-open"], arguments].concat()), "url")
}

#[track_caller]
fn run_ffmpeg(workspace: &Workspace, arguments: &str) -> String {
    let mut command = Command::new("ffmpeg");
    command.args(["-v", "error", "-xerror"]).args(arguments.split(' ')).current_dir(workspace.get_path(""));
    RunningCommand::spawn(&mut command).wait_for_exit().expect_text()
}

/// Its index is at the end of the file.
fn encode_movie(workspace: &Workspace, name: &str) {
    run_ffmpeg(workspace, &format!("-f lavfi -i testsrc2=size=320x180:rate=24:duration=2 -c:v prores {name}"));
}

fn hash_frames(workspace: &Workspace, input: &str, start_seconds: u32) -> String {
    let hashes = run_ffmpeg(workspace, &format!("-ss {start_seconds} -i {input} -f framemd5 -"));
    assert!(hashes.lines().count() > 24, "{hashes}");
    hashes
}

#[test]
#[ignore = "needs ffmpeg"]
fn ffmpeg_decodes_and_seeks_a_file_and_an_item_of_a_directory() {
    let workspace = Workspace::new();
    let [ana, mut ben] = workspace.start_group(["ana", "ben"]);
    ben.set_config(NO_STORAGE_CONFIG);
    workspace.create_directory("card");
    workspace.write_source("card/a.wav", 100_001);
    encode_movie(&workspace, "card/cafe\u{301}.mov");
    let [file_id, directory_id] = ["card/cafe\u{301}.mov", "card"].map(|path| ana.start_share(&[path]));
    for arguments in [&[&*file_id][..], &[&directory_id, "--path", "caf\u{e9}.mov"]] {
        for (node, start_seconds) in [(&ben, 1), (&ben, 0), (&ana, 0)] {
            let actual = hash_frames(&workspace, &get_address(node, arguments), start_seconds);
            assert_eq!(actual, hash_frames(&workspace, "card/cafe\u{301}.mov", start_seconds));
        }
    }
}

#[test]
#[ignore = "needs ffmpeg"]
fn ffmpeg_decodes_a_movie_whose_index_the_sharer_has_not_reached() {
    const PADDING_BYTES: u32 = 2 << 30;
    let workspace = Workspace::new();
    let [ana, mut ben] = workspace.start_group(["ana", "ben"]);
    ben.set_config(NO_STORAGE_CONFIG);
    encode_movie(&workspace, "cut.mov");
    let (content, expected) = (workspace.read_file("cut.mov"), hash_frames(&workspace, "cut.mov", 0));
    // A `free` box moves the index to the end of a large sparse file.
    let index_offset = content.windows(4).rposition(|name| name == b"moov").unwrap() - 4;
    let file = File::options().write(true).open(workspace.get_path("cut.mov")).unwrap();
    file.write_all_at(&[PADDING_BYTES.to_be_bytes(), *b"free"].concat(), index_offset as u64).unwrap();
    file.write_all_at(&content[index_offset..], index_offset as u64 + u64::from(PADDING_BYTES)).unwrap();

    for viewer in [&ben, &ana] {
        let file_id = ana.start_share(&["cut.mov"]);
        let (url, transfer) = scope(|scope| {
            let player = scope.spawn(|| {
                let url = get_address(viewer, &[&file_id]);
                assert_eq!(hash_frames(&workspace, &url, 0), expected);
                let transfer = ana.wait_for_transfer(&file_id, |_| true);
                file.write_all_at(b"edit", 1 << 30).unwrap();
                (url, transfer)
            });
            // The sharer runs in short intervals, so that a slow player is still much faster than the sealing.
            while !player.is_finished() {
                for (signal, duration_ms) in [(Signal::STOP, 90), (Signal::CONT, 10)] {
                    ana.signal_daemon(signal);
                    sleep(Duration::from_millis(duration_ms));
                }
            }
            player.join().unwrap()
        });
        assert!(transfer["completed_bytes"].as_u64() < Some(u64::from(PADDING_BYTES) * 9 / 10), "{transfer}");
        assert!(wait_for_end(&url).contains("failed"));
    }
}

/// Returns the reason.
#[track_caller]
fn wait_for_end(url: &str) -> String {
    let reply = wait_until(|| Some(Reply::request(url, "")).filter(|reply| reply.status == 410).ok_or(url.to_owned()));
    String::from_utf8(reply.read_body()).unwrap()
}

#[test]
fn file_above_the_memory_and_the_quota_plays_twice_and_leaves_nothing_on_disk() {
    const SIZE_BYTES: u64 = 100_000_000;
    let workspace = Workspace::new();
    let [ana, mut ben] = workspace.start_group(["ana", "ben"]);
    ben.set_config(NO_STORAGE_CONFIG);
    workspace.write_source("cut.mov", SIZE_BYTES as usize);
    let file_id = ana.publish_file(&["cut.mov"]);
    let url = get_address(&ben, &[&file_id]);
    for _ in 0..2 {
        assert!(Reply::request(&url, "").read_body() == workspace.read_file("cut.mov"));
    }
    let transfer = ben.wait_for_transfer(&file_id, |transfer| {
        transfer["downloaded_bytes"].as_u64() > Some(2 * SIZE_BYTES - (64 << 20))
    });
    assert_eq!(transfer["is_playback"], true);
    let sizes = list_files_recursively(&ben.data_directory).into_iter().map(|path| path.metadata().unwrap().len());
    assert!(sizes.sum::<u64>() < SIZE_BYTES / 10);
    ana.wait_for_seeders(&file_id, &["ana"]);

    // A fetch starts and ends beside a paused player.
    let reply = Reply::request(&url, "");
    ben.fetch_file(&file_id, "output").expect_json();
    workspace.assert_equal_files("output", "cut.mov");
    std::fs::remove_file(workspace.get_path("output")).unwrap();
    assert!(reply.read_body() == workspace.read_file("cut.mov"));
}

#[test]
fn playback_outlasts_the_eviction_of_its_copy() {
    let workspace = Workspace::new();
    let [ana, _ben, _cleo] = workspace.start_group(["ana", "ben", "cleo"]);
    workspace.write_source("cut.mov", 30_000_000);
    let dev = workspace.add_node("dev", &ana, &["dev"]);
    dev.run_json(&["drain"]);
    let file_id = ana.save_file("cut.mov");
    dev.wait_until_listed(&file_id);
    ["seed", "unseed"].into_iter().for_each(|command| drop(dev.run_json(&[command, &file_id])));
    let reply = Reply::request(&get_address(&dev, &[&file_id]), "");
    assert_eq!(dev.run_json(&["gc"])["freed_bytes"], 30_000_000);
    assert!(reply.read_body() == workspace.read_file("cut.mov"));
}

#[test]
fn playback_outlasts_a_cancelled_fetch_and_a_restart_of_the_seeder() {
    let workspace = Workspace::new();
    let mut transfer = SlowTransfer::new(&workspace);
    transfer.fetcher.set_config(NO_STORAGE_CONFIG);
    let fetch = transfer.fetcher.start_fetch(&transfer.file_id, "output");
    let reply = Reply::request(&get_address(&transfer.fetcher, &[&transfer.file_id]), "");
    drop(fetch);
    transfer.remove_rate_limit();
    assert!(reply.read_body() == workspace.read_file("cut.mov"));
}

#[test]
fn address_serves_valid_ranges_of_its_item_and_nothing_else() {
    let workspace = Workspace::new();
    let [ana] = workspace.start_group(["ana"]);
    let name = "<b>\r\nx: y.html";
    ["card", "card/clips"].into_iter().for_each(|name| workspace.create_directory(name));
    for (name, size_bytes) in [("0", 500), (name, 40_000), ("empty", 0), ("z", 500)] {
        workspace.write_source(&format!("card/{name}"), size_bytes);
    }
    let (file_id, content) = (ana.publish_file(&["card"]), workspace.read_file(format!("card/{name}")));
    let url = get_address(&ana, &["card", "--path", name]);
    assert!(url.ends_with("/_b___x__y.html") && url == get_address(&ana, &["card", "--path", name]), "{url}");
    for (range, start, end) in [("0-0", 0, 0), ("100-", 100, 39_999), ("-5", 39_995, 39_999), ("9-99999", 9, 39_999)] {
        let reply = Reply::request(&url, &format!("Range: bytes={range}\r\n"));
        let expected =
            [&*format!("bytes {start}-{end}/40000"), "206", "application/octet-stream", "no-store", "nosniff"];
        assert!(expected.iter().all(|text| reply.head.contains(text)), "{}", reply.head);
        assert!(reply.read_body() == content[start..=end], "{range}");
    }
    for range in ["bytes=40000-", "bytes=5-1", "bytes=-0", "bytes=0-1,5-6", "bytes=x", "bytes=", "frames=0-1", "é"] {
        let reply = Reply::request(&url, &format!("Range: {range}\r\n"));
        assert!(reply.status == 416 && reply.head.contains("bytes */40000"), "{range}: {}", reply.head);
    }
    let [_, _, _, token, file_name] = url.split('/').collect::<Vec<_>>()[..] else { panic!("{url}") };
    for other_url in [url.replace(token, &"0".repeat(64)), url.replace(token, "v1"), url.replace(file_name, "z")] {
        assert_eq!(Reply::request(&other_url, "").status, 404);
    }
    for header in ["Host: example.invalid\r\n", "Origin: http://example.invalid\r\n"] {
        assert_eq!(Reply::request(&url, header).status, 403);
    }
    assert_eq!(Reply::request(&get_address(&ana, &[&file_id, "--path", "empty"]), "").read_body(), b"");

    ana.run_command(&["play", "card", "--no-open"]).expect_failure(2, "--path");
    ana.run_command(&["play", "card", "--no-open", "--path", "clips"]).expect_failure(2, "expected a file");
    ana.run_command(&["play", "card", "--no-open", "--path", ".reelswarm-digests"]).expect_failure(6, "no item");
    ana.run_command(&["play", "card", "--path", "z", "--player", "./missing"])
        .expect_failure(1, "cannot run the player");
    ana.run_json(&["play", "card", "--path", "z", "--player", "true"]);
    ana.wait_for_json(&["audit"], |reply| reply.to_string().contains(r#""action":"play""#));
}

#[test]
fn retraction_or_removal_ends_the_address_and_its_running_reply() {
    for (command, reason) in
        [(&["retract", "cut.mov"][..], "retracted"), (&["remove", "fetcher", "--force"], "removed")]
    {
        let workspace = Workspace::new();
        let SlowTransfer { sharer, fetcher, file_id } = SlowTransfer::new(&workspace);
        let url = get_address(&fetcher, &[&file_id]);
        let reply = Reply::request(&url, "");
        sharer.run_json(command);
        let (actual, expected) = (reply.read_body(), workspace.read_file("cut.mov"));
        assert!(actual.len() < expected.len() && expected.starts_with(&actual));
        assert!(wait_for_end(&url).contains(reason));
    }
}

#[test]
fn later_member_neither_plays_nor_lists_a_share() {
    let workspace = Workspace::new();
    let [ana] = workspace.start_group(["ana"]);
    workspace.create_directory("card");
    workspace.write_source("card/a", 10);
    let file_id = ana.publish_file(&["card"]);
    let ben = workspace.add_node("ben", &ana, &["ben"]);
    ben.run_command(&["play", &file_id, "--no-open", "--path", "a"]).expect_failure(5, "key");
    ben.run_command(&["contents", &file_id]).expect_failure(5, "key");
}
