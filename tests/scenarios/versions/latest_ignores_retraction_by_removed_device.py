"""A removed device's retraction makes a restarted device fetch the older cut.

Steps: ben shares cut.mov, and his laptop shares its next version under the same name. While the laptop and dan are
partitioned from the others, the admin removes the laptop, which then retracts version 2. dan's daemon restarts, and the
partition heals. Once dan has the removal, he runs `fetch cut.mov` and `fetch VERSION_1 --latest`.
Promise (M10, F17, B13): a name that matches a file hidden by an unconfirmed retraction exits 6, as does `--latest`.
Expected: neither command writes version 1. With --control, dan's daemon does not restart.
"""

import sys

import lib
from retraction_steps import expect_no_older_cut, is_current
from steps import add_device, fetch_file, require, run_command, share_file

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, ben, _cleo, dan = (add_device(world, name) for name in ("ana", "ben", "cleo", "dan"))
    laptop = add_device(world, "laptop", device_of=ben)
    run_command(dan, "drain")
    old_id, old_digest = share_file(world, ben, "cut.mov")
    require(world.converge(), "no convergence after version 1")
    share_file(world, laptop, "cut.mov", "--replaces", old_id)
    require(world.converge(), "no convergence after version 2")
    new_id = run_command(dan, "versions", old_id)["versions"][-1]["file_id"]

    world.cut([laptop, dan])
    run_command(ana, "remove", "--device", laptop.device_id, "--force")
    run_command(laptop, "retract", new_id)
    require(lib.wait(lambda: dan.ids() == {old_id}, 30), "dan did not receive the retraction")
    laptop.stop()
    if not IS_CONTROL:
        dan.stop()
    world.heal()
    if not IS_CONTROL:
        require(dan.start(), "dan did not become ready")
    require(lib.wait(lambda: is_current(dan, laptop) is False, 60, 0.1), "dan did not receive the removal")

    expect_no_older_cut(world, dan, old_id, old_digest)
    if world.failures:
        seconds = lib.wait(lambda: fetch_file(world, dan, "cut.mov")[1] != old_digest, 60, 0.5)
        world.say("further seconds until the name no longer selected version 1:", seconds)


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
