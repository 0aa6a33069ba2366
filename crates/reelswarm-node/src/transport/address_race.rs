//! Races the addresses of one device, as Happy Eyeballs (RFC 8305) does. An attempt wins only once the device has proved
//! its key, because a stale address can belong to another machine.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use reelswarm_crypto::DeviceId;
use tokio::net::TcpStream;
use tokio::sync::{Mutex, OnceCell};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::handshake::HANDSHAKE_TIMEOUT;
use super::handshake_pacer::HandshakePacer;
use super::resolver::SYSTEM_RESOLVER;
use super::socket::configure_socket;
use super::tls::{TlsIdentity, TlsStream};

/// The time between two attempts, unless one fails. RFC 8305 recommends this value.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// How long a TCP connection waits for the TLS handshake of another one. Otherwise every dial over a path that is slower
/// than [`ATTEMPT_DELAY`] would cost a handshake for each address.
const MAX_HANDSHAKE_DELAY: Duration = Duration::from_secs(2);

/// In ascending order of progress. A failed race reports the attempt that got furthest.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Stage {
    Lookup,
    Tcp,
    Tls,
}

struct Race<'a> {
    tls: &'a TlsIdentity,
    peer: DeviceId,
    pacer: Option<&'a HandshakePacer>,
    /// All attempts share one slot of `pacer`.
    pacing: OnceCell<()>,
    handshake_lock: Mutex<()>,
}

/// Returns the first connection to one of the `HOST:PORT` strings in `addresses` that proves to be `peer`.
pub async fn race_addresses(
    tls: &TlsIdentity,
    addresses: &[String],
    peer: DeviceId,
    pacer: Option<&HandshakePacer>,
) -> io::Result<TlsStream> {
    let race = Race { tls, peer, pacer, pacing: OnceCell::new(), handshake_lock: Mutex::new(()) };
    let mut lookups = FuturesUnordered::from_iter(addresses.iter().map(|name| SYSTEM_RESOLVER.resolve_address(name)));
    let (mut queue, mut attempts) = (AddressQueue::default(), FuturesUnordered::new());
    let mut next_attempt_time = None;
    let mut failure = (Stage::Lookup, io::Error::other(format!("device {peer} has no known address")));
    loop {
        if next_attempt_time.is_none()
            && let Some(address) = queue.pop_address()
        {
            attempts.push(race.dial_address(address));
            next_attempt_time = Some(Instant::now() + ATTEMPT_DELAY);
        }
        let (stage, error) = tokio::select! {
            Some(result) = lookups.next() => match result {
                Ok(resolved) => {
                    queue.add_addresses(resolved);
                    continue;
                }
                Err(error) => (Stage::Lookup, error),
            },
            Some(result) = attempts.next() => match result {
                Ok(stream) => return Ok(stream),
                Err(attempt_failure) => {
                    next_attempt_time = None;
                    attempt_failure
                }
            },
            () = sleep_until(next_attempt_time.unwrap_or_else(Instant::now)), if next_attempt_time.is_some() => {
                next_attempt_time = None;
                continue;
            }
            else => return Err(failure.1),
        };
        if stage >= failure.0 {
            failure = (stage, error);
        }
    }
}

impl Race<'_> {
    async fn dial_address(&self, address: SocketAddr) -> Result<TlsStream, (Stage, io::Error)> {
        let dial_time = Instant::now();
        let deadline = dial_time + HANDSHAKE_TIMEOUT;
        let socket = finish_stage(Stage::Tcp, deadline, TcpStream::connect(address)).await?;
        let handshake = async {
            configure_socket(&socket)?;
            self.pacing.get_or_try_init(|| self.wait_for_pacer(dial_time)).await?;
            let _guard = timeout(MAX_HANDSHAKE_DELAY, self.handshake_lock.lock()).await;
            self.tls.connect(socket, self.peer).await
        };
        finish_stage(Stage::Tls, deadline, handshake).await
    }

    async fn wait_for_pacer(&self, dial_time: Instant) -> io::Result<()> {
        let now = Instant::now();
        let start_time = self.pacer.map_or(Ok(now), |pacer| pacer.schedule_handshake(now - dial_time, now))?;
        if start_time > now {
            sleep_until(start_time).await;
        }
        Ok(())
    }
}

async fn finish_stage<T>(
    stage: Stage,
    deadline: Instant,
    operation: impl Future<Output = io::Result<T>>,
) -> Result<T, (Stage, io::Error)> {
    timeout_at(deadline, operation).await.unwrap_or_else(|elapsed| Err(elapsed.into())).map_err(|error| (stage, error))
}

/// Yields each address once, and alternates between IPv6 and IPv4, because one family often fails as a whole.
#[derive(Default)]
struct AddressQueue {
    waiting: Vec<SocketAddr>,
    dialed: Vec<SocketAddr>,
}

impl AddressQueue {
    fn add_addresses(&mut self, addresses: Vec<SocketAddr>) {
        for address in addresses {
            if !self.waiting.contains(&address) && !self.dialed.contains(&address) {
                self.waiting.push(address);
            }
        }
    }

    fn pop_address(&mut self) -> Option<SocketAddr> {
        let was_ipv6 = self.dialed.last().map(SocketAddr::is_ipv6);
        let index = (0..self.waiting.len()).min_by_key(|&index| Some(self.waiting[index].is_ipv6()) == was_ipv6)?;
        self.dialed.push(self.waiting.remove(index));
        self.dialed.last().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn families_alternate_and_no_address_repeats() {
        let parse_addresses = |text: &str| Vec::from_iter(text.split(' ').map(|address| address.parse().unwrap()));
        let mut queue = AddressQueue::default();
        queue.add_addresses(parse_addresses("[::1]:1 [::1]:2 [::1]:3 [::1]:2 127.0.0.1:4"));
        let first_address = queue.pop_address();
        queue.add_addresses(parse_addresses("[::1]:1"));
        let order = Vec::from_iter(first_address.into_iter().chain(std::iter::from_fn(|| queue.pop_address())));
        assert_eq!(order, parse_addresses("[::1]:1 127.0.0.1:4 [::1]:2 [::1]:3"));
    }
}
