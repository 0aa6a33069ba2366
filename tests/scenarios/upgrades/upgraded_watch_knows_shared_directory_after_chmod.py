"""After the upgrade and a `chmod`, a watch reported a shared directory as not shared, and its advice repeated it.

Steps:
1. On an earlier release, ana's watch shares two directories. The group is upgraded.
2. ana runs `chmod -R 775` on one, and changes a byte of the other without changing its mtime.

Promises: O9, A7. Expected: the first is neither held nor shared again, and the edit is not ignored.
"""

import os
import sys
import time

import lib
import steps
from tree_steps import export_marker


def run_scenario(world):
    new_binary = world.binary
    if "--control" not in sys.argv:
        world.binary = os.environ["REELSWARM_EARLIER_BINARY"]
    ana, _, _ = (steps.add_device(world, name) for name in ("ana", "ben", "cleo"))
    steps.run_command(ana, "watch", ana.out, "--quiet-period", 1)
    for name in ("edited", "reel"):
        steps.write_file(f"{ana.home}/{name}/clip.bin")
        # The migration relates an item to a share only if it precedes that share's second.
        time.sleep(1)
        os.rename(f"{ana.home}/{name}", f"{ana.out}/{name}")
    export_marker(ana, ana.out, "zz1.bin")
    world.binary = new_binary
    for node in world.nodes:
        node.stop()
        assert node.start()
    export_marker(ana, ana.out, "zz2.bin")
    lib.sh(f"chmod -R 775 {ana.out}/reel")
    status = os.stat(edited_path := ana.out + "/edited/clip.bin")
    steps.write_file(edited_path)
    os.utime(edited_path, ns=(status.st_atime_ns, status.st_mtime_ns))

    def is_edit_noticed():
        return "edited" in (steps.get_waiting_reason(ana) or "") or steps.list_names(ana).count("edited") == 2

    world.expect(lib.wait(is_edit_noticed, 60), "the edit is held or shared")
    names, reason = export_marker(ana, ana.out, "zz3.bin"), steps.get_waiting_reason(ana) or ""
    world.expect(names.count("reel") == 1 and "/reel" not in reason, "the directory counts as shared", names, reason)


lib.run(run_scenario, sys.argv[1])
