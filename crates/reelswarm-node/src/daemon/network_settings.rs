//! Keeps the listeners, the published addresses and the rate limits in step with `config.toml` and the machine's addresses.

use std::net::IpAddr;
use std::time::Duration;

use tokio::signal::unix::Signal;
use tokio::sync::watch;
use tokio::time::sleep;

use super::Components;
use super::address_witnesses::AddressWitnesses;
use super::listeners::Listeners;
use crate::blocking::run_blocking;
use crate::config::{AddressPlan, Config};
use crate::data_directory::DataDirectory;
use crate::error::NodeError;
use crate::replica::ReplicaHandle;
use crate::transport::Transport;

/// Shorter than the interval at which a link checks its route, so the next link finds the new address in use.
const ADDRESS_POLL_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct NetworkSettings {
    directory: DataDirectory,
    replica: ReplicaHandle,
    transport: Transport,
    /// The file's content at the latest successful reload, with the addresses that are in force.
    config: watch::Sender<Config>,
    listeners: Listeners,
    witnesses: AddressWitnesses,
    /// The addresses outside the known networks that the machine has now, and that another device has confirmed.
    witnessed_ips: Vec<IpAddr>,
}

impl NetworkSettings {
    /// Fails if an address is in use.
    pub async fn start(components: &Components, config: watch::Sender<Config>) -> Result<Self, NodeError> {
        let Components { directory, replica, transport, rpc, .. } = components;
        let mut settings = Self {
            directory: directory.clone(),
            replica: replica.clone(),
            transport: transport.clone(),
            config,
            listeners: Listeners::new(directory.clone(), transport.clone()),
            witnesses: AddressWitnesses::new(rpc.clone()),
            witnessed_ips: Vec::new(),
        };
        let config = settings.config.borrow().clone();
        let plan = settings.plan_addresses(config).await?;
        if plan.listen_addresses.is_empty() {
            tracing::warn!("this machine has no address in the group's networks, so the daemon only dials");
        }
        settings.apply_plan(plan).await.map(|()| settings)
    }

    pub async fn follow_changes(mut self, mut reload_signal: Signal) {
        let mut logged_error = None;
        loop {
            tokio::select! {
                _ = reload_signal.recv() => match self.reload_config().await {
                    Ok(()) => tracing::info!("reloaded config.toml; `reelswarm config` shows what needs a restart"),
                    Err(error) => tracing::error!(reason = ?error.message, "keeping the previous configuration"),
                },
                ip = self.witnesses.wait_for_address() => self.witnessed_ips.push(ip),
                () = sleep(ADDRESS_POLL_INTERVAL) => {}
            }
            let config = self.config.borrow().clone();
            let result = async { self.apply_plan(self.plan_addresses(config).await?).await }.await;
            let error = result.err().map(|error| error.message);
            if let Some(reason) = error.as_ref().filter(|_| error != logged_error) {
                tracing::warn!(?reason, "cannot follow a change of address");
            }
            logged_error = error;
        }
    }

    async fn reload_config(&mut self) -> Result<(), NodeError> {
        let mut config = Config::load(&self.directory)?;
        let plan = self.plan_addresses(config.clone()).await?;
        let result = match config.listen {
            Some(listen) if plan.listen_addresses.is_empty() => {
                Err(NodeError::other(format!("this machine has no address in the network of {listen}")))
            }
            _ => self.apply_plan(plan).await,
        };
        if let Err(error) = result {
            tracing::error!(reason = ?error.message, "keeping the previous addresses");
            config.copy_addresses_from(&self.config.borrow());
        }
        self.transport.set_rate_limits(config.get_rate_limits());
        self.config.send_replace(config);
        Ok(())
    }

    async fn plan_addresses(&self, config: Config) -> Result<AddressPlan, NodeError> {
        let (group, published) = (self.replica.get_group_view(), self.replica.get_addresses());
        let witnessed_ips = self.witnessed_ips.clone();
        run_blocking(move || Ok::<_, NodeError>(AddressPlan::new(&config, group.sites(), &published, &witnessed_ips)))
            .await
    }

    async fn apply_plan(&mut self, plan: AddressPlan) -> Result<(), NodeError> {
        self.listeners.apply_plan(&plan).await?;
        self.witnessed_ips.retain(|&ip| plan.usable_addresses.iter().any(|address| address.ip == ip));
        self.replica.record_own_addresses(&plan.usable_addresses);
        self.replica.publish_addresses(plan.published_addresses);
        self.witnesses.poll_queries(plan.unknown_ips);
        Ok(())
    }
}
