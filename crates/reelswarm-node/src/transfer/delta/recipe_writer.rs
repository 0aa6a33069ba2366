//! Writes the recipe of each piece while the sharer seals it.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use reelswarm_crypto::{FileId, FileKey, RecipeKey, SignedHash, SigningKey};
use reelswarm_delta::{Match, Matcher, Recipe, RecipeCodec, SEGMENT_BYTES, SampleIndex, sign_base};
use reelswarm_store::{RecipeTable, Source};

use super::base::{BaseContent, select_base};
use super::negotiation::{Negotiation, load_recipes};
use super::shared_recipes::SharedRecipes;
use crate::transfer::TransferContext;
use crate::transfer::session::{Session, SessionEvent};

/// On a slow disk, the base gets fewer samples.
const SAMPLING_TIMEOUT: Duration = Duration::from_secs(5);
/// The thread that starts to seal a segment first matches this later one, so that the other threads never wait.
const LOOKAHEAD_SEGMENT_COUNT: u64 = 2;

#[derive(Default)]
struct Segment {
    matches: Arc<OnceLock<Vec<Match>>>,
    sealed_bytes: usize,
}

pub struct RecipeWriter {
    recipes: Arc<SharedRecipes>,
    signing_key: Arc<SigningKey>,
    matcher: Matcher<BaseContent>,
    /// By offset. A sealed segment keeps no matches.
    segments: Mutex<HashMap<u64, Segment>>,
    idle_buffers: Mutex<Vec<Vec<u8>>>,
}

impl RecipeWriter {
    /// Blocks. Returns `None` if no local share resembles `source`. Call it once, before the first piece is sealed.
    pub fn start(
        context: &TransferContext,
        session: &Arc<Session>,
        file_key: &FileKey,
        source: &Source,
        replaced_id: Option<FileId>,
    ) -> Option<Self> {
        let (file_id, signing_key) = (session.file_id, context.signing_key.clone());
        let (base_id, base_key, base) = select_base(context, file_id, source, replaced_id)?;
        let table = RecipeTable::create(&context.store, file_id, (base_id, sign_base(&signing_key, file_id, base_id)));
        let table = table.inspect_err(|error| tracing::warn!(%file_id, %error, "cannot store recipes")).ok()?;
        let codec = RecipeCodec { file_id, layout: session.storage.layout(), key: RecipeKey::new(file_key, &base_key) };
        let recipes = Arc::new(SharedRecipes::new(codec, table, None));
        session.report_event(SessionEvent::RecipesLoaded(Some(recipes.clone())));
        let deadline = Instant::now() + SAMPLING_TIMEOUT;
        let samples = SampleIndex::sample_base(&base, &|| Instant::now() > deadline);
        let (segments, idle_buffers) = Default::default();
        Some(Self { recipes, signing_key, matcher: Matcher::new(base, samples), segments, idle_buffers })
    }

    /// Blocks. Serves the recipes that an earlier process has written. The matcher is not deterministic, and no
    /// fingerprint covers its result, so a resumed share writes no further ones (invariant I8).
    pub fn serve_stored_recipes(context: &TransferContext, session: &Arc<Session>) {
        if let Some(request) = Negotiation::new(session.file_id, session.storage.layout()).poll_load(Duration::ZERO) {
            session.report_event(SessionEvent::RecipesLoaded(load_recipes(context, request, false)));
        }
    }

    /// Call it at most once for each `index`, since that is the nonce of the recipe.
    pub fn write_recipe(&self, source: &Source, index: u32, ciphertext: &[u8], signed_hash: SignedHash) {
        let codec = self.recipes.codec();
        let offset = codec.layout.plaintext_offset(index);
        let segment_offset = offset - offset % SEGMENT_BYTES as u64;
        let lookahead_offset = offset + LOOKAHEAD_SEGMENT_COUNT * SEGMENT_BYTES as u64;
        if offset == segment_offset && lookahead_offset < source.size_bytes() {
            self.get_matches(lookahead_offset, 0).get_or_init(|| self.match_segment(source, lookahead_offset));
        }
        let matches = self.get_matches(segment_offset, codec.layout.plaintext_len(index));
        let matches = matches.get_or_init(|| self.match_segment(source, segment_offset));
        if let Some(recipe) = Recipe::new(codec.layout, index, signed_hash.hash, matches) {
            let sealed_recipe = codec.seal_recipe(&self.signing_key, index, &recipe);
            self.recipes.insert_recipe(index, signed_hash.signature, &recipe, sealed_recipe, ciphertext);
        }
    }

    fn get_matches(&self, segment_offset: u64, newly_sealed_bytes: usize) -> Arc<OnceLock<Vec<Match>>> {
        let mut segments = self.segments.lock();
        let segment = segments.entry(segment_offset).or_default();
        segment.sealed_bytes += newly_sealed_bytes;
        match segment.sealed_bytes {
            SEGMENT_BYTES => std::mem::replace(&mut segment.matches, Arc::new(Vec::new().into())),
            _ => segment.matches.clone(),
        }
    }

    /// A segment that cannot be read or compared is sent whole.
    fn match_segment(&self, source: &Source, offset: u64) -> Vec<Match> {
        let mut buffer = self.idle_buffers.lock().pop().unwrap_or_default();
        buffer.resize((source.size_bytes() - offset).min(SEGMENT_BYTES as u64) as usize, 0);
        let matches =
            source.read_at(offset, &mut buffer).ok().and_then(|()| self.matcher.match_segment(offset, &buffer).ok());
        self.idle_buffers.lock().push(buffer);
        matches.unwrap_or_default()
    }
}
