"""A site's devices together must obey its limit, also when one of them dies, and only during its schedule.

Steps:
1. The admin limits paris to 1 MB/s. Three devices there fetch one file each from london, and one of them is killed.
2. The admin moves the limit to another weekday, and a device fetches a file that the limit would hold for 100 s.

Promises: O15. Expected: no 5 s exceed the limit by more than 10%, and every fetch of a running device completes.
"""

import datetime
import sys
import threading

import lib
from steps import compute_peak_rate, fetch_file, require, run_command, share_file

LIMIT_BYTES_PER_SECOND = 1_000_000


def run_scenario(world):
    ana, _ = world.add("ana"), world.add("ben")
    fetchers = [world.add(name, site="paris") for name in ("cy", "dee", "eve")]

    def set_limit(*options):
        expected = run_command(ana, "site", "limit", "paris", "1 MB/s", *options)

        def has_limit(node):
            site = node.get("sites")["sites"][1]
            return all(site[key] == expected[key] for key in ("limit_bytes_per_second", "schedule"))

        require(lib.wait(lambda: all(map(has_limit, world.live())), 30), "the limit did not reach every device")
        return expected["is_limit_active"]

    def transfer_file(node):
        file_id, digest = share_file(world, ana, f"{node.name}.mov", "--no-wait", size_bytes=4_000_000)
        return fetch_file(world, node, file_id, timeout=120)[1] == digest

    world.expect(set_limit(), "a limit without a schedule applies now")
    threading.Timer(4, fetchers[0].kill).start()
    results = []
    rate = compute_peak_rate(fetchers, lambda: results.extend(lib.parallel(transfer_file, fetchers)))
    world.expect(rate <= 1.1 * LIMIT_BYTES_PER_SECOND, "the site obeys its limit", rate)
    world.expect(all(results[1:]), "the running devices complete their fetches", results)

    weekday = (datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=3)).strftime("%a")
    is_active = set_limit("--schedule", f"{weekday} 00:00-24:00", "--time-zone", "UTC")
    file_id, digest = share_file(world, ana, "large.mov", "--no-wait", size_bytes=100_000_000)
    result = fetch_file(world, fetchers[1], file_id, timeout=60)
    world.expect(not is_active and result[1] == digest, "the limit has no effect outside its schedule", result)


lib.run(run_scenario, sys.argv[1])
