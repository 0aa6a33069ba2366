//! Connects the [`Volume`] to the kernel.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fuser::{
    Errno, FileHandle, Filesystem, FopenFlags, Generation, INodeNo, KernelConfig, LockOwner, OpenFlags, ReplyAttr,
    ReplyData, ReplyDirectory, ReplyDirectoryPlus, ReplyEntry, ReplyOpen, Request, RequestId,
};
use futures_util::FutureExt;
use futures_util::future::poll_immediate;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::volume::Volume;

/// macFUSE accepts no invalidations, so its caches have to expire, and must not have content.
pub const HAS_INVALIDATIONS: bool = cfg!(target_os = "linux");
const CACHE_LIFETIME: Duration = Duration::from_secs(if HAS_INVALIDATIONS { 3600 } else { 1 });
const OPEN_FLAGS: FopenFlags =
    if HAS_INVALIDATIONS { FopenFlags::FOPEN_KEEP_CACHE } else { FopenFlags::FOPEN_DIRECT_IO };
/// Programs expect no `EINTR` from a file, so only an operation that lasts this much longer than a signal gets it.
const INTERRUPT_DELAY: Duration = Duration::from_secs(1);
/// Read-ahead requests that wait for a file without seeders must leave room for those of other files.
const MAX_BACKGROUND_REQUEST_COUNT: u16 = 256;

pub struct FuseAdapter {
    volume: Arc<Volume>,
    runtime: Handle,
    /// Of the requests that wait.
    interrupts: Arc<Mutex<HashMap<RequestId, CancellationToken>>>,
    may_skip_opendir: bool,
}

impl FuseAdapter {
    pub fn new(volume: Arc<Volume>) -> Self {
        Self { volume, runtime: Handle::current(), interrupts: Arc::default(), may_skip_opendir: false }
    }

    /// Runs `handler` on the session's thread until it first waits. A listing of the catalog never does, and has two
    /// requests for each file.
    fn run_handler<F: Future<Output = ()> + Send + 'static>(
        &self,
        request: &Request,
        handler: impl FnOnce(Arc<Volume>, Waiter) -> F,
    ) {
        let waiter = Waiter { request_id: request.request_id(), interrupts: self.interrupts.clone() };
        let (mut task, _context) = (Box::pin(handler(self.volume.clone(), waiter)), self.runtime.enter());
        if task.as_mut().now_or_never().is_none() {
            self.runtime.spawn(task);
        }
    }
}

struct Waiter {
    request_id: RequestId,
    interrupts: Arc<Mutex<HashMap<RequestId, CancellationToken>>>,
}

impl Waiter {
    /// Without the interrupts, not even `SIGKILL` would end a program before the timeout.
    async fn run_operation<T>(self, operation: impl Future<Output = Result<T, Errno>>) -> Result<T, Errno> {
        let mut operation = pin!(operation);
        if let Some(result) = poll_immediate(&mut operation).await {
            return result;
        }
        let interrupt = self.interrupts.lock().entry(self.request_id).or_default().clone();
        let result = tokio::select! {
            result = operation => result,
            () = interrupt.cancelled().then(|()| sleep(INTERRUPT_DELAY)) => Err(Errno::EINTR),
        };
        self.interrupts.lock().remove(&self.request_id);
        result
    }
}

impl Filesystem for FuseAdapter {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let _ = config.set_max_background(MAX_BACKGROUND_REQUEST_COUNT);
        #[cfg(target_os = "linux")]
        {
            use fuser::InitFlags;
            let _ = config.add_capabilities(InitFlags::FUSE_DO_READDIRPLUS | InitFlags::FUSE_PARALLEL_DIROPS);
            self.may_skip_opendir = config.capabilities().contains(InitFlags::FUSE_NO_OPENDIR_SUPPORT);
        }
        Ok(())
    }

    fn interrupt(&self, _: &Request, request_id: RequestId) -> Result<(), Errno> {
        self.interrupts.lock().get(&request_id).inspect(|interrupt| interrupt.cancel());
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = name.to_owned();
        self.run_handler(request, async move |volume, waiter| {
            match waiter.run_operation(volume.look_up_name(parent, &name)).await {
                Ok(attributes) => reply.entry(&CACHE_LIFETIME, &attributes, Generation(0)),
                Err(error) => reply.error(error),
            }
        });
    }

    fn getattr(&self, request: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        self.run_handler(request, async move |volume, waiter| {
            match waiter.run_operation(volume.get_attributes(inode)).await {
                Ok(attributes) => reply.attr(&CACHE_LIFETIME, &attributes),
                Err(error) => reply.error(error),
            }
        });
    }

    fn readlink(&self, request: &Request, inode: INodeNo, reply: ReplyData) {
        self.run_handler(request, async move |volume, waiter| {
            send_data(reply, waiter.run_operation(volume.read_link(inode)).await)
        });
    }

    fn open(&self, request: &Request, inode: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        let process_id = request.pid();
        self.run_handler(request, async move |volume, waiter| {
            match waiter.run_operation(volume.open_file(inode, process_id)).await {
                Ok(()) => reply.opened(FileHandle(0), OPEN_FLAGS),
                Err(error) => reply.error(error),
            }
        });
    }

    fn read(
        &self,
        request: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        self.run_handler(request, async move |volume, waiter| {
            send_data(reply, waiter.run_operation(volume.read_file(inode, offset, length)).await)
        });
    }

    /// After `ENOSYS`, the kernel opens directories by itself, and caches their listings.
    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        match self.may_skip_opendir {
            true => reply.error(Errno::ENOSYS),
            false => reply.opened(FileHandle(0), FopenFlags::empty()),
        }
    }

    fn readdir(&self, request: &Request, inode: INodeNo, _: FileHandle, offset: u64, mut reply: ReplyDirectory) {
        self.run_handler(request, async move |volume, waiter| {
            let listing = volume.list_directory(inode, offset, |offset, name, attributes| {
                reply.add(attributes.ino, offset, attributes.kind, name)
            });
            match waiter.run_operation(listing).await {
                Ok(()) => reply.ok(),
                Err(error) => reply.error(error),
            }
        });
    }

    fn readdirplus(
        &self,
        request: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        mut reply: ReplyDirectoryPlus,
    ) {
        self.run_handler(request, async move |volume, waiter| {
            let listing = volume.list_directory(inode, offset, |offset, name, attributes| {
                reply.add(offset, name, &CACHE_LIFETIME, attributes, Generation(0))
            });
            match waiter.run_operation(listing).await {
                Ok(()) => reply.ok(),
                Err(error) => reply.error(error),
            }
        });
    }
}

fn send_data(reply: ReplyData, result: Result<impl AsRef<[u8]>, Errno>) {
    match result {
        Ok(data) => reply.data(data.as_ref()),
        Err(error) => reply.error(error),
    }
}
