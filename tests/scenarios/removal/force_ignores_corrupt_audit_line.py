"""One flipped bit in the admin's audit record makes `remove --force` of a stolen machine fail.

Steps:
1. eve shares a file, her archive device retracts it, and ana removes her, as the guide for admins says.
2. One bit of ana's audit record flips. `doctor` does not name that.
3. ben's machine is stolen, and ana runs `remove --device ID --force`.

Promises: M7 and commands.md ("`--force` skips every check and acts at once"); data-directory.md (a corrupt `audit/`
loses only its records). Expected: exit 0, as in 62e5c46. --control leaves the record intact.
"""

import os
import pathlib
import sys

import lib
import steps


def run_scenario(world):
    ana, ben, _cleo, eve = (steps.add_device(world, name) for name in ("ana", "ben", "cleo", "eve"))
    archive = steps.add_device(world, "archive", device_of=eve)
    assert world.converge()
    file_id, _ = steps.share_file(world, eve, "cut.mov")
    assert world.converge() and archive.post("retract", file=file_id)["is_propagated"] and world.converge()
    steps.run_command(ana, "remove", "eve", "--force")
    for node in (eve, archive, ana):
        node.stop()
    if "--control" not in sys.argv:
        path = pathlib.Path(ana.data, "audit/00000000.jsonl")
        path.write_bytes(path.read_bytes().replace(b'"action":', b'"action";', 1))
    assert ana.start()
    result = ana.cli("remove", "--device", ben.device_id, "--force")
    world.expect(result[0] == 0, "the stolen machine is removed", result)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
