//! The thread that runs every primary connection and the swarm engine.
//!
//! Each piece passes between these tasks several times. On one thread, that wakes no other thread.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};

static EVENT_LOOP: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("swarm").enable_all().build();
    runtime.expect("the process can start a thread")
});

pub fn spawn_on_event_loop(task: impl Future<Output = ()> + Send + 'static) {
    EVENT_LOOP.spawn(task);
}
