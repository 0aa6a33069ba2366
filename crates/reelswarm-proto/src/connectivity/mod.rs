//! Decides how a device is dialed if it accepts no connection, or if its dialer reaches only a gateway.
//!
//! [`InboundMonitor`] finds out whether this device accepts connections. One that does not publishes that, and its
//! [`Registrar`] keeps links to *brokers*, which every device computes from the [`Roster`]. A broker passes on a request
//! to dial in reverse. A *gateway* is a broker that also forwards whole connections, and [`GatewayWatch`] notices
//! its loss. `journal/unreachable-devices.md` compares the designs.

mod dial_plan;
mod gateway_watch;
mod inbound_monitor;
mod message;
mod registrar;
mod roster;

pub use self::dial_plan::{DialPlan, LinkSummary};
pub use self::gateway_watch::{GatewayWatch, WatchActions};
pub use self::inbound_monitor::InboundMonitor;
pub use self::message::{ConnectivityMessage, DialNonce, GatewayPass, TestOutcome};
pub use self::registrar::{REGISTRATION_COUNT, Registrar};
pub use self::roster::{MAX_GATEWAY_COUNT, Roster};
