"""`fetch --mhl` rejects an intact card whose history lists an item that `share` leaves out, such as `.fseventsd`.

Needs ascmhl. --control has no such item.
"""

import subprocess
import sys

import lib
from steps import fetch_with_manifest, write_file

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, card = world.add("ana"), f"{world.dir}/A001"
    write_file(f"{card}/clip.mov")
    if not IS_CONTROL:
        write_file(f"{card}/.fseventsd/fseventsd-uuid")
        write_file(f"{card}/System Volume Information/IndexerVolumeGuid")
    subprocess.run(["ascmhl", "create", card], check=True)
    result = fetch_with_manifest(ana, card, f"{ana.out}/A001")
    world.expect(result[0] == 0, "an intact card gets a generation", result)


lib.run(run_scenario, sys.argv[1])
