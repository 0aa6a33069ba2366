//! Sources and outputs on real exFAT and NTFS volumes, mounted through FUSE.

#![cfg(target_os = "linux")]

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::PathBuf;
use std::process::Command;

use crate::attributes::{OLD_MTIME_SECONDS, write_tagged_file};
use crate::harness::{RunningCommand, SlowTransfer, Workspace, get_string};

struct VolumeType {
    format_command: &'static str,
    mount_arguments: &'static str,
    has_links: bool,
}

const EXFAT: VolumeType =
    VolumeType { format_command: "mkfs.exfat", mount_arguments: "-t exfat-fuse -o loop", has_links: false };
const NTFS: VolumeType = VolumeType {
    format_command: "mkntfs --quiet --force --fast",
    mount_arguments: "-t ntfs-3g -o windows_names",
    has_links: true,
};

/// Mounted at `volume` in the workspace until it is dropped.
struct Volume(PathBuf);

impl Volume {
    fn mount(workspace: &Workspace, VolumeType { format_command, mount_arguments, .. }: &VolumeType) -> Self {
        File::create(workspace.get_path("image")).unwrap().set_len(128 << 20).unwrap();
        // The FUSE server outlives `mount`, and must not inherit the pipes of the test.
        let script = format!("{format_command} image && mkdir volume && mount {mount_arguments} image volume >&- 2>&-");
        let mut command = Command::new("sh");
        command.args(["-c", &script]).current_dir(workspace.get_path(""));
        let output = RunningCommand::spawn(&mut command).wait_for_exit();
        assert_eq!(output.exit_code, Some(0), "{output:?}");
        Self(workspace.get_path("volume"))
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

fn write_card(workspace: &Workspace) {
    ["card", "card/clips", "card/empty"].into_iter().for_each(|name| workspace.create_directory(name));
    write_tagged_file(workspace, "card/clips/a.mov", 286);
    workspace.write_source("card/clips/caf\u{e9}.r3d", 2_000_000);
    workspace.write_source("card/zero", 0);
}

#[test]
#[ignore = "needs root, exfat-fuse, exfatprogs and ntfs-3g"]
fn files_and_directories_are_fetched_with_manifests_and_shared_again() {
    for volume_type in [EXFAT, NTFS] {
        let workspace = Workspace::new();
        let _volume = Volume::mount(&workspace, &volume_type);
        let [ana, ben] = workspace.start_group(["ana", "ben"]);
        write_card(&workspace);
        for (source, output, suffix) in
            [("card/clips/a.mov", "volume/a.mov", ""), ("card", "volume/card", "/clips/a.mov")]
        {
            let file_id = ana.start_share(&[source]);
            let reply = ben.run_json(&["fetch", &file_id, "--mhl", "--output", output]);
            assert!(fs::read_to_string(get_string(&reply, "mhl_path")).unwrap().contains("a.mov"));
            // Neither volume holds the colon in the name of Finder's tags.
            assert!(reply["warnings"].to_string().contains("_kMDItemUserTags"), "{reply}");
            let path = format!("{output}{suffix}");
            workspace.assert_equal_files(&path, "card/clips/a.mov");
            assert_eq!(fs::metadata(workspace.get_path(path)).unwrap().mtime() as u64, OLD_MTIME_SECONDS);
            ben.fetch_file(&file_id, output).expect_failure(4, "exists");
            ben.fetch_file(&file_id, &format!("{output}-2")).expect_json();
        }
        assert_eq!(workspace.list_directory("volume"), ["a.mov", "a.mov-2", "ascmhl", "card", "card-2"]);
        assert_eq!(workspace.list_directory("volume/card"), ["ascmhl", "clips", "empty", "zero"]);

        let reply = ana.run_json(&["fetch", &ben.start_share(&["volume/card"]), "--mhl", "--output", "volume/copy"]);
        assert!(fs::read_to_string(get_string(&reply, "mhl_path")).unwrap().contains("verified"));
        workspace.assert_equal_files("volume/copy/clips/caf\u{e9}.r3d", "card/clips/caf\u{e9}.r3d");
    }
}

#[test]
#[ignore = "needs root, exfat-fuse, exfatprogs and ntfs-3g"]
fn job_resumes_after_a_crash_and_gets_no_second_output() {
    for volume_type in [EXFAT, NTFS] {
        let workspace = Workspace::new();
        let _volume = Volume::mount(&workspace, &volume_type);
        let mut transfer = SlowTransfer::new(&workspace);
        transfer.fetcher.run_json(&["fetch", &transfer.file_id, "--no-wait", "--mhl", "--output", "volume/cut.mov"]);
        transfer.fetcher.wait_for_transfer(&transfer.file_id, |transfer| transfer["completed_bytes"] != 0);
        transfer.fetcher.kill_daemon();
        transfer.remove_rate_limit();
        transfer.fetcher.start_daemon();
        transfer.fetcher.wait_for_json(&["jobs"], |reply| reply["jobs"][0]["state"] == "completed");
        workspace.assert_equal_files("volume/cut.mov", "cut.mov");
        assert_eq!(workspace.list_directory("volume"), ["ascmhl", "cut.mov"]);
    }
}

#[test]
#[ignore = "needs root, exfat-fuse, exfatprogs and ntfs-3g"]
fn refused_name_fails_early_with_the_item_and_the_rule() {
    for volume_type in [EXFAT, NTFS] {
        let workspace = Workspace::new();
        let _volume = Volume::mount(&workspace, &volume_type);
        let SlowTransfer { mut sharer, fetcher, file_id } = SlowTransfer::new(&workspace);
        // At the sharer's rate limit, this directory would take far longer than the timeout of a test.
        workspace.create_directory("card");
        workspace.write_source("card/why?.mov", 60_000_000);
        let directory_id = sharer.publish_file(&["card"]);
        for expected in ["why?.mov", "the character '?'"] {
            fetcher.fetch_file(&directory_id, "volume/card").expect_failure(1, expected);
        }
        if !volume_type.has_links {
            symlink("other", workspace.get_path("outputs/latest")).unwrap();
            let links_id = fetcher.publish_file(&["outputs"]);
            fetcher.fetch_file(&links_id, "volume/links").expect_failure(1, "no symbolic links");
        }
        fetcher.wait_until_listed(&file_id);
        sharer.stop_daemon();
        for expected in ["12:30.mov", "the character ':'"] {
            fetcher.fetch_file(&file_id, "volume/12:30.mov").expect_failure(1, expected);
        }
        workspace.assert_empty_directory("volume");
    }
}
