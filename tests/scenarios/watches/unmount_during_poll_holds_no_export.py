"""A volume that is unmounted during a poll must not make the watch take the bare mount point for its directory.

The watch checked the volume, and then recorded whatever directory it found. When the volume returned, it counted as
another one, and its new exports were held.

Steps: ana's watched volume is unmounted during a poll, which strace prolongs, and gets an export before it returns.

Promise: A3. Expected: each export is shared.
"""

import os
import subprocess
import sys
import time

import lib
from steps import describe_rule, get_rule, get_waiting_reason, list_names, require, run_command, write_file

ROUND_COUNT = 4
TRACER_COMMAND = ["strace", "-fqq", "-o", "/dev/null", "-e", "trace=statx", "-e", "inject=statx:delay_exit=30000"]


def run_scenario(world):
    ana = world.add("ana")
    volume, exports = world.dir + "/volume", ana.home + "/exports"
    os.makedirs(volume)
    write_file(exports + "/below-mount-point.bin")
    lib.sh(f"mount --bind {volume} {exports}")
    world.mounts.append(exports)
    run_command(ana, "watch", exports, "--quiet-period", 1)
    for index in range(ROUND_COUNT):
        tracer = subprocess.Popen([*TRACER_COMMAND, "-p", str(ana.proc.pid)])
        time.sleep(1 + index * 0.17)
        lib.sh(f"umount --lazy {exports}")
        tracer.terminate()
        tracer.wait()
        require(lib.wait(lambda: "is not mounted" in (get_rule(ana)["error"] or ""), 60), describe_rule(ana))
        # The poll that was interrupted ends meanwhile.
        time.sleep(0.5)
        write_file(f"{volume}/{index}.bin")
        lib.sh(f"mount --bind {volume} {exports}")
        lib.wait(lambda name=f"{index}.bin": name in list_names(ana) or name in (get_waiting_reason(ana) or ""), 60)
    world.expect(
        list_names(ana) == [f"{index}.bin" for index in range(ROUND_COUNT)], "each export is shared", describe_rule(ana)
    )


lib.run(run_scenario, sys.argv[1])
