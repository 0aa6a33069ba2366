"""A discard must not take a file whose `adopt` is running.

An adoption is published only once its original has been downloaded. Until then, no admin knew of it.

Steps: cy adopts one of two files at a rate with which that takes minutes. The admins ana and cy discard both.
ana discards the other one. cy stops, and ana discards again.

Promise: M14. Expected: only the discards of both files are refused.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

import lib
from steps import get_completed_bytes, require, run_command, share_file


def run_scenario(world):
    ana, ben, _ = world.group(["ana", "ben", "dee"])
    cy = world.add("cy", admin=True, lan_rate_limit="300 kB/s")
    run_command(cy, "drain")
    require(world.converge(), "the daemons did not converge")
    file_id, _ = share_file(world, ben, "cut.mov", "--copies", 3, size_bytes=40_000_000)
    other_id, _ = share_file(world, ben, "other.mov", "--copies", 3)
    run_command(ana, "remove", "ben", "--force")
    ben.stop()
    require(world.converge() and not cy.has_copy(file_id), "cy is not ready to download the file")
    with ThreadPoolExecutor(1) as pool:
        pool.submit(cy.cli, "adopt", "--from", "ben", file_id, limit=300)
        try:
            require(lib.wait(lambda: get_completed_bytes(cy), 60), "the download did not start")
            for node in ana, cy:
                exit_code, _, stderr = node.cli("discard", "--from", "ben")
                is_refused = exit_code == 1 and "is adopting" in stderr and node.ids() == {file_id, other_id}
                world.expect(is_refused, f"the discard of {node.name} is refused", exit_code, stderr)
            result = ana.cli("discard", "--from", "ben", other_id)
            world.expect(result[0] == 0 and ana.ids() == {file_id}, "another file can be discarded", result)
        finally:
            cy.stop()
    result = ana.cli("discard", "--from", "ben")
    world.expect(result[0] == 0 and not ana.ids(), "a silent device prevents no discard", result)


lib.run(run_scenario, sys.argv[1])
