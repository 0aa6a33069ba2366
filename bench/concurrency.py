"""Polling, thread pools and timed actions."""

import os
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import FIRST_EXCEPTION, CancelledError, Future, ThreadPoolExecutor, wait
from typing import Any, Self, TypeVar

Item = TypeVar("Item")
Output = TypeVar("Output")

# Every action blocks its own thread, so this bounds the number of scheduled actions.
MAX_ACTION_COUNT = 20_000


def wait_until(predicate: Callable[[], object], timeout_s: float, description: str, interval_s: float = 0.05) -> float:
    """Polls `predicate` and returns the elapsed seconds."""
    start = time.monotonic()
    while not predicate():
        if time.monotonic() - start > timeout_s:
            raise TimeoutError(f"{description}: not reached within {timeout_s} s")
        time.sleep(interval_s)
    return time.monotonic() - start


def map_concurrently(
    function: Callable[[Item], Output], items: Iterable[Item], thread_count: int | None = None
) -> list[Output]:
    """`thread_count` defaults to the core count. The first exception cancels the calls that have not started."""
    with ThreadPoolExecutor(thread_count or os.cpu_count()) as pool:
        return list(pool.map(function, items))


class Timeline:
    """Runs each action on its own thread, at an offset in seconds from the creation of the timeline."""

    def __init__(self) -> None:
        self._pool = ThreadPoolExecutor(MAX_ACTION_COUNT)
        self._futures: list[Future[Any]] = []
        self._cancelled = threading.Event()
        self._start = time.monotonic()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        """Cancels sleeping actions. An action that waits for a daemon ends when that daemon is stopped."""
        self._cancelled.set()
        self._pool.shutdown(wait=False, cancel_futures=True)

    def get_elapsed_s(self) -> float:
        return time.monotonic() - self._start

    def sleep_for(self, duration_s: float) -> None:
        """Raises CancelledError once the timeline has ended."""
        if self._cancelled.wait(duration_s):
            raise CancelledError

    def schedule_action(self, offset_s: float, action: Callable[[], Output]) -> Future[Output]:
        def run_action() -> Output:
            self.sleep_for(offset_s - self.get_elapsed_s())
            return action()

        self._futures.append(future := self._pool.submit(run_action))
        return future

    def wait_for_actions(self, deadline_s: float) -> int:
        """Returns the number of actions unfinished at `deadline_s`. Raises the exception of a failed action at once."""
        finished, unfinished = wait(self._futures, deadline_s - self.get_elapsed_s(), FIRST_EXCEPTION)
        for future in finished:
            future.result()
        return len(unfinished)
