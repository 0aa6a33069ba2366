//! `retract` and `reshare` of several files.

use serde_json::json;

use crate::harness::{Workspace, collect_field};

#[test]
fn filters_select_only_own_files_and_one_refused_file_changes_nothing() {
    let workspace = Workspace::new();
    let [ana, ben] = workspace.start_group(["ana", "ben"]);
    workspace.write_source("cut", 100);
    let file_ids =
        [(&ana, "a", "show"), (&ana, "b", "show"), (&ana, "c", "other"), (&ana, "d", "other"), (&ben, "e", "show")]
            .map(|(node, name, tag)| node.publish_file(&["cut", "--name", name, "--tag", tag]));
    ana.wait_until_listed(&file_ids[4]);
    for command in ["retract", "reshare"] {
        ana.run_command(&[command]).expect_failure(2, "FILE");
        ana.run_command(&[command, "a", "--tag", "show"]).expect_failure(2, "--tag");
        ana.run_command(&[command, "a", "e"]).expect_failure(5, &format!("file \"e\" ({}) was", &file_ids[4][..12]));
        assert_eq!(ana.run_json(&[command, "--tag", "show", "--older-than", "1h"])["file_ids"], json!([]));
        assert_eq!(ana.run_json(&[command, "--older-than", "0", "--dry-run"])["file_ids"], json!(file_ids[..4]));
    }
    let output = ben.run_command(&["retract", "--tag", "other"]);
    assert!(output.stderr.contains("left out: 2 files of \"ana\""), "{output:?}");
    assert_eq!(output.expect_json()["other_files"][0]["file_count"], 2);
    assert_eq!(ana.run_json(&["retract", "--tag", "Show"])["file_ids"], json!(file_ids[..2]));
    assert_eq!(ana.run_json(&["retract", "c", &file_ids[2]])["file_ids"], json!([file_ids[2]]));
    assert_eq!(ana.run_json(&["retract", "d"])["file_id"], file_ids[3]);
    ben.wait_for_json(&["list"], |reply| collect_field(&reply["files"], "name") == ["e"]);
}

#[test]
fn reshare_of_several_batches_reaches_a_new_member_and_a_removed_sharer_is_named() {
    let workspace = Workspace::new();
    let [ana, ben] = workspace.start_group(["ana", "ben"]);
    workspace.write_source("cut", 100);
    let file_ids = [(); 35].map(|()| ana.publish_file(&["cut", "--tag", "show"]));
    let orphaned_id = ben.publish_file(&["cut"]);
    ana.wait_until_listed(&orphaned_id);
    let output = ana.run_command(&["remove", "ben", "--force"]);
    assert!(output.stderr.contains("nobody can retract or reshare 1 file of \"ben\""), "{output:?}");
    assert_eq!(collect_field(&output.expect_json()["unretractable_files"], "member"), ["ben"]);
    let carl = workspace.add_node("carl", &ana, &["carl"]);
    carl.fetch_file(&orphaned_id, "output").expect_failure(5, "its sharer \"ben\" was removed");
    ana.run_json(&["reshare", "--tag", "show", "--dry-run"]);
    carl.fetch_file(&file_ids[0], "output").expect_failure(5, "reshare");
    ana.run_json(&["reshare", "--tag", "show"]);
    for file_id in &file_ids {
        carl.wait_for_json(&["fetch", file_id, "--output", file_id], |_| true);
    }
}
