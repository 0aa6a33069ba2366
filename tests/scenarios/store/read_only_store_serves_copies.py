"""A store whose volume is mounted read-only serves none of its intact copies, so it cannot be evacuated.

Steps: ana and cleo pin a file. cleo's store volume becomes read-only (errors=remount-ro, or an operator who protects a
failing array), and her daemon restarts. ana's laptop is off. ben fetches the file.
Promises: O3, B3, S13. Expected: the intact copy is served.
--control leaves the volume writable.
"""

import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    volume = f"{world.dir}/volume"
    lib.sh(f"mkdir {volume} && mount -t tmpfs -o size=100m tmpfs {volume}")
    world.mounts.append(volume)
    ana, ben = [world.add(name, machine=name) for name in ("ana", "ben")]
    cleo = world.add("cleo", machine="cleo", store_directory=volume)
    assert world.converge() and ben.cli("drain")[0] == 0
    file_id = ana.share()
    assert world.saved and world.converge()
    cleo.stop()
    if not IS_CONTROL:
        lib.sh(f"mount -o remount,ro {volume}")
    assert cleo.start()
    ana.stop()
    reply = ben.fetch(file_id, timeout=20)
    world.expect(not lib.err(reply), "the intact copy is served", reply.get("error"))


lib.run(run_scenario, sys.argv[1])
