//! The plaintext of a source or of a base.

use std::io;

pub trait Content: Sync {
    fn size_bytes(&self) -> u64;

    /// Fills `buffer` from `offset`. Callers stay within [`Self::size_bytes`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
}

impl Content for Vec<u8> {
    fn size_bytes(&self) -> u64 {
        self.len() as u64
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        buffer.copy_from_slice(&self[offset as usize..][..buffer.len()]);
        Ok(())
    }
}
