"""Releases 8964bde and 62e5c46 cannot write to the read-only files of an unfinished job or pin.

Steps: ben, whose daemon cannot override modes, fetches a file of which he is also a replica. He stops the daemon during
the transfer, and starts the earlier release. A daemon that runs as root would publish a read-only output instead.

Promise: O9. Expected: the output appears and is writable, and the pin is completed.
--control runs the `chmod` commands of the changelog before the rollback.
"""

import os
import stat
import sys

import lib
import steps

FILE_BYTES = 40_000_000


def run_scenario(world):
    sharer, fetcher = steps.add_device(world, "ana", lan_rate_limit="4 MB/s"), steps.add_device(world, "ben")
    fetcher.stop()
    build_command, prefix = fetcher.command, ["setpriv", "--bounding-set=-dac_override"]
    fetcher.command = lambda *arguments: prefix + build_command(*arguments)
    assert fetcher.start()
    source_path, output_path = world.source(FILE_BYTES), f"{fetcher.out}/cut.mov"
    file_id = steps.share_path(world, sharer, source_path)
    steps.run_command(fetcher, "fetch", file_id, "--output", output_path, "--no-wait")
    steps.require(lib.wait(lambda: steps.get_completed_bytes(fetcher) > FILE_BYTES / 4, 30), "no piece has arrived")
    fetcher.stop()
    steps.require(not os.path.exists(output_path) and not fetcher.has_copy(file_id), "the transfer has ended")
    if "--control" in sys.argv:
        lib.sh(f"chmod 600 {fetcher.data}/store/*.copy && chmod -R u+w {fetcher.out}/.reelswarm-staging-*")
    world.binary = os.environ["REELSWARM_EARLIER_BINARY"]
    assert fetcher.start()
    lib.wait(lambda: os.path.exists(output_path) and fetcher.has_copy(file_id), 30)
    is_delivered = os.path.exists(output_path) and lib.sha(output_path) == lib.sha(source_path)
    world.expect(is_delivered, "the output appears", fetcher.cli("jobs")[1])
    world.expect(is_delivered and os.stat(output_path).st_mode & stat.S_IWUSR, "the output is writable")
    world.expect(fetcher.has_copy(file_id), "the pin is completed")


lib.run(run_scenario, sys.argv[1])
