"""A watch holds a new export as "the output of a subscription" because of the fraction of its mtime.

--control makes the mtime 1 microsecond later.
"""

import os
import sys

import lib
from steps import get_waiting_reason

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, directory = world.add("ana"), f"{world.dir}/exports"
    os.mkdir(directory)
    assert ana.cli("watch", directory, "--quiet-period", "1")[0] == 0
    path = f"{world.dir}/cut.bin"
    with open(path, "wb") as file:
        file.write(os.urandom(1000))
    nanoseconds = (int(os.stat(path).st_mtime) - 1) * 10**9 + 420_317_000 + 1000 * IS_CONTROL
    os.utime(path, ns=(nanoseconds, nanoseconds))
    os.rename(path, f"{directory}/cut.bin")
    lib.wait(lambda: ana.ids() or get_waiting_reason(ana), 60)
    world.expect(ana.ids(), "the export is shared", get_waiting_reason(ana))


lib.run(run_scenario, sys.argv[1])
