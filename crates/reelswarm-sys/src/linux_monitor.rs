//! Reports whether another process has changed a file, whatever its privileges.
//!
//! Since Linux 5.13, fanotify needs no privileges for single files, and tells a process's own events from all others.
//! A mark holds no descriptor, so it does not prevent an unmount.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use rustix::io::Errno;

/// A store through a mapping causes no event, but the end of that mapping does.
const WRITE_EVENTS: u64 = libc::FAN_MODIFY | libc::FAN_CLOSE_WRITE;

/// The descriptor is `None` only during the drop.
pub struct AccessMonitor(Option<OwnedFd>);

#[allow(unsafe_code)]
impl AccessMonitor {
    pub fn new() -> io::Result<Self> {
        fail_if_injected!(MonitorAccess);
        let flags = libc::FAN_CLOEXEC | libc::FAN_NONBLOCK | libc::FAN_REPORT_FID;
        // SAFETY: the call takes only integers.
        let descriptor = unsafe { libc::fanotify_init(flags, libc::O_RDONLY as u32) };
        // SAFETY: the descriptor is new, so nothing else owns it.
        crate::check_status(descriptor).map(|()| Self(Some(unsafe { OwnedFd::from_raw_fd(descriptor) })))
    }

    /// With `includes_opens`, any `open` of `file` counts as an access, and otherwise only a write.
    pub fn watch_file(&self, file: &File, includes_opens: bool) -> io::Result<()> {
        self.update_mark(file, libc::FAN_MARK_ADD, WRITE_EVENTS | if includes_opens { libc::FAN_OPEN } else { 0 })
    }

    /// An unmount removes the marks of its volume without an event.
    pub fn is_watching(&self, file: &File) -> bool {
        // No mark has this event, so the call only fails without a mark.
        self.update_mark(file, libc::FAN_MARK_REMOVE, libc::FAN_ACCESS).is_ok()
    }

    /// Returns whether another process has accessed a watched file since the last call, or events were lost.
    pub fn take_foreign_access(&self) -> bool {
        let mut buffer = [0_u8; 4096];
        loop {
            let mut events = match rustix::io::read(self.get_descriptor(), &mut buffer) {
                Ok(length) => &buffer[..length],
                Err(error) => return error != Errno::AGAIN,
            };
            while events.len() >= size_of::<libc::fanotify_event_metadata>() {
                // SAFETY: `events` has the length of the structure, which consists of integers.
                let event = unsafe { events.as_ptr().cast::<libc::fanotify_event_metadata>().read_unaligned() };
                if event.pid as u32 != std::process::id() || event.mask & libc::FAN_Q_OVERFLOW != 0 {
                    return true;
                }
                events = &events[event.event_len as usize..];
            }
        }
    }

    fn update_mark(&self, file: &File, flags: libc::c_uint, events: u64) -> io::Result<()> {
        let descriptor = self.get_descriptor().as_raw_fd();
        // SAFETY: a null path selects `file` itself.
        crate::check_status(unsafe {
            libc::fanotify_mark(descriptor, flags, events, file.as_raw_fd(), std::ptr::null())
        })
    }

    fn get_descriptor(&self) -> &OwnedFd {
        self.0.as_ref().expect("only the drop takes the descriptor")
    }
}

impl Drop for AccessMonitor {
    /// The `close` waits for a grace period of the kernel, which takes up to tens of milliseconds.
    fn drop(&mut self) {
        let descriptor = self.0.take();
        let _ = std::thread::Builder::new().spawn(move || drop(descriptor));
    }
}
