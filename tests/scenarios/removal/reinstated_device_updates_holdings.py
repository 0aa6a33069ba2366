"""A reinstated device stays listed as the seeder of a file that it deleted while it was suspended.

Steps:
1. dan fetches a file. In a partition, the root key removes a stolen admin, which removes dan.
2. After the heal, dan is suspended. He runs `gc`, and deletes his output.
3. `reject` reinstates dan.

Promises: B6, F10, S14, M12.
Expected: dan is not listed as a seeder after his reinstatement.
--control runs `gc` after the reinstatement.
"""

import os
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def list_seeders(node, file_id):
    return [seeder["member"] for seeder in node.get("seeders", file=file_id)["seeders"]]


def list_members(node):
    return [member["name"] for member in node.get("members").get("members", [])]


def run_scenario(world):
    ana, ben = world.add("ana", machine="ana"), world.add("ben", machine="ben")
    dan = world.add("dan", machine="dan", quota="1 kB")
    stolen = world.add("stolen", machine="stolen", admin=True, quota="1 kB")
    assert world.converge()
    file_id, output_path = ben.share(), dan.out + "/cut.mov"
    assert file_id in world.saved and not lib.err(dan.fetch(file_id, path=output_path, keep=True))
    assert lib.wait(lambda: "dan" in list_seeders(ana, file_id), 20)
    world.cut([ana])
    assert stolen.cli("remove", "dan", "--force")[0] == 0
    assert lib.wait(lambda: "removed" in str(dan.get("status")["warnings"]), 30)
    stolen.stop()
    assert ana.cli("remove", "stolen", "--force")[0] == 0
    world.heal()
    assert lib.wait(lambda: ana.get("unconfirmed").get("effects"), 60)
    if not IS_CONTROL:
        assert not lib.err(dan.post("gc"))
        os.unlink(output_path)
        time.sleep(2)
    assert ana.cli("reject", "stolen")[0] == 0
    assert lib.wait(lambda: "dan" in list_members(ana), 30) and world.converge()
    assert not lib.err(dan.post("gc"))
    seconds = lib.wait(lambda: "dan" not in list_seeders(ana, file_id), 12)
    world.expect(seconds, "dan, who has no copy, is not a seeder", list_seeders(ana, file_id))


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
