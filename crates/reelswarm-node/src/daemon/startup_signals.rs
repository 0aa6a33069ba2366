//! Handles signals while the daemon waits for a token, an approval or the keychain, which block the main thread.

use std::io;

use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

/// Until it is dropped, SIGTERM and SIGINT end the process with status 0, and SIGHUP has no effect. No wait has state to
/// write, and each attempt reads the configuration again.
pub(super) struct StartupSignals {
    _stop_sender: oneshot::Sender<()>,
}

impl StartupSignals {
    pub fn install() -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let [terminate, interrupt, hangup] = {
            let _context = runtime.enter();
            [SignalKind::terminate(), SignalKind::interrupt(), SignalKind::hangup()].map(signal)
        };
        let (mut terminate_signal, mut interrupt_signal, _) = (terminate?, interrupt?, hangup?);
        let (stop_sender, stop_signal) = oneshot::channel();
        let wait_for_signal = async move {
            tokio::select! {
                biased;
                _ = stop_signal => {}
                _ = terminate_signal.recv() => std::process::exit(0),
                _ = interrupt_signal.recv() => std::process::exit(0),
            }
        };
        std::thread::Builder::new().name("startup-signals".into()).spawn(move || runtime.block_on(wait_for_signal))?;
        Ok(Self { _stop_sender: stop_sender })
    }
}
