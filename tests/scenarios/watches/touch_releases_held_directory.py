"""`touch` on a held directory, which waiting_reason recommends, does not release it.

Expected: what waiting_reason recommends releases the directory. --control always touches a file in it.
"""

import os
import sys
import time

import lib
from steps import describe_rule, write_file

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    # The other device shows that the restored watch was not removed.
    ana, _ = world.add("ana"), world.add("ben")
    directory = f"{ana.home}/exports"
    os.mkdir(directory)
    assert ana.cli("watch", directory, "--quiet-period", "1")[0] == 0
    ana.stop()
    write_file(f"{directory}/stems/music.pcm")
    lib.sh(f"cp -a {ana.data} {world.dir}/backup && rm -r {ana.data} && mv {world.dir}/backup {ana.data}")
    assert ana.start()
    assert lib.wait(lambda: describe_rule(ana)["waiting_reason"] or ana.ids(), 20)
    time.sleep(2.5)
    advice = describe_rule(ana)["waiting_reason"]
    names_only_files = advice.endswith("run `touch` on that file, or on any file in that directory")
    lib.sh(f"touch {directory}/stems" + "/music.pcm" * (IS_CONTROL or names_only_files))
    world.expect(lib.wait(ana.ids, 10), "touch releases the held directory", describe_rule(ana))


lib.run(run_scenario, sys.argv[1])
