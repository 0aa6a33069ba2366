//! A file for each unused token, which shows whether the token's record comes from a backup.
//!
//! The record stores the file's ctime, and the token's use deletes the file. No program can set a ctime, so a file that
//! is restored or copied has another one. The file is empty, or holds the path of the root key for an admin's token.
//! Every function here blocks on the disk.

use std::ffi::OsString;
use std::fs;
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use reelswarm_log::TokenId;
use reelswarm_store::{allow_missing, delete_file};

use super::{ChangeTime, get_change_time};
use crate::data_directory::{
    DataDirectory, create_private_directory, create_private_file, describe_io_error, read_optional_file,
};
use crate::error::NodeError;

pub(crate) struct TokenMarker(PathBuf);

impl TokenMarker {
    pub fn new(directory: &DataDirectory, token_id: TokenId) -> Self {
        Self(directory.tokens_path().join(token_id.to_string()))
    }

    pub fn create_file(&self, root_key_path: Option<&Path>) -> Result<ChangeTime, NodeError> {
        let content = root_key_path.map(Path::as_os_str).unwrap_or_default().as_bytes();
        create_private_directory(self.0.parent().expect("a marker is inside the directory of tokens"))
            .and_then(|()| create_private_file(&self.0, content))
            // The rename that published the file changed its ctime.
            .and_then(|()| fs::File::open(&self.0)?.sync_all())
            .and_then(|()| self.read_change_time())
            .map_err(describe_io_error("create", &self.0))
    }

    /// Returns `None` if the file does not exist.
    pub fn find_change_time(&self) -> Result<Option<ChangeTime>, NodeError> {
        allow_missing(self.read_change_time()).map_err(describe_io_error("inspect", &self.0))
    }

    pub fn read_root_key_path(&self) -> Result<Option<PathBuf>, NodeError> {
        let content = read_optional_file(&self.0)?.filter(|content| !content.is_empty());
        Ok(content.map(|content| OsString::from_vec(content).into()))
    }

    pub fn delete_file(&self) -> Result<(), NodeError> {
        let result = delete_file(&self.0);
        allow_missing(result).map(drop).map_err(describe_io_error("delete", &self.0))
    }

    fn read_change_time(&self) -> io::Result<ChangeTime> {
        fs::metadata(&self.0).map(|metadata| get_change_time(&metadata))
    }
}
