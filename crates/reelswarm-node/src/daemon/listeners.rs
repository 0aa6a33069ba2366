//! One listening socket for each address in use, so that the port is closed on every other network.

use std::collections::HashMap;
use std::net::SocketAddr;

use tokio::net::TcpListener;

use crate::config::AddressPlan;
use crate::data_directory::DataDirectory;
use crate::error::NodeError;
use crate::transport::{ListenerHandle, Transport};

pub(super) struct Listeners {
    directory: DataDirectory,
    transport: Transport,
    handles: HashMap<SocketAddr, ListenerHandle>,
}

impl Listeners {
    pub fn new(directory: DataDirectory, transport: Transport) -> Self {
        Self { directory, transport, handles: HashMap::new() }
    }

    /// After an error, the previous sockets stay open. Accepted connections always do.
    pub async fn apply_plan(&mut self, plan: &AddressPlan) -> Result<(), NodeError> {
        let mut listeners = Vec::new();
        for &address in plan.listen_addresses.iter().filter(|address| !self.handles.contains_key(address)) {
            let listener = TcpListener::bind(address).await.map_err(|error| {
                let path = self.directory.config_path();
                NodeError::other(format!(
                    "cannot listen on {address}: {error}; change `port` or `listen` in {}",
                    path.display()
                ))
            })?;
            listeners.push((address, listener));
        }
        // The socket of a published address works again as soon as the machine returns to that address.
        self.handles.retain(|address, _| {
            plan.listen_addresses.contains(address) || plan.published_addresses.contains(&address.to_string())
        });
        for (address, listener) in listeners {
            tracing::info!(%address, "listening");
            self.handles.insert(address, self.transport.accept_connections(listener));
        }
        Ok(())
    }
}
