"""A source's drive that dropped out during sealing failed the share and every fetch of it.

Steps, while ben fetches each share:
1. The drive fails during the sealing of a file, is unmounted, and returns.
2. The same for a directory. ana's daemon also restarts while the drive is absent.
3. The drive is unmounted, and ana retracts the waiting share.
Promise: S3.
Expected: `status` and `shares` name the volume, and the first two shares and fetches succeed.
"""

import os
import sys

import lib
from sealing import SOURCE_BYTES, attach_drive, has_equal_content, start_fetch, wait_for_command
from steps import add_device, require, run_command, write_file


def run_scenario(world):
    ana, ben, _cleo = (add_device(world, name) for name in ("ana", "ben", "cleo"))
    require(world.converge(), "the daemons did not converge")

    def is_waiting():
        reasons = [ana.get("share", file=file_id).get("reason"), ana.get("shares")["shares"][0]["reason"]]
        return all("volume" in (reason or "") and "continues" in reason for reason in reasons)

    with attach_drive(world) as drive:
        for name in ("cut.mov", "card/a.mov", "card/b.mov", "retracted.mov"):
            write_file(f"{drive.path}/{name}", SOURCE_BYTES // (2 if "/" in name else 1))
        for name in ("cut.mov", "card", "retracted.mov"):
            path, output_path = f"{drive.path}/{name}", f"{ben.out}/{name}"
            drive.slow_down()
            file_id = ana.post("share", path=path)["file_id"]
            fetch = start_fetch(ana, ben, file_id, output_path)
            drive.fail()
            drive.unmount()
            if name == "card":
                ana.kill()
                require(ana.start(), "ana is not ready")
            world.expect(lib.wait(is_waiting, 20), f"{name} waits", ana.get("share", file=file_id))
            if name == "retracted.mov":
                run_command(ana, "retract", file_id)
                world.expect(wait_for_command(fetch)[0] == 6, "the fetch ends")
                copy_path = f"{ana.data}/store/{file_id}.copy"
                world.expect(lib.wait(lambda path=copy_path: not os.path.exists(path), 20), "the copy is deleted")
                drive.mount()
                return
            drive.speed_up()
            drive.mount()
            result = wait_for_command(fetch)
            world.expect(result[0] == 0 and has_equal_content(path, output_path), "the fetch succeeds", result)
            status = ana.get("share", file=file_id, should_wait=True, timeout_seconds=40)
            world.expect(status.get("state") == "saved", "the share is saved", status)


lib.run(run_scenario, sys.argv[1])
