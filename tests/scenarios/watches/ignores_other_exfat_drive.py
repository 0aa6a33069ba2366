"""A watch whose directory was empty publishes another exFAT drive that is mounted in its place during a restart.

Needs exfat-fuse and exfatprogs. --control leaves an item on the first drive.
"""

import os
import sys
import time

import lib
from steps import describe_rule, list_names, write_file

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana = world.add("ana")
    disk, devices = f"{world.dir}/usb", []
    os.mkdir(disk)
    try:
        for name in ("own", "other"):
            lib.sh(f"truncate -s 16M {world.dir}/{name} && mkfs.exfat {world.dir}/{name} >/dev/null")
            devices.append(os.popen(f"losetup -f --show {world.dir}/{name}").read().strip())
        lib.sh(f"mount.exfat-fuse {devices[0]} {disk} >/dev/null && mkdir {disk}/exports")
        if IS_CONTROL:
            write_file(f"{disk}/exports/cut.bin")
        assert ana.cli("watch", f"{disk}/exports", "--quiet-period", "1")[0] == 0
        time.sleep(2)
        ana.stop()
        lib.sh(f"umount {disk} && mount.exfat-fuse {devices[1]} {disk} >/dev/null")
        write_file(f"{disk}/exports/other-client.bin")
        lib.sh(f"umount {disk} && mount.exfat-fuse {devices[1]} {disk} >/dev/null")
        assert ana.start()
        lib.wait(lambda: ana.ids() or describe_rule(ana)["waiting_reason"], 12)
        world.expect(not ana.ids(), "the other drive is not published", list_names(ana), describe_rule(ana))
    finally:
        ana.stop()
        os.system(f"umount -l {disk}; losetup -d {' '.join(devices)}")


lib.run(run_scenario, sys.argv[1])
