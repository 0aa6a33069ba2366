"""After a store is replaced by a smaller one, `status` and the metrics report the lost copies as pinned.

Steps: cleo pins a file of 2 MB. Her store is lost, and she starts again with a quota of 1 MB.

Promises: O11, O12, S20. Expected: `pinned_bytes` is at most `stored_bytes`. --control keeps a quota with room.
"""

import os
import shutil
import sys

import lib


def run_scenario(world):
    world.add("ana", machine="ana", quota="1 kB")
    ben, cleo = world.add("ben", machine="ben"), world.add("cleo", machine="cleo")
    assert world.converge()
    file_id = ben.share(size=2_000_000)
    assert file_id in world.saved and cleo.has_copy(file_id)
    cleo.stop()
    shutil.rmtree(cleo.data + "/store")
    cleo.configure(quota="1 GB" if "--control" in sys.argv else "1 MB")
    assert cleo.start() and world.converge()

    def read_sizes():
        status = cleo.get("status")
        return status["pinned_bytes"], status["stored_bytes"]

    is_consistent = lib.wait(lambda: (sizes := read_sizes())[0] <= sizes[1], 15)
    world.expect(is_consistent, "pinned_bytes is at most stored_bytes", read_sizes())


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
