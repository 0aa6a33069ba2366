"""A name must not select an earlier cut because this device cannot read the name of a later one.

Steps:
1. ana shares cut.mov and mix.wav in a project with ben and cy. She removes ben.
2. She shares a second version of cut.mov, and another mix.wav without a link.

Promise: M21. Expected: ben gets an earlier file only by its ID, also from `recover`. cy gets the latest version.
"""

import sys

import lib
from steps import fetch_file, require, run_command, share_file


def run_scenario(world):
    ana, ben, cy = world.group(["ana", "ben", "cy"])
    run_command(ana, "project", "create", "alpha")
    run_command(ana, "project", "add", "alpha", "ana", "ben", "cy")
    _, memo_digest = share_file(world, ana, "memo.pdf")
    first_id, first_digest = share_file(world, ana, "cut.mov", "--project", "alpha")
    mix_id, _ = share_file(world, ana, "mix.wav", "--project", "alpha")
    run_command(ana, "project", "remove", "alpha", "ben")
    code = ana.cli("share", world.source(10), "--replaces", "cut.mov", "--everyone")[0]
    world.expect(code == 2, "a version cannot have another audience", code)
    second_id, second_digest = share_file(world, ana, "cut.mov", "--replaces", "cut.mov")
    later_mix_id, _ = share_file(world, ana, "mix.wav", "--project", "alpha")
    require(lib.wait(lambda: later_mix_id in ben.ids() & cy.ids(), 30), "the files did not spread")

    versions = [
        (version["project"], version.get("private_name"))
        for version in run_command(ben, "versions", first_id)["versions"]
    ]
    world.expect(versions == [("alpha", "cut.mov"), ("alpha", None)], "the version inherits the project", versions)
    for selector in [["cut.mov"], ["cut.mov", "--latest"], [first_id, "--latest"], ["mix.wav"], [second_id]]:
        code, digest, message = fetch_file(world, ben, *selector)
        world.expect(
            (code, digest) == (5, None), f"ben's fetch of {selector[0][:12]} {selector[1:]} is refused", code, message
        )
    world.expect(fetch_file(world, ben, first_id[:12])[1] == first_digest, "the ID selects the earlier version")
    world.expect(fetch_file(world, ben, "memo.pdf")[1] == memo_digest, "the name of a group file still resolves")
    world.expect(fetch_file(world, cy, "cut.mov", "--latest")[1] == second_digest, "a member gets the latest version")

    run_command(ana, "retract", mix_id, later_mix_id, "--yes")
    require(lib.wait(lambda: not {mix_id, later_mix_id} & ben.ids(), 30), "the retraction did not spread")
    codes = [ben.cli("recover", selector, "--output", ben.out + "/mix.wav")[0] for selector in ["mix.wav", mix_id]]
    world.expect(codes == [5, 0], "ben recovers the earlier file only by its ID", codes)


lib.run(run_scenario, sys.argv[1])
