"""Moving a machine with tar makes its watch publish every item: those that it had to skip, and an old cut as the
latest version.

Steps:
1. ben's export directory has private.bin. He adds a watch without --include-existing, which then shares cut.bin.
2. He shares cut_final.bin with --replaces cut.bin.
3. His daemon stops. His data directory and exports are archived together with GNU tar's default format, which keeps
   whole seconds of each mtime, and are extracted at the same paths. The daemon starts.

Promises: O8 (a restored backup needs no step), A9 (existing items are skipped), A7, A10, F17.
Expected: the list is unchanged, and `fetch --latest` gives cut_final.bin.
--control uses `tar --format=posix`, which keeps nanoseconds.
"""

import os
import shutil
import sys

import lib

TAR_FORMAT = "posix" if "--control" in sys.argv else "gnu"


def run_scenario(world):
    ana, ben, cleo = [world.add(name, machine=name) for name in ("ana", "ben", "cleo")]

    def list_names():
        return sorted(file["name"] for file in ana.get("files")["files"])

    export_directory = ben.home + "/exports"
    os.mkdir(export_directory)
    shutil.move(world.source(1000), export_directory + "/private.bin")
    assert world.converge() and not lib.err(ben.post("watches", directory=export_directory, quiet_period="1s"))
    shutil.move(world.source(100_000), export_directory + "/cut.bin")
    assert lib.wait(lambda: ben.get("share", file="cut.bin").get("state") == "saved", 40)
    final_id = ben.share(name="cut_final.bin", replaces="cut.bin")
    assert final_id in world.saved
    ben.stop()
    archive_path = world.dir + "/backup.tar"
    lib.sh(f"tar --format={TAR_FORMAT} --exclude api.sock -C {ben.home} -cf {archive_path} d exports")
    shutil.rmtree(ben.data), shutil.rmtree(export_directory)
    lib.sh(f"tar -C {ben.home} -xf {archive_path}")
    assert ben.start()
    lib.wait(lambda: len(list_names()) == 4, 15)
    world.expect(list_names() == ["cut.bin", "cut_final.bin"], "the list is unchanged", list_names())
    output_path = cleo.out + "/latest.bin"
    assert cleo.cli("fetch", final_id, "--latest", "--output", output_path)[0] == 0
    world.expect(
        lib.sha(output_path) == world.files[final_id]["sha"],
        "`fetch --latest` gives the final cut",
        "equals the old cut:",
        lib.sha(output_path) == lib.sha(export_directory + "/cut.bin"),
    )


lib.run(run_scenario, sys.argv[1])
