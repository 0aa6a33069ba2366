"""A watch and the subscription of another machine share one directory without end if a file in it has a future mtime.

--control gives the file the present time.
"""

import os
import sys
import time

import lib
from steps import get_waiting_reason, list_names, write_file

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, ben = world.add("ana"), world.add("ben")
    directory, card = f"{world.dir}/nas", f"{world.dir}/A001"
    os.mkdir(directory)
    assert ana.cli("watch", directory, "--quiet-period", "1")[0] == 0
    assert ben.cli("subscribe", directory)[0] == 0
    write_file(f"{card}/clip.braw")
    if not IS_CONTROL:
        # The camera records local time in a zone that is one hour ahead.
        os.utime(f"{card}/clip.braw", (time.time() + 3600,) * 2)
    os.rename(card, f"{directory}/A001")
    assert lib.wait(lambda: get_waiting_reason(ana) or len(ana.ids()) >= 4, 120)
    world.expect(len(ana.ids()) == 1, "one export is one share", list_names(ana), get_waiting_reason(ana))


lib.run(run_scenario, sys.argv[1])
