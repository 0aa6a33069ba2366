"""A version whose only copy dies with its sharer after sealing stays the latest for good, so `--latest` never ends.

Steps:
1. ben saves version 1. He shares version 2 over a slow uplink: it is sealed, but still `pending`.
2. ben's machine is lost, and the admin removes him.
3. cleo runs `fetch VERSION_1 --latest --timeout 45`.

Promises: F17 (a version leaves the stack "if its only copy or its key is lost before `saved`"), S3.
Expected: the fetch writes version 1, or exits 6 as for a device that was removed while it was sealing.
--control lets version 2 be saved before step 2, and expects that version.
"""

import sys

import lib
from steps import add_device, fetch_file, require, run_command, share_file

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, cleo = add_device(world, "ana"), add_device(world, "cleo")
    ben = add_device(world, "ben", lan_rate_limit="200 kB/s")
    first_id, first_digest = share_file(world, ben, "cut.mov")
    source_path = world.source(4 * lib.MB)
    second_id = ben.post("share", path=source_path, name="cut.mov", replaces=first_id)["file_id"]
    require(lib.wait(lambda: second_id in ana.ids() & cleo.ids(), 30), "version 2 was not sealed")
    timeout_seconds = 50 if IS_CONTROL else 0.1
    state = ben.get("share", file=second_id, should_wait=True, timeout_seconds=timeout_seconds)["state"]
    require(state == ("saved" if IS_CONTROL else "pending"), f"version 2 is {state}")
    ben.destroy()
    run_command(ana, "remove", "ben", "--force")
    require(world.converge(), "no convergence after the removal")

    exit_code, digest, stderr = fetch_file(world, cleo, first_id, "--latest", timeout=45)
    is_expected = digest == lib.sha(source_path) if IS_CONTROL else digest == first_digest or exit_code == 6
    world.expect(is_expected, "--latest ends", f"exit {exit_code}", repr(stderr))
    world.say("versions:", cleo.cli("versions", first_id)[1], "| seeders:", cleo.get("seeders", file=second_id))


lib.run(run_scenario, sys.argv[1])
