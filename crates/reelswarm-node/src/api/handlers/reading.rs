//! Reads of a share that write no output: its items, and playback.

use std::ops::Range;

use reelswarm_crypto::{FileId, ShareKind};
use reelswarm_proto::swarm::TrafficClass;
use reelswarm_store::{Entry, EntryKind, ShareListing};
use unicode_normalization::UnicodeNormalization;

use super::fetching::is_selected_by_id;
use crate::api::context::RequestContext;
use crate::api::item_messages::{Contents, Item, ItemKind, ListContents, PlayFile, PlaybackAddress};
use crate::api::playback::Media;
use crate::audit::AuditAction;
use crate::blocking::run_blocking;
use crate::catalog::FileVersions;
use crate::error::{ErrorKind, NodeError};
use crate::transfer::{RangeReader, Transfers};

const TIMEOUT_ADVICE: &str = "run the command again when a seeder is online";

pub async fn list_contents(services: &RequestContext, request: ListContents) -> Result<Contents, NodeError> {
    let file_id = services.catalog.resolve_file(&request.file)?;
    let listing = services.transfers.read_listing(file_id, TrafficClass::Playback);
    let (listing, _) = services.run_transfer(file_id, services.deadline, TIMEOUT_ADVICE, listing).await?;
    Ok(Contents { file_id, entries: listing.iter_items().map(describe_item).collect() })
}

fn describe_item((entry, offsets): (&Entry, Range<u64>)) -> Item {
    let kind = match entry.kind {
        EntryKind::File { .. } => ItemKind::File,
        EntryKind::Directory => ItemKind::Directory,
        EntryKind::Symlink { .. } => ItemKind::Symlink,
    };
    Item { path: String::from_utf8_lossy(&entry.path).into_owned(), kind, size_bytes: offsets.end - offsets.start }
}

pub async fn play_file(services: &RequestContext, request: PlayFile) -> Result<PlaybackAddress, NodeError> {
    let file_id = services.resolve_fetched(&request.file, request.latest).await?;
    let accepts_unconfirmed = is_selected_by_id(&request.file, request.latest) && !request.requires_confirmation;
    let opening = open_content(&services.transfers, file_id, request.path);
    let opening = services.transfers.run_while_confirmed(file_id, accepts_unconfirmed, opening);
    let (name, offsets, reader) = services.run_transfer(file_id, services.deadline, TIMEOUT_ADVICE, opening).await?;
    let (size_bytes, layout, freshness) = (offsets.end - offsets.start, reader.layout(), services.freshness);
    let media = Media { file_id, layout, offsets, name: name.clone(), freshness, accepts_unconfirmed };
    let url = services.playback.grant_address(media, reader).await?;
    services.audit_log.record_action(AuditAction::Play, Some(file_id), name);
    Ok(PlaybackAddress {
        file_id,
        url,
        size_bytes,
        warnings: Vec::from_iter(FileVersions(&services.catalog).check_latest(file_id)),
    })
}

/// Returns the name and the offsets of the whole file, or of the item at `path`.
async fn open_content(
    transfers: &Transfers,
    file_id: FileId,
    path: Option<String>,
) -> Result<(String, Range<u64>, RangeReader), NodeError> {
    if let Some(path) = path {
        let (listing, reader) = transfers.read_listing(file_id, TrafficClass::Playback).await?;
        return run_blocking(move || locate_file(&listing, &path).map(|offsets| (path, offsets, reader))).await;
    }
    let (info, _) = transfers.wait_until_readable(file_id).await?;
    if info.kind == ShareKind::Directory {
        let message = format!(
            "{:?} is a directory; pass --path with one of the files that `reelswarm contents` lists",
            info.name
        );
        return Err(NodeError::new(ErrorKind::Usage, message));
    }
    let reader = transfers.open_reader(file_id, TrafficClass::Playback).await?;
    Ok((info.name, 0..reader.layout().size_bytes(), reader))
}

/// Prefers the exact `path`. Otherwise it accepts the only one that differs in its Unicode normalization.
fn locate_file(listing: &ShareListing, path: &str) -> Result<Range<u64>, NodeError> {
    let mut items = Vec::from_iter(
        listing.iter_items().filter(|(entry, _)| String::from_utf8_lossy(&entry.path).nfc().eq(path.nfc())),
    );
    if items.len() > 1 {
        items.retain(|(entry, _)| entry.path == path.as_bytes());
    }
    match items.pop() {
        Some((Entry { kind: EntryKind::File { .. }, .. }, offsets)) => Ok(offsets),
        Some(_) => {
            Err(NodeError::new(ErrorKind::Usage, format!("item {path:?} is a directory or a link, expected a file")))
        }
        None => Err(NodeError::new(
            ErrorKind::UnknownFile,
            format!("no item has the path {path:?}; `reelswarm contents` lists them"),
        )),
    }
}
