"""On NTFS with streams_interface=windows, a fetch exits 0 although an item with a colon is missing from the directory.

Steps: share a directory with `a.mov` and `a.mov:alt`. Fetch it to an ntfs-3g volume that is mounted with
streams_interface=windows, and list the output.
Promises: F5 (a directory appears whole, with exact names), F8 (NTFS works; a refused name exits 1).
Expected: both names are listed, or the fetch fails and writes nothing.
--control mounts the volume with the default streams_interface.
"""

import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv
NAMES = ["a.mov", "a.mov:alt"]


def run_scenario(world):
    ana, ben, _ = world.group(["ana", "ben", "cleo"])
    source, image_path, mount_point = (f"{world.dir}/{name}" for name in ("A001", "ntfs.img", "ntfs"))
    options = "rw" if IS_CONTROL else "streams_interface=windows"
    lib.sh(f"mkdir {source} {mount_point} && truncate -s 64M {image_path} && mkntfs -qFf {image_path} >/dev/null 2>&1")
    lib.sh(f"ntfs-3g -o {options} {image_path} {mount_point}")
    world.mounts.append(mount_point)
    for name in NAMES:
        with open(f"{source}/{name}", "wb") as file:
            file.write(os.urandom(50_000))
    assert ana.cli("share", source)[0] == 0 and world.converge()
    output_path = f"{mount_point}/A001"
    result = ben.cli("fetch", "A001", "--output", output_path, "--timeout", "30")
    names = sorted(os.listdir(output_path)) if os.path.exists(output_path) else None
    world.expect(names == (NAMES if result[0] == 0 else None), "the output is whole or absent", names, result)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
