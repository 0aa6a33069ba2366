//! One device: its data directory, its daemon and its commands.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::command::{CommandOutput, RunningCommand};
use super::{collect_field, get_string, wait_until};

/// Below the ephemeral ports of Linux and macOS, so that no outgoing connection takes the port of a stopped daemon.
const PORT_RANGE: Range<u16> = 12_000..32_000;
const CONFIG_MARKER: &str = "\n# Settings of the test\n";
const PRINTED_LOG_LINE_COUNT: usize = 30;

pub struct Node {
    pub name: String,
    /// Takes effect at `init_group` or `join_group`.
    pub site: String,
    pub data_directory: PathBuf,
    /// Runs the commands, and the daemon from its next start.
    pub binary_path: PathBuf,
    working_directory: PathBuf,
    /// Reserves the TCP port with the same number among concurrent test processes.
    port_lock: UdpSocket,
    daemon: Option<RunningCommand>,
    /// The logs of the daemons that have stopped.
    pub log: String,
}

impl Node {
    pub(super) fn new(working_directory: &Path, name: &str) -> Self {
        Self {
            name: name.to_owned(),
            site: "london".to_owned(),
            data_directory: working_directory.join(format!("{name}.data")),
            binary_path: env!("CARGO_BIN_EXE_reelswarm").into(),
            working_directory: working_directory.to_owned(),
            port_lock: reserve_port(),
            daemon: None,
            log: String::new(),
        }
    }

    pub fn get_listen_address(&self) -> SocketAddr {
        self.port_lock.local_addr().unwrap()
    }

    pub fn init_group(&self) -> Value {
        self.run_enrollment(&["init", "--group", "test", "--name", &self.name]).expect_json()
    }

    pub fn join_group(&self, token: &str) -> CommandOutput {
        self.run_enrollment(&["join", token])
    }

    /// Appends this node's `--site` and `--listen` to `arguments`.
    pub fn run_enrollment(&self, arguments: &[&str]) -> CommandOutput {
        let address = self.get_listen_address().to_string();
        self.run_command(&[arguments, &["--site", &self.site, "--listen", &address]].concat())
    }

    /// Replaces the settings of the previous call, and restarts the daemon if it is running.
    pub fn set_config(&mut self, settings: &str) {
        let path = self.data_directory.join("config.toml");
        let text = fs::read_to_string(&path).unwrap();
        let original_text = text.split(CONFIG_MARKER).next().unwrap();
        fs::write(path, format!("{original_text}{CONFIG_MARKER}{settings}\n")).unwrap();
        if self.daemon.is_some() {
            self.stop_daemon();
            self.start_daemon();
        }
    }

    /// Returns once the daemon answers, in any state.
    pub fn start_daemon(&mut self) {
        self.start_daemon_with(self.build_command());
    }

    /// `command` is [`Self::build_command`], possibly behind a wrapper that executes it in the same process.
    pub fn start_daemon_with(&mut self, mut command: Command) {
        assert!(self.daemon.is_none(), "the daemon of {} is already running", self.name);
        // The working directory differs from the clients', which exposes any relative path that reaches the daemon.
        self.daemon = Some(RunningCommand::spawn(command.arg("daemon").current_dir("/")));
        wait_until(|| {
            let exit_status = self.daemon.as_mut().unwrap().process.try_wait().unwrap();
            assert_eq!(exit_status, None, "the daemon of {} exited at start", self.name);
            self.poll_json(&["status"], |_| true)
        });
    }

    /// Runs the shell command `script` in the daemon's process before the daemon. `launcher` executes the shell.
    pub fn start_daemon_after(&mut self, launcher: &[&str], script: &str) {
        let (mut command, daemon) = (Command::new("env"), self.build_command());
        command.args(launcher).args(["sh", "-c", &format!(r#"{script} && exec "$@""#), "sh"]);
        command.arg(daemon.get_program()).args(daemon.get_args());
        self.start_daemon_with(command);
    }

    pub fn get_daemon_id(&self) -> Pid {
        Pid::from_child(&self.daemon.as_ref().unwrap().process)
    }

    pub fn signal_daemon(&self, signal: Signal) {
        kill_process(self.get_daemon_id(), signal).unwrap();
    }

    /// Sends SIGTERM and asserts a clean exit.
    pub fn stop_daemon(&mut self) {
        self.signal_daemon(Signal::TERM);
        assert_eq!(self.reap_daemon(), Some(0));
    }

    pub fn kill_daemon(&mut self) {
        self.daemon.as_mut().unwrap().process.kill().unwrap();
        self.reap_daemon();
    }

    fn reap_daemon(&mut self) -> Option<i32> {
        let output = self.daemon.take().unwrap().wait_for_exit();
        self.log += &output.stderr;
        output.exit_code
    }

    /// Returns the binary with this node's `--data-dir`.
    pub fn build_command(&self) -> Command {
        let mut command = Command::new(&self.binary_path);
        command.env("REELSWARM_KEY_STORAGE", "file");
        command.current_dir(&self.working_directory).arg("--data-dir").arg(&self.data_directory);
        command
    }

    /// Starts a command with `--json`.
    pub fn spawn_command(&self, arguments: &[&str]) -> RunningCommand {
        RunningCommand::spawn(self.build_command().arg("--json").args(arguments))
    }

    /// Runs a command with `--json`.
    #[track_caller]
    pub fn run_command(&self, arguments: &[&str]) -> CommandOutput {
        self.spawn_command(arguments).wait_for_exit()
    }

    #[track_caller]
    pub fn run_json(&self, arguments: &[&str]) -> Value {
        self.run_command(arguments).expect_json()
    }

    /// Runs a command without `--json`, asserts success and returns stdout.
    #[track_caller]
    pub fn run_text(&self, arguments: &[&str]) -> String {
        RunningCommand::spawn(self.build_command().args(arguments)).wait_for_exit().expect_text()
    }

    /// Repeats a command until it succeeds with a document that satisfies `predicate`.
    #[track_caller]
    pub fn wait_for_json(&self, arguments: &[&str], predicate: impl Fn(&Value) -> bool) -> Value {
        wait_until(|| self.poll_json(arguments, &predicate))
    }

    fn poll_json(&self, arguments: &[&str], predicate: impl Fn(&Value) -> bool) -> Result<Value, String> {
        let output = self.run_command(arguments);
        let document = serde_json::from_str(&output.stdout).ok().filter(|_| output.exit_code == Some(0));
        document.filter(predicate).ok_or_else(|| format!("{arguments:?} on {}: {output:?}", self.name))
    }

    #[track_caller]
    pub fn create_token(&self, invite_arguments: &[&str]) -> String {
        get_string(&self.run_json(&[&["invite"], invite_arguments].concat()), "token")
    }

    /// Waits until the share is saved and returns its file ID.
    #[track_caller]
    pub fn save_file(&self, path: &str) -> String {
        let status = self.run_json(&["share", path]);
        assert_eq!(status["state"], "saved");
        get_string(&status, "file_id")
    }

    /// Returns the file ID as soon as it exists. `arguments` follow `share --no-wait`.
    #[track_caller]
    pub fn start_share(&self, arguments: &[&str]) -> String {
        get_string(&self.run_json(&[&["share", "--no-wait"], arguments].concat()), "file_id")
    }

    /// As [`Self::start_share`], but waits until sealing has ended.
    #[track_caller]
    pub fn publish_file(&self, arguments: &[&str]) -> String {
        let file_id = self.start_share(arguments);
        self.wait_until_listed(&file_id);
        file_id
    }

    #[track_caller]
    pub fn fetch_file(&self, file: &str, output_path: &str) -> CommandOutput {
        self.run_command(&["fetch", file, "--output", output_path])
    }

    /// Starts a foreground fetch and returns once some of its pieces are verified.
    #[track_caller]
    pub fn start_fetch(&self, file_id: &str, output_path: &str) -> RunningCommand {
        let fetch = self.spawn_command(&["fetch", file_id, "--output", output_path]);
        self.wait_for_transfer(file_id, |transfer| transfer["completed_bytes"] != 0);
        fetch
    }

    /// Returns the element of `transfers` for `file_id`, once it satisfies `predicate`.
    #[track_caller]
    pub fn wait_for_transfer(&self, file_id: &str, predicate: impl Fn(&Value) -> bool) -> Value {
        let find_transfer = |reply: &Value| {
            let mut transfers = reply["transfers"].as_array()?.iter();
            transfers.find(|transfer| transfer["file_id"] == file_id && predicate(transfer)).cloned()
        };
        find_transfer(&self.wait_for_json(&["transfers"], |reply| find_transfer(reply).is_some())).unwrap()
    }

    #[track_caller]
    pub fn wait_until_listed(&self, file_id: &str) {
        self.wait_for_json(&["list"], |reply| collect_field(&reply["files"], "file_id").contains(&file_id));
    }

    /// Waits until exactly the `expected` members, given in alphabetical order, seed the file.
    #[track_caller]
    pub fn wait_for_seeders(&self, file_id: &str, expected: &[&str]) {
        self.wait_for_json(&["seeders", file_id], |reply| {
            let mut members = collect_field(&reply["seeders"], "member");
            members.sort_unstable();
            members == expected
        });
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        if self.daemon.is_some() {
            self.kill_daemon();
        }
        if std::thread::panicking() {
            let lines: Vec<_> = self.log.lines().collect();
            let tail = &lines[lines.len().saturating_sub(PRINTED_LOG_LINE_COUNT)..];
            eprintln!("--- daemon log of {}\n{}", self.name, tail.join("\n"));
        } else {
            assert!(!self.log.contains("panicked"), "the daemon of {} panicked:\n{}", self.name, self.log);
            let unescaped_line = self.log.lines().find(|line| line.contains(char::is_control));
            assert_eq!(unescaped_line, None, "the log of {} has a control character", self.name);
        }
    }
}

pub fn reserve_port() -> UdpSocket {
    wait_until(|| {
        let address = (Ipv4Addr::LOCALHOST, rand::random_range(PORT_RANGE));
        let reservation = UdpSocket::bind(address).and_then(|lock| TcpListener::bind(address).map(|_| lock));
        reservation.map_err(|error| error.to_string())
    })
}
