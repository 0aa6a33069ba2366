//! A descriptor that can be closed while its file is idle, so that the volume can be ejected.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

pub(super) struct LazyFile {
    path: PathBuf,
    open_file: Box<OpenFile>,
    file: Mutex<Option<Arc<File>>>,
}

type OpenFile = dyn Fn(&Path) -> io::Result<File> + Send + Sync;

impl LazyFile {
    pub fn new(path: &Path, open_file: impl Fn(&Path) -> io::Result<File> + Send + Sync + 'static) -> Self {
        Self { path: path.to_owned(), open_file: Box::new(open_file), file: Mutex::default() }
    }

    pub fn get_file(&self) -> io::Result<Arc<File>> {
        let mut file = self.file.lock();
        let open_file = file.take().map_or_else(|| (self.open_file)(&self.path).map(Arc::new), Ok)?;
        Ok(file.insert(open_file).clone())
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Also fails if [`Self::close`] has left the closing of the descriptor to this call, and that fails.
    pub fn write_with(&self, write: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
        let file = self.get_file()?;
        write(&file).and(release_file(file))
    }

    pub fn close(&self) -> io::Result<()> {
        let file = self.file.lock().take();
        file.map_or(Ok(()), release_file)
    }
}

pub(super) fn release_file(file: Arc<File>) -> io::Result<()> {
    Arc::into_inner(file).map_or(Ok(()), reelswarm_sys::close_file)
}
