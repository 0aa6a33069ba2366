use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::TempDir;

use super::*;
use crate::admission::Token;
use crate::error::ErrorKind;

fn build_options(listen: &str) -> NetworkOptions {
    NetworkOptions {
        site: "london".into(),
        listen: Listen::Address(listen.parse().unwrap()),
        advertise: None,
        device_name: None,
    }
}

fn init_test_group(directory: &DataDirectory) -> Result<Enrollment, NodeError> {
    init_group(directory, "valmora", "ana", &build_options("127.0.0.1:7400"), None)
}

fn create_directory() -> (TempDir, DataDirectory) {
    let root = tempfile::tempdir().unwrap();
    let directory = DataDirectory::new(root.path().join("data"));
    (root, directory)
}

fn get_mode(path: &Path) -> u32 {
    path.metadata().unwrap().permissions().mode() & 0o777
}

#[test]
fn init_creates_private_files_and_is_refused_a_second_time() {
    let (_root, directory) = create_directory();
    init_test_group(&directory).unwrap();
    let identity = fs::read(directory.identity_path()).unwrap();
    assert!(init_test_group(&directory).unwrap_err().message.contains("already holds a device"));
    assert_eq!(fs::read(directory.identity_path()).unwrap(), identity);
    assert_eq!(get_mode(directory.path()), 0o700);
    assert_eq!([directory.identity_path(), directory.root_key_path()].map(|path| get_mode(&path)), [0o600; 2]);
    assert!(!directory.setup_seed_path().exists());
}

#[test]
fn unrelated_directory_is_left_unchanged() {
    let (_root, directory) = create_directory();
    fs::create_dir_all(directory.path().join("footage")).unwrap();
    fs::set_permissions(directory.path(), fs::Permissions::from_mode(0o755)).unwrap();
    assert!(init_test_group(&directory).unwrap_err().message.contains("is not empty"));
    assert_eq!((get_mode(directory.path()), fs::read_dir(directory.path()).unwrap().count()), (0o755, 1));
}

#[test]
fn interrupted_setup_keeps_its_keys_and_can_be_repeated() {
    let (_root, directory) = create_directory();
    let derive_id =
        |secret| PendingSetup::begin(&directory, Some(&Token::build_sample(secret))).unwrap().signing_key.device_id();
    assert_eq!(derive_id([1; 16]), derive_id([1; 16]));
    assert_ne!(derive_id([1; 16]), derive_id([2; 16]));
    fs::write(directory.config_path(), "").unwrap();
    fs::write(directory.root_key_path(), "").unwrap();
    assert_eq!(init_test_group(&directory).unwrap().member, "ana");
}

#[test]
fn interrupted_init_reuses_its_exported_root_key_and_no_other_file() {
    let options = build_options("127.0.0.1:7400");
    for is_export_empty in [false, true] {
        let (root, directory) = create_directory();
        let (key_path, other_path) = (root.path().join("root-key.txt"), root.path().join("other"));
        let init_with_key = |path| init_group(&directory, "valmora", "ana", &options, Some(path));
        // The configuration is written after the export.
        drop(PendingSetup::begin(&directory, None).unwrap());
        fs::create_dir(directory.config_path()).unwrap();
        init_with_key(&key_path).unwrap_err();
        fs::remove_dir(directory.config_path()).unwrap();
        assert!(key_path.exists());
        if is_export_empty {
            fs::write(&key_path, "").unwrap();
        }
        fs::write(&other_path, "").unwrap();
        assert_eq!(init_with_key(&other_path).unwrap_err().kind, ErrorKind::OutputExists);
        init_with_key(&key_path).unwrap();
        assert!(!directory.root_key_path().exists() && !directory.path().join("setup-export").exists());
        restore_root_key(&directory, &key_path).unwrap();
    }
}

#[test]
fn invalid_advertised_address_creates_no_directory() {
    let (_root, directory) = create_directory();
    let mut options = NetworkOptions { advertise: Some("0.0.0.0".into()), ..build_options("0.0.0.0:7400") };
    let error = init_group(&directory, "valmora", "ana", &options, None).unwrap_err();
    assert!(error.kind == ErrorKind::Usage && error.message.contains("cannot be dialed"), "{error}");
    assert!(!directory.path().exists());
    options.advertise = Some("127.0.0.1".into());
    init_group(&directory, "valmora", "ana", &options, None).unwrap();
}

#[test]
fn root_key_backup_never_overwrites_and_fits_only_its_group() {
    let [(root, directory), (_other_root, other_directory)] = [create_directory(), create_directory()];
    init_test_group(&directory).and(init_test_group(&other_directory)).unwrap();
    let (key_path, backup_path) = (directory.root_key_path(), root.path().join("backup"));
    let original = fs::read(&key_path).unwrap();
    assert_eq!(back_up_root_key(&directory, &key_path, true).unwrap_err().kind, ErrorKind::Usage);
    assert_eq!(
        back_up_root_key(&directory, &other_directory.root_key_path(), true).unwrap_err().kind,
        ErrorKind::OutputExists
    );
    back_up_root_key(&directory, &backup_path, true).unwrap();
    assert!(!key_path.exists());
    assert_eq!(get_mode(&backup_path), 0o600);
    assert!(restore_root_key(&other_directory, &backup_path).unwrap_err().message.contains("another group"));
    restore_root_key(&directory, &backup_path).unwrap();
    assert_eq!(fs::read(&key_path).unwrap(), original);
}
