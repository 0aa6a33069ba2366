//! Opens the connections of background tasks. A device that sleeps would otherwise cost one timeout for each file.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reelswarm_crypto::DeviceId;
use reelswarm_proto::sync::Presence;
use tokio::time::Instant;

use crate::error::NodeError;
use crate::rpc::{RetentionRequest, RpcClient};
use crate::transport::UploadStream;

/// A dial that fails sooner is cheap to repeat.
const MIN_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a device is skipped after a timeout, unless it answers on a link.
const SKIP_DURATION: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub(super) struct Dialer {
    rpc: RpcClient,
    timeout_times: Arc<Mutex<BTreeMap<DeviceId, Instant>>>,
}

impl Dialer {
    pub fn new(rpc: RpcClient) -> Self {
        Self { rpc, timeout_times: Arc::default() }
    }

    pub async fn send_request(
        &self,
        device_id: DeviceId,
        request: RetentionRequest,
    ) -> Result<UploadStream, NodeError> {
        let has_timed_out =
            self.timeout_times.lock().get(&device_id).is_some_and(|time| time.elapsed() < SKIP_DURATION);
        if has_timed_out
            && self.rpc.replica().read_replica(|replica| replica.synchronizer().get_presence(device_id))
                != Presence::Reachable
        {
            return Err(NodeError::other(format!("a dial of device {device_id} has just timed out")));
        }
        let start_time = Instant::now();
        let result = self.rpc.open_stream(device_id, request).await;
        if result.is_err() && start_time.elapsed() >= MIN_TIMEOUT {
            self.timeout_times.lock().insert(device_id, Instant::now());
        }
        result
    }
}
