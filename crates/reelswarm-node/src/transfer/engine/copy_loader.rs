//! Opens the stored copies that peers ask for, as far as there are serving slots for them.

use std::collections::BTreeSet;

use reelswarm_crypto::FileId;
use reelswarm_store::PieceCopy;
use tokio::task::spawn_blocking;

use super::EngineEvent;
use super::file_table::FileTable;
use crate::replica::FileAvailability;
use crate::transfer::Transfers;

#[derive(Default)]
pub struct CopyLoader {
    /// Requested files whose copies are being opened.
    loading_ids: BTreeSet<FileId>,
}

impl CopyLoader {
    pub fn load_requested_files(&mut self, table: &FileTable) {
        if table.swarm.iterate_requested_files().next().is_none() {
            return;
        }
        let slots = table.rank_served_files();
        while let Some(file_id) = slots.select_request(
            table.swarm.iterate_requested_files().filter(|request| !self.loading_ids.contains(&request.file_id)),
            self.loading_ids.len(),
            table.now,
        ) {
            self.loading_ids.insert(file_id);
            let Transfers { context, engine, .. } = table.transfers.clone();
            spawn_blocking(move || {
                let availability = context.replica.read_replica(|replica| FileAvailability::new(replica, file_id));
                let copies = if availability.may_serve { context.copies.open_copies(file_id) } else { Vec::new() };
                let _ = engine.send(EngineEvent::Loaded(availability, copies));
            });
        }
    }

    pub fn handle_load(&mut self, table: &mut FileTable, availability: &FileAvailability, copies: Vec<PieceCopy>) {
        self.loading_ids.remove(&availability.file_id);
        match copies.first().map(PieceCopy::layout) {
            _ if table.files.contains_key(&availability.file_id.into()) => {}
            Some(layout) => drop(table.open_file(availability, layout, copies, None, None)),
            None => table.swarm.remove_file(availability.file_id, table.now),
        }
        table.close_excess_files();
    }
}
