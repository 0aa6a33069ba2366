//! Keeps the listener, the published address and the rate limits in step with `config.toml` and the machine's address.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::signal::unix::Signal;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::config::Config;
use crate::data_directory::DataDirectory;
use crate::error::NodeError;
use crate::replica::ReplicaHandle;
use crate::transport::Transport;

const ADDRESS_POLL_INTERVAL: Duration = Duration::from_secs(5);

/// Without an `address`, no other machine can reach the listener, and the daemon only dials.
pub(crate) async fn bind_listener(
    address: Option<SocketAddr>,
    directory: &DataDirectory,
) -> Result<TcpListener, NodeError> {
    let address = address.unwrap_or((Ipv4Addr::LOCALHOST, 0).into());
    TcpListener::bind(address).await.map_err(|error| {
        let config_path = directory.config_path();
        NodeError::other(format!("cannot listen on {address}: {error}; change `listen` in {}", config_path.display()))
    })
}

pub(crate) struct NetworkSettings {
    pub directory: DataDirectory,
    pub replica: ReplicaHandle,
    pub transport: Transport,
    /// The file's content at the latest successful reload, with the addresses that are in force.
    pub config: watch::Sender<Config>,
    pub bound_address: Option<SocketAddr>,
}

impl NetworkSettings {
    pub async fn follow_changes(mut self, mut reload_signal: Signal) {
        loop {
            if timeout(ADDRESS_POLL_INTERVAL, reload_signal.recv()).await.is_ok() {
                match self.reload_config().await {
                    Ok(()) => tracing::info!("reloaded config.toml; `reelswarm config` shows what needs a restart"),
                    Err(error) => tracing::error!(reason = ?error.message, "keeping the previous configuration"),
                }
            } else {
                let config = self.config.borrow().clone();
                if let Err(error) = self.update_address(&config).await {
                    tracing::debug!(%error, "cannot follow a change of address");
                }
            }
        }
    }

    async fn reload_config(&mut self) -> Result<(), NodeError> {
        let mut config = Config::load(&self.directory)?;
        if let Err(error) = self.update_address(&config).await {
            tracing::error!(reason = ?error.message, "keeping the previous `listen` and `advertise`");
            let previous = self.config.borrow();
            (config.listen, config.advertise) = (previous.listen, previous.advertise.clone());
        }
        self.transport.set_rate_limits(config.get_rate_limits());
        self.config.send_replace(config);
        Ok(())
    }

    /// Changes nothing while the machine is outside the network, so that a disconnection writes no entry (I5).
    async fn update_address(&mut self, config: &Config) -> Result<(), NodeError> {
        let describe_absence =
            || NodeError::other(format!("this machine has no address in the network of {}", config.listen));
        let config = config.adapt_to_network().ok_or_else(describe_absence)?;
        let advertised_address = config.resolve_advertised_address()?;
        if self.bound_address != Some(config.listen) {
            self.transport.replace_listener(bind_listener(Some(config.listen), &self.directory).await?).await;
            self.bound_address = Some(config.listen);
            tracing::info!(listen = %config.listen, "listening on a new address");
        }
        self.replica.publish_address(advertised_address);
        Ok(())
    }
}
