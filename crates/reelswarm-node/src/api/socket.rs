//! Both ends of the API's Unix socket.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{self, PathBuf};

use tempfile::TempDir;
use tokio::net::{UnixListener, UnixStream};

use crate::accept_retry::retry_accept;
use crate::data_directory::{DataDirectory, describe_io_error};
use crate::error::NodeError;

/// `sockaddr_un.sun_path` holds 104 bytes on macOS and 108 on Linux, including the terminator.
const MAX_SOCKET_PATH_BYTES: usize = 103;

/// A path of the socket that fits in a socket address, valid until the value is dropped.
struct SocketAddress {
    path: PathBuf,
    /// Holds a symbolic link to a data directory whose own path is too long.
    _alias_directory: Option<TempDir>,
}

impl SocketAddress {
    fn new(directory: &DataDirectory) -> io::Result<Self> {
        let path = directory.socket_path();
        if path.as_os_str().len() <= MAX_SOCKET_PATH_BYTES {
            return Ok(Self { path, _alias_directory: None });
        }
        // `TMPDIR` may itself exceed the limit.
        let alias_directory = tempfile::Builder::new()
            .prefix("reelswarm-")
            .permissions(Permissions::from_mode(0o700))
            .tempdir_in("/tmp")?;
        let alias = DataDirectory::new(alias_directory.path().join("data"));
        symlink(path::absolute(directory.path())?, alias.path())?;
        Ok(Self { path: alias.socket_path(), _alias_directory: Some(alias_directory) })
    }
}

/// Replaces any socket of an earlier daemon, so the caller must hold the directory's lock.
pub(super) fn bind_socket(directory: &DataDirectory) -> Result<UnixListener, NodeError> {
    // A directory restored from a backup may have lost its mode, which protects the socket until it has its own.
    directory.create()?;
    let path = directory.socket_path();
    let bind = || {
        if fs::exists(&path)? {
            fs::remove_file(&path)?;
        }
        let listener = UnixListener::bind(&SocketAddress::new(directory)?.path)?;
        fs::set_permissions(&path, Permissions::from_mode(0o600))?;
        Ok(listener)
    };
    bind().map_err(describe_io_error("listen on", &path))
}

pub(super) async fn connect_socket(directory: &DataDirectory) -> io::Result<UnixStream> {
    let address = SocketAddress::new(directory)?;
    UnixStream::connect(&address.path).await
}

/// The implementation for a plain [`UnixListener`] logs every failed accept.
pub(super) struct SocketListener(pub UnixListener);

impl axum::serve::Listener for SocketListener {
    type Io = UnixStream;
    type Addr = tokio::net::unix::SocketAddr;

    async fn accept(&mut self) -> (Self::Io, Self::Addr) {
        retry_accept(|| self.0.accept()).await
    }

    fn local_addr(&self) -> io::Result<Self::Addr> {
        self.0.local_addr()
    }
}
