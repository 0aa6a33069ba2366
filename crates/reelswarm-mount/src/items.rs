//! The items of shared directories. A listing is the start of its share, so it is read like any other content.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use reelswarm_crypto::PieceLayout;
use reelswarm_node::NodeError;
use reelswarm_store::{Entry, MAX_DIRECTORY_ENTRY_COUNT, ShareListing};
use tokio::task::spawn_blocking;

use crate::content::Content;
use crate::tree::{NodeId, Share};

/// The items that stay decoded, in about 100 MB. The oldest listing is dropped, and decoded again when it is needed.
const MAX_ITEM_COUNT: usize = MAX_DIRECTORY_ENTRY_COUNT;
const MAX_LISTING_COUNT: usize = 1024;

/// 0 is the shared directory itself, and its items follow in the byte order of their paths.
pub type ItemNumber = u32;

pub struct Item {
    pub entry: Entry,
    /// In the share.
    pub offsets: Range<u64>,
    pub parent_number: ItemNumber,
}

impl Item {
    pub fn get_name(&self) -> &[u8] {
        self.entry.path.rsplit(|byte| *byte == b'/').next().unwrap_or_default()
    }
}

pub struct Listing {
    items: Vec<Item>,
    /// Parents with their children, sorted.
    edges: Vec<(ItemNumber, ItemNumber)>,
}

impl Listing {
    fn new(listing: &ShareListing) -> Self {
        let mut result = Self { items: Vec::new(), edges: Vec::new() };
        for (entry, offsets) in listing.iter_items() {
            let parent_path = &entry.path[..entry.path.iter().rposition(|byte| *byte == b'/').unwrap_or(0)];
            let parent_number = result.find_path(parent_path).unwrap_or(0);
            result.items.push(Item { entry: entry.clone(), offsets, parent_number });
            result.edges.push((parent_number, result.items.len() as ItemNumber));
        }
        result.edges.sort_unstable();
        result
    }

    /// Returns `None` for the shared directory itself.
    pub fn get_item(&self, number: ItemNumber) -> Option<&Item> {
        self.items.get(number.checked_sub(1)? as usize)
    }

    pub fn find_child(&self, parent_number: ItemNumber, name: &[u8]) -> Option<ItemNumber> {
        match self.get_item(parent_number) {
            Some(parent) => self.find_path(&[&parent.entry.path, &b"/"[..], name].concat()),
            None => self.find_path(name),
        }
    }

    /// Iterates over the children whose numbers exceed `previous_number`.
    pub fn iter_children(
        &self,
        parent_number: ItemNumber,
        previous_number: ItemNumber,
    ) -> impl Iterator<Item = (ItemNumber, &Item)> {
        let edges = &self.edges[self.edges.partition_point(|edge| *edge <= (parent_number, previous_number))..];
        let edges = edges.iter().take_while(move |edge| edge.0 == parent_number);
        edges.map(|&(_, number)| (number, &self.items[number as usize - 1]))
    }

    fn find_path(&self, path: &[u8]) -> Option<ItemNumber> {
        self.items.binary_search_by(|item| item.entry.path[..].cmp(path)).ok().map(|index| index as ItemNumber + 1)
    }
}

/// The least recently used first.
#[derive(Default)]
pub struct Listings(Mutex<VecDeque<(NodeId, Arc<Listing>)>>);

impl Listings {
    pub async fn load_listing(&self, content: &Content, share: &Arc<Share>) -> Result<Arc<Listing>, NodeError> {
        if let Some(listing) = self.use_listing(share.node_id) {
            return Ok(listing);
        }
        let size_bytes = share.file.size_bytes;
        let header = content.read_range(share, 0..ShareListing::HEADER_BYTES.min(size_bytes)).await?;
        let encoded = content.read_range(share, 0..ShareListing::decode_length(&header)?.min(size_bytes)).await?;
        let layout = PieceLayout::new(size_bytes).map_err(NodeError::other)?;
        let decode_listing = move || ShareListing::decode(encoded.into(), layout).map(|listing| Listing::new(&listing));
        let listing = Arc::new(spawn_blocking(decode_listing).await.map_err(NodeError::other)??);

        let mut listings = self.0.lock();
        listings.retain(|(share_id, _)| *share_id != share.node_id);
        listings.push_back((share.node_id, listing.clone()));
        let mut item_count: usize = listings.iter().map(|(_, listing)| listing.items.len()).sum();
        while item_count > MAX_ITEM_COUNT || listings.len() > MAX_LISTING_COUNT {
            item_count -= listings.pop_front().expect("one listing is within both limits").1.items.len();
        }
        Ok(listing)
    }

    pub fn remove_share(&self, share_id: NodeId) {
        self.0.lock().retain(|(other_id, _)| *other_id != share_id);
    }

    fn use_listing(&self, share_id: NodeId) -> Option<Arc<Listing>> {
        let mut listings = self.0.lock();
        let index = listings.iter().rposition(|(other_id, _)| *other_id == share_id)?;
        let (_, listing) = listings.remove(index)?;
        listings.push_back((share_id, listing.clone()));
        Some(listing)
    }
}
