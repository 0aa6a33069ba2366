//! Lets a client give up on a suspended daemon without the risk that the daemon publishes the output afterwards.
//!
//! A ticket is an empty file in the data directory. The daemon unlinks it before the publication, and the client
//! unlinks it before it reports a timeout. Only one of the two calls can succeed.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use crate::data_directory::DataDirectory;

const NAME_PREFIX: &str = "ticket-";

/// Dropping it removes the file.
pub struct PublicationTicket {
    pub ticket_id: u32,
    path: PathBuf,
}

impl PublicationTicket {
    pub(super) fn new(directory: &DataDirectory, ticket_id: u32) -> Self {
        Self { ticket_id, path: build_path(directory, ticket_id) }
    }

    pub(super) fn create(directory: &DataDirectory) -> io::Result<Self> {
        let ticket_id = rand::random();
        File::create_new(build_path(directory, ticket_id)).map(|_| Self::new(directory, ticket_id))
    }

    /// Fails if the other process has claimed the ticket.
    pub fn claim(&self) -> io::Result<()> {
        fs::remove_file(&self.path)
    }
}

impl Drop for PublicationTicket {
    fn drop(&mut self) {
        drop(self.claim());
    }
}

fn build_path(directory: &DataDirectory, ticket_id: u32) -> PathBuf {
    directory.path().join(format!("{NAME_PREFIX}{ticket_id}"))
}

/// Removes the tickets that killed clients have left. Call it before the socket accepts requests.
pub(super) fn remove_stale_tickets(directory: &DataDirectory) {
    for entry in fs::read_dir(directory.path()).into_iter().flatten().flatten() {
        if entry.file_name().as_encoded_bytes().starts_with(NAME_PREFIX.as_bytes()) {
            drop(fs::remove_file(entry.path()));
        }
    }
}
