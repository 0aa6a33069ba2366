//! Receives requests, checks who may send them, and passes each to its handler.

use std::any::{TypeId, type_name};
use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use reelswarm_crypto::DeviceId;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::messages::{Access, GuestMessage, Ping, QuerySourceAddress, Reply, Request};
use crate::data_directory::{EntryList, Record};
use crate::error::{ErrorKind, NodeError};
use crate::replica::ReplicaHandle;
use crate::transport::{GuestRequest, PeerDirectory};

/// Requests that are handled at once. Further ones wait in the transport.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 16;

/// Gets the sender, the address from which it has dialed, and its request. Returns the encoded reply.
type Handler = Box<dyn Fn(DeviceId, Option<SocketAddr>, GuestMessage) -> BoxFuture<'static, Vec<u8>> + Send + Sync>;

pub(crate) struct RpcRouter {
    replica: ReplicaHandle,
    handlers: HashMap<TypeId, Handler>,
}

impl RpcRouter {
    pub fn new(replica: ReplicaHandle) -> Self {
        let mut router = Self { replica, handlers: HashMap::new() };
        router.add_handler(&(), async |(), _, _: Ping| Ok(EntryList::default()));
        router.add_addressed_handler(&(), async |(), _, remote_address, _: QuerySourceAddress| {
            Ok(remote_address.map(|address| address.ip().to_canonical()))
        });
        router
    }

    /// `handle` gets a clone of `component`, the sender, which has [`Request::ACCESS`], and the request.
    pub fn add_handler<C, R, F>(&mut self, component: &C, handle: impl Fn(C, DeviceId, R) -> F + Send + Sync + 'static)
    where
        C: Clone + Send + Sync + 'static,
        R: Request,
        F: Future<Output = Result<R::Reply, NodeError>> + Send + 'static,
    {
        self.add_addressed_handler(component, move |component, peer, _, request| handle(component, peer, request));
    }

    /// As [`Self::add_handler`], and `handle` also gets the sender's address if it has dialed this device directly.
    pub fn add_addressed_handler<C, R, F>(
        &mut self,
        component: &C,
        handle: impl Fn(C, DeviceId, Option<SocketAddr>, R) -> F + Send + Sync + 'static,
    ) where
        C: Clone + Send + Sync + 'static,
        R: Request,
        F: Future<Output = Result<R::Reply, NodeError>> + Send + 'static,
    {
        let (replica, component) = (self.replica.clone(), component.clone());
        let handler: Handler = Box::new(move |peer, address, message| {
            let Ok(request) = R::try_from(message) else { unreachable!("the handler is stored under the type of `R`") };
            let reply =
                check_access(&replica, peer, R::ACCESS).map(|()| handle(component.clone(), peer, address, request));
            Box::pin(async move {
                let log_error = |error: &NodeError| tracing::debug!(%peer, %error, "refused a guest request");
                match reply.inspect_err(log_error) {
                    Ok(reply) => Reply::<R>(reply.await.inspect_err(log_error)).encode(),
                    Err(error) => R::encode_refusal(error),
                }
            })
        });
        let previous = self.handlers.insert(TypeId::of::<R>(), handler);
        assert!(previous.is_none(), "{} has two handlers", type_name::<R>());
    }

    /// Panics at once unless every request has a handler.
    pub fn serve_requests(self, mut requests: mpsc::Receiver<GuestRequest>) -> impl Future<Output = ()> {
        let missing_index = GuestMessage::REQUEST_TYPES.iter().position(|id| !self.handlers.contains_key(id));
        assert_eq!(missing_index, None, "the variant of `GuestMessage` with this index has no handler");
        let (router, mut tasks) = (Arc::new(self), JoinSet::new());
        async move {
            while let Some(GuestRequest { peer, remote_address, payload, reply }) = requests.recv().await {
                if tasks.len() == MAX_CONCURRENT_REQUEST_COUNT {
                    tasks.join_next().await;
                }
                let router = router.clone();
                let answer = async move {
                    // The sender may have disconnected.
                    let _ = reply.send(router.answer_request(peer, remote_address, &payload).await);
                };
                tasks.spawn(tracing::Instrument::instrument(answer, tracing::debug_span!("guest", ?remote_address)));
            }
        }
    }

    async fn answer_request(&self, peer: DeviceId, remote_address: Option<SocketAddr>, payload: &[u8]) -> Vec<u8> {
        match GuestMessage::decode(payload) {
            Ok(message) => self.handlers[&message.get_request_type()](peer, remote_address, message).await,
            Err(error) => {
                tracing::debug!(%peer, %error, "cannot decode a guest request");
                Ping::encode_refusal(NodeError::other(format!("the other device cannot decode the request: {error}")))
            }
        }
    }
}

fn check_access(replica: &ReplicaHandle, peer: DeviceId, access: Access) -> Result<(), NodeError> {
    match access {
        Access::CurrentDevice(reason) if !replica.is_current(peer) || replica.is_removed() => {
            Err(NodeError::new(ErrorKind::NotPermitted, reason))
        }
        Access::AdminDevice(reason) if !replica.is_admin(peer) => Err(NodeError::other(reason)),
        Access::Anyone | Access::CurrentDevice(_) | Access::AdminDevice(_) => Ok(()),
    }
}
