"""A watch never shares a finished directory that has selected stills such as DSC_0411-Edit.png.

--control numbers the stills without a gap.
"""

import os
import sys

import lib
from steps import describe_rule, write_file

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana = world.add("ana")
    directory = f"{ana.home}/exports"
    os.mkdir(directory)
    assert ana.cli("watch", directory, "--quiet-period", "1")[0] == 0
    image = bytes.fromhex(
        "89504e470d0a1a0a0000000d49484452000000010000000108060000001f15c489"
        "0000000a49444154789c63000100000500010d0a2db40000000049454e44ae426082"
    )
    write_file(f"{ana.home}/delivery/cut.bin")
    for number in (411, 412, 413 if IS_CONTROL else 457):
        with open(f"{ana.home}/delivery/DSC_{number:04}-Edit.png", "wb") as file:
            file.write(image)
    lib.sh(f"touch -d yesterday {ana.home}/delivery/* && mv {ana.home}/delivery {directory}")
    world.expect(lib.wait(ana.ids, 12), "the directory is shared", describe_rule(ana))


lib.run(run_scenario, sys.argv[1])
