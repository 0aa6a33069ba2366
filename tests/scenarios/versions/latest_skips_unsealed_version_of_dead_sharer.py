"""`fetch --latest` waits without limit after the sharer's machine died while sealing the next version.

Steps: version 1 is saved. ben starts to share version 2, and his daemon is killed during sealing and stays down. After
twice `repair_delay` (set to 5 s), cleo runs `fetch VERSION_1 --latest --timeout 60`.
Promise (F17, S3, F4): an interrupted share fails and leaves the stack; a dark seeder costs only time.
Expected: an error other than the timeout. With --control, ben's daemon is killed without sharing version 2.
"""

import sys
import time

import lib
from steps import add_device, fetch_file, require, run_command, share_file

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, ben, cleo = (add_device(world, name, repair_delay="5s") for name in ("ana", "ben", "cleo"))
    first_id, first_digest = share_file(world, ben, "cut.mov")
    require(world.converge(), "no convergence after version 1")
    if not IS_CONTROL:
        for node in (ana, cleo):
            run_command(node, "drain", "--no-wait")  # No replica preallocates the large file.
        source_path = world.dir + "/version2.mov"
        with open(source_path, "wb") as source:
            source.truncate(800 * lib.MB)
        require(
            "file_id" in ben.post("share", path=source_path, name="cut.mov", replaces=first_id), "version 2 was refused"
        )
        require(
            lib.wait(lambda: len(cleo.get("versions", file=first_id)["versions"]) == 2, 20, 0.01),
            "cleo lacks the offer",
        )
    ben.kill()
    time.sleep(10)
    versions = run_command(cleo, "versions", first_id)["versions"]
    require(len(versions) == 1 or versions[-1]["is_sealing"], "sealing finished before the kill")

    exit_code, digest, stderr = fetch_file(world, cleo, first_id, "--latest", timeout=60)
    world.expect(
        digest == first_digest if IS_CONTROL else exit_code not in (0, 3, None),
        "--latest ends",
        f"exit {exit_code}",
        repr(stderr),
    )
    world.say("versions:", cleo.cli("versions", first_id))
    world.say("fetch of version 1 by ID exits", fetch_file(world, cleo, first_id)[0])


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
