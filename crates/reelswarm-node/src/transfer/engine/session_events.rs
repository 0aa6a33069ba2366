//! Applies what the blocking threads and the commands report about an open file.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::file_table::FileTable;
use crate::transfer::Phase;
use crate::transfer::delta::{advance_negotiation, send_notice};
use crate::transfer::session::{PieceVerdict, Session, SessionEvent};

/// Ignores the events of a session that has been closed.
pub fn handle_session_event(table: &mut FileTable, session: &Arc<Session>, event: SessionEvent) {
    let (swarm_id, layout, now) = (session.swarm_id, session.storage.layout(), table.now);
    let Some(file) = table.files.get_mut(&swarm_id).filter(|file| Arc::ptr_eq(&file.session, session)) else {
        return;
    };
    match event {
        SessionEvent::Sealed(index) => {
            file.record_write(index, now);
            table.swarm.handle_stored_pieces(swarm_id, [index], now);
            table.update_result(session);
        }
        SessionEvent::RecipesLoaded(recipes) => {
            file.negotiation.handle_load(recipes.map(|recipes| session.recipes.get_or_init(|| recipes).clone()));
            send_notice(file, &table.transfers, table.swarm.list_peers(swarm_id));
            advance_negotiation(file, &table.transfers, &mut table.swarm, now);
        }
        SessionEvent::Received { index, result: Ok(PieceVerdict::NotRebuilt), .. } => {
            if file.negotiation.record_failed_piece(index) {
                send_notice(file, &table.transfers, table.swarm.list_peers(swarm_id));
                advance_negotiation(file, &table.transfers, &mut table.swarm, now);
            }
            table.swarm.handle_unusable_piece(swarm_id, index, now);
        }
        SessionEvent::Received { peer, index, result: Ok(verdict) } => {
            if verdict == PieceVerdict::Invalid {
                tracing::warn!(file_id = %session.file_id, %peer, index, "peer sent an invalid piece");
                return table.swarm.handle_invalid_piece(swarm_id, peer, index, now);
            }
            // The only fetch that has stored it may have ended since, and the readers would wait for it forever.
            if file.windows.has_reader() && !session.storage.has_piece(index) {
                return table.swarm.handle_unusable_piece(swarm_id, index, now);
            }
            if session.storage.is_buffered(index) {
                file.windows.record_buffered_piece(index);
            }
            file.downloaded_bytes += layout.plaintext_len(index) as u64;
            file.record_write(index, now);
            table.swarm.handle_stored_pieces(swarm_id, [index], now);
            if let mut cache = session.cache.lock()
                && cache.is_scan_due()
            {
                cache.evict_pieces(|index| table.swarm.is_piece_needed(swarm_id, index));
            }
            table.update_result(session);
            table.request_listing(swarm_id);
        }
        // Each target has reported the error to its own fetch. The readers get the piece once those have ended.
        SessionEvent::Received { index, result: Err(_), .. } if file.windows.has_reader() => {
            table.swarm.handle_unusable_piece(swarm_id, index, now)
        }
        SessionEvent::Received { result: Err(error), .. } => table.close_file(swarm_id, error),
        SessionEvent::Checkpointed => file.finish_checkpoint(&table.swarm, now),
        SessionEvent::Reopened(mut copies) => {
            file.reopen_time = Some(now);
            copies.retain(|copy| (0..copy.layout().piece_count()).all(|index| copy.has_piece(index)));
            if !copies.is_empty() && file.get_phase() == Phase::Fetching {
                session.storage.add_copies(copies, None);
                table.refresh_exchange(swarm_id, None);
            }
        }
        SessionEvent::Filled => file.unsynced_bytes += 1,
        SessionEvent::Sent { peer, index, payload_bytes } => {
            if session.recipes.get().is_some() {
                table.swarm.record_sent_payload(swarm_id, payload_bytes);
            }
            file.uploaded_bytes += layout.plaintext_len(index) as u64;
            file.last_upload_time = now;
            table.swarm.handle_piece_sent(swarm_id, peer, index, now);
        }
        SessionEvent::Damaged => {
            session.is_damage_reported.swap(false, Ordering::AcqRel);
            let context = &table.transfers.context;
            // A copy is rarely damaged, and the report has to precede that of its repair.
            if session.storage.take_sealed_damage() {
                context.copies.report_copy_damaged(session.file_id);
            }
            context.outputs.request_output_check();
            session.storage.fail_lost_targets();
            if session.storage.is_valid() || file.windows.has_reader() {
                table.refresh_exchange(swarm_id, None);
            } else {
                table.close_lost_file(session.file_id);
            }
        }
        SessionEvent::Released(file_use, target) => {
            session.storage.remove_target(&target);
            table.release_use(swarm_id, file_use);
        }
        SessionEvent::RangesRequested(reader_id, ranges) => {
            file.windows.set_ranges(reader_id, ranges, now);
            table.resize_windows();
            table.update_requests(swarm_id);
        }
        SessionEvent::ReaderAdvanced(reader_id, index) => {
            if file.windows.advance_reader(reader_id, index, now) {
                table.update_requests(swarm_id);
            }
        }
        SessionEvent::ReaderClosed(reader_id, file_use) => {
            file.windows.remove_reader(reader_id);
            table.resize_windows();
            table.release_use(swarm_id, file_use);
        }
    }
}
