//! A temporary group of daemon processes on the loopback interface.

use std::fs::{self, File, Permissions};
use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use reelswarm_node::admission::Invitee;
use reelswarm_node::api::Client;
use reelswarm_node::api::messages::{CreateInvitation, GetStatus};
use reelswarm_node::config::Listen;
use reelswarm_node::replica::NodeState;
use reelswarm_node::setup::{self, NetworkOptions};
use reelswarm_node::{DataDirectory, NodeError};
use tempfile::TempDir;

const SITES: [&str; 3] = ["london", "montreal", "sydney"];
const READY_TIMEOUT: Duration = Duration::from_secs(60);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct DemoNode {
    pub member: String,
    pub site: &'static str,
    pub directory: DataDirectory,
    pub client: Client,
    pub process: Child,
    log_path: PathBuf,
}

/// Dropping the group kills its daemons and deletes its files.
pub struct DemoGroup {
    pub nodes: Vec<DemoNode>,
    root_directory: TempDir,
}

impl DemoGroup {
    pub async fn start(node_count: usize) -> Result<Self, NodeError> {
        // The directory holds plaintext copies of the user's file.
        let root_directory = tempfile::Builder::new()
            .prefix("reelswarm-demo-")
            .permissions(Permissions::from_mode(0o700))
            .tempdir()
            .map_err(|error| NodeError::from_io("cannot create a temporary directory", error))?;
        let mut group = Self { nodes: Vec::new(), root_directory };
        for node_index in 0..node_count {
            group.add_node().await?;
            group.nodes[node_index].wait_until_ready(node_index + 1).await?;
        }
        for node in &mut group.nodes {
            node.wait_until_ready(node_count).await?;
        }
        Ok(group)
    }

    pub fn path(&self) -> &Path {
        self.root_directory.path()
    }

    /// Leaves the daemons running and their files on disk.
    pub fn detach_daemons(mut self) {
        self.nodes.clear();
        self.root_directory.disable_cleanup(true);
    }

    async fn add_node(&mut self) -> Result<(), NodeError> {
        let member = format!("node{}", self.nodes.len());
        let site = SITES[self.nodes.len() % SITES.len()];
        let directory = DataDirectory::new(self.path().join(&member));
        let describe_error = |error| NodeError::from_io(format!("cannot start {member}"), error);
        // Holding the port keeps outgoing connections from taking it before the daemon starts.
        let port_reservation = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).map_err(describe_error)?;
        let listen = port_reservation.local_addr().map_err(describe_error)?;
        let network = NetworkOptions {
            site: site.to_owned(),
            listen: Listen::Address(listen),
            advertise: None,
            device_name: None,
        };
        self.enroll_device(directory.clone(), member.clone(), network).await?;
        drop(port_reservation);
        let log_path = directory.path().with_extension("log");
        let process = spawn_daemon(&directory, &log_path).map_err(describe_error)?;
        self.nodes.push(DemoNode {
            member,
            site,
            client: Client::new(directory.clone()),
            directory,
            process,
            log_path,
        });
        Ok(())
    }

    async fn enroll_device(
        &self,
        directory: DataDirectory,
        name: String,
        network: NetworkOptions,
    ) -> Result<(), NodeError> {
        let enrollment = match self.nodes.first() {
            None => tokio::task::spawn_blocking(move || setup::init_group(&directory, "demo", &name, &network, None)),
            Some(admin) => {
                let request = CreateInvitation {
                    invitee: Invitee::Member { name },
                    device_count: None,
                    lifetime_seconds: None,
                    root_key_path: None,
                };
                let token = admin.client.send_request(request).await?.token;
                tokio::task::spawn_blocking(move || setup::join_group(&directory, &token, &network))
            }
        };
        enrollment.await.map_err(NodeError::other)?.map(drop)
    }
}

impl Drop for DemoGroup {
    fn drop(&mut self) {
        for node in &mut self.nodes {
            drop(node.process.kill().and_then(|()| node.process.wait()));
        }
    }
}

impl DemoNode {
    async fn wait_until_ready(&mut self, member_count: usize) -> Result<(), NodeError> {
        let start_time = Instant::now();
        while start_time.elapsed() < READY_TIMEOUT && matches!(self.process.try_wait(), Ok(None)) {
            let status = self.client.send_request(GetStatus {}).await;
            if status.is_ok_and(|status| status.state == NodeState::Ready && status.member_count >= member_count) {
                return Ok(());
            }
            tokio::time::sleep(READY_POLL_INTERVAL).await;
        }
        let log = fs::read_to_string(&self.log_path).unwrap_or_default();
        Err(NodeError::other(format!("the daemon of {} did not become ready; its log follows\n{log}", self.member)))
    }
}

/// The daemon gets its own process group, so that it outlives the terminal after `--keep`.
fn spawn_daemon(directory: &DataDirectory, log_path: &Path) -> io::Result<Child> {
    Command::new(std::env::current_exe()?)
        .args(["daemon", "--data-dir"])
        .arg(directory.path())
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(File::create(log_path)?)
        .process_group(0)
        .spawn()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn root_directory_is_private() {
        let group = DemoGroup::start(0).await.unwrap();
        assert_eq!(group.root_directory.path().metadata().unwrap().permissions().mode() & 0o777, 0o700);
    }
}
