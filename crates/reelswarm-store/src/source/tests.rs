use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, PermissionsExt, symlink};

use super::*;
use crate::listing::{Listing, decode_header};
use crate::test_support::{assert_error, is_page_cached, set_attribute};

#[test]
fn change_is_detected_with_restored_mtime() {
    let changes: [fn(&File) -> io::Result<()>; 3] =
        [|file| file.write_all_at(b"x", 0), |file| file.write_all_at(b"x", 5), |file| file.set_len(2)];
    for apply_change in changes {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("cut.mov");
        fs::write(&path, b"frame").unwrap();
        let sources = [Source::open(&path).unwrap(), Source::open(&directory).unwrap()];
        let file = File::options().write(true).open(&path).unwrap();
        let modified_time = file.metadata().unwrap().modified().unwrap();
        apply_change(&file).and_then(|()| file.set_modified(modified_time)).unwrap();
        for source in sources {
            assert_error!(source.read_at(0, &mut vec![0; source.size_bytes() as usize]), SourceChanged);
            assert_error!(source.verify_unchanged(), SourceChanged);
        }
    }
}

#[test]
fn large_source_is_evicted_behind_the_reader() {
    for size_bytes in [2 * EVICTION_DISTANCE_BYTES, 1 << 30] {
        let directory = tempfile::tempdir().unwrap();
        let file_path = directory.path().join("cut.mov");
        for path in [&*file_path, directory.path()] {
            let file = File::options().read(true).write(true).create(true).truncate(true).open(&file_path).unwrap();
            let offsets = [1 << 20, EVICTION_DISTANCE_BYTES - (1 << 20)];
            offsets.into_iter().try_for_each(|offset| file.write_all_at(b"frame", offset)).unwrap();
            file.set_len(size_bytes).and_then(|()| file.sync_all()).unwrap();
            let source = Source::open(path).unwrap();
            source.advise_sequential_read(EVICTION_DISTANCE_BYTES);
            let expected = [!reelswarm_sys::should_evict(path, size_bytes), true];
            assert_eq!(offsets.map(|offset| is_page_cached(&file, offset)), expected, "{path:?}, {size_bytes} bytes");
            source.advise_sequential_read(size_bytes - ADVICE_BLOCK_BYTES);
            source.verify_unchanged().unwrap();
        }
    }
}

#[test]
fn added_or_removed_entry_is_detected() {
    let directory = tempfile::tempdir().unwrap();
    let changes: [fn(PathBuf) -> io::Result<()>; 2] = [fs::create_dir, fs::remove_dir];
    for apply_change in changes {
        let source = Source::open(&directory).unwrap();
        apply_change(directory.path().join("clips")).unwrap();
        assert_error!(source.verify_unchanged(), SourceChanged);
    }
}

#[test]
fn special_files_and_escaping_links_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("entry");
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    assert_error!(Source::open(&path), UnsupportedSource);
    assert_error!(Source::open(&directory), UnsupportedSource);
    fs::remove_file(&path).and_then(|()| std::os::unix::fs::symlink("../outside", &path)).unwrap();
    assert_error!(Source::open(&directory), UnsupportedSource);
}

fn hash_pieces(source: &Source) -> (PieceLayout, Vec<SubtreeHash>) {
    let (layout, stream) = (PieceLayout::new(source.size_bytes()).unwrap(), read_stream(source));
    let pieces = (0..).zip(stream.chunks(layout.piece_bytes()));
    (layout, pieces.map(|(index, piece)| hash_plaintext_piece(layout, index, piece)).collect())
}

fn read_stream(source: &Source) -> Vec<u8> {
    let mut stream = vec![0; source.size_bytes() as usize];
    source.read_at(0, &mut stream).unwrap();
    stream
}

/// Returns `path`, `path/`, `path=content` or `path->target` for each entry below the root.
fn describe_entries(source: &Source) -> Vec<String> {
    let stream = read_stream(source);
    let listing = Listing::decode(&stream[..decode_header(stream.first_chunk().unwrap()).unwrap().0]).unwrap();
    let entries = listing.entries().iter().enumerate().skip(1).map(|(index, entry)| {
        let range = listing.get_content_range(index);
        let (separator, text) = match &entry.kind {
            EntryKind::Directory => ("/", &[][..]),
            EntryKind::File { .. } => ("=", &stream[range.start as usize..range.end as usize]),
            EntryKind::Symlink { target } => ("->", &target[..]),
        };
        format!("{}{separator}{}", entry.relative_path().display(), String::from_utf8_lossy(text))
    });
    entries.collect()
}

#[test]
fn metadata_change_is_accepted_unless_the_content_changes_too() {
    let changes: [fn(&Path); 4] = [
        |path| set_attribute(path, "com.apple.lastuseddate#PS", b"now"),
        |path| set_attribute(path, "position", b"2"),
        |path| fs::set_permissions(path, Permissions::from_mode(0o600)).unwrap(),
        |path| fs::hard_link(path, path.with_file_name("../backup")).unwrap(),
    ];
    for (apply_change, is_directory) in changes.into_iter().flat_map(|change| [(change, false), (change, true)]) {
        let directory = tempfile::tempdir().unwrap();
        let (card, path) = (directory.path().join("card"), directory.path().join("card/cut.mov"));
        fs::create_dir(&card).and_then(|()| fs::write(&path, [7; 40_000])).unwrap();
        set_attribute(&path, "position", b"1");
        let source = Source::open(if is_directory { &card } else { &path }).unwrap();
        let (layout, hashes) = hash_pieces(&source);
        apply_change(&path);
        set_attribute(&card, "label", b"red");
        assert_eq!(hash_pieces(&source).1, hashes);
        source.verify_content(layout, &hashes).and_then(|()| source.verify_unchanged()).unwrap();

        let file = File::options().write(true).open(&path).unwrap();
        let modified_time = file.metadata().unwrap().modified().unwrap();
        file.write_all_at(b"x", 30_000).and_then(|()| file.set_modified(modified_time)).unwrap();
        drop(file);
        assert_error!(source.verify_content(layout, &hashes), SourceChanged);
    }
}

#[test]
fn system_files_may_appear_change_and_disappear() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name| directory.path().join(name);
    fs::create_dir(get_path("clips")).unwrap();
    [".DS_Store", "clips/._a.mov", "clips/a.mov"]
        .into_iter()
        .for_each(|name| fs::write(get_path(name), "old").unwrap());
    let source = Source::open(&directory).unwrap();
    [".DS_Store", "clips/.DS_Store", "Thumbs.db"]
        .into_iter()
        .for_each(|name| fs::write(get_path(name), "longer").unwrap());
    fs::remove_file(get_path("clips/._a.mov")).and_then(|()| fs::create_dir(get_path(".fseventsd"))).unwrap();
    assert_eq!(describe_entries(&source), [".DS_Store=old", "clips/", "clips/._a.mov=old", "clips/a.mov=old"]);
    let (layout, hashes) = hash_pieces(&source);
    source.verify_content(layout, &hashes).and_then(|()| source.verify_unchanged()).unwrap();
    fs::write(get_path("clips/b.mov"), "").unwrap();
    assert_error!(source.verify_unchanged(), SourceChanged);
}

/// Root can read everything, so the thread becomes an ordinary user. Linux keeps a user ID for each thread.
#[cfg(target_os = "linux")]
#[test]
fn unreadable_system_items_are_skipped() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name| directory.path().join(name);
    let set_mode = |name, mode| fs::set_permissions(get_path(name), Permissions::from_mode(mode)).unwrap();
    let directory_names = ["lost+found", ".Trashes", ".AppleDouble"];
    directory_names.into_iter().for_each(|name| fs::create_dir(get_path(name)).map(|()| set_mode(name, 0)).unwrap());
    [".DS_Store", "a.mov"].into_iter().for_each(|name| fs::write(get_path(name), "a").unwrap());
    [(".", 0o755), ("a.mov", 0o644), (".DS_Store", 0)].into_iter().for_each(|(name, mode)| set_mode(name, mode));
    let describe_as_user = || {
        if rustix::process::geteuid().is_root() {
            rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(65_534)).unwrap();
        }
        assert!(fs::read_dir(get_path("lost+found")).is_err());
        Source::open(&directory).map(|source| describe_entries(&source))
    };
    let describe_in_thread = || std::thread::scope(|scope| scope.spawn(describe_as_user).join().unwrap());
    assert_eq!(describe_in_thread().unwrap(), ["a.mov=a"]);
    fs::create_dir(get_path("private")).map(|()| set_mode("private", 0)).unwrap();
    assert_error!(describe_in_thread(), Io);
    directory_names.into_iter().chain(["private"]).for_each(|name| set_mode(name, 0o700));
}

#[test]
fn links_that_leave_the_directory_are_replaced_on_request() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name| directory.path().join(name);
    ["bundle", "bundle/media", "raid", "raid/day"].into_iter().for_each(|name| fs::create_dir(get_path(name)).unwrap());
    for (name, content) in [("bundle/x", "project"), ("raid/x", "x"), ("raid/day/y", "y")] {
        fs::write(get_path(name), content).unwrap();
    }
    let links = [
        (get_path("raid/x"), "bundle/media/absolute"),
        ("../raid/day".into(), "bundle/day"),
        ("media/absolute".into(), "bundle/inner"),
        ("y".into(), "raid/day/inner"),
        // In the share, this text would name `bundle/x`.
        ("../x".into(), "raid/day/outer"),
    ];
    links.into_iter().for_each(|(target, name)| symlink(target, get_path(name)).unwrap());
    let message = Source::open(get_path("bundle")).err().unwrap().to_string();
    assert!(message.contains("../raid/day") && message.contains("--follow-links"), "{message}");

    let open_bundle = || Source::open_with_policy(get_path("bundle"), LinkPolicy::FollowExternal);
    let source = open_bundle().unwrap();
    let expected = "day/ day/inner->y day/outer=x day/y=y inner->media/absolute media/ media/absolute=x x=project";
    assert_eq!(describe_entries(&source).join(" "), expected);
    source.verify_unchanged().unwrap();
    let link_path = get_path("bundle/media/absolute");
    let replace_link = |target| fs::remove_file(&link_path).and_then(|()| symlink(get_path(target), &link_path));
    replace_link("raid/day/y").unwrap();
    assert_error!(source.verify_unchanged(), SourceChanged);

    for (target, expected) in [("missing", "cannot be opened"), (".", "contains the link")] {
        replace_link(target).unwrap();
        let message = open_bundle().err().unwrap().to_string();
        assert!(message.contains("media/absolute") && message.contains(expected), "{message}");
    }
    replace_link("raid/x").and_then(|()| symlink(get_path("bundle"), get_path("raid/day/cycle"))).unwrap();
    assert!(open_bundle().err().unwrap().to_string().contains("contains the link"));
}
