//! The requests of a machine that enrols by itself. `docs/security.md` has the protocol.

use std::net::IpAddr;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, Signature, SigningKey, verify_signature};
use reelswarm_log::{JoinRequest, TokenId};
use serde::{Deserialize, Serialize};

use super::messages::{Access, Request, TokenSecret};
use crate::data_directory::EntryList;
use crate::transport::GatewayAccess;

const VOUCHER_CONTEXT: &str = "reelswarm v1 enrollment voucher";

/// The public part of a token for several machines. It shows any device whom the token concerns, and admits nobody.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Voucher {
    pub terms: VoucherTerms,
    signature: Signature,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct VoucherTerms {
    pub inviter: DeviceId,
    pub member_name: String,
    pub token_id: TokenId,
    /// The token admits no further machine while its member has this many devices.
    pub device_count: u32,
    pub expires_at: u64,
}

impl VoucherTerms {
    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("postcard encodes all terms")
    }
}

impl Voucher {
    pub fn sign(signing_key: &SigningKey, terms: VoucherTerms) -> Self {
        Self { signature: signing_key.sign(VOUCHER_CONTEXT, &terms.encode()), terms }
    }

    pub fn is_signed_by_inviter(&self) -> bool {
        verify_signature(self.terms.inviter, VOUCHER_CONTEXT, &self.terms.encode(), &self.signature).is_ok()
    }
}

/// Asks any device which devices can admit the sender: the inviter, or once the member exists, that member's devices.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindSponsors {
    pub voucher: Box<Voucher>,
    /// The configured site.
    pub site: Option<String>,
    pub addresses: Vec<IpAddr>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SponsorList {
    /// The credentials of those devices. If the sender is admitted, the reply to its `Join` instead.
    pub entries: EntryList,
    /// The configured site, or else that of the sender's addresses, or else that of another device of its member.
    pub site: Option<String>,
    pub has_gateways: bool,
}

impl Request for FindSponsors {
    type Reply = SponsorList;
    const ACCESS: Access = Access::Anyone;
}

/// Asks a device of the member to show the sender to its user. It admits nobody.
#[derive(Serialize, Deserialize)]
pub(crate) struct RequestApproval {
    pub secret: TokenSecret,
    pub voucher: Box<Voucher>,
    pub request: Box<JoinRequest>,
    pub device_name: Option<String>,
    pub site: String,
}

impl Request for RequestApproval {
    /// The receiver's name.
    type Reply = Option<String>;
    const ACCESS: Access = Access::Anyone;
}

/// Asks for a pass to `sponsor`. Another device passes the request on to it.
#[derive(Serialize, Deserialize)]
pub(crate) struct QueryGatewayAccess {
    pub voucher: Box<Voucher>,
    pub sponsor: DeviceId,
}

impl Request for QueryGatewayAccess {
    type Reply = Option<GatewayAccess>;
    const ACCESS: Access = Access::Anyone;
    const TIMEOUT: Option<Duration> = Some(Duration::from_secs(6));
}
