"""A download of large pieces exceeded `wan_rate_limit` for many seconds, because the limit delayed only pieces that had
already arrived, and each source sent six at once.

Steps: a device with a limit of 1 MB/s fetches 280 MB, in pieces of 128 KiB, from three other sites for 12 s.

Promises: O4. Expected: no 5 s exceed the limit by more than 10%.
"""

import sys

import lib
from steps import compute_peak_rate, get_completed_bytes, require, run_command

LIMIT_BYTES_PER_SECOND = 1_000_000


def run_scenario(world):
    ana = world.add("ana")
    seeders = [world.add(name, site=name) for name in ("ben", "cy")]
    home = world.add("dee", site="home", quota="1 MB", wan_rate_limit="1 MB/s")
    file_id = ana.share(280_000_000, saved=90)
    lib.parallel(lambda node: run_command(node, "seed", file_id), seeders)
    require(world.converge(), "the group did not converge")

    def fetch_pieces():
        run_command(home, "fetch", file_id, "--output", f"{home.out}/cut.mov", "--no-wait")
        require(lib.wait(lambda: get_completed_bytes(home) > 12 * LIMIT_BYTES_PER_SECOND, 60), "the fetch is stalled")

    rate = compute_peak_rate([home], fetch_pieces)
    world.expect(rate <= 1.1 * LIMIT_BYTES_PER_SECOND, "the download obeys the limit", rate)


lib.run(run_scenario, sys.argv[1])
