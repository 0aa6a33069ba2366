//! `subscribe`, and subscriptions in `config.toml`.

use std::fs;
use std::time::SystemTime;

use rustix::process::Signal;

use crate::harness::{Node, SlowTransfer, Workspace, collect_field, get_string, wait_until};

/// Returns a sharer and a subscriber. The sources `first` and `second` and the directory `incoming` exist.
fn start_pair(workspace: &Workspace) -> [Node; 2] {
    workspace.write_source("first", 40_000);
    workspace.write_source("second", 50_000);
    workspace.create_directory("incoming");
    workspace.start_group(["ana", "ben"])
}

#[track_caller]
fn wait_for_completed_jobs(node: &Node, job_count: usize) {
    node.wait_for_json(&["jobs"], |reply| collect_field(&reply["jobs"], "state") == vec!["completed"; job_count]);
}

/// Returns `cut.mov` with the time of the share `file_id`.
fn build_timestamped_name(node: &Node, file_id: &str) -> String {
    let reply = node.run_json(&["list"]);
    let file = reply["files"].as_array().unwrap().iter().find(|file| file["file_id"] == file_id).unwrap();
    let time = SystemTime::UNIX_EPOCH + std::time::Duration::from_secs(file["shared_at"].as_u64().unwrap());
    format!("cut_{}.mov", humantime::format_rfc3339_seconds(time)).replace('T', "_").replace(':', "")
}

/// Restarts `node` with the state that release 0.1.0 stores for a subscription that has handled nothing.
fn restart_with_released_state(node: &mut Node, rule_ids: &[&str]) {
    node.stop_daemon();
    for rule_id in rule_ids {
        let path = node.data_directory.join("subscriptions").join(rule_id);
        fs::write(path.with_extension("state"), "\n{\"format_version\":1,\"value\":[]}").unwrap();
        fs::remove_file(path.with_extension("volume")).unwrap();
    }
    node.start_daemon();
}

#[test]
fn only_new_shares_that_pass_every_filter_are_fetched() {
    let workspace = Workspace::new();
    let [ana, ben] = start_pair(&workspace);
    let cleo = workspace.add_node("cleo", &ana, &["cleo"]);
    ben.wait_until_listed(&ana.start_share(&["first", "--name", "old.mov", "--tag", "cuts"]));
    let arguments = ["subscribe", "incoming", "--tag", "CUTS", "--sharer", "ana", "--pattern", "*.mov"];
    let rule_id = get_string(&ben.run_json(&arguments), "rule_id");
    assert_eq!(ben.run_json(&arguments)["rule_id"], rule_id);
    for (sharer, name, tag) in
        [(&ana, "a.wav", "cuts"), (&ana, "b.mov", "dailies"), (&cleo, "c.mov", "cuts"), (&ana, "new.MOV", "cuts")]
    {
        ben.wait_until_listed(&sharer.start_share(&["second", "--name", name, "--tag", tag]));
    }
    wait_for_completed_jobs(&ben, 1);
    assert_eq!(workspace.list_directory("incoming"), ["new.MOV"]);
    workspace.assert_equal_files("incoming/new.MOV", "second");

    ben.run_json(&["unsubscribe", &rule_id]);
    ben.wait_until_listed(&ana.start_share(&["first", "--name", "late.mov", "--tag", "cuts"]));
    ben.publish_file(&["first", "--name", "own.mov"]);
    ben.run_json(&["subscribe", "incoming", "--pattern", "o*", "--include-existing"]);
    wait_for_completed_jobs(&ben, 2);
    assert_eq!(workspace.list_directory("incoming"), ["new.MOV", "old.mov"]);
}

#[test]
fn subscription_survives_a_crash_and_sleep_and_does_not_restore_deleted_files() {
    let workspace = Workspace::new();
    let [ana, mut ben] = start_pair(&workspace);
    ben.run_json(&["subscribe", "incoming"]);
    ana.publish_file(&["first"]);
    wait_for_completed_jobs(&ben, 1);
    ben.signal_daemon(Signal::STOP);
    let retracted_id = ana.publish_file(&["first", "--name", "during-sleep"]);
    ben.signal_daemon(Signal::CONT);
    wait_for_completed_jobs(&ben, 2);

    ben.kill_daemon();
    fs::remove_file(workspace.get_path("incoming/first")).unwrap();
    // The queue forgets old jobs, so the subscription must not depend on it.
    fs::remove_dir_all(ben.data_directory.join("jobs")).unwrap();
    ana.run_json(&["retract", &retracted_id]);
    ana.publish_file(&["second"]);
    ben.start_daemon();
    wait_for_completed_jobs(&ben, 1);
    assert_eq!(workspace.list_directory("incoming"), ["during-sleep", "second"]);
}

#[test]
fn job_starts_from_the_offer_while_the_sharer_is_sealing() {
    let workspace = Workspace::new();
    let [ana, ben] = start_pair(&workspace);
    ben.run_json(&["subscribe", "incoming"]);
    fs::File::create(workspace.get_path("large")).unwrap().set_len(1 << 30).unwrap();
    let file_id = ana.start_share(&["large"]);
    // The change fails the share, so that no `Share` entry ever follows the offer.
    fs::File::options().write(true).open(workspace.get_path("large")).unwrap().set_len((1 << 30) + 1).unwrap();
    ana.wait_for_json(&["status", &file_id], |status| status["state"] == "failed");
    let reply = ben.wait_for_json(&["jobs"], |reply| collect_field(&reply["jobs"], "state") == ["failed"]);
    assert_eq!(reply["jobs"][0]["file_id"], file_id);
    workspace.assert_empty_directory("incoming");
}

#[test]
fn names_neither_overwrite_nor_leave_the_directory() {
    let workspace = Workspace::new();
    let [ana, ben] = start_pair(&workspace);
    fs::write(workspace.get_path("incoming/cut.mov"), "local").unwrap();
    ben.run_json(&["subscribe", "incoming"]);
    ben.run_json(&["subscribe", "incoming", "--sharer", "ana"]);
    let (absolute_name, long_name) = (workspace.get_path("escaped").display().to_string(), "é".repeat(400) + ".mov");
    let file_id = ana.publish_file(&["first", "--name", "cut.mov"]);
    let mut expected_names = vec![build_timestamped_name(&ana, &file_id)];
    for (name, expected) in [
        ("../escaped", "_._escaped".to_owned()),
        ("..", "_.".to_owned()),
        (".profile", "_profile".to_owned()),
        ("cut\u{202e}vom.exe", "cut_vom.exe".to_owned()),
        ("a\\b\n", "a_b_".to_owned()),
        (&absolute_name, absolute_name.replace('/', "_")),
        (&long_name, "é".repeat(125) + ".mov"),
    ] {
        ana.publish_file(&["first", "--name", name]);
        expected_names.push(expected);
    }
    wait_for_completed_jobs(&ben, expected_names.len());
    expected_names.iter().for_each(|name| workspace.assert_equal_files(&format!("incoming/{name}"), "first"));
    assert_eq!(workspace.list_directory("incoming").len(), expected_names.len() + 1);
    assert_eq!(workspace.read_file("incoming/cut.mov"), b"local");
    assert!(!workspace.get_path("escaped").exists());
}

#[test]
fn configured_subscription_waits_for_its_directory_and_for_the_key() {
    let workspace = Workspace::new();
    let [ana] = workspace.start_group(["ana"]);
    workspace.write_source("cut.mov", 40_000);
    let file_id = ana.publish_file(&["cut.mov"]);
    let mut ben = workspace.add_node("ben", &ana, &["ben"]);
    let directory = workspace.get_path("volume");
    ben.set_config(&format!("[[subscription]]\ndirectory = {directory:?}\ninclude_existing = true"));
    let reply = ben.wait_for_json(&["subscriptions"], |reply| reply["rules"][0]["error"].is_string());
    ben.run_command(&["doctor"]).expect_failure(1, "failed");
    ben.run_command(&["unsubscribe", &get_string(&reply["rules"][0], "rule_id")]).expect_failure(2, "config.toml");
    workspace.create_directory("volume");
    ben.wait_for_json(&["subscriptions"], |reply| reply["rules"][0]["error"].is_null());
    wait_for_completed_jobs(&ben, 0);
    ana.run_json(&["reshare", &file_id]);
    wait_for_completed_jobs(&ben, 1);
    workspace.assert_equal_files("volume/cut.mov", "cut.mov");
}

#[test]
fn job_is_retried_until_its_directory_returns_and_avoids_a_file_that_appeared() {
    let workspace = Workspace::new();
    let mut transfer = SlowTransfer::new(&workspace);
    transfer.fetcher.run_json(&["subscribe", "outputs", "--include-existing"]);
    transfer.fetcher.wait_for_transfer(&transfer.file_id, |progress| progress["completed_bytes"] != 0);
    transfer.fetcher.wait_for_json(&["jobs"], |reply| reply["jobs"][0]["state"] == "running");
    transfer.fetcher.stop_daemon();
    fs::remove_dir_all(workspace.get_path("outputs")).unwrap();
    transfer.remove_rate_limit();
    transfer.fetcher.start_daemon();
    let reply = transfer.fetcher.wait_for_json(&["jobs"], |reply| reply["jobs"][0]["reason"].is_string());
    assert_eq!(reply["jobs"][0]["state"], "queued");

    workspace.create_directory("volume");
    fs::write(workspace.get_path("volume/cut.mov"), "local").unwrap();
    fs::rename(workspace.get_path("volume"), workspace.get_path("outputs")).unwrap();
    wait_for_completed_jobs(&transfer.fetcher, 1);
    workspace.assert_equal_files(
        &format!("outputs/{}", build_timestamped_name(&transfer.fetcher, &transfer.file_id)),
        "cut.mov",
    );
    assert_eq!(workspace.read_file("outputs/cut.mov"), b"local");
}

#[test]
fn invalid_rules_are_refused() {
    let workspace = Workspace::new();
    let [mut node] = workspace.start_group(["ana"]);
    workspace.create_directory("exports");
    node.run_command(&["subscribe", "missing"]).expect_failure(1, "create or mount");
    node.run_command(&["subscribe", "exports", "--pattern", "[a"]).expect_failure(2, "*.mov");
    node.run_command(&["subscribe", "exports", "--sharer", "anna"]).expect_failure(1, "no member");
    node.run_command(&["subscribe", "exports", "--tag", ", ,"]).expect_failure(2, "only commas");
    node.run_command(&["watch", "exports", "--quiet-period", "0"]).expect_failure(2, "1 s");
    node.run_command(&["unsubscribe", "../identity"]).expect_failure(1, "no rule");
    node.run_json(&["watch", "exports"]);
    node.run_command(&["subscribe", "exports"]).expect_failure(2, "separate directories");
    node.stop_daemon();
    for line in ["directory = \"~/incoming\"", "tag = \"\"", "tags = [\"cuts\"]", "pattern = \"[a\""] {
        node.set_config(&format!("[[subscription]]\n{line}"));
        node.run_command(&["config"]).expect_failure(1, line);
    }
    node.set_config(&"[[watch]]\ndirectory = \"/exports\"\n".repeat(2));
    node.run_command(&["config"]).expect_failure(1, "two watches");
}

#[test]
fn names_and_dates_follow_the_order_of_the_shares() {
    let workspace = Workspace::new();
    let [ana, mut ben] = start_pair(&workspace);
    ben.run_json(&["subscribe", "incoming"]);
    ben.stop_daemon();
    let share_version = |version: u8| {
        fs::write(workspace.get_path("EP101.mov"), [version]).unwrap();
        ana.publish_file(&["EP101.mov"]);
    };
    let assert_versions = |expected: &[u8]| {
        let paths = Vec::from_iter(
            workspace.list_directory("incoming").iter().map(|name| workspace.get_path("incoming").join(name)),
        );
        assert_eq!(Vec::from_iter(paths.iter().flat_map(|path| fs::read(path).unwrap())), expected, "{paths:?}");
        let times = Vec::from_iter(paths.iter().map(|path| path.metadata().unwrap().modified().unwrap()));
        assert!(times.is_sorted_by(|earlier, later| earlier < later), "{times:?}");
    };
    (1..=5).for_each(share_version);
    ben.start_daemon();
    wait_for_completed_jobs(&ben, 5);
    assert_versions(&[1, 2, 3, 4, 5]);

    fs::remove_file(workspace.get_path("incoming/EP101.mov")).unwrap();
    share_version(6);
    wait_for_completed_jobs(&ben, 6);
    assert_versions(&[2, 3, 4, 5, 6]);
}

#[test]
fn rules_stay_with_their_member_when_the_name_is_reused() {
    let workspace = Workspace::new();
    let [mut ana, ben] = start_pair(&workspace);
    let _cleo = workspace.add_node("cleo", &ana, &["cleo"]);
    ["configured", "migrated", "successor"].into_iter().for_each(|name| workspace.create_directory(name));
    ana.run_json(&["subscribe", "incoming", "--sharer", "ben"]);
    let migrated_id = get_string(&ana.run_json(&["subscribe", "migrated", "--sharer", "BEN"]), "rule_id");
    ana.set_config(&format!("[[subscription]]\ndirectory = {:?}\nsharer = \"ben\"", workspace.get_path("configured")));
    restart_with_released_state(&mut ana, &[&migrated_id]);
    // Until a configured rule has first run, a share counts as existing.
    ana.wait_for_json(&["subscriptions"], |reply| (0..3).all(|index| reply["rules"][index]["sharer_id"].is_string()));
    ben.publish_file(&["first"]);
    wait_for_completed_jobs(&ana, 3);

    ana.run_json(&["remove", "ben", "--force"]);
    let successor = workspace.add_node("second-ben", &ana, &["ben"]);
    ana.stop_daemon();
    ana.start_daemon();
    ana.wait_for_json(&["subscriptions"], |reply| reply.to_string().matches("was removed from the group").count() == 3);
    ana.wait_for_json(&["status"], |status| status["state"] == "ready");
    ana.run_command(&["subscribe", "incoming", "--sharer", "ben"]).expect_failure(1, "earlier member");
    ana.run_json(&["subscribe", "successor", "--sharer", "ben"]);
    successor.publish_file(&["second"]);
    wait_for_completed_jobs(&ana, 4);
    for name in ["incoming", "configured", "migrated"] {
        assert_eq!(workspace.list_directory(name), ["first"]);
    }
    assert_eq!(workspace.list_directory("successor"), ["second"]);

    restart_with_released_state(&mut ana, &[&migrated_id]);
    ana.wait_for_json(&["subscriptions"], |reply| reply.to_string().contains("2 members match"));
    wait_for_completed_jobs(&ana, 4);
}

#[test]
fn subscription_counts_the_files_that_wait_for_each_key() {
    let workspace = Workspace::new();
    let [ana, ben] = start_pair(&workspace);
    let file_ids = [&ana, &ana, &ben].map(|sharer| sharer.publish_file(&["first"]));
    let cleo = workspace.add_node("cleo", &ana, &["cleo"]);
    cleo.run_json(&["subscribe", "incoming", "--include-existing"]);
    let wait_for_reason = |expected: &str| {
        cleo.wait_for_json(&["subscriptions"], |reply| {
            reply["rules"][0]["waiting_reason"].as_str().is_some_and(|reason| reason.starts_with(expected))
        })
    };
    wait_for_reason("3 files wait for a key");
    let text = cleo.run_text(&["subscriptions"]);
    assert!(text.contains(r#"2 from "ana""#) && text.contains(r#"1 from "ben""#), "{text}");

    ana.run_json(&["reshare", &file_ids[0]]);
    ana.run_json(&["retract", &file_ids[1]]);
    let reply = wait_for_reason("1 file waits for a key");
    assert_eq!(collect_field(&reply["rules"][0]["missing_keys"], "member"), ["ben"]);
    // The count falls although the file cannot be queued yet, as during the queueing of a large reshare.
    wait_for_completed_jobs(&cleo, 1);
    fs::rename(workspace.get_path("incoming"), workspace.get_path("moved")).unwrap();
    ben.run_json(&["reshare", &file_ids[2]]);
    cleo.wait_for_json(&["subscriptions"], |reply| reply["rules"][0]["missing_keys"] == serde_json::json!([]));
    fs::rename(workspace.get_path("moved"), workspace.get_path("incoming")).unwrap();
    wait_for_completed_jobs(&cleo, 2);
    cleo.wait_for_json(&["subscriptions"], |reply| reply["rules"][0]["waiting_reason"].is_null());
}

#[test]
fn tag_lists_work_in_shares_listings_and_rules() {
    let workspace = Workspace::new();
    let [ana, mut ben] = start_pair(&workspace);
    ["exports", "configured"].into_iter().for_each(|name| workspace.create_directory(name));
    ben.wait_until_listed(&ana.start_share(&["first", "--name", "existing", "--tag", "cuts"]));
    let rule_id = get_string(&ben.run_json(&["subscribe", "incoming", "--tag", "cuts, dailies"]), "rule_id");
    restart_with_released_state(&mut ben, &[&rule_id]);
    let state_path = ben.data_directory.join(format!("subscriptions/{rule_id}.state"));
    wait_until(|| {
        fs::read_to_string(&state_path).unwrap().contains("handled_ids").then_some(()).ok_or("not migrated".to_owned())
    });
    let options = "tag = \"sound,cuts\"\ninclude_existing = true";
    ben.set_config(&format!("[[subscription]]\ndirectory = {:?}\n{options}", workspace.get_path("configured")));

    ana.publish_file(&["first", "--name", "other", "--tag", "proxies"]);
    ana.publish_file(&["first", "--name", "shared", "--tag", "sound, Dailies"]);
    ana.run_json(&["watch", "exports", "--quiet-period", "1", "--tag", "ep101, cuts"]);
    workspace.write_source("exports/watched", 100);
    wait_for_completed_jobs(&ben, 5);
    assert_eq!(workspace.list_directory("incoming"), ["shared", "watched"]);
    assert_eq!(workspace.list_directory("configured"), ["existing", "shared", "watched"]);
    let files = ben.run_json(&["list", "--tag", "ep101, dailies"])["files"].take();
    assert_eq!(collect_field(&files, "name"), ["shared", "watched"]);
    assert_eq!(files[0]["tags"], serde_json::json!(["sound", "Dailies"]));
    assert_eq!(files[1]["tags"], serde_json::json!(["ep101", "cuts"]));
}

#[test]
#[cfg(target_os = "linux")]
fn rules_and_jobs_do_not_use_an_unmounted_mount_point() {
    use crate::harness::{MOUNT_NAMESPACE_LAUNCHER, RunningCommand};

    let workspace = Workspace::new();
    let mut transfer = SlowTransfer::new(&workspace);
    ["output-volume", "output-volume/queued", "outputs/queued", "export-volume", "exports"]
        .into_iter()
        .for_each(|name| workspace.create_directory(name));
    workspace.write_source("exports/below-mount-point", 100);
    workspace.write_source("later.mov", 100);
    let build_script = |commands: &str| format!("cd {:?} && {commands}", workspace.get_path(""));
    let mount_script = build_script("mount --bind output-volume outputs && mount --bind export-volume exports");
    let run_in_namespace = |node: &Node, script: &str| {
        let mut command = std::process::Command::new("nsenter");
        command.args(["--user", "--mount", "--preserve-credentials", "--target"]);
        command.arg(node.get_daemon_id().as_raw_nonzero().to_string()).args(["sh", "-c", script]);
        RunningCommand::spawn(&mut command).wait_for_exit().expect_text();
    };
    let wait_for_errors = |node: &Node| {
        for (command, expected_count) in [("subscriptions", 1), ("watches", 1), ("jobs", 2)] {
            node.wait_for_json(&[command], |reply| {
                reply.to_string().matches("is not mounted").count() == expected_count
            });
        }
    };
    let node = &mut transfer.fetcher;
    node.stop_daemon();
    node.start_daemon_after(MOUNT_NAMESPACE_LAUNCHER, &mount_script);
    node.run_json(&["watch", "exports", "--quiet-period", "1"]);
    node.run_json(&["fetch", &transfer.file_id, "--no-wait", "--output", "outputs/queued/cut.mov"]);
    node.run_json(&["subscribe", "outputs", "--include-existing"]);
    node.wait_for_json(&["jobs"], |reply| collect_field(&reply["jobs"], "state") == ["running"; 2]);
    run_in_namespace(node, &build_script("umount --lazy outputs exports"));
    wait_for_errors(node);
    node.stop_daemon();
    node.start_daemon_after(MOUNT_NAMESPACE_LAUNCHER, "true");
    transfer.remove_rate_limit();
    let node = &transfer.fetcher;
    node.wait_until_listed(&transfer.sharer.start_share(&["later.mov"]));
    wait_for_errors(node);

    run_in_namespace(node, &mount_script);
    workspace.write_source("export-volume/export.mov", 100);
    wait_for_completed_jobs(node, 3);
    node.wait_for_json(&["list"], |reply| {
        collect_field(&reply["files"], "name") == ["cut.mov", "export.mov", "later.mov"]
    });
    assert_eq!(workspace.list_directory("output-volume"), ["cut.mov", "later.mov", "queued"]);
    workspace.assert_equal_files("output-volume/queued/cut.mov", "cut.mov");
    assert_eq!(workspace.list_directory("outputs"), ["queued"]);
    workspace.assert_empty_directory("outputs/queued");
}

#[test]
fn partial_manual_job_does_not_count_as_a_delivery() {
    let workspace = Workspace::new();
    let [ana, ben] = start_pair(&workspace);
    workspace.create_directory("card");
    ["card/clip", "card/notes"].into_iter().for_each(|name| workspace.write_source(name, 100));
    ben.wait_until_listed(&ana.publish_file(&["card"]));
    ben.run_json(&["fetch", "card", "--include", "notes", "--output", "incoming/part", "--no-wait"]);
    ben.run_json(&["subscribe", "incoming", "--include-existing"]);
    wait_for_completed_jobs(&ben, 2);
    workspace.assert_equal_files("incoming/card/clip", "card/clip");
}

#[test]
fn restored_subscription_recognizes_its_outputs() {
    let workspace = Workspace::new();
    let [ana, mut ben] = start_pair(&workspace);
    workspace.create_directory("card");
    workspace.write_source("card/clip", 100);
    ben.run_json(&["subscribe", "incoming"]);
    ben.back_up_device();
    for (source, name) in [("card", "card"), ("first", "cut.mov"), ("second", "cut.mov")] {
        ana.publish_file(&[source, "--name", name]);
    }
    wait_for_completed_jobs(&ben, 3);
    let expected = workspace.list_published_names("incoming");
    ben.stop_daemon();
    ben.restore_device();
    wait_for_completed_jobs(&ben, 3);
    assert_eq!(workspace.list_published_names("incoming"), expected);
}

#[test]
fn job_gets_the_highest_priority_of_its_subscriptions() {
    let workspace = Workspace::new();
    let transfer = SlowTransfer::new(&workspace);
    for (pattern, priority) in [("*", 0), ("cut*", 10)] {
        let priority_option = format!("--priority={priority}");
        transfer.fetcher.run_json(&[
            "subscribe",
            "outputs",
            "--include-existing",
            "--pattern",
            pattern,
            &priority_option,
        ]);
        transfer.fetcher.wait_for_json(&["jobs"], |reply| reply["jobs"][0]["priority"] == priority);
    }
}

#[test]
fn restored_file_is_delivered_after_its_failed_job_is_pruned() {
    let workspace = Workspace::new();
    let mut transfer = SlowTransfer::new(&workspace);
    let thief = workspace.add_node("thief", &transfer.sharer, &["--device"]);
    thief.wait_until_listed(&transfer.file_id);
    let node = &mut transfer.fetcher;
    let rule_id = get_string(&node.run_json(&["subscribe", "outputs", "--include-existing"]), "rule_id");
    let state_path = node.data_directory.join(format!("subscriptions/{rule_id}.state"));
    let wait_until_handled = |expected| {
        wait_until(|| {
            let state = fs::read_to_string(&state_path).unwrap();
            (state.contains(&transfer.file_id) == expected).then_some(()).ok_or(state)
        })
    };
    wait_until_handled(true);
    node.run_json(&["jobs", "pause", "1"]);
    thief.run_json(&["retract", &transfer.file_id]);
    wait_until_handled(false);
    node.stop_daemon();
    fs::remove_file(node.data_directory.join("jobs/1.json")).unwrap();
    let thief_id = get_string(&thief.run_json(&["status"]), "device_id");
    crate::harness::wait_for_equal_indexes(&[&transfer.sharer, &thief]);
    transfer.sharer.run_json(&["remove", "--device", &thief_id, "--force", "--undo", &transfer.file_id]);
    node.start_daemon();
    transfer.remove_rate_limit();
    wait_for_completed_jobs(&transfer.fetcher, 1);
}

#[test]
fn failed_job_resumes_at_another_path_while_a_later_job_has_its_own() {
    let workspace = Workspace::new();
    let SlowTransfer { sharer, fetcher, file_id } = SlowTransfer::new(&workspace);
    let wait_for_states = |expected: &[&str]| {
        fetcher.wait_for_json(&["jobs"], |reply| collect_field(&reply["jobs"], "state") == expected)
    };
    fetcher.run_json(&["subscribe", "outputs", "--include-existing"]);
    wait_for_states(&["running"]);
    sharer.run_json(&["retract", &file_id]);
    let path = get_string(&wait_for_states(&["failed"])["jobs"][0], "path");
    sharer.publish_file(&["cut.mov"]);
    wait_for_states(&["failed", "running"]);
    assert_eq!(get_string(&fetcher.run_json(&["jobs", "pause", "2"]), "path"), path);
    let resumed_path = get_string(&fetcher.run_json(&["jobs", "resume", "1"]), "path");
    assert!(resumed_path.contains("/outputs/cut_"), "{resumed_path}");
}

#[test]
#[cfg(target_os = "linux")]
fn subscription_and_job_wait_while_another_volume_is_at_their_mount_point() {
    let workspace = Workspace::new();
    let mut transfer = SlowTransfer::new(&workspace);
    let (node, script) = (&mut transfer.fetcher, format!("mount -t tmpfs drive {:?}", workspace.get_path("outputs")));
    let mount_new_volume = |node: &mut Node| {
        node.stop_daemon();
        node.start_daemon_after(crate::harness::MOUNT_NAMESPACE_LAUNCHER, &script);
    };
    mount_new_volume(node);
    node.run_json(&["subscribe", "outputs", "--include-existing"]);
    node.wait_for_json(&["jobs"], |reply| reply["jobs"][0]["state"] == "running");
    mount_new_volume(node);
    for command in ["subscriptions", "jobs"] {
        node.wait_for_json(&[command], |reply| reply.to_string().contains("another one is at"));
    }
    let rule_id = get_string(&node.run_json(&["subscriptions"])["rules"][0], "rule_id");
    fs::remove_file(node.data_directory.join(format!("subscriptions/{rule_id}.volume"))).unwrap();
    transfer.remove_rate_limit();
    wait_for_completed_jobs(&transfer.fetcher, 1);
}

#[test]
fn subscription_continues_after_a_move_to_another_volume_with_its_data_directory() {
    let workspace = Workspace::new();
    let [ana, mut ben] = start_pair(&workspace);
    let rule_id = get_string(&ben.run_json(&["subscribe", "incoming"]), "rule_id");
    ben.stop_daemon();
    let path = ben.data_directory.join(format!("subscriptions/{rule_id}.identity"));
    let mut record: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    record["value"] = serde_json::json!({ "volume_id": u64::MAX });
    fs::write(path, record.to_string()).unwrap();
    ben.start_daemon();
    ana.publish_file(&["first"]);
    wait_for_completed_jobs(&ben, 1);
}
