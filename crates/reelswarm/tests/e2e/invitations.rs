//! `invitations`, and a repeated `join`.

use crate::harness::{Workspace, collect_field, get_string};

#[test]
fn only_usable_tokens_are_listed_and_a_revocation_survives_a_restart() {
    let workspace = Workspace::new();
    let [mut ana, _ben] = workspace.start_group(["ana", "ben"]);
    let [_replaced_token, member_token] = [(); 2].map(|()| ana.create_token(&["carl", "--expires-in", "1h"]));
    let device_token = ana.create_token(&["--device"]);
    ana.set_config("");
    let invitations = &ana.run_json(&["invitations"])["invitations"];
    assert_eq!(collect_field(invitations, "invitee"), ["carl", "ana"]);
    assert_eq!(collect_field(invitations, "kind"), ["member", "device"]);

    let joiner = workspace.create_node("joiner");
    let recent_token = ana.create_token(&["dora"]);
    for selector in ["carl", "dora", &get_string(&invitations[1], "invitation_id")[..12]] {
        ana.run_json(&["invitations", "revoke", selector]);
        ana.run_command(&["invitations", "revoke", selector]).expect_failure(1, "no unused invitation");
    }
    joiner.join_group(&recent_token).expect_failure(5, "revoked");
    ana.kill_daemon();
    ana.start_daemon();
    for token in [member_token, device_token] {
        joiner.join_group(&token).expect_failure(5, "revoked");
    }
    assert_eq!(ana.run_text(&["invitations"]), "No unused invitations.\n");
}

#[test]
fn join_can_be_repeated_only_with_the_same_token() {
    let workspace = Workspace::new();
    let ([ana], mut laptop) = (workspace.start_group(["ana"]), workspace.create_node("laptop"));
    let [token, other_token] = [(); 2].map(|()| ana.create_token(&["--device"]));
    let expected = laptop.join_group(&token).expect_json();
    laptop.start_daemon();
    assert_eq!(laptop.join_group(&token).expect_json(), expected);
    laptop.join_group(&other_token).expect_failure(1, "already holds a device");
}

#[test]
fn refused_name_list_ends_no_token_and_carriage_returns_end_lines() {
    let workspace = Workspace::new();
    let [ana] = workspace.start_group(["ana"]);
    let invite_names = |text: &str| {
        std::fs::write(workspace.get_path("names.txt"), text).unwrap();
        ana.run_command(&["invite", "--from-file", "names.txt"])
    };
    assert_eq!(collect_field(&invite_names("ben\rcleo\r").expect_json()["invitations"], "member"), ["ben", "cleo"]);
    let expected = ana.run_json(&["invitations"]);
    invite_names(&format!("ben\r\n{}", "x".repeat(129))).expect_failure(2, "line 2");
    assert_eq!(ana.run_json(&["invitations"]), expected);
}

#[test]
fn removed_device_lists_no_token() {
    let workspace = Workspace::new();
    let [ana, ben] = workspace.start_group(["ana", "ben"]);
    ben.create_token(&["--device"]);
    ana.run_json(&["remove", "ben", "--force"]);
    ben.wait_for_json(&["invitations"], |reply| collect_field(&reply["invitations"], "kind").is_empty());
}
