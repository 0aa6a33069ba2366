//! The running replica: the log, its synchronization and durability, with the driver that executes their actions.

mod clock;
mod driver;
mod events;
mod group_view;
mod machine;
mod readiness;
mod startup;

pub(crate) use self::clock::ReplicaClock;
pub(crate) use self::driver::run_driver;
pub(crate) use self::events::IndexEvent;
pub use self::group_view::{FileAvailability, GroupView};
pub(crate) use self::machine::MachineIdentity;
pub(crate) use self::readiness::get_node_state;
pub use self::readiness::{Freshness, NodeState};
pub use self::startup::load_device;
