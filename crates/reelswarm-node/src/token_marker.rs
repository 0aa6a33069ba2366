//! An empty file for each unused token, which shows whether the token's record comes from a backup.
//!
//! The record stores the file's ctime, and the token's use deletes the file. No program can set a ctime, so a file that
//! is restored or copied has another one. Every function here blocks on the disk.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use reelswarm_log::TokenId;
use reelswarm_store::{allow_missing, delete_file};

use crate::data_directory::{DataDirectory, create_private_directory, create_private_file, describe_io_error};
use crate::error::NodeError;

/// Seconds and nanoseconds.
pub(crate) type ChangeTime = (i64, i64);

pub(crate) struct TokenMarker(PathBuf);

impl TokenMarker {
    pub fn new(directory: &DataDirectory, token_id: TokenId) -> Self {
        Self(directory.tokens_path().join(token_id.to_string()))
    }

    pub fn create_file(&self) -> Result<ChangeTime, NodeError> {
        create_private_directory(self.0.parent().expect("a marker is inside the directory of tokens"))
            .and_then(|()| create_private_file(&self.0, &[]))
            // The rename that published the file changed its ctime.
            .and_then(|()| fs::File::open(&self.0)?.sync_all())
            .and_then(|()| self.read_change_time())
            .map_err(describe_io_error("create", &self.0))
    }

    /// Returns `None` if the file does not exist.
    pub fn find_change_time(&self) -> Result<Option<ChangeTime>, NodeError> {
        allow_missing(self.read_change_time()).map_err(describe_io_error("inspect", &self.0))
    }

    pub fn delete_file(&self) -> Result<(), NodeError> {
        let result = delete_file(&self.0);
        allow_missing(result).map(drop).map_err(describe_io_error("delete", &self.0))
    }

    fn read_change_time(&self) -> io::Result<ChangeTime> {
        fs::metadata(&self.0).map(|metadata| (metadata.ctime(), metadata.ctime_nsec()))
    }
}
