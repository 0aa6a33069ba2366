//! Decides, for one open file, in which form this device and each peer receive pieces.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId, PieceLayout, RecipeKey, Signature};
use reelswarm_delta::{MIN_DELTA_FILE_BYTES, PieceBuilder, RecipeCodec, verify_base};
use reelswarm_proto::swarm::{DeltaMode, DeltaNotice};
use reelswarm_store::RecipeTable;

use super::base::BaseContent;
use super::shared_recipes::SharedRecipes;
use crate::transfer::TransferContext;

/// After this many pieces that cannot be rebuilt, the base counts as lost, and all further pieces are fetched whole.
const MAX_FAILED_PIECE_COUNT: usize = 64;
/// The exchange waits this long for a base on a volume that hangs.
const LOAD_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WireForm {
    Plain,
    /// The peer cannot rebuild the piece, but can send its gaps to others.
    WithRecipe,
    Gaps,
}

/// The arguments of one call of [`load_recipes`].
pub struct LoadRequest {
    file_id: FileId,
    layout: PieceLayout,
    base: Option<(FileId, Signature)>,
}

pub struct Negotiation {
    file_id: FileId,
    layout: PieceLayout,
    /// From the first notice that has the sharer's signature.
    announced_base: Option<(FileId, Signature)>,
    needs_load: bool,
    /// `None` unless a load is running.
    load_deadline: Option<Duration>,
    recipes: Option<Arc<SharedRecipes>>,
    failed_indexes: Vec<u32>,
    peer_notices: BTreeMap<DeviceId, DeltaNotice>,
}

impl Negotiation {
    pub fn new(file_id: FileId, layout: PieceLayout) -> Self {
        let (announced_base, load_deadline, recipes, failed_indexes, peer_notices) = Default::default();
        let needs_load = layout.size_bytes() >= MIN_DELTA_FILE_BYTES;
        Self { file_id, layout, announced_base, needs_load, load_deadline, recipes, failed_indexes, peer_notices }
    }

    /// The caller passes the result of the load to [`Self::handle_load`].
    pub fn poll_load(&mut self, now: Duration) -> Option<LoadRequest> {
        let is_due = self.recipes.is_none() && self.load_deadline.is_none() && std::mem::take(&mut self.needs_load);
        is_due.then(|| {
            self.load_deadline = Some(now + LOAD_TIMEOUT);
            LoadRequest { file_id: self.file_id, layout: self.layout, base: self.announced_base }
        })
    }

    pub fn handle_load(&mut self, recipes: Option<Arc<SharedRecipes>>) {
        self.load_deadline = None;
        self.recipes = self.recipes.take().or(recipes);
    }

    pub fn handle_notice(&mut self, peer: DeviceId, notice: DeltaNotice) {
        if self.announced_base.is_none() && verify_base(self.file_id, notice.base_id, &notice.base_signature) {
            (self.announced_base, self.needs_load) = (Some((notice.base_id, notice.base_signature)), true);
        }
        if notice.failed_indexes.len() <= MAX_FAILED_PIECE_COUNT {
            self.peer_notices.insert(peer, notice);
        }
    }

    /// The peer may come back without its base or its recipes, and then sends no notice.
    pub fn remove_peer(&mut self, peer: DeviceId) {
        self.peer_notices.remove(&peer);
    }

    /// Returns whether the notice has changed.
    pub fn record_failed_piece(&mut self, index: u32) -> bool {
        let is_rebuilding = self.is_rebuilding();
        self.failed_indexes.extend(is_rebuilding.then_some(index));
        is_rebuilding
    }

    pub fn build_notice(&self, own_id: DeviceId, peer: DeviceId) -> Option<DeltaNotice> {
        let recipes = self.recipes.as_ref()?;
        let ((base_id, base_signature), key_proof) = (recipes.get_base(), recipes.codec().key.compute_proof(own_id));
        let failed_indexes = self.get_proven_notice(peer).map(|_| self.failed_indexes.clone()).unwrap_or_default();
        Some(DeltaNotice { base_id, base_signature, key_proof, is_rebuilding: self.is_rebuilding(), failed_indexes })
    }

    pub fn get_mode(&self) -> DeltaMode {
        match self.load_deadline {
            Some(deadline) => DeltaMode::Loading { deadline },
            None if self.is_rebuilding() => DeltaMode::Rebuilding,
            None if self.announced_base.is_some() => DeltaMode::LackingBase,
            None => DeltaMode::None,
        }
    }

    pub fn select_form(&self, peer: DeviceId, index: u32) -> WireForm {
        match self.get_proven_notice(peer) {
            Some(notice) if notice.is_rebuilding && !notice.failed_indexes.contains(&index) => WireForm::Gaps,
            Some(_) => WireForm::WithRecipe,
            None => WireForm::Plain,
        }
    }

    fn get_proven_notice(&self, peer: DeviceId) -> Option<&DeltaNotice> {
        let key = &self.recipes.as_ref()?.codec().key;
        self.peer_notices.get(&peer).filter(|notice| key.verify_proof(peer, notice.key_proof))
    }

    fn is_rebuilding(&self) -> bool {
        self.failed_indexes.len() < MAX_FAILED_PIECE_COUNT
            && self.recipes.as_deref().is_some_and(SharedRecipes::can_rebuild)
    }
}

/// Blocks. Returns `None` unless the file has a base, and this device has the keys of both.
pub fn load_recipes(context: &TransferContext, request: LoadRequest, is_fetching: bool) -> Option<Arc<SharedRecipes>> {
    let (LoadRequest { file_id, layout, base }, TransferContext { catalog, copies, store, .. }) = (request, context);
    let log_error = |error: &_| tracing::warn!(%file_id, %error, "cannot open the recipes, so pieces are sent whole");
    let table = RecipeTable::open(store, file_id).inspect_err(log_error).ok()?;
    let base = table.as_ref().map(RecipeTable::base).or(base)?;
    let (file_key, base_key) = (catalog.unwrap_file_key(file_id).ok()??, catalog.unwrap_file_key(base.0).ok()??);
    let table = table.or_else(|| RecipeTable::create(store, file_id, base).inspect_err(log_error).ok())?;
    let content = is_fetching.then(|| BaseContent::open(copies, base.0, &base_key)).flatten();
    let codec = RecipeCodec { file_id, layout, key: RecipeKey::new(&file_key, &base_key) };
    Some(Arc::new(SharedRecipes::new(codec, table, content.map(|content| PieceBuilder::new(&file_key, content)))))
}

#[cfg(test)]
mod tests {
    use reelswarm_crypto::{FileKey, ShareNumber, SigningKey};
    use reelswarm_delta::sign_base;
    use reelswarm_store::PieceStore;

    use super::*;

    #[test]
    fn only_the_sharer_names_the_base_and_only_a_peer_with_both_keys_gets_recipes() {
        let [sharer_key, peer_key] = [1, 2].map(|byte| SigningKey::from_secret([byte; 32]));
        let (own_id, peer) = (sharer_key.device_id(), peer_key.device_id());
        let [file_key, base_key] = [3, 4].map(|byte| FileKey::from_secret([byte; 32]));
        let [file_id, base_id] = [&file_key, &base_key]
            .map(|key| key.compute_file_id(ShareNumber { device: own_id, run_id: 0, counter: 0 }));
        let (layout, directory) = (PieceLayout::new(0).unwrap(), tempfile::tempdir().unwrap());
        let build_notice = |signer, key: RecipeKey, device_id| DeltaNotice {
            base_id,
            base_signature: sign_base(signer, file_id, base_id),
            key_proof: key.compute_proof(device_id),
            is_rebuilding: true,
            failed_indexes: vec![1],
        };
        let (mut negotiation, derive_key) =
            (Negotiation::new(file_id, layout), || RecipeKey::new(&file_key, &base_key));
        negotiation.handle_notice(peer, build_notice(&peer_key, derive_key(), peer));
        assert!(negotiation.poll_load(Duration::ZERO).is_none());
        negotiation.handle_notice(peer, build_notice(&sharer_key, derive_key(), peer));
        let base = negotiation.poll_load(Duration::ZERO).unwrap().base.unwrap();

        let table = RecipeTable::create(&PieceStore::open(directory.path().join("store")).unwrap(), file_id, base);
        let codec = RecipeCodec { file_id, layout, key: derive_key() };
        negotiation.handle_load(Some(Arc::new(SharedRecipes::new(codec, table.unwrap(), None))));
        assert_eq!([0, 1].map(|index| negotiation.select_form(peer, index)), [WireForm::Gaps, WireForm::WithRecipe]);
        negotiation.failed_indexes.push(7);
        assert_eq!(negotiation.build_notice(own_id, peer).unwrap().failed_indexes, [7]);
        negotiation.remove_peer(peer);
        assert_eq!(negotiation.select_form(peer, 0), WireForm::Plain);
        let [file_key_only, base_key_only] = [&file_key, &base_key].map(|key| RecipeKey::new(key, key));
        for (key, device_id) in [(file_key_only, peer), (base_key_only, peer), (derive_key(), own_id)] {
            negotiation.handle_notice(peer, build_notice(&sharer_key, key, device_id));
            assert_eq!([0, 1].map(|index| negotiation.select_form(peer, index)), [WireForm::Plain; 2]);
            assert!(negotiation.build_notice(own_id, peer).unwrap().failed_indexes.is_empty());
        }
    }
}
