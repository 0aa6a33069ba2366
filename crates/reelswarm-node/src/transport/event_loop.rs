//! The threads that run the connections.
//!
//! One runs every primary connection and the swarm engine. Each piece passes between these tasks several times, and on one
//! thread that wakes no other. Each lane stays on one of a few further threads, which polls its socket itself: in a shared
//! runtime, one readiness event wakes up to three threads.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::runtime::{Builder, Handle, Runtime};

/// Four cores encrypt and copy over 10 Gbit/s in each direction.
const MAX_LANE_LOOP_COUNT: usize = 4;

static EVENT_LOOP: LazyLock<Runtime> = LazyLock::new(|| start_loop("swarm"));
/// Empty with one core, on which a further thread would only add context switches.
static LANE_LOOPS: LazyLock<Vec<Runtime>> = LazyLock::new(|| {
    let spare_core_count = std::thread::available_parallelism().map_or(1, usize::from) - 1;
    (0..spare_core_count.min(MAX_LANE_LOOP_COUNT)).map(|_| start_loop("lane")).collect()
});

fn start_loop(thread_name: &str) -> Runtime {
    let runtime = Builder::new_multi_thread().worker_threads(1).thread_name(thread_name).enable_all().build();
    runtime.expect("the process can start a thread")
}

/// At its first lane, the process may have reached its limit of threads or descriptors.
pub fn start_lane_loops() {
    LazyLock::force(&LANE_LOOPS);
}

pub fn spawn_on_event_loop(task: impl Future<Output = ()> + Send + 'static) {
    EVENT_LOOP.spawn(task);
}

/// Returns the loops in rotation, so that the lanes of one link are on different threads.
pub fn select_lane_loop() -> &'static Handle {
    static LANE_COUNT: AtomicUsize = AtomicUsize::new(0);
    let index = LANE_COUNT.fetch_add(1, Ordering::Relaxed).checked_rem(LANE_LOOPS.len());
    index.map_or(&*EVENT_LOOP, |index| &LANE_LOOPS[index]).handle()
}
