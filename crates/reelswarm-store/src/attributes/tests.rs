use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::Path;
use std::time::{Duration, SystemTime};

use rand::{SeedableRng, rngs::StdRng};
use reelswarm_sys::fault_injection::{SystemCall, fail_calls};
use rustix::io::Errno;

use super::extended::Attribute;
use super::*;
use crate::Source;
use crate::listing::{Entry, Listing, encode_listing};
use crate::scan::scan_tree;
use crate::test_support::{mutate_bytes, set_attribute};
use crate::warnings::Warnings;

fn read_attributes(path: &Path) -> Vec<Attribute> {
    AttributeSnapshot::read(path, &mut Warnings::default()).shared
}

fn apply_record(record: &FileRecord, path: &Path) -> Vec<String> {
    let mut warnings = Warnings::default();
    record.apply(&File::create(path).unwrap(), path, &mut warnings);
    warnings.into_messages()
}

fn build_record(names: &[&str]) -> FileRecord {
    let attributes = names.iter().map(|name| Attribute { name: name.as_bytes().into(), value: b"v".into() }).collect();
    FileRecord { modified_seconds: 1, modified_nanoseconds: 2, is_executable: true, is_truncated: false, attributes }
}

#[test]
fn record_keeps_the_time_the_execute_bits_and_the_attributes() {
    let directory = tempfile::tempdir().unwrap();
    let [source_path, output_path] = ["source", "output"].map(|name| directory.path().join(name));
    let modified_time = SystemTime::UNIX_EPOCH + Duration::new(1_000_000_000, 123_456_789);
    let file = File::create(&source_path).unwrap();
    for (name, value) in [("com.apple.ResourceFork", &[7; 286][..]), ("empty", b""), ("com.apple.quarantine", b"0")] {
        set_attribute(&source_path, name, value);
    }
    file.set_permissions(Permissions::from_mode(0o6777)).and_then(|()| file.set_modified(modified_time)).unwrap();
    let encoded = [Source::open(&source_path).unwrap().encode_file_record(), vec![0; 50]].concat();
    File::create(&output_path).unwrap().set_permissions(Permissions::from_mode(0o640)).unwrap();
    assert_eq!(apply_record(&FileRecord::decode(&encoded).unwrap(), &output_path), [""; 0]);
    let metadata = fs::metadata(&output_path).unwrap();
    assert_eq!((metadata.mode() & 0o7777, metadata.modified().unwrap()), (0o750, modified_time));
    assert_eq!(read_attributes(&output_path), read_attributes(&source_path));
    assert_eq!(read_attributes(&output_path).len(), 2);
}

#[test]
fn attribute_that_exceeds_a_record_is_reported_to_both_sides() {
    let directory = tempfile::tempdir().unwrap();
    let [source_path, output_path] = ["source", "output"].map(|name| directory.path().join(name));
    fs::write(&source_path, "").unwrap();
    set_attribute(&source_path, "com.apple.ResourceFork", &[7; 3000]);
    set_attribute(&source_path, "label", b"red");
    let source = Source::open(&source_path).unwrap();
    assert!(source.warnings()[0].contains("resource fork") && source.warnings()[0].contains("3000 bytes"));
    assert!(
        apply_record(&FileRecord::decode(&source.encode_file_record()).unwrap(), &output_path)[0].contains("too large")
    );
    assert_eq!(read_attributes(&output_path), [Attribute { name: b"label".into(), value: b"red".into() }]);
}

#[test]
fn security_relevant_and_malformed_names_are_never_applied() {
    let directory = tempfile::tempdir().unwrap();
    let (path, long_name) = (directory.path().join("output"), "n".repeat(256));
    let names = [
        "security.capability",
        "system.posix_acl_access",
        "trusted.overlay.redirect",
        "overlay.redirect",
        "ntacl",
        "com.apple.system.Security",
        "com.apple.decmpfs",
        "com.apple.macl",
        "../other",
        "a\0b",
        "",
        &long_name,
    ];
    for name in names {
        assert!(apply_record(&build_record(&[name]), &path)[0].contains("not permitted"), "{name:?}");
    }
    assert!(reelswarm_sys::list_attribute_names(&path).unwrap().iter().all(|name| name.ends_with(b".provenance")));
}

#[test]
fn attributes_that_the_volume_refuses_are_reported_and_bounded() {
    let directory = tempfile::tempdir().unwrap();
    fail_calls(&[SystemCall::WriteAttribute], Errno::NOTSUP);
    let messages = apply_record(&build_record(&["label"; 100]), &directory.path().join("output"));
    assert!(messages[0].contains("cannot hold the attribute \"label\""), "{messages:?}");
    assert_eq!(messages[5..], ["95 more warnings"]);
}

#[test]
fn table_reaches_only_listed_files_and_directories() {
    let directory = tempfile::tempdir().unwrap();
    let [root, outside] = ["root", "outside"].map(|name| directory.path().join(name));
    fs::create_dir(&root).and_then(|()| fs::write(root.join("a"), "")).and_then(|()| fs::write(&outside, "")).unwrap();
    symlink("a", root.join("link")).unwrap();
    let entries: Vec<_> = scan_tree(&root, |_| ()).unwrap().into_iter().map(|(entry, ())| entry).collect();
    let listing = Listing::decode(&encode_listing(&entries)).unwrap();
    let mut encoder = TableEncoder::default();
    for path in ["link", "../outside", ""] {
        let snapshot = AttributeSnapshot { shared: build_record(&["label"]).attributes, hash: blake3::hash(b"") };
        encoder.add_entry(&Entry { path: path.into(), ..entries[0].clone() }, snapshot, &mut Warnings::default());
    }
    let apply = |table: &[u8]| {
        let mut warnings = Warnings::default();
        apply_table(table, &listing, |entry| File::open(root.join(entry.relative_path())), &mut warnings);
        warnings.into_messages()
    };
    let (table, mut rng) = (encoder.finish().unwrap(), StdRng::seed_from_u64(1));
    assert_eq!(apply(&table), [""; 0]);
    assert_eq!([&root, &root.join("a")].map(|path| read_attributes(path).len()), [1, 0]);
    assert!(apply(&table[..table.len() - 1])[0].contains("malformed"));
    (0..2000).for_each(|_| drop(apply(&mutate_bytes(&table, &mut rng))));
    assert_eq!(read_attributes(&outside), []);
}

#[test]
fn encodings_match_the_specification() {
    let specification = include_str!("../../../../docs/formats/pieces.md");
    let (record, mut encoder) = (build_record(&["k"]), TableEncoder::default());
    let entry = Entry {
        path: "a".into(),
        modified_seconds: 0,
        modified_nanoseconds: 0,
        kind: crate::listing::EntryKind::Directory,
    };
    let snapshot = AttributeSnapshot { shared: record.attributes.clone(), hash: blake3::hash(b"") };
    encoder.add_entry(&entry, snapshot, &mut Warnings::default());
    for (name, encoded) in [("file_record", record.encode()), ("attribute_table", encoder.finish().unwrap())] {
        let expected = format!("{name} = {}\n", hex::encode(encoded));
        assert!(specification.contains(&expected), "{expected}");
    }
}

#[test]
fn attribute_of_the_user_with_a_refused_name_is_reported() {
    for (name, expected_count) in [("scene/take", 1), ("system.camera", 1), ("com.apple.quarantine", 0)] {
        let file = tempfile::NamedTempFile::new().unwrap();
        set_attribute(file.path(), name, b"12A/3");
        assert_eq!(Source::open(file.path()).unwrap().warnings().len(), expected_count, "{name}");
    }
}
