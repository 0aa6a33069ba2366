"""A watch publishes a retracted cut from a subscription, if any directory was shared within 2 s of that cut.

--control shares the directory 4 s earlier.
"""

import os
import sys
import time

import lib
from steps import get_waiting_reason, write_file

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, ben, cy = [world.add(name) for name in ("ana", "ben", "cy")]
    directory = f"{world.dir}/nas"
    os.mkdir(directory)
    assert ana.cli("watch", directory, "--quiet-period", "1")[0] == 0
    assert ben.cli("subscribe", directory, "--sharer", "cy")[0] == 0
    ana.stop()  # It stands for the quiet period, which is 30 s by default.
    write_file(f"{world.dir}/wrong_cut.bin")
    write_file(f"{world.dir}/stems/music.pcm")
    directory_id = ben.post("share", path=f"{world.dir}/stems")["file_id"]
    time.sleep(4 * IS_CONTROL)
    file_id = cy.share(source=f"{world.dir}/wrong_cut.bin", saved=0)
    assert lib.wait(lambda: os.path.exists(f"{directory}/wrong_cut.bin"), 60)
    assert cy.cli("retract", file_id)[0] == 0
    assert ana.start()
    lib.wait(lambda: get_waiting_reason(ana) or ana.ids() - {file_id, directory_id}, 20)
    files = [(file["name"], file["sharer"]) for file in ana.get("files")["files"]]
    world.expect(not ana.ids() - {file_id, directory_id}, "the watch does not share the output", files)


lib.run(run_scenario, sys.argv[1])
