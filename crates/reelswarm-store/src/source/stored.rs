//! The plaintext of a complete copy in the piece store, as the source of another share.

use std::io;
use std::sync::Arc;

use reelswarm_crypto::{Digest, FileKey, PieceCipher, RangeDecryptor, ShareKind};

use super::{Content, Source};
use crate::error::{IoContext, Result};
use crate::pieces::StoredCopy;
use crate::scan::LinkPolicy;

pub(super) struct StoredContent {
    copy: Arc<StoredCopy>,
    cipher: PieceCipher,
    decryptor: RangeDecryptor,
    pub kind: ShareKind,
    pub digest: Digest,
    pub record: Vec<u8>,
}

impl StoredContent {
    /// The piece has the signed hash, and authenticates under the file key.
    pub fn read_piece(&self, index: u32, plaintext: &mut [u8]) -> Result<()> {
        let result = self.cipher.open_piece(index, &self.copy.read_piece(index)?.0, plaintext);
        result.map_err(io::Error::other).add_context("decrypt", self.copy.path())
    }

    pub fn read_unverified(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.copy.read_unverified(&self.decryptor, offset, buffer).add_context("read", self.copy.path())
    }
}

impl Source {
    /// The share has the `kind` and the `record` of `copy`'s file, and fails unless its content has that file's `digest`.
    /// It cannot be opened again after a restart.
    pub fn from_copy(
        copy: Arc<StoredCopy>,
        file_key: &FileKey,
        kind: ShareKind,
        digest: Digest,
        record: Vec<u8>,
    ) -> Self {
        let (cipher, decryptor) = (PieceCipher::new(file_key), RangeDecryptor::new(file_key));
        Self {
            path: copy.path().to_owned(),
            link_policy: LinkPolicy::Keep,
            device_number: 0,
            size_bytes: copy.layout().size_bytes(),
            content: Content::Stored(Box::new(StoredContent { copy, cipher, decryptor, kind, digest, record })),
            should_evict: false,
            warnings: Vec::new(),
        }
    }
}
