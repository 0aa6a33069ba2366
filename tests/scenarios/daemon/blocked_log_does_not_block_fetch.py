"""While a daemon's log reader is stalled, no fetch returns, not even with --timeout, and SIGTERM does not stop the
daemon.

Steps: start ben's daemon on a pseudo-terminal at the default log level, and suspend the terminal's output (Ctrl-S).
Fetch a 20 kB file with `--timeout 3`. Send SIGTERM.
Promise: F3 (a fetch completes or exits 3) and O3 (the daemon exits on SIGTERM).
Expected: the fetch exits within 25 s, and the daemon within 15 s of SIGTERM. Log lines may be dropped.
--control: the output is not suspended.
"""

import os
import pty
import signal
import subprocess
import sys
import threading

from lib import run, wait

IS_CONTROL = "--control" in sys.argv


def drain_terminal(descriptor):
    while os.read(descriptor, 4096):
        pass


def run_scenario(world):
    sharer, fetcher, _ = world.group(["ana", "ben", "cy"])
    file_id = sharer.share(size=20_000)
    fetcher.stop()
    master, terminal = pty.openpty()
    threading.Thread(target=drain_terminal, args=[master], daemon=True).start()
    fetcher.proc = subprocess.Popen(
        fetcher.command("daemon"), stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=terminal
    )
    assert wait(lambda: fetcher.state() == "ready", 40), "the daemon did not become ready"
    if not IS_CONTROL:
        os.write(master, b"\x13")
    exit_code = fetcher.cli("fetch", file_id, "--output", f"{fetcher.out}/cut.mov", "--timeout", "3", limit=25)[0]
    world.expect(
        exit_code is not None,
        "the fetch exits within 25 s",
        f"exit code={exit_code}",
        f"outputs={os.listdir(fetcher.out)}",
    )
    fetcher.proc.send_signal(signal.SIGTERM)
    world.expect(wait(lambda: fetcher.proc.poll() is not None, 15), "the daemon exits within 15 s of SIGTERM")
    os.write(master, b"\x11")
    world.say("seconds to exit after Ctrl-Q:", wait(lambda: fetcher.proc.poll() is not None, 20))


run(run_scenario, sys.argv[1])
