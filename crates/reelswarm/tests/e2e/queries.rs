//! `list`, `seeders` and the forms of `FILE`.

use crate::harness::{Workspace, collect_field};

#[test]
fn list_searches_filters_and_pages() {
    const DECOMPOSED: &str = "CAFE\u{301} final.mov";
    const COMPOSED: &str = "caf\u{e9} final.mov";
    let workspace = Workspace::new();
    let [mut alice, bob] = workspace.start_group(["alice", "bob"]);
    alice.set_config(r#"quota = "100 kB""#);
    workspace.write_source("small", 1000);
    workspace.write_source("mix.wav", 200_000);
    alice.publish_file(&["small", "--name", COMPOSED, "--tag", "dailies", "--tag", "reel1 "]);
    alice.publish_file(&["small", "--name", DECOMPOSED]);
    alice.wait_until_listed(&bob.publish_file(&["mix.wav"]));

    let cases: [(&[&str], &[&str]); 12] = [
        (&["--newer-than", "1h"], &[DECOMPOSED, COMPOSED, "mix.wav"]),
        (&["--older-than", "1h"], &[]),
        (&["FINAL", "Café"], &[DECOMPOSED, COMPOSED]),
        (&["final", "wav"], &[]),
        (&["--sharer", "bob"], &["mix.wav"]),
        (&["--tag", "reel1"], &[COMPOSED]),
        (&["--tag", "reel1 "], &[COMPOSED]),
        (&["--min-size", "200kB"], &["mix.wav"]),
        (&["--max-size", "1000"], &[DECOMPOSED, COMPOSED]),
        (&["--held"], &[DECOMPOSED, COMPOSED]),
        (&["--offset", "1", "--limit", "1"], &[COMPOSED]),
        (&["--offset", "9"], &[]),
    ];
    for (options, expected) in cases {
        let reply = alice.run_json(&[&["list"], options].concat());
        assert_eq!(collect_field(&reply["files"], "name"), expected, "{options:?}");
    }
    assert!(alice.run_text(&["list", "--limit", "1"]).ends_with("Showing 1 of 3 files.\n"));
    let file = &alice.run_json(&["list", "mix"])["files"][0];
    assert_eq!(
        (&file["size_bytes"], &file["sharer"], &file["is_conflicted"]),
        (&200_000.into(), &"bob".into(), &false.into())
    );
}

#[test]
fn file_is_selected_by_id_unique_prefix_or_unique_name() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["alice"]);
    workspace.write_source("cut.mov", 10);
    let file_id = node.publish_file(&["cut.mov"]);
    for selector in [&file_id, &file_id[..12], "cut.mov"] {
        assert_eq!(node.run_json(&["status", selector])["file_id"], file_id);
    }
    node.publish_file(&["cut.mov"]);
    node.fetch_file("cut.mov", "output").expect_failure(6, &file_id[..12]);
    node.fetch_file("other.mov", "output").expect_failure(6, "other.mov");

    let unknown_id = format!("{}{}", "0".repeat(16), &file_id[16..]);
    node.run_command(&["fetch", &unknown_id, "-o", "output", "--timeout", "0.1"]).expect_failure(3, "entry");
    node.fetch_file(&unknown_id, "cut.mov").expect_failure(4, "exists");
    for command in ["status", "seeders", "seed", "unseed", "retract", "reshare", "restore"] {
        node.run_command(&[command, &unknown_id]).expect_failure(6, &unknown_id[..12]);
    }
    assert_eq!(node.run_json(&["status"])["file_count"], 2);
}

#[test]
fn stopped_seeder_stays_listed_and_a_probe_reports_it_unreachable() {
    let workspace = Workspace::new();
    let [alice, mut bob] = workspace.start_group(["alice", "bob"]);
    workspace.write_source("cut.mov", 10);
    let file_id = alice.publish_file(&["cut.mov"]);
    bob.fetch_file(&file_id, "output").expect_json();
    alice.wait_for_seeders(&file_id, &["alice", "bob"]);
    let seeders = alice.run_json(&["seeders", &file_id]);
    assert_eq!(collect_field(&seeders["seeders"], "site"), ["london"; 2]);
    bob.stop_daemon();
    alice.wait_for_json(&["seeders", &file_id, "--probe"], |reply| {
        (0..2)
            .map(|index| &reply["seeders"][index])
            .all(|seeder| seeder["is_reachable"] == (seeder["member"] == "alice"))
    });
    assert_eq!(alice.run_json(&["seeders", &file_id]), seeders);
}

#[test]
fn name_is_accepted_as_listed_and_as_typed() {
    let workspace = Workspace::new();
    let [node] = workspace.start_group(["alice"]);
    workspace.create_directory("card");
    let file_id = node.publish_file(&["card", "--name", "cafe\u{301}"]);
    for name in ["cafe\u{301}/", "caf\u{e9}"] {
        assert_eq!(node.run_json(&["status", name])["file_id"], file_id);
    }
    node.publish_file(&["card", "--name", "caf\u{e9}"]);
    node.run_command(&["status", "caf\u{e9}"]).expect_failure(6, "matches 2 files");
}
