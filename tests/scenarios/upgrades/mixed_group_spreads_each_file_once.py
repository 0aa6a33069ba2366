"""A group with `8964bde` must give each file a second site, and then leave its pins alone.

Steps:
1. london has both storage devices and two workstations, and paris two workstations. One of each pair is not upgraded.
2. While paris is off, each workstation of london shares a file. Then paris starts.

Promises: S6, O9. Expected: `at-risk` and `status` name the single site, each file gets a third pin on the upgraded
workstation of paris, and no pin changes afterwards. The earlier release would end that pin as a surplus.
"""

import os
import sys

import lib
from steps import require, run_command

# Longer than the delays of a move, of a surplus pin beside storage devices, and of an announcement together.
QUIET_SECONDS = 30


def run_scenario(world):
    binaries = [world.binary, os.environ["REELSWARM_8964BDE_BINARY"]]

    def add_pair(names, **settings):
        for name, world.binary in zip(names, binaries, strict=True):
            yield world.add(name, machine=name, **settings)
        world.binary = binaries[0]

    ana, ben = add_pair(["ana", "ben"])
    storage = list(add_pair(["vault", "archive"], storage_role="storage"))
    cy, dee = add_pair(["cy", "dee"], site="paris")
    require(world.converge(), "the group did not converge")
    cy.stop()
    dee.stop()
    file_ids = [node.share(size=5_000_000, saved=60) for node in (ana, ben)]
    require(all(file_id in world.saved for file_id in file_ids), "a share was not saved")

    def list_single_sites():
        return {file["file_id"]: file["site"] for file in run_command(ana, "at-risk")["single_site_files"]}

    expected_sites = dict.fromkeys(file_ids, "london")
    world.expect(lib.wait(lambda: list_single_sites() == expected_sites, 30), "at-risk names the single site")
    world.expect(all(run_command(ana, "status", file_id)["is_single_site"] for file_id in file_ids), "so does status")
    for node, world.binary in zip((dee, cy), reversed(binaries), strict=True):
        require(node.start(), f"the daemon of {node.name} did not become ready")

    def list_pinned_megabytes():
        return [node.get("status")["pinned_bytes"] // 10**6 for node in (*storage, cy, ana, ben, dee)]

    expected_megabytes = [10, 10, 10, 0, 0, 0]
    is_settled = lib.wait(lambda: list_pinned_megabytes() == expected_megabytes and not list_single_sites(), 180)
    world.expect(is_settled, "each file is on both storage devices and in paris", list_pinned_megabytes())
    has_changed = lib.wait(lambda: list_pinned_megabytes() != expected_megabytes, QUIET_SECONDS)
    world.expect(not has_changed, "no pin changes", list_pinned_megabytes())
    for file_id in file_ids:
        world.expect(not lib.err(dee.fetch(file_id, timeout=60)), "the earlier release fetches the file")


lib.run(run_scenario, sys.argv[1])
