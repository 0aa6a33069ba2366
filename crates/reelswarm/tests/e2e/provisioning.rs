//! `invite --from-file`, `service`, `completions` and `man`.

use std::fs;

use crate::harness::{Workspace, collect_field};

#[test]
fn bulk_invitation_gives_each_name_a_token_or_names_the_bad_line() {
    let workspace = Workspace::new();
    let [admin] = workspace.start_group(["ana"]);
    let invite_members = |text| {
        fs::write(workspace.get_path("names.txt"), text).unwrap();
        admin.run_command(&["invite", "--from-file", "names.txt"])
    };
    for text in ["ben\nana", "ben\nben", "ben\ncleo,paris"] {
        invite_members(text).expect_failure(2, "line 2");
    }
    invite_members("\n").expect_failure(2, "found none");
    let reply = invite_members("\u{feff}ben\r\n\r\n# Paris\r\n Zoë Roy \r\n").expect_json();
    assert_eq!(collect_field(&reply["invitations"], "member"), ["ben", "Zoë Roy"]);
    let csv = admin.run_text(&["invite", "--from-file", "names.txt"]);
    assert!(csv.starts_with("member,token,expires_at\n\"ben\",\"reelswarm-invite-"), "{csv}");
    let reply = admin.run_json(&["invite", "--from-file", "names.txt"]);
    for (name, token) in ["ben", "Zoë Roy"].into_iter().zip(collect_field(&reply["invitations"], "token")) {
        assert_eq!(workspace.create_node(name).join_group(token).expect_json()["member"], name);
    }
}

#[test]
fn service_definitions_escape_the_data_directory() {
    let workspace = Workspace::new();
    let node = workspace.create_node("R&D \"100%\" $HOME");
    let [unit, agent] = ["systemd", "launchd"].map(|manager| node.run_text(&["service", manager]));
    assert!(unit.contains(r#"/R&D \"100%%\" $$HOME.data" daemon"#), "{unit}");
    assert!(agent.contains("/R&amp;D \"100%\" $HOME.data</string>"), "{agent}");
    let output = node.build_command().args(["service", "launchd-daemon"]).env("USER", "a&b").output().unwrap();
    let user_key = "  <key>UserName</key>\n  <string>a&amp;b</string>\n";
    let daemon = String::from_utf8(output.stdout).unwrap();
    assert!(daemon.contains(user_key) && daemon.replace(user_key, "").trim() == agent.trim(), "{daemon}");
}

#[test]
fn completions_and_man_page_cover_the_options_of_subcommands() {
    let workspace = Workspace::new();
    let node = workspace.create_node("ana");
    for arguments in [&["completions", "bash"][..], &["completions", "zsh"], &["completions", "fish"], &["man"]] {
        assert!(node.run_text(arguments).replace('\\', "").contains("quiet-period"), "{arguments:?}");
    }
}
