"""`fetch --include "*.xml" --mhl` exits 1 without a manifest, because the pattern also matches the chain file.

--control limits the pattern to the directory of the clips.
"""

import sys

import lib
from steps import fetch_with_manifest, write_file

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana = world.add("ana")
    for name in ("C001.mxf", "C001M01.xml", "C002.mxf"):
        write_file(f"{world.dir}/card/Clip/{name}")
    assert fetch_with_manifest(ana, f"{world.dir}/card", f"{ana.out}/A001")[0] == 0
    options = "--include", "*C001.mxf", "--include", "Clip/*.xml" if IS_CONTROL else "*.xml"
    result = fetch_with_manifest(ana, f"{ana.out}/A001", f"{ana.out}/take", *options)
    world.expect(result[0] == 0, "intact clips get a manifest", result)


lib.run(run_scenario, sys.argv[1])
