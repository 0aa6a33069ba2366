//! Adds what the index knows to an error from a layer that has only file IDs.

use reelswarm_crypto::FileId;
use reelswarm_log::Log;

use super::Catalog;
use crate::error::NodeError;
use crate::text::abbreviate_id;

/// Replaces each full file ID with the name and the short ID, and any advice that needs a removed sharer.
pub(crate) fn explain_error(catalog: &Catalog, mut error: NodeError) -> NodeError {
    // Only the full ID selects an unconfirmed share.
    if error.message.contains("full ID") {
        return error;
    }
    let mut removed_sharer = None;
    let words = error.message.split(' ').map(|word| {
        let (digits, punctuation) = word.split_at(word.trim_end_matches([',', ';', ':']).len());
        let Ok(file_id) = digits.parse::<FileId>() else { return word.to_owned() };
        removed_sharer = catalog.replica.read_log(|log| find_removed_sharer(log, file_id));
        match catalog.get_file_name(file_id) {
            Some(name) => format!("{name:?} ({}){punctuation}", abbreviate_id(file_id)),
            None => abbreviate_id(file_id) + punctuation,
        }
    });
    error.message = words.collect::<Vec<_>>().join(" ");
    if let Some((name, (cause, advice))) = removed_sharer.zip(error.message.rsplit_once("; "))
        && advice.contains("its sharer")
    {
        error.message =
            format!("{cause}; its sharer {name:?} was removed, but a member who has fetched it can share it again");
    }
    error
}

fn find_removed_sharer(log: &Log, file_id: FileId) -> Option<String> {
    let member_id = log.get_member_id(file_id.device())?;
    let is_current = log.iter_current_devices().any(|device| device.member_id == member_id);
    log.get_member_name(member_id).filter(|_| !is_current).map(str::to_owned)
}
