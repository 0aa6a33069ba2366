"""On a volume without creation times, a restart during the quiet period of the only item holds its new export.

Needs bindfs, which stands for a network volume. --control omits the restart.
"""

import json
import sys
import time

import lib
from steps import describe_rule, write_file

IS_CONTROL = "--control" in sys.argv


def count_shares(node):
    return sum(record["action"] == "share" for record in json.loads(node.cli("--json", "audit")[1])["records"])


def run_scenario(world):
    ana = world.add("ana")
    directory = f"{world.dir}/nas/exports"
    lib.sh(f"cd {world.dir} && mkdir -p server/exports nas && bindfs server nas")
    try:
        assert ana.cli("watch", directory, "--quiet-period", "3")[0] == 0
        write_file(f"{directory}/cut.bin")
        assert lib.wait(lambda: count_shares(ana) == 1, 20)
        time.sleep(1)
        write_file(f"{directory}/cut.bin", 2000)
        if not IS_CONTROL:
            ana.stop()
            assert ana.start()
        world.expect(lib.wait(lambda: count_shares(ana) == 2, 15), "the new export is shared", describe_rule(ana))
    finally:
        ana.stop()
        lib.sh(f"umount -l {world.dir}/nas")


lib.run(run_scenario, sys.argv[1])
