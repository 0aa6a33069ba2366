//! Congestion control for the TLS handshakes with one other site.
//!
//! Callers race dials because many devices sleep. When a partition heals, all dials of its last seconds connect at once,
//! and TCP does not slow handshakes down, since each is a flow of its own. Their delay then causes further dials.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A TCP connection that took longer has met a full queue, or has lost its first SYN.
const MAX_UNCONGESTED_CONNECT_TIME: Duration = Duration::from_millis(700);
/// About one round trip of a congested link.
const HANDSHAKE_INTERVAL: Duration = Duration::from_secs(2);
/// Leaves time for the handshake within `HANDSHAKE_TIMEOUT`.
const MAX_DELAY: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct HandshakePacer {
    next_start_time: Mutex<Option<Instant>>,
}

impl HandshakePacer {
    /// Returns when a connection that took `connect_time` may start its handshake. Fails if too many are waiting.
    pub fn schedule_handshake(&self, connect_time: Duration, now: Instant) -> io::Result<Instant> {
        if connect_time <= MAX_UNCONGESTED_CONNECT_TIME {
            return Ok(now);
        }
        let mut next_start_time = self.next_start_time.lock();
        let start_time = next_start_time.map_or(now, |time| time.max(now));
        if start_time > now + MAX_DELAY {
            return Err(io::Error::other(format!(
                "the link to the site is congested: connecting took {connect_time:?}"
            )));
        }
        *next_start_time = Some(start_time + HANDSHAKE_INTERVAL);
        Ok(start_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_slow_connections_are_paced() {
        let (pacer, origin) = (HandshakePacer::default(), Instant::now());
        let get_delay_seconds = |(connect_ms, seconds): (u64, u64)| {
            let now = origin + Duration::from_secs(seconds);
            pacer.schedule_handshake(Duration::from_millis(connect_ms), now).ok().map(|time| (time - now).as_secs())
        };
        let dials = [(1000, 0), (1000, 0), (1000, 0), (1000, 0), (300, 0), (1000, 6)];
        assert_eq!(dials.map(get_delay_seconds), [Some(0), Some(2), Some(4), None, Some(0), Some(0)]);
    }
}
