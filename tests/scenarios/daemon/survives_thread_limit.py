"""A share aborts the daemon if the user is near the limit of threads (ulimit -u, TasksMax, a container's pids limit).

Steps: run the sharer's daemon as an unprivileged user, and share an 8 MiB file. Lower its RLIMIT_NPROC to its current
thread count, as if the user's other programs had used the remainder. Share a 100 kB file, and then a second 8 MiB file.
Promise: none names thread limits; the nearest is O3 (the daemon survives a full disk or a damaged store).
Expected: the daemon keeps running. The share may succeed or fail.
--control: the limit is the thread count plus 200.
"""

import os
import shutil
import sys

from lib import MB, run, sh

IS_CONTROL = "--control" in sys.argv
USER_ID = 200_000 + os.getpid()


def run_scenario(world):
    os.chmod(world.dir, 0o755)
    world.binary = shutil.copy(world.binary, f"{world.dir}/reelswarm")
    sharer, _, _ = world.group(["ana", "ben", "cy"])
    sharer.stop()
    sh(f"chown -R {USER_ID}:{USER_ID} {sharer.home}")
    build_root_command = sharer.command
    user_prefix = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]
    sharer.command = lambda *arguments: build_root_command()[:2] + user_prefix + build_root_command(*arguments)[2:]
    assert sharer.start(), "the daemon did not start as an unprivileged user"
    result = sharer.cli("share", world.source(8 * MB), "--timeout", "40")
    assert result[0] == 0, result
    thread_limit = sharer.usage()["threads"] + (200 if IS_CONTROL else 0)
    sh(f"{' '.join(user_prefix)} prlimit --pid {sharer.proc.pid} --nproc={thread_limit}:")
    for size_bytes in (100_000, 8 * MB):
        result = sharer.cli("share", world.source(size_bytes), "--timeout", "30")
        world.say(f"thread_limit={thread_limit} size_bytes={size_bytes} exit code={result[0]}", result[2][:150])
    is_running = sharer.cli("status")[0] == 0
    log_lines = [
        line.strip() for line in open(f"{world.logs}/ana.log") if "spawn thread" in line or "reelswarm_delta" in line
    ]
    world.expect(is_running, "the daemon is running", f"exit status={sharer.proc.poll()}", log_lines)


run(run_scenario, sys.argv[1])
