//! What a device publishes about itself.
//!
//! The encoding is that of format version 1, which has no field for [`InboundAccess`]. It is therefore a last element of
//! the address list, without a port. An earlier release fails to parse that element, and dials the others (I15).

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedDeviceInfo", into = "EncodedDeviceInfo")]
pub struct DeviceInfo {
    pub site: String,
    /// Each is `HOST:PORT`.
    pub addresses: Vec<String>,
    /// Whether the device is always on and volunteers for durable copies.
    pub is_storage: bool,
    pub access: InboundAccess,
}

/// How other devices connect to a device. It selects routes and roles, and is no input of the index (I5).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InboundAccess {
    /// They dial its addresses.
    #[default]
    Direct,
    /// Its addresses have failed a test, so they also ask it to dial them, or use a gateway.
    Indirect,
    /// They dial its addresses, and it forwards their connections.
    Gateway,
}

impl InboundAccess {
    pub(crate) fn get_marker(self) -> Option<&'static str> {
        match self {
            Self::Direct => None,
            Self::Indirect => Some("indirect"),
            Self::Gateway => Some("gateway"),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct EncodedDeviceInfo {
    site: String,
    addresses: Vec<String>,
    is_storage: bool,
}

impl From<EncodedDeviceInfo> for DeviceInfo {
    fn from(EncodedDeviceInfo { site, mut addresses, is_storage }: EncodedDeviceInfo) -> Self {
        let is_marked = |access: &InboundAccess| access.get_marker() == addresses.last().map(String::as_str);
        let access = [InboundAccess::Indirect, InboundAccess::Gateway].into_iter().find(is_marked);
        addresses.pop_if(|_| access.is_some());
        Self { site, addresses, is_storage, access: access.unwrap_or_default() }
    }
}

impl From<DeviceInfo> for EncodedDeviceInfo {
    fn from(DeviceInfo { site, mut addresses, is_storage, access }: DeviceInfo) -> Self {
        addresses.extend(access.get_marker().map(str::to_owned));
        Self { site, addresses, is_storage }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::payload::encode_value;

    /// An entry that does not encode to its own bytes is invalid, and earlier releases accept any list.
    #[test]
    fn every_address_list_encodes_to_the_bytes_that_it_was_decoded_from() {
        for (list, address_count, access) in [
            (&[][..], 0, InboundAccess::Direct),
            (&["indirect"], 0, InboundAccess::Indirect),
            (&["a:1", "gateway"], 1, InboundAccess::Gateway),
            (&["gateway", "a:1"], 2, InboundAccess::Direct),
            (&["gateway", "indirect", "indirect"], 2, InboundAccess::Indirect),
        ] {
            let bytes = encode_value(&("oslo", list, true));
            let info: DeviceInfo = postcard::from_bytes(&bytes).unwrap();
            assert_eq!((info.addresses.len(), info.access, encode_value(&info)), (address_count, access, bytes));
        }
    }
}
