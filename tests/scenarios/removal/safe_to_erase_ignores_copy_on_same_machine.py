"""A removed machine is "safe to erase" because another daemon on that same machine confirms a copy.

Steps:
1. ana and ben pin a file. cleo's daemon runs on ben's machine, and no other device has room.
2. The admin removes ben. The repair pins the file on cleo's daemon.

Promise: O11; docs/commands.md, Other devices: "two other machines confirm each of those files now".
Expected: ben's machine is not safe to erase, as only one other machine has the file.
--control runs cleo's daemon on its own machine, and expects that ben's is safe to erase.
"""

import sys

import lib
import steps


def run_scenario(world):
    is_control = "--control" in sys.argv
    admin = steps.add_device(world, "admin", quota="1 kB")
    ana, _ = (steps.add_device(world, name) for name in ("ana", "ben"))
    file_id = ana.share()
    assert file_id in world.saved
    cleo = world.add("cleo", machine="cleo" if is_control else "ben")
    assert world.converge()
    steps.run_command(admin, "remove", "ben", "--yes")
    assert lib.wait(lambda: cleo.has_copy(file_id), 60)
    is_safe = bool(lib.wait(lambda: admin.get("fleet")["removed_devices"][0]["is_safe_to_erase"], 25))
    verdict = [line for line in admin.cli("doctor")[1].splitlines() if "erase" in line]
    world.expect(is_safe == is_control, "only two other machines make ben's safe to erase", verdict)


lib.run(run_scenario, sys.argv[1])
