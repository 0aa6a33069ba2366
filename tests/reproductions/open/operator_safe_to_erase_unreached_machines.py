"""`status` and `doctor` call removed machines safe to erase although the admin's device has not reached them, and
they have the only copies of a saved share.

Steps:
1. The site paris (ben, cleo, dan) is cut off from london (the admin ana, erin).
2. dan shares a file, which becomes `saved` with pins on dan and ben.
3. ana runs `remove ben` and `remove dan`, without --force, and reads the verdicts of `doctor` and `status`.
4. Each machine that is called safe to erase is erased. The partition heals. cleo fetches the file by its full ID.

Promises: O11 (admins see when a removed machine is safe to erase), M7, M9 (removing an author undoes no saved share).
Expected: `remove` refuses, or the verdict is withheld until the machines have been heard from. The fetch succeeds.
--control has no partition.
"""

import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, _erin = [world.add(name, machine=name, site="london") for name in ("ana", "erin")]
    ben, dan = [world.add(name, machine=name, site="paris") for name in ("ben", "dan")]
    cleo = world.add("cleo", machine="cleo", site="paris", quota="1 kB")
    assert world.converge()
    if not IS_CONTROL:
        world.cut([ben, cleo, dan])
    file_id = dan.share(saved=60)
    assert file_id in world.saved
    world.say("saved; copies on", [node.name for node in world.holders(file_id)])
    for node in (ben, dan):
        exit_code = node.removed = None
        for _ in range(3):
            exit_code = ana.cli("remove", node.name)[0]
            if exit_code == 0:
                break
            time.sleep(5)

        def is_safe_to_erase():
            devices = ana.get("fleet").get("removed_devices", [])
            return any(device["device_id"] == node.device_id and device["is_safe_to_erase"] for device in devices)

        is_safe = bool(lib.wait(is_safe_to_erase, 25, 1))
        world.say(f"remove {node.name}: exit code {exit_code}; is_safe_to_erase: {is_safe}")
        if is_safe:
            node.destroy()
    world.say("doctor:", [line for line in ana.cli("doctor")[1].splitlines() if "erase" in line])
    world.heal()
    reply = cleo.fetch(file_id, timeout=45)
    world.say("at-risk:", [(file["name"], file["copy_count"]) for file in ana.get("at-risk").get("files", [])])
    world.expect(
        not lib.err(reply),
        "the saved share survives the erasure of machines that are safe to erase",
        reply.get("error"),
    )


lib.run(run_scenario, sys.argv[1])
