//! Resolves the DNS names of peers.
//!
//! A silent name server makes every lookup take longer than a dial may. A lookup therefore outlives the dial that
//! started it, and its result serves the next one.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

/// How long a dial waits for a new result if there is an earlier one.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);
/// Several times the largest group. A full table is cleared.
const MAX_NAME_COUNT: usize = 10_000;

pub static SYSTEM_RESOLVER: Resolver = Resolver::new(|address| address.to_socket_addrs().map(Vec::from_iter));

type LookupFunction = fn(&str) -> io::Result<Vec<SocketAddr>>;

#[derive(Default)]
struct Lookup {
    is_running: bool,
    /// A failure does not replace a success.
    result: Option<io::Result<Vec<SocketAddr>>>,
}

pub struct Resolver {
    look_up_address: LookupFunction,
    lookups: Mutex<BTreeMap<String, watch::Sender<Lookup>>>,
}

impl Resolver {
    const fn new(look_up_address: LookupFunction) -> Self {
        Self { look_up_address, lookups: Mutex::new(BTreeMap::new()) }
    }

    /// `address` is `HOST:PORT`.
    pub async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(socket_address) = address.parse() {
            return Ok(vec![socket_address]);
        }
        let mut lookup = self.start_lookup(address);
        let delay = if matches!(lookup.borrow().result, Some(Ok(_))) { REFRESH_TIMEOUT } else { Duration::MAX };
        drop(timeout(delay, lookup.wait_for(|lookup| !lookup.is_running)).await);
        match &lookup.borrow().result {
            Some(Ok(socket_addresses)) => Ok(socket_addresses.clone()),
            Some(Err(error)) => Err(io::Error::other(format!("cannot resolve {address:?}: {error}"))),
            None => Err(io::ErrorKind::Interrupted.into()),
        }
    }

    /// Runs at most one lookup for each address.
    fn start_lookup(&self, address: &str) -> watch::Receiver<Lookup> {
        let mut lookups = self.lookups.lock();
        if lookups.len() >= MAX_NAME_COUNT {
            lookups.clear();
        }
        let sender = lookups.entry(address.to_owned()).or_default();
        if sender.send_if_modified(|lookup| !std::mem::replace(&mut lookup.is_running, true)) {
            let (sender, address, look_up_address) = (sender.clone(), address.to_owned(), self.look_up_address);
            tokio::task::spawn_blocking(move || {
                let result = look_up_address(&address);
                sender.send_modify(|lookup| {
                    let previous = lookup.result.take().and_then(Result::ok);
                    *lookup = Lookup { is_running: false, result: Some(result.or_else(|error| previous.ok_or(error))) };
                });
            });
        }
        sender.subscribe()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn lookup_that_outlasts_a_dial_serves_the_next_dial() {
        static NAME_SERVER: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
        let resolver = Resolver::new(|_| {
            drop(NAME_SERVER.blocking_lock());
            Ok(vec![([127, 0, 0, 1], 7400).into()])
        });
        for (dial_timeout, expected) in [(Duration::from_millis(10), false), (Duration::from_secs(10), true)] {
            let silence = NAME_SERVER.lock().await;
            let result = timeout(dial_timeout, resolver.resolve_address("edit-12:7400")).await;
            assert_eq!(matches!(result, Ok(Ok(_))), expected);
            let mut lookup = resolver.start_lookup("edit-12:7400");
            drop(silence);
            lookup.wait_for(|lookup| !lookup.is_running).await.unwrap();
        }
    }
}
