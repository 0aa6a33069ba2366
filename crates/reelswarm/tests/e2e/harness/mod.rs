//! Groups of daemons in a temporary directory. A failing test prints the end of each daemon's log.

mod command;
mod node;
mod relay;
mod replication;

use std::fs;
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;

pub use self::command::RunningCommand;
pub use self::node::{Node, reserve_port};
pub use self::relay::Relay;
pub use self::replication::{RollbackMethod, copy_directory, wait_for_equal_indexes};

/// Only ends a test that would otherwise hang, so it is generous enough for a loaded machine.
const TEST_TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A setting under which a file of [`SLOW_FILE_BYTES`] takes 20 s, so that a test can act in mid-transfer.
const SLOW_UPLOAD_CONFIG: &str = r#"lan_rate_limit = "200 kB/s""#;
const SLOW_FILE_BYTES: usize = 4_000_000;

/// A launcher for [`Node::start_daemon_after`] whose script may mount volumes that only the daemon sees.
#[cfg(target_os = "linux")]
pub const MOUNT_NAMESPACE_LAUNCHER: &[&str] = &["unshare", "--map-root-user", "--mount"];

/// The temporary directory of one test, and the working directory of its commands.
pub struct Workspace(TempDir);

impl Workspace {
    pub fn new() -> Self {
        Self(TempDir::with_prefix("reelswarm-test-").unwrap())
    }

    pub fn get_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(name)
    }

    /// Returns a node that has not joined a group.
    pub fn create_node(&self, name: &str) -> Node {
        Node::new(self.0.path(), name)
    }

    /// Starts one member per name, all at one site. The first is the admin and has the root key.
    pub fn start_group<const N: usize>(&self, names: [&str; N]) -> [Node; N] {
        let mut nodes = names.map(|name| self.create_node(name));
        Self::start_nodes(&mut nodes);
        nodes
    }

    /// As [`Self::start_group`], for nodes that exist already.
    pub fn start_nodes<const N: usize>(nodes: &mut [Node; N]) {
        let (admin, others) = nodes.split_first_mut().unwrap();
        admin.init_group();
        admin.start_daemon();
        for node in others {
            node.join_group(&admin.create_token(&[&node.name])).expect_json();
            node.start_daemon();
        }
        for node in nodes {
            node.wait_for_json(&["status"], |status| status["state"] == "ready" && status["member_count"] == N);
        }
    }

    /// Admits and starts a node. `invite_arguments` follow `invite` on `inviter`.
    pub fn add_node(&self, name: &str, inviter: &Node, invite_arguments: &[&str]) -> Node {
        let mut node = self.create_node(name);
        node.join_group(&inviter.create_token(invite_arguments)).expect_json();
        node.start_daemon();
        node.wait_for_json(&["status"], |status| status["state"] == "ready");
        node
    }

    /// Writes pseudorandom content that depends on `name`.
    pub fn write_source(&self, name: &str, size_bytes: usize) {
        let mut content = vec![0; size_bytes];
        blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut content);
        fs::write(self.get_path(name), content).unwrap();
    }

    pub fn extract_archive(&self, archive_path: &str) {
        let mut command = std::process::Command::new("tar");
        RunningCommand::spawn(command.args(["-xzf", archive_path]).current_dir(&self.0)).wait_for_exit().expect_text();
    }

    pub fn read_file(&self, name: impl AsRef<Path>) -> Vec<u8> {
        fs::read(self.get_path(name)).unwrap()
    }

    pub fn create_directory(&self, name: &str) {
        fs::create_dir(self.get_path(name)).unwrap();
    }

    /// Returns the sorted names in a directory, hidden ones included.
    pub fn list_directory(&self, name: &str) -> Vec<String> {
        let entries = fs::read_dir(self.get_path(name)).unwrap();
        let mut names: Vec<_> = entries.map(|entry| entry.unwrap().file_name().display().to_string()).collect();
        names.sort();
        names
    }

    /// Omits the staging directories of live jobs.
    pub fn list_published_names(&self, name: &str) -> Vec<String> {
        self.list_directory(name).into_iter().filter(|name| !name.starts_with(".reelswarm-staging-")).collect()
    }

    #[track_caller]
    pub fn assert_empty_directory(&self, name: &str) {
        assert_eq!(self.list_directory(name), Vec::<String>::new());
    }

    #[track_caller]
    pub fn assert_equal_files(&self, actual: &str, expected: &str) {
        assert!(self.read_file(actual) == self.read_file(expected), "{actual} differs from {expected}");
    }
}

/// Polls until `poll` returns `Ok`. At the timeout, the latest `Err` becomes the panic message.
#[track_caller]
pub fn wait_until<T>(mut poll: impl FnMut() -> Result<T, String>) -> T {
    let start_time = Instant::now();
    loop {
        match poll() {
            Ok(value) => return value,
            Err(message) => assert!(start_time.elapsed() < TEST_TIMEOUT, "timed out: {message}"),
        }
        std::thread::sleep(start_time.elapsed().clamp(Duration::from_millis(2), POLL_INTERVAL));
    }
}

/// Returns the string `field` of each element of `array`.
#[track_caller]
pub fn collect_field<'a>(array: &'a Value, field: &str) -> Vec<&'a str> {
    array.as_array().unwrap().iter().map(|element| element[field].as_str().unwrap()).collect()
}

#[track_caller]
pub fn get_string(document: &Value, field: &str) -> String {
    document[field].as_str().unwrap_or_else(|| panic!("{field} is not a string in {document}")).to_owned()
}

pub fn list_files_recursively(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.flat_map(|path| if path.is_dir() { list_files_recursively(&path) } else { vec![path] });
    paths.filter(|path| path.is_file()).collect()
}

/// Opens 100 idle connections to a daemon's HTTP port, and asserts that it closes all but the latest 64.
pub fn exceed_connection_limit(address: SocketAddr) -> Vec<TcpStream> {
    let streams: Vec<_> = (0..100).map(|_| TcpStream::connect(address).unwrap()).collect();
    for stream in &streams[..100 - 64] {
        stream.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
        assert_eq!(stream.peek(&mut [0]).unwrap(), 0);
    }
    streams
}

/// Flips one bit in the middle of the largest file of the piece store.
pub fn corrupt_store(data_directory: &Path) {
    let paths = list_files_recursively(&data_directory.join("store"));
    let path = paths.iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut content = fs::read(path).unwrap();
    let index = content.len() / 2;
    content[index] ^= 1;
    fs::write(path, content).unwrap();
}

/// A sharer with a rate limit, its published file `cut.mov`, one fetcher and an empty directory `outputs`.
pub struct SlowTransfer {
    pub sharer: Node,
    pub fetcher: Node,
    pub file_id: String,
}

impl SlowTransfer {
    pub fn new(workspace: &Workspace) -> Self {
        let [mut sharer] = workspace.start_group(["sharer"]);
        sharer.set_config(SLOW_UPLOAD_CONFIG);
        let fetcher = workspace.add_node("fetcher", &sharer, &["fetcher"]);
        workspace.write_source("cut.mov", SLOW_FILE_BYTES);
        workspace.create_directory("outputs");
        let file_id = sharer.publish_file(&["cut.mov"]);
        Self { sharer, fetcher, file_id }
    }

    pub fn remove_rate_limit(&mut self) {
        self.sharer.set_config("");
    }
}
