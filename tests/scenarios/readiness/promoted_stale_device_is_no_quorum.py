"""A stale workstation that starts with `storage_role = "storage"` is a quorum by itself, so a retracted cut is fetched.

Steps:
1. A group of five workstations has a cut, which cleo seeds. cleo and dan, the site paris, stop their daemons.
2. ben retracts the cut, and the three devices in london have that retraction.
3. paris is cut off. dan's machine gets the storage role in `config.toml`. Both daemons start, and cleo fetches the cut.

Promises: L3, L4, L6.
Expected: cleo is not `ready`, and the fetch fails.
--control leaves dan's role unchanged.
"""

import sys

import lib
from steps import add_device, fetch_file, require, run_command, share_file

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    _ana, ben, _eve = (add_device(world, name) for name in ("ana", "ben", "eve"))
    cleo, dan = (add_device(world, name, site="paris") for name in ("cleo", "dan"))
    require(world.converge(), "no convergence after the joins")
    file_id, _ = share_file(world, ben, "cut.mov")
    run_command(cleo, "seed", file_id)
    require(world.converge(), "no convergence after the share")
    cleo.stop()
    dan.stop()
    require(run_command(ben, "retract", file_id)["is_propagated"] and world.converge(), "the retraction did not spread")
    world.cut([cleo, dan])
    if not IS_CONTROL:
        dan.configure(storage_role="storage")
    require(cleo.start(ready=False) and dan.start(ready=False), "a daemon did not start")
    lib.wait(lambda: cleo.state() == "ready", 45)
    exit_code, digest, stderr = fetch_file(world, cleo, "cut.mov", timeout=5)
    world.expect(digest is None, "the retracted cut is not fetched", cleo.state(), f"exit {exit_code}", repr(stderr))


lib.run(run_scenario, sys.argv[1])
