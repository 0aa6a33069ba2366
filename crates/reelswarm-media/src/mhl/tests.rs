//! Tests of ASC MHL output. The comparison with the reference implementation needs `pip install ascmhl`.

use std::process::Command;
use std::time::{Duration, SystemTime};

use rand::{SeedableRng, rngs::StdRng};
use reelswarm_store::test_support::{assert_error, list_names, mutate_bytes};

use super::*;

fn create_card() -> tempfile::TempDir {
    let card = tempfile::tempdir().unwrap();
    fs::create_dir_all(card.path().join("clips/empty")).unwrap();
    for (path, content) in [("clips/a.mov", "hi\n"), ("<\u{e9}> & \"b\".wav", ""), ("notes.tmp", "notes")] {
        fs::write(card.path().join(path), content).unwrap();
    }
    card
}

fn write_mhl_manifest(path: &Path) -> Result<PathBuf> {
    super::write_mhl_manifest(path, compute_media_fingerprint(path)?)
}

fn compute_media_fingerprint(path: &Path) -> Result<Digest> {
    super::compute_media_fingerprint(path, path)
}

fn write_and_read_manifest(path: &Path) -> String {
    fs::read_to_string(write_mhl_manifest(path).unwrap()).unwrap()
}

/// Calls the commands directly, because the `ascmhl` executable also checks the network for updates.
fn run_reference_tool(command_line: &str, root: &Path) -> bool {
    let script = "import sys, ascmhl.commands; getattr(ascmhl.commands, sys.argv[1])(sys.argv[2:])";
    Command::new("python3").args(["-c", script]).args(command_line.split(' ')).arg(root).status().unwrap().success()
}

#[test]
fn second_generation_verifies_the_first() {
    let card = create_card();
    for action in ["original", "verified"] {
        let expected = format!(r#">clips/a.mov</path><xxh64 action="{action}">d50463dd92503d34<"#);
        assert!(write_and_read_manifest(card.path()).contains(&expected));
    }
    fs::write(card.path().join("clips/a.mov"), "changed").unwrap();
    assert_error!(write_mhl_manifest(card.path()), MhlFailed);
    fs::remove_file(card.path().join("clips/a.mov")).unwrap();
    assert_error!(write_mhl_manifest(card.path()), MhlFailed);
    assert_eq!(list_names(&card.path().join("ascmhl")).len(), 3);
}

#[test]
fn damaged_nested_history_is_an_error_and_no_history_changes() {
    let changes: [fn(&Path) -> std::io::Result<()>; 4] = [
        |card| fs::write(card.join("../ascmhl/0002_other_tool.mhl"), "<hashlist/>"),
        |card| fs::write(card.join("a.mov"), "changed"),
        |card| fs::remove_file(card.join("ascmhl").join(CHAIN_FILE_NAME)),
        |card| fs::remove_dir_all(card),
    ];
    for apply_change in changes {
        let day = create_card();
        let [intact_card, card] = ["A001", "clips"].map(|name| day.path().join(name));
        fs::create_dir(&intact_card).unwrap();
        for path in [&intact_card, &card, day.path()] {
            write_mhl_manifest(path).unwrap();
        }
        apply_change(&card).unwrap();
        let expected = scan_whole_tree(day.path(), |_| ()).unwrap();
        assert_error!(write_mhl_manifest(day.path()), MhlFailed);
        assert_eq!(scan_whole_tree(day.path(), |_| ()).unwrap(), expected);
    }
}

#[test]
fn manifest_that_the_chain_does_not_list_is_replaced_unless_another_tool_wrote_it() {
    let card = create_card();
    let (history_directory, manifest) = (card.path().join("ascmhl"), write_and_read_manifest(card.path()));
    let unlisted_path = history_directory.join("0002_card_2020-01-01_000000Z.mhl");
    fs::write(&unlisted_path, manifest.replace(xml::TOOL_NAME, "other")).unwrap();
    assert_error!(write_mhl_manifest(card.path()), MhlFailed);
    assert!(unlisted_path.exists());

    fs::write(&unlisted_path, manifest).unwrap();
    write_mhl_manifest(card.path()).unwrap();
    assert!(!unlisted_path.exists());
    assert_eq!(list_names(&history_directory).len(), 3);
}

#[test]
fn media_fingerprint_ignores_manifests() {
    let card = create_card();
    let expected = compute_media_fingerprint(card.path()).unwrap();
    write_mhl_manifest(&card.path().join("clips")).unwrap();
    write_mhl_manifest(card.path()).unwrap();
    assert_eq!(compute_media_fingerprint(card.path()).unwrap(), expected);
    fs::write(card.path().join("clips/a.mov"), "changed").unwrap();
    assert_ne!(compute_media_fingerprint(card.path()).unwrap(), expected);
}

#[test]
fn concurrent_single_files_share_one_history() {
    let directory = tempfile::tempdir().unwrap();
    std::thread::scope(|scope| {
        for path in ["a", "b", "c"].map(|name| directory.path().join(name)) {
            fs::write(&path, "cut").unwrap();
            scope.spawn(move || assert_eq!(write_and_read_manifest(&path).matches("<hash>").count(), 1));
        }
    });
    assert_eq!(History::load(&directory.path().join("ascmhl")).unwrap().original_hashes.len(), 3);
}

#[test]
fn ignore_patterns_follow_gitignore() {
    let rules = IgnoreRules::new(&["*.tmp", "!keep.tmp", "/top", "cache/", "["].map(String::from));
    assert!(["a/b.tmp", "top", "a/cache/b", "ascmhl/a.mhl"].iter().all(|path| rules.is_ignored(path)));
    assert!(["a/keep.tmp", "a/top", "cache", "["].iter().all(|path| !rules.is_ignored(path)));
}

#[test]
fn fuzzed_history_is_parsed_or_rejected() {
    let card = create_card();
    let manifest = write_and_read_manifest(card.path());
    let chain = fs::read(card.path().join("ascmhl").join(CHAIN_FILE_NAME)).unwrap();
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..3000 {
        let generations = history::parse_chain(&String::from_utf8_lossy(&mutate_bytes(&chain, &mut rng)));
        assert!(generations.unwrap_or_default().values().all(|reference| !reference.path.contains('/')));
        let mut history = History::default();
        let result = history.apply_manifest(&String::from_utf8_lossy(&mutate_bytes(manifest.as_bytes(), &mut rng)));
        assert!(result.is_err() || history.original_hashes.len() == 3);
    }
}

#[test]
fn deeply_nested_xml_does_not_overflow_the_stack() {
    assert!(history::parse_chain(&"<a>".repeat(500_000)).is_err());
}

#[test]
#[ignore = "needs the ascmhl package in python3"]
fn reference_tool_accepts_new_and_extended_histories() {
    for existing_format in HashFormat::ALL.map(Some).into_iter().chain([None]) {
        let card = create_card();
        let root = card.path();
        if let Some(name) = existing_format.map(HashFormat::element_name) {
            assert!(run_reference_tool(&format!("create -h {name}"), &root.join("clips")));
            assert!(run_reference_tool(&format!("create -h {name} -i *.tmp"), root));
        }
        fs::write(root.join("clips/new.mov"), "new").unwrap();
        let manifest = write_and_read_manifest(root);
        assert_eq!(manifest.contains("notes.tmp"), existing_format.is_none());
        assert_eq!(manifest.contains("clips/ascmhl/0003_clips_"), existing_format.is_some());
        fs::write(root.join("single.mov"), "single").unwrap();
        write_mhl_manifest(&root.join("single.mov")).unwrap();
        assert!(run_reference_tool("verify", root));
        if existing_format.is_none() {
            assert!(run_reference_tool("create -h xxh64", root));
            fs::write(root.join("clips/new.mov"), "old").unwrap();
            assert!(!run_reference_tool("verify", root));
        }
    }
}

#[test]
#[ignore = "needs the ascmhl package in python3"]
fn reference_tool_verifies_directory_hashes() {
    for existing_format in HashFormat::ALL.map(Some).into_iter().chain([None]) {
        let card = create_card();
        if let Some(name) = existing_format.map(HashFormat::element_name) {
            assert!(run_reference_tool(&format!("create -h {name}"), &card.path().join("clips")));
        }
        write_mhl_manifest(card.path()).unwrap();
        write_mhl_manifest(&card.path().join("notes.tmp")).unwrap();
        assert!(run_reference_tool("verify -dh", card.path()), "{existing_format:?}");
        fs::rename(card.path().join("clips/a.mov"), card.path().join("clips/b.mov")).unwrap();
        assert!(!run_reference_tool("verify -dh", card.path()));
    }
}

#[test]
#[ignore = "needs the ascmhl package in python3"]
fn reference_tool_follows_a_change_of_normalization() {
    let card = tempfile::tempdir().unwrap();
    fs::write(card.path().join("\u{e9}.mov"), "cut").unwrap();
    assert!(run_reference_tool("create -h xxh64", card.path()));
    fs::rename(card.path().join("\u{e9}.mov"), card.path().join("e\u{301}.mov")).unwrap();
    write_mhl_manifest(card.path()).unwrap();
    assert!(run_reference_tool("verify", card.path()));
}

#[test]
fn root_hash_equals_that_of_the_reference_tool() {
    let manifest = write_and_read_manifest(create_card().path());
    let expected = "<roothash><content><xxh64>95dfaef3b4f87cde</xxh64></content><structure><xxh64>9c85451a23776ea0<";
    assert!(manifest.contains(expected), "{manifest}");
}

#[test]
fn name_in_another_normalization_is_verified() {
    let card = create_card();
    let [composed_path, decomposed_path] = ["\u{e9}.mov", "e\u{301}.mov"].map(|name| card.path().join(name));
    fs::write(&composed_path, "cut").unwrap();
    write_mhl_manifest(card.path()).unwrap();
    fs::rename(composed_path, &decomposed_path).unwrap();
    fs::write(&decomposed_path, "changed").unwrap();
    assert_error!(write_mhl_manifest(card.path()), MhlFailed);
    fs::write(&decomposed_path, "cut").unwrap();
    for _ in 0..2 {
        assert!(!write_and_read_manifest(card.path()).contains("original"));
    }
}

#[test]
fn history_is_written_on_a_volume_without_an_atomic_no_replace_operation() {
    use reelswarm_sys::fault_injection::{SystemCall, fail_calls};
    fail_calls(&[SystemCall::RenameNoReplace, SystemCall::HardLink], rustix::io::Errno::NOTSUP);
    let card = tempfile::tempdir().unwrap();
    fs::write(card.path().join("a.mov"), "frame").unwrap();
    write_mhl_manifest(card.path()).unwrap();
    // A crash has left the reservation of the next manifest.
    fs::write(card.path().join("ascmhl/0002_card.mhl"), "").unwrap();
    assert!(fs::read_to_string(write_mhl_manifest(card.path()).unwrap()).unwrap().contains("verified"));
    assert_eq!(list_names(&card.path().join("ascmhl")).len(), 3);
}

#[test]
fn file_below_a_later_nested_history_is_verified_against_the_root_history() {
    let card = create_card();
    write_mhl_manifest(card.path()).unwrap();
    fs::write(card.path().join("clips/empty/pickup.mov"), "pickup").unwrap();
    write_mhl_manifest(&card.path().join("clips/empty/pickup.mov")).unwrap();
    for name in ["pickup.mov", HISTORY_DIRECTORY_NAME] {
        fs::rename(card.path().join("clips/empty").join(name), card.path().join("clips").join(name)).unwrap();
    }
    fs::write(card.path().join("clips/a.mov"), "ho\n").unwrap();
    assert_error!(write_mhl_manifest(card.path()), MhlFailed);
    fs::write(card.path().join("clips/a.mov"), "hi\n").unwrap();
    write_mhl_manifest(card.path()).unwrap();
}

/// A write lease on the clip blocks its `open`, so the edit falls between the two checks of the fingerprint.
#[cfg(target_os = "linux")]
#[test]
fn edit_during_hashing_leaves_no_manifest() {
    use std::io::Read;
    let script = "
import fcntl, os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
fcntl.fcntl(os.open('clips/a.mov', os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_WRLCK)
print(flush=True)
assert signal.sigtimedwait([signal.SIGIO], 300)
os.truncate('notes.tmp', 1)";
    let card = create_card();
    let mut command = Command::new("python3");
    command.args(["-c", script]).current_dir(card.path()).stdout(std::process::Stdio::piped());
    let mut editor = command.spawn().unwrap();
    editor.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let result = write_mhl_manifest(card.path());
    assert!(editor.wait().unwrap().success());
    assert_error!(result, MhlFailed);
    assert!(!card.path().join("ascmhl").exists());
}

#[test]
fn generation_that_was_checked_against_an_outdated_chain_is_not_written() {
    let card = create_card();
    for expected_count in [1, 2] {
        let generation =
            check_files(card.path().into(), &["clips/a.mov"], Scope::SingleFile, &mut HashCache::default()).unwrap();
        write_mhl_manifest(&card.path().join("notes.tmp")).unwrap();
        assert!(append_manifest(generation).unwrap().is_none());
        assert_eq!(History::load(&card.path().join("ascmhl")).unwrap().generations.len(), expected_count);
    }
}

#[test]
fn owner_of_a_broken_lock_cannot_replace_the_chain() {
    let directory = tempfile::tempdir().unwrap();
    let [mut first, mut second] =
        [(); 2].map(|()| chain_lock::ChainLock::acquire(directory.path(), Duration::ZERO).unwrap());
    second.replace_chain("second").unwrap();
    assert!(first.is_broken() && first.replace_chain("first").is_err());
    drop(first);
    assert!(!second.is_broken());
    drop(second);
    assert_eq!(list_names(directory.path()), [CHAIN_FILE_NAME]);
    assert_eq!(fs::read_to_string(directory.path().join(CHAIN_FILE_NAME)).unwrap(), "second");
}

#[test]
fn manifest_has_a_date_before_1970_and_ignores_a_dangling_link() {
    let card = create_card();
    let file = fs::File::open(card.path().join("clips/a.mov")).unwrap();
    file.set_modified(SystemTime::UNIX_EPOCH - Duration::from_secs(86_401)).unwrap();
    std::os::unix::fs::symlink("offline.mov", card.path().join("clips/link")).unwrap();
    for _ in 0..2 {
        let manifest = write_and_read_manifest(card.path());
        assert!(manifest.contains(r#"lastmodificationdate="1969-12-30T23:59:59Z">clips/a.mov<"#), "{manifest}");
        assert_eq!(manifest.matches("<pattern>**/clips/link</pattern>").count(), 1);
    }
    fs::write(card.path().join("clips/offline.mov"), "online").unwrap();
    assert!(write_and_read_manifest(card.path()).contains(">clips/link</path>"));
}

#[test]
fn system_items_do_not_change_the_media_fingerprint() {
    let card = create_card();
    let expected = compute_media_fingerprint(card.path()).unwrap();
    fs::write(card.path().join("clips/Thumbs.db"), "thumbnails").unwrap();
    assert_eq!(compute_media_fingerprint(card.path()).unwrap(), expected);
}

#[test]
fn selected_file_is_not_verified_once_its_history_ignores_it() {
    let card = create_card();
    for (pattern, is_accepted) in [("*.bak", false), ("*.tmp", true)] {
        let manifest =
            format!("<hashlist><pattern>{pattern}</pattern><hash><path>notes.tmp</path><md5>0</md5></hash></hashlist>");
        let (path, c4_hash) = ("1.mhl".to_owned(), HashFormat::C4.hash_bytes(manifest.as_bytes()));
        let chain = xml::format_chain(&[(1, history::ManifestReference { path: path.clone(), c4_hash })].into());
        let documents =
            BTreeMap::from([(CHAIN_FILE_NAME.to_owned(), chain.into_bytes()), (path, manifest.into_bytes())]);
        let result = verify_selected_files(card.path(), &["notes.tmp".to_owned()], documents, || false);
        assert_eq!(result.is_ok(), is_accepted, "{result:?}");
    }
}

#[test]
fn output_is_verified_against_the_histories_of_its_ancestors() {
    for output_name in ["clips/a.mov", "clips"] {
        let card = create_card();
        write_mhl_manifest(card.path()).unwrap();
        let output_path = card.path().join(output_name);
        fs::write(card.path().join("clips/a.mov"), "ho\n").unwrap();
        assert_error!(write_mhl_manifest(&output_path), MhlFailed);
        assert!(!card.path().join("clips/ascmhl").exists());
        fs::write(card.path().join("clips/a.mov"), "hi\n").unwrap();
        write_mhl_manifest(&output_path).unwrap();
        fs::write(card.path().join("ascmhl").join(CHAIN_FILE_NAME), "invalid").unwrap();
        write_mhl_manifest(&output_path).unwrap();
    }
}

#[test]
#[ignore = "needs the ascmhl package in python3"]
fn reference_tool_verifies_the_siblings_of_a_single_file() {
    // The last file starts a history, because the card's history lists nothing in its directory.
    for (name, history_name) in
        [("clips/a.mov", "ascmhl"), ("clips/new.mov", "ascmhl"), ("clips/empty/new.mov", "clips/empty/ascmhl")]
    {
        let card = create_card();
        let root = &card.path().canonicalize().unwrap();
        fs::write(root.join("clips/sibling.mov"), "sibling").unwrap();
        assert!(run_reference_tool("create -h md5", root));
        fs::write(root.join(name), "hi\n").unwrap();
        assert_eq!(write_mhl_manifest(&root.join(name)).unwrap().parent().unwrap(), root.join(history_name));
        assert!(run_reference_tool("verify", root), "{name}");
        write_mhl_manifest(root).unwrap();
        fs::write(root.join("clips/sibling.mov"), "changed").unwrap();
        assert!(!run_reference_tool("create -h md5", root), "{name}");
    }
}

#[test]
#[ignore = "needs the ascmhl package in python3"]
fn reference_tool_follows_the_normalization_of_a_single_file() {
    for prefix in ["", "clips/"] {
        let card = create_card();
        let [composed_path, decomposed_path] =
            ["\u{e9}.mov", "e\u{301}.mov"].map(|name| card.path().join(format!("{prefix}{name}")));
        fs::write(&composed_path, "cut").unwrap();
        write_mhl_manifest(card.path()).unwrap();
        fs::remove_file(composed_path).unwrap();
        fs::write(&decomposed_path, "changed").unwrap();
        assert_error!(write_mhl_manifest(&decomposed_path), MhlFailed);
        fs::write(&decomposed_path, "cut").unwrap();
        assert!(write_and_read_manifest(&decomposed_path).contains("<previousPath>"));
        assert!(run_reference_tool("verify", card.path()), "{prefix:?}");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn single_file_is_not_a_rename_of_an_existing_file() {
    let directory = tempfile::tempdir().unwrap();
    for name in ["\u{e9}.mov", "e\u{301}.mov"] {
        fs::write(directory.path().join(name), name).unwrap();
        assert!(write_and_read_manifest(&directory.path().join(name)).contains("original"));
    }
}
