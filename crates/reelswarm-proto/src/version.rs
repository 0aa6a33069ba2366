//! The versions of the wire protocol, and the one way to extend an existing message (invariant I15).
//!
//! Every device since [`STABLE_WIRE_VERSION`] ignores a message that it cannot decode, and any bytes after one that it
//! can. A message is therefore extended only by [`Appended`] fields, and a protocol only by further messages.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// What this build sends in the handshake. It says which optional messages and fields the sender understands.
pub const WIRE_VERSION: u16 = 5;
/// The lowest version that gets a link. It never increases, because that would split the index during an upgrade.
pub const STABLE_WIRE_VERSION: u16 = 2;

/// A field at the very end of a message, which earlier builds neither send nor read.
///
/// `None` has no bytes, so it must not precede a field that is present. A value that cannot be decoded is also `None`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Appended<T>(pub Option<T>);

impl<T> Appended<T> {
    /// For `skip_serializing_if`, so that an absent field is also absent from the JSON of the wire vectors.
    pub fn is_absent(&self) -> bool {
        self.0.is_none()
    }
}

impl<T> Default for Appended<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: Serialize> Serialize for Appended<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Some(value) => value.serialize(serializer),
            None => serializer.serialize_unit(),
        }
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Appended<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(T::deserialize(deserializer).ok()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::durability::encode_value;

    #[test]
    fn appended_field_is_compatible_in_both_directions() {
        let (earlier, later) = (encode_value(&300u32), encode_value(&(300u32, Appended(Some(70_000u64)))));
        assert_eq!(encode_value(&(300u32, Appended::<u64>(None))), earlier);
        assert_eq!(postcard::from_bytes(&earlier), Ok((300u32, Appended::<u64>(None))));
        assert_eq!(postcard::from_bytes(&later), Ok(300u32));
        assert_eq!(postcard::from_bytes(&later), Ok((300u32, Appended(Some(70_000u64)))));
    }
}
