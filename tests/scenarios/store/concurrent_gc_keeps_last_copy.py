"""Two `gc` commands at the same time each confirm the other's cached copy, and delete the last two copies of files.

Steps:
1. ana and ben pin and seed some files. They drain, so their copies become cache. cleo and dan have the pins.
2. cleo's machine is lost. dan's store drive dies, and his daemon keeps running.
3. ana and ben run `gc` at the same time, as a scheduled task does. The admin fetches the file.

Promise: S10 (`gc` spares a cached copy while no pin is left). Expected: a copy stays.
--control runs one `gc` after the other.
"""

import sys

import lib
import steps

FILE_COUNT = 24  # Lengthens both surveys, so that they overlap.


def run_scenario(world):
    volume = f"{world.dir}/volume"
    lib.sh(f"mkdir {volume} && mount -t tmpfs tmpfs {volume}")
    admin = steps.add_device(world, "admin", quota="1 kB")
    ana, ben = (steps.add_device(world, name) for name in ("ana", "ben"))
    file_ids = [ana.share(5000) for _ in range(FILE_COUNT)]
    assert world.saved == file_ids
    # A fetch makes ben a seeder. He deletes its output, which his daemon notices at its next start.
    assert not any(lib.err(ben.fetch(file_id)) for file_id in file_ids)
    ben.stop()
    assert ben.start()
    cleo = steps.add_device(world, "cleo")
    steps.add_device(world, "dan", store_directory=volume)
    for node in (ana, ben):
        steps.run_command(node, "drain", "--timeout", 60)
    assert world.converge() and all(node.has_copy(file_id) for node in (ana, ben) for file_id in file_ids)
    cleo.destroy()
    lib.sh(f"umount -l {volume}")
    if "--control" in sys.argv:
        world.say([node.post("gc") for node in (ana, ben)])
    else:
        world.say(lib.parallel(lambda node: node.post("gc"), (ana, ben)))
    lost_count = sum(not world.holders(file_id) for file_id in file_ids)
    reply = admin.fetch(file_ids[0], timeout=10)
    world.expect(not lost_count and not lib.err(reply), "each file keeps a copy", lost_count, reply.get("error"))


lib.run(run_scenario, sys.argv[1])
