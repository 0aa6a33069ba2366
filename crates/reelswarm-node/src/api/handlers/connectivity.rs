//! The check of `doctor` on how other devices connect to this one.

use bytesize::ByteSize;
use reelswarm_log::InboundAccess;

use crate::api::messages::{Check, Severity};
use crate::catalog::NamedDevice;
use crate::replica::ReplicaHandle;
use crate::transport::ConnectivityStatus;

pub(super) fn check_connectivity(replica: &ReplicaHandle, status: &ConnectivityStatus) -> Check {
    let gateway_ids = &status.gateway_ids;
    let name_devices = |ids: &[_]| {
        replica.read_log(|log| Vec::from_iter(ids.iter().map(|id| NamedDevice::new(log, *id).to_string()))).join(", ")
    };
    let silent_ids = Vec::from_iter(gateway_ids.iter().copied().filter(|id| !status.broker_ids.contains(id)));
    let route =
        format!("this device accepts no connection; others reach it through {}", name_devices(&status.broker_ids));
    let (severity, message) = match status.access {
        InboundAccess::Direct if gateway_ids.is_empty() => {
            (Severity::Ok, "others dial this device directly".to_owned())
        }
        InboundAccess::Direct => (
            Severity::Ok,
            format!("others dial this device directly; its tokens name the gateways {}", name_devices(gateway_ids)),
        ),
        InboundAccess::Gateway => {
            let (count, size) = (status.forwarded_connection_count, ByteSize(status.forwarded_bytes).display().si());
            (
                Severity::Ok,
                format!("this device is a gateway; forwarded connections: {count}, with {size} since its start"),
            )
        }
        InboundAccess::Indirect if status.broker_ids.is_empty() => {
            let message = "this device accepts no connection, and no other one passes on dials to it; check that it reaches \
                           a gateway or an upgraded device, or open its port";
            (Severity::Warning, message.to_owned())
        }
        InboundAccess::Indirect if gateway_ids.is_empty() => {
            (Severity::Ok, format!("{route}, unless they accept none either, which needs a gateway"))
        }
        InboundAccess::Indirect if silent_ids.is_empty() => (Severity::Ok, route),
        InboundAccess::Indirect => {
            (Severity::Warning, format!("{route}. Gateways that do not answer: {}", name_devices(&silent_ids)))
        }
    };
    Check::new("connections", severity, message)
}
