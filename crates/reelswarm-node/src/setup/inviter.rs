//! A joiner's requests to the inviting device. That device cannot tell a joiner from a stranger, and closes the oldest
//! connections when too many are pending. The joiner therefore repeats its request, which is idempotent.

use std::io::ErrorKind;
use std::time::{Duration, Instant};

use backon::{ExponentialBuilder, Retryable};
use reelswarm_crypto::SigningKey;

use crate::admission::Token;
use crate::error::NodeError;
use crate::rpc::{Request, RpcError, dial_and_request};

/// The jitter adds up to the same delay again, and spreads the joiners that were disconnected together.
const BACKOFF: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_millis(500))
    .with_max_delay(Duration::from_secs(8))
    .with_jitter()
    .without_max_times();
/// Applies once the inviting device has proved its key. It covers 2,000 joiners at 7 admissions a second.
const BUSY_INVITER_TIMEOUT: Duration = Duration::from_secs(300);
/// Applies while connections close before that proof, as they also do at a forwarded port whose daemon has stopped.
const UNPROVED_INVITER_TIMEOUT: Duration = Duration::from_secs(20);

/// Sends the result of `build_request`, and repeats that while the inviting device of `token` appears to be busy.
pub(super) async fn request_from_inviter<R: Request>(
    signing_key: &SigningKey,
    token: &Token,
    build_request: impl Fn() -> R,
) -> Result<R::Reply, RpcError> {
    let (start_time, mut policy) = (Instant::now(), RetryPolicy::default());
    (|| dial_and_request(signing_key, token.inviter, &token.inviter_addresses, token.get_gateway_access(), build_request()))
        .retry(BACKOFF)
        .when(|error| matches!(error, RpcError::Unreachable(error) if policy.should_retry(error.kind(), start_time.elapsed())))
        .notify(|error, delay| tracing::debug!(%error, ?delay, "repeating the request to the inviting device"))
        .await
}

#[derive(Default)]
struct RetryPolicy {
    /// Counts from the first attempt. It stays zero until a connection was accepted, so an absent device fails one dial.
    timeout: Duration,
}

impl RetryPolicy {
    fn should_retry(&mut self, error_kind: ErrorKind, elapsed: Duration) -> bool {
        self.timeout = self.timeout.max(match error_kind {
            ErrorKind::ConnectionAborted => BUSY_INVITER_TIMEOUT,
            ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe => UNPROVED_INVITER_TIMEOUT,
            ErrorKind::TimedOut => Duration::ZERO,
            _ => return false,
        });
        elapsed < self.timeout
    }
}

pub(super) fn describe_rpc_error(error: RpcError, inviter_addresses: &[String]) -> NodeError {
    match error {
        RpcError::Refused(error) => error,
        error => NodeError::other(format!(
            "no reply from the inviting device at {}: {error}. Check that its daemon is running and reachable",
            inviter_addresses.join(", ")
        ))
        .into_transient(),
    }
}

/// Adds the next step for a user of `join`, which does not wait.
pub(super) fn advise_joiner(mut error: NodeError, token: &Token) -> NodeError {
    if error.is_transient() {
        error.message.push_str(", then run the same command again");
    } else if error.kind == crate::error::ErrorKind::NotPermitted
        && token.get_enrollment().is_some_and(|enrollment| enrollment.voucher.terms.device_count > 1)
    {
        error.message.push_str(". A member's further machines use it with `reelswarm daemon --enrollment-file PATH`");
    }
    error
}

pub(super) fn build_runtime() -> Result<tokio::runtime::Runtime, NodeError> {
    tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(NodeError::other)
}

#[cfg(test)]
mod tests {
    use std::io::ErrorKind::{ConnectionAborted, ConnectionRefused, ConnectionReset, TimedOut};

    use super::*;

    #[test]
    fn retries_last_long_only_for_an_inviter_that_has_proved_its_key() {
        for failures in [
            &[(ConnectionRefused, 0, false)][..],
            &[(TimedOut, 10, false)],
            &[(ConnectionReset, 0, true), (TimedOut, 11, true), (ConnectionReset, 20, false)],
            &[(ConnectionAborted, 0, true), (ConnectionReset, 100, true), (ConnectionAborted, 300, false)],
            &[(ConnectionAborted, 0, true), (ConnectionRefused, 1, false)],
        ] {
            let mut policy = RetryPolicy::default();
            for &(error_kind, seconds, expected) in failures {
                assert_eq!(policy.should_retry(error_kind, Duration::from_secs(seconds)), expected, "{failures:?}");
            }
        }
    }
}
