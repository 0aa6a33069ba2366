"""In half of all groups with two admins, the founder cannot remove a device that is off while the other admin is off.

Steps:
1. The founder ana admits the admin ben, whose device ID happens to be lower than hers.
2. cleo and dan pin a file. ben and dan are off.
3. ana removes dan.

Promise: docs/commands.md, "The founder's device decides a tie".
Expected: `remove` exits 0, because cleo confirms her copy.
--control gives ben the higher device ID.
"""

import os
import shutil
import sys

import lib


def recreate_node(node, create_arguments, is_expected_id):
    """Enrols `node` again until its random device ID satisfies `is_expected_id`."""
    while not is_expected_id(node.device_id):
        arguments = create_arguments()
        node.stop()
        shutil.rmtree(node.data)
        result = node.cli(*arguments, "--site", "london", "--listen", f"{node.ip}:26000")
        assert result[0] == 0, result
        node.configure()
        assert node.start()
        node.device_id = node.get("status")["device_id"]


def run_scenario(world):
    is_control = "--control" in sys.argv
    ana = world.add("ana", machine="ana", quota="1 kB")
    recreate_node(
        ana, lambda: ["init", "--group", "g", "--name", "ana"], lambda id_: id_[0] in ("01" if is_control else "ef")
    )
    ben = world.add("ben", admin=True, machine="ben", quota="1 kB")

    def replace_admin():
        assert ana.cli("remove", "ben", "--yes", "--force")[0] == 0
        return ["join", ana.post("invite", invitee={"admin": {"name": "ben"}})["token"]]

    recreate_node(ben, replace_admin, lambda device_id: (device_id > ana.device_id) == is_control)
    cleo, dan = (world.add(name, machine=name) for name in ("cleo", "dan"))
    assert world.converge()
    assert cleo.share() in world.saved and world.converge()
    ben.stop()
    dan.stop()
    result = ana.cli("remove", "dan", "--yes")
    world.expect(result[0] == 0, "the founder's removal succeeds", result)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
