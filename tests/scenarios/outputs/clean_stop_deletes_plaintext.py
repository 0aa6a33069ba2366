"""A clean stop during the foreground fetch of a large file leaves its plaintext on the output's volume.

Steps: a shares 16 MiB. b, whose quota admits no pin at that time, restarts without a quota and runs `fetch`. The
output's volume (bindfs) reads 1 MiB/s, so sealing the staging takes as long as for a large file. At 85%, b's daemon
gets SIGTERM. Promise F12, and docs/commands.md, "Interrupted fetches": the end of a command's daemon removes the
staging; only a crash defers that to the next start. Expected: no staged plaintext 10 s after the daemon has exited 0.
--control does not limit the reads.
"""

import glob
import os
import signal
import subprocess
import sys

from lib import MB, run, wait

IS_CONTROL = "--control" in sys.argv
SIZE_BYTES = 16 * MB


def count_staged_bytes(directory):
    paths = glob.glob(directory + "/.reelswarm-staging-*/**", recursive=True)
    return sum(os.stat(path).st_blocks * 512 for path in paths if os.path.isfile(path))


def run_scenario(world):
    sharer, _holder, fetcher = world.add("a"), world.add("c"), world.add("b", quota="1 MB")
    source_path, block = world.dir + "/cut.mov", os.urandom(MB)
    with open(source_path, "wb") as source:
        for _ in range(SIZE_BYTES // MB):
            source.write(block)
    file_id = sharer.post("share", path=source_path)["file_id"]
    assert sharer.get("share", file=file_id, should_wait=True, timeout_seconds=120, limit=150)["state"] == "saved"
    fetcher.stop()
    del fetcher.settings["quota"]
    fetcher.configure(lan_rate_limit="20 Mbit/s")
    assert fetcher.start()
    rate_options = [] if IS_CONTROL else ["--read-rate=1M"]
    os.mkdir(world.dir + "/disk")
    subprocess.run(["bindfs", "-o", "direct_io", *rate_options, world.dir + "/disk", fetcher.out], check=True)
    world.mounts.append(fetcher.out)
    command = subprocess.Popen(fetcher.command("fetch", file_id, "--output", fetcher.out + "/cut.mov"))

    def get_completed_bytes():
        return (fetcher.get("progress", file=file_id).get("transfer") or {}).get("completed_bytes", 0)

    assert wait(lambda: get_completed_bytes() > 0.85 * SIZE_BYTES, 120, 0.05)
    daemon, fetcher.proc = fetcher.proc, None
    daemon.send_signal(signal.SIGTERM)
    world.say("daemon exit code", daemon.wait(), "fetch exit code", command.wait())
    assert command.returncode != 0, "the fetch completed before SIGTERM"
    wait(lambda: count_staged_bytes(fetcher.out) == 0, 10)
    staged_bytes = count_staged_bytes(fetcher.out)
    world.expect(staged_bytes == 0, "a clean stop leaves no staged plaintext", f"staged_bytes={staged_bytes}")


run(run_scenario, sys.argv[1])
