//! Dense indexes for device IDs, which shrink a reference to a device from 32 bytes to 4.

use std::collections::HashMap;

use reelswarm_crypto::DeviceId;

/// Depends on arrival order, so it must never influence the result of a query.
pub(crate) type DeviceIndex = u32;

#[derive(Clone, Default)]
pub(crate) struct DeviceInterner {
    indexes: HashMap<DeviceId, DeviceIndex>,
    device_ids: Vec<DeviceId>,
}

impl DeviceInterner {
    pub fn intern_device(&mut self, device_id: DeviceId) -> DeviceIndex {
        *self.indexes.entry(device_id).or_insert_with(|| {
            self.device_ids.push(device_id);
            (self.device_ids.len() - 1) as DeviceIndex
        })
    }

    pub fn get_index(&self, device_id: DeviceId) -> Option<DeviceIndex> {
        self.indexes.get(&device_id).copied()
    }

    /// The interned IDs, by index.
    pub fn device_ids(&self) -> &[DeviceId] {
        &self.device_ids
    }
}
