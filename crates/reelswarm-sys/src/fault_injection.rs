//! Makes platform calls fail on the current thread. Compiled only for tests.

use std::cell::RefCell;
use std::io;

use rustix::io::Errno;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SystemCall {
    Write,
    Sync,
    Close,
    SyncVolume,
    Rename,
    RenameNoReplace,
    HardLink,
    WriteAttribute,
    MonitorAccess,
    /// Its failure makes the volume count as HFS+.
    KeepHoles,
    /// Its failure makes a write succeed without an effect.
    KeepWrite,
}

type Interceptor = Box<dyn FnMut(SystemCall) -> Result<(), Errno>>;

thread_local! {
    static INTERCEPTOR: RefCell<Option<Interceptor>> = const { RefCell::new(None) };
}

/// Runs `interceptor` before each platform call. Its error replaces the call.
pub fn set_interceptor(interceptor: impl FnMut(SystemCall) -> Result<(), Errno> + 'static) {
    INTERCEPTOR.set(Some(Box::new(interceptor)));
}

pub fn fail_calls(calls: &'static [SystemCall], error: Errno) {
    set_interceptor(move |call| if calls.contains(&call) { Err(error) } else { Ok(()) });
}

pub fn clear_interceptor() {
    INTERCEPTOR.set(None);
}

pub(crate) fn intercept_call(call: SystemCall) -> io::Result<()> {
    Ok(INTERCEPTOR.with_borrow_mut(|interceptor| interceptor.as_mut().map_or(Ok(()), |intercept| intercept(call)))?)
}
