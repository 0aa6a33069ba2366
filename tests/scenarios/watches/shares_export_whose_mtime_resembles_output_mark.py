"""A watch holds a new export as "the output of a subscription" because of the fraction of its mtime.

The exports have mtimes in microseconds, and in the 100 ns of NTFS. --control makes them 1 microsecond later.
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
    fractions = [420_317_000, 317_000, 420_317_300]
    for fraction in fractions:
        path = f"{world.dir}/cut.bin"
        with open(path, "wb") as file:
            file.write(os.urandom(1000))
        nanoseconds = (int(os.stat(path).st_mtime) - 10) * 10**9 + fraction + 1000 * IS_CONTROL
        os.utime(path, ns=(nanoseconds, nanoseconds))
        os.rename(path, f"{directory}/{fraction}.bin")
    lib.wait(lambda: len(ana.ids()) == len(fractions) or get_waiting_reason(ana), 60)
    world.expect(len(ana.ids()) == len(fractions), "each export is shared", get_waiting_reason(ana))


lib.run(run_scenario, sys.argv[1])
