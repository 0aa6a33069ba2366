"""While the volume of a configured rule hangs, the daemon does not start.

Steps: ben's `config.toml` has a watch on a local directory and a subscription on a FUSE volume, like a NAS. Its server
stops. He starts the daemon.

Promises: O3, A3.
Expected: the daemon starts. --control does not stop the server.
"""

import os
import signal
import subprocess
import sys
import time

import lib
import steps


def run_scenario(world):
    ben = world.add("ben")
    source_directory, mount_point, export_directory = (f"{world.dir}/{name}" for name in ("server", "nas", "exports"))
    lib.sh(f"mkdir -p {source_directory}/incoming {export_directory}")
    with steps.mount_fuse(["bindfs", "-f", source_directory], mount_point) as server:
        ben.stop()
        with open(f"{ben.data}/config.toml", "a") as file:
            file.write(f'[[subscription]]\ndirectory = "{mount_point}/incoming"\n')
            file.write(f'[[watch]]\ndirectory = "{export_directory}"\n')
        if "--control" not in sys.argv:
            server.send_signal(signal.SIGSTOP)
            # The kernel caches attributes for 1 s.
            time.sleep(2)
        ben.proc = subprocess.Popen(ben.command("daemon"), stderr=subprocess.DEVNULL)
        world.expect(lib.wait(ben.state, 20), "the daemon starts")


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
