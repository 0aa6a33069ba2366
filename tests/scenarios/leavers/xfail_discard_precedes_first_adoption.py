"""A discard should not take a file whose `adopt` is running.

Bug: an adoption is published only once its original has been downloaded. Until then, no admin knows of it.
Steps: cy adopts a file through a slow link, and ana discards it during the download.

Expected: the discard is refused.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

import lib
from steps import get_completed_bytes, require, run_command, share_file


def run_scenario(world):
    ana, ben, _ = world.group(["ana", "ben", "dee"])
    file_id, _ = share_file(world, ben, "cut.mov", "--copies", 3, size_bytes=20_000_000)
    run_command(ana, "remove", "ben", "--force")
    ben.stop()
    cy = world.add("cy", device_of=ana)
    require(world.converge() and not cy.has_copy(file_id), "cy is not ready to download the file")
    lib.sh(f"tc qdisc add dev v{len(world.nodes)} root tbf rate 2mbit burst 64kb latency 100ms")
    with ThreadPoolExecutor(1) as pool:
        pool.submit(cy.cli, "adopt", "--from", "ben")
        require(lib.wait(lambda: get_completed_bytes(cy), 60), "the download did not start")
        exit_code, _, stderr = ana.cli("discard", "--from", "ben")
        world.expect(exit_code == 1 and file_id in ana.ids(), "the discard is refused", exit_code, stderr)
        cy.stop()


lib.run(run_scenario, sys.argv[1])
