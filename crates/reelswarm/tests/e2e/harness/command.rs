//! One invocation of the binary.

use std::fs::File;
use std::io::{self, Seek};
use std::process::{Child, Command, Stdio};

use serde_json::Value;

use super::wait_until;

/// A child process, killed on drop. Its output goes to files, so it never blocks on a full pipe.
pub struct RunningCommand {
    pub(super) process: Child,
    description: String,
    output_files: [File; 2],
}

#[derive(Debug)]
pub struct CommandOutput {
    /// `None` if a signal ended the process.
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl RunningCommand {
    pub fn spawn(command: &mut Command) -> Self {
        let output_files = [(); 2].map(|()| tempfile::tempfile().unwrap());
        let [stdout, stderr] = output_files.each_ref().map(|file| file.try_clone().unwrap());
        let process = command.stdin(Stdio::null()).stdout(stdout).stderr(stderr).spawn().unwrap();
        Self { process, description: format!("{command:?}"), output_files }
    }

    #[track_caller]
    pub fn wait_for_exit(mut self) -> CommandOutput {
        let status = wait_until(|| self.process.try_wait().unwrap().ok_or_else(|| self.description.clone()));
        let [stdout, stderr] = self.output_files.each_mut().map(|file| {
            file.rewind().unwrap();
            io::read_to_string(file).unwrap()
        });
        CommandOutput { exit_code: status.code(), stdout, stderr }
    }
}

impl Drop for RunningCommand {
    fn drop(&mut self) {
        drop(self.process.kill().and_then(|()| self.process.wait()));
    }
}

impl CommandOutput {
    /// Asserts success and returns stdout.
    #[track_caller]
    pub fn expect_text(self) -> String {
        assert_eq!(self.exit_code, Some(0), "{self:?}");
        self.stdout
    }

    /// Asserts success, and that stdout is exactly one JSON document.
    #[track_caller]
    pub fn expect_json(self) -> Value {
        serde_json::from_str(&self.expect_text()).unwrap()
    }

    /// Asserts the exit code and that stderr contains `expected_text`. Returns the JSON document.
    #[track_caller]
    pub fn expect_failure(self, exit_code: i32, expected_text: &str) -> Value {
        assert_eq!(self.exit_code, Some(exit_code), "{self:?}");
        assert!(self.stderr.contains(expected_text), "expected {expected_text:?} in {self:?}");
        let document: Value = serde_json::from_str(&self.stdout).unwrap();
        assert!(document["error"]["message"].is_string(), "{document}");
        document
    }
}
