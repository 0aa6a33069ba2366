//! Decrypts pieces, in any order, into one staged output, and publishes it (invariant I9).

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use parking_lot::{Mutex, RwLock};
use reelswarm_crypto::{
    Digest, FileKey, PieceCipher, PieceLayout, SubtreeHash, combine_subtrees, hash_plaintext_piece,
};
use reelswarm_store::{PooledBuffer, StagedOutput, WriteOutcome};
use tokio::sync::{Notify, SetOnce};

use crate::error::NodeError;

pub struct PlaintextWriter {
    layout: PieceLayout,
    cipher: PieceCipher,
    /// `None` once published, so that a duplicate piece cannot write to the user's file.
    output: RwLock<Option<Arc<StagedOutput>>>,
    /// The hash of each piece that has been written.
    subtree_hashes: Mutex<Vec<Option<SubtreeHash>>>,
    /// The first failure. It ends this output, and not the download, which other outputs may share.
    pub error: SetOnce<NodeError>,
    /// The first piece that arrived before a directory's listing and has to be written again, or `u32::MAX`.
    first_deferred_index: AtomicU32,
    pub listing_completed: Notify,
}

impl PlaintextWriter {
    pub fn new(output: Arc<StagedOutput>, layout: PieceLayout, file_key: &FileKey) -> Self {
        Self {
            layout,
            cipher: PieceCipher::new(file_key),
            output: RwLock::new(Some(output)),
            subtree_hashes: Mutex::new(vec![None; layout.piece_count() as usize]),
            error: SetOnce::new(),
            first_deferred_index: AtomicU32::new(u32::MAX),
            listing_completed: Notify::new(),
        }
    }

    pub fn layout(&self) -> PieceLayout {
        self.layout
    }

    /// Returns the lowest index that has not been written.
    pub fn find_missing_piece(&self) -> Option<u32> {
        self.subtree_hashes.lock().iter().position(Option::is_none).map(|index| index as u32)
    }

    pub fn has_piece(&self, index: u32) -> bool {
        self.subtree_hashes.lock()[index as usize].is_some()
    }

    pub fn write_piece(&self, index: u32, ciphertext: &[u8]) {
        self.use_output(|output| {
            let plaintext = &mut PooledBuffer::new(self.layout.plaintext_len(index));
            self.cipher.open_piece(index, ciphertext, plaintext).map_err(NodeError::other)?;
            let subtree_hash = hash_plaintext_piece(self.layout, index, plaintext);
            if matches!(output.write_at(self.layout.plaintext_offset(index), plaintext)?, WriteOutcome::Written) {
                self.subtree_hashes.lock()[index as usize] = Some(subtree_hash);
                if index + 1 >= self.first_deferred_index.load(Ordering::Relaxed) {
                    self.first_deferred_index.store(u32::MAX, Ordering::Relaxed);
                    self.listing_completed.notify_one();
                }
            } else {
                self.first_deferred_index.fetch_min(index, Ordering::Relaxed);
            }
            Ok(())
        });
    }

    /// Writes back what has been written so far, so that little is left to sync at the end.
    pub fn sync_output(&self) {
        self.use_output(|output| Ok(output.sync()?));
    }

    pub fn publish(&self, expected: Digest) -> Result<(), NodeError> {
        let output = self.output.write().take().expect("an output is published once");
        if let Some(error) = self.error.get() {
            return Err(error.clone());
        }
        let subtree_hashes: Option<Vec<SubtreeHash>> = self.subtree_hashes.lock().iter().copied().collect();
        let subtree_hashes =
            subtree_hashes.ok_or(NodeError::other("the directory listing of the share is incomplete"))?;
        match combine_subtrees(self.layout, &subtree_hashes) {
            actual if actual == expected => Ok(output.publish()?),
            actual => Err(NodeError::other(format!(
                "the content has digest {actual}, but its sharer signed {expected}; ask for it to be shared again"
            ))),
        }
    }

    fn use_output(&self, action: impl FnOnce(&StagedOutput) -> Result<(), NodeError>) {
        if let Some(Err(error)) = self.output.read().as_deref().map(action) {
            let _ = self.error.set(error);
        }
    }
}
