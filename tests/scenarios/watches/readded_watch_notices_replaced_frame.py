"""After a watch is removed and added again, it silently ignores a frame that is replaced by one with an older mtime.

Expected: it is shared, or is reported as held and shared after `touch`. --control keeps the first watch.
"""

import os
import sys
import time

import lib
from steps import get_rule, write_file

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, directory = world.add("ana"), f"{world.dir}/exports"
    os.mkdir(directory)
    assert ana.cli("watch", directory, "--quiet-period", "1")[0] == 0
    for path, age_seconds in (("fixed.bin", 600), ("reel/frame1.bin", 900), ("reel/frame2.bin", 300)):
        write_file(f"{world.dir}/{path}")
        os.utime(f"{world.dir}/{path}", (time.time() - age_seconds,) * 2)
    os.rename(f"{world.dir}/reel", f"{directory}/reel")
    assert lib.wait(ana.ids, 60)
    time.sleep(2)
    if not IS_CONTROL:
        assert ana.cli("unwatch", get_rule(ana)["rule_id"])[0] == 0
        assert ana.cli("watch", directory, "--quiet-period", "1", "--tag", "final")[0] == 0
    lib.sh(f"cp -p {world.dir}/fixed.bin {directory}/reel/frame1.bin")
    lib.wait(lambda: len(ana.ids()) == 2 or get_rule(ana)["waiting_reason"], 30)
    if not IS_CONTROL and "reel" in (get_rule(ana)["waiting_reason"] or ""):
        lib.sh(f"touch {directory}/reel/frame1.bin")
        lib.wait(lambda: len(ana.ids()) == 2, 30)
    assert ana.cli("fetch", "reel", "--latest", "--output", f"{ana.out}/reel")[0] == 0
    is_current = lib.sha(f"{ana.out}/reel/frame1.bin") == lib.sha(f"{world.dir}/fixed.bin")
    world.expect(is_current, "--latest has the new frame", get_rule(ana)["error"], get_rule(ana)["waiting_reason"])


lib.run(run_scenario, sys.argv[1])
