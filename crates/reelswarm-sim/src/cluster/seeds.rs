//! Runs consecutive seeds in parallel.

use std::num::NonZeroUsize;
use std::sync::Mutex;
use std::thread;

#[derive(Clone, Debug, clap::Args)]
pub struct SeedOptions {
    #[arg(long, default_value_t = 0)]
    pub first_seed: u64,
    /// The number of consecutive seeds to run.
    #[arg(long = "seeds", default_value_t = 100)]
    pub seed_count: u64,
    /// Seeds that run in parallel. Defaults to the number of cores.
    #[arg(long = "threads")]
    pub thread_count: Option<NonZeroUsize>,
    /// Prints commands, faults and state changes to stderr.
    #[arg(long = "trace")]
    pub should_trace: bool,
}

pub(crate) fn run_each_seed(options: &SeedOptions, run_seed: impl Fn(u64) + Sync) {
    let seeds = Mutex::new(options.first_seed..options.first_seed.saturating_add(options.seed_count));
    let take_seed = || seeds.lock().expect("taking a seed cannot panic").next();
    let thread_count = options.thread_count.or(thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    let run_seed = &run_seed;
                    // The thread's name puts the seed into the message of a failed assertion in the product.
                    let builder = thread::Builder::new().name(format!("seed {seed}"));
                    let handle = builder.spawn_scoped(scope, move || run_seed(seed));
                    handle.expect("a thread can be started").join().expect("the product panicked");
                }
            });
        }
    });
}
