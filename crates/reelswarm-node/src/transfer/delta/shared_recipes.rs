//! The recipes of one open file, and the conversion of its pieces to and from gaps.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use reelswarm_crypto::{FileId, Signature};
use reelswarm_delta::{PieceBuilder, Recipe, RecipeCodec, RecipeError};
use reelswarm_proto::swarm::PieceHeader;
use reelswarm_store::{PooledBuffer, RecipeTable};
use serde::{Deserialize, Serialize};

use super::base::BaseContent;
use crate::transport::LoadedPiece;

/// A few seconds of recent pieces, which are then forwarded without a read.
const MAX_CACHED_BYTES: usize = 16 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 256;

/// Follows the signature in the header of a piece.
#[derive(Serialize, Deserialize)]
pub struct RecipeAttachment {
    /// Whether the payload has only the gaps.
    pub has_gaps_only: bool,
    #[serde(with = "serde_bytes")]
    pub sealed_recipe: Vec<u8>,
}

pub struct SharedRecipes {
    codec: RecipeCodec,
    table: RecipeTable,
    /// `None` unless this device fetches the file and has its base.
    builder: Option<PieceBuilder<BaseContent>>,
    cache: Mutex<GapCache>,
    reused_bytes: AtomicU64,
}

impl SharedRecipes {
    pub(super) fn new(codec: RecipeCodec, table: RecipeTable, builder: Option<PieceBuilder<BaseContent>>) -> Self {
        Self { codec, table, builder, cache: Mutex::default(), reused_bytes: AtomicU64::new(0) }
    }

    pub(super) fn codec(&self) -> &RecipeCodec {
        &self.codec
    }

    pub(super) fn get_base(&self) -> (FileId, Signature) {
        self.table.base()
    }

    pub(super) fn can_rebuild(&self) -> bool {
        self.builder.is_some()
    }

    /// Returns the bytes that this device has taken from the base instead of downloading them.
    pub fn get_reused_bytes(&self) -> u64 {
        self.reused_bytes.load(Ordering::Relaxed)
    }

    /// Blocks. Verifies the recipe of a received piece, and replaces gaps in `payload` with the whole ciphertext.
    pub fn expand_piece(
        &self,
        index: u32,
        attachment: &RecipeAttachment,
        payload: &mut PooledBuffer,
    ) -> Result<Recipe, RecipeError> {
        let recipe = self.codec.verify_recipe(index, &attachment.sealed_recipe)?;
        if attachment.has_gaps_only {
            let builder = self.builder.as_ref().ok_or(RecipeError::MissingBase)?;
            let (layout, gap_bytes) = (self.codec.layout, payload.len());
            let buffer = PooledBuffer::new(layout.ciphertext_len(index));
            *payload = builder.rebuild_piece(index, &recipe, payload, buffer)?.into_ciphertext();
            self.reused_bytes.fetch_add((layout.plaintext_len(index) - gap_bytes) as u64, Ordering::Relaxed);
        }
        Ok(recipe)
    }

    /// Blocks. The caller has verified the piece and its recipe.
    pub fn insert_recipe(
        &self,
        index: u32,
        signature: Signature,
        recipe: &Recipe,
        sealed_recipe: Vec<u8>,
        ciphertext: &[u8],
    ) {
        self.table.write_entry(index, signature, &sealed_recipe);
        let mut gaps = vec![0; recipe.count_gap_bytes()];
        recipe.extract_gaps(ciphertext, &mut gaps);
        let attachment = RecipeAttachment { has_gaps_only: true, sealed_recipe };
        self.cache.lock().insert_entry(index, CacheEntry { signature, attachment, gaps });
    }

    /// Does not block.
    pub fn has_recipe(&self, index: u32) -> bool {
        self.table.has_entry(index)
    }

    /// Does not block.
    pub fn get_cached_gaps(&self, header: &PieceHeader) -> Option<LoadedPiece> {
        let entry = self.cache.lock().entries.get(&header.index)?.clone();
        Some(attach_header(header, entry.signature, &entry.attachment, Arc::new(entry.gaps[..].into())))
    }

    /// Divides the memory among `cache_count` files. `None` frees the cache.
    pub fn resize_cache(&self, cache_count: Option<usize>) {
        let mut cache = self.cache.lock();
        cache.max_bytes = cache_count.map_or(0, |count| MAX_CACHED_BYTES / count);
        cache.evict_entries();
    }

    /// Blocks. Returns `None` if the piece has no recipe, or `read_piece` fails.
    pub fn load_piece(
        &self,
        header: &PieceHeader,
        has_gaps_only: bool,
        read_piece: impl FnOnce() -> Option<Arc<PooledBuffer>>,
    ) -> Option<LoadedPiece> {
        let (signature, sealed_recipe) = self.table.read_entry(header.index)?;
        let recipe = self.codec.open_recipe(header.index, &sealed_recipe).ok()?;
        let payload = if has_gaps_only {
            let mut gaps = PooledBuffer::new(recipe.count_gap_bytes());
            if !gaps.is_empty() {
                recipe.extract_gaps(&read_piece()?, &mut gaps);
            }
            Arc::new(gaps)
        } else {
            read_piece()?
        };
        Some(attach_header(header, signature, &RecipeAttachment { has_gaps_only, sealed_recipe }, payload))
    }
}

fn attach_header(
    header: &PieceHeader,
    signature: Signature,
    attachment: &RecipeAttachment,
    payload: Arc<PooledBuffer>,
) -> LoadedPiece {
    LoadedPiece {
        header: postcard::to_stdvec(&(header, signature, attachment)).expect("a header is serializable"),
        payload,
    }
}

struct CacheEntry {
    signature: Signature,
    attachment: RecipeAttachment,
    gaps: Vec<u8>,
}

#[derive(Default)]
struct GapCache {
    entries: HashMap<u32, Arc<CacheEntry>>,
    /// The index and the size of each entry, oldest first.
    insertions: VecDeque<(u32, usize)>,
    total_bytes: usize,
    max_bytes: usize,
}

impl GapCache {
    fn insert_entry(&mut self, index: u32, entry: CacheEntry) {
        let entry_bytes = ENTRY_OVERHEAD_BYTES + entry.attachment.sealed_recipe.len() + entry.gaps.len();
        self.entries.insert(index, Arc::new(entry));
        self.insertions.push_back((index, entry_bytes));
        self.total_bytes += entry_bytes;
        self.evict_entries();
    }

    fn evict_entries(&mut self) {
        while let Some((index, entry_bytes)) = self.insertions.pop_front_if(|_| self.total_bytes > self.max_bytes) {
            self.entries.remove(&index);
            self.total_bytes -= entry_bytes;
        }
    }
}
