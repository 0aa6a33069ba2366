//! Spreads the system calls for the items of a large directory over several threads.

use std::thread;

/// Fewer items take less time than a network round trip, or than the start of a thread on a busy machine.
const MIN_ITEMS_PER_THREAD: usize = 512;
const MAX_THREAD_COUNT: usize = 4;

/// Returns the results of `map_index` for `0..item_count` in that order, or the error of the lowest index that fails.
pub(crate) fn map_in_parallel<T: Send, E: Send>(
    item_count: usize,
    map_index: impl Fn(usize) -> Result<T, E> + Sync,
) -> Result<Vec<T>, E> {
    let thread_count = (item_count / MIN_ITEMS_PER_THREAD).clamp(1, MAX_THREAD_COUNT);
    let map_part = |part_index: usize| -> Result<Vec<T>, E> {
        let [start, end] = [part_index, part_index + 1].map(|index| index * item_count / thread_count);
        (start..end).map(&map_index).collect()
    };
    thread::scope(|scope| {
        let spawn_part = |index| (index, thread::Builder::new().spawn_scoped(scope, move || map_part(index)));
        let threads = Vec::from_iter((1..thread_count).map(spawn_part));
        let mut results = map_part(0)?;
        for (part_index, thread) in threads {
            results.extend(match thread {
                Ok(thread) => thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?,
                // The system is at its limit of threads.
                Err(_) => map_part(part_index)?,
            });
        }
        Ok(results)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn results_keep_their_order_and_the_first_error_is_returned() {
        for item_count in [0, 1, 1023, 1025, 5003] {
            assert_eq!(map_in_parallel(item_count, Ok::<_, ()>), Ok(Vec::from_iter(0..item_count)));
        }
        for first_index in [0, 2000, 5002] {
            let check_index = |index| if index < first_index { Ok(()) } else { Err(index) };
            assert_eq!(map_in_parallel(5003, check_index), Err(first_index));
        }
    }
}
