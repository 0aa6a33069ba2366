"""A fetch evicts a copy kept with `seed` for a directory's bytes, and then fails because its blocks do not fit.

Steps: the fetcher's store and outputs are on a 24 MiB volume with blocks of 4 KiB, and it seeds a file of 5 MiB.
1. It fetches 3,500 files of 5,000 bytes: 16.7 MiB of content in 27.3 MiB of blocks. So does `--include`.
2. It fetches 5,000 files of 100 bytes, whose 19.5 MiB of blocks fit only without the seeded copy.

Promises: S15, S16. Expected: the first fetches exit 7 and evict nothing, and the last one evicts the copy and succeeds.
--control gives the first files 8,192 bytes, which need the same blocks, and omits step 2.
"""

import os
import sys

import lib
from steps import add_device, require, run_command, write_file

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    sharer, _ = (add_device(world, name) for name in ("sharer", "holder"))
    fetcher = add_device(world, "fetcher", volume_mb=24, quota="1 kB")
    seeded_id = sharer.share(5 * lib.MB)
    for name, file_count, size_bytes in (("large", 3500, 8192 if IS_CONTROL else 5000), ("small", 5000, 100)):
        for index in range(file_count):
            write_file(f"{world.dir}/{name}/frame{index:05}.jpg", size_bytes)
        run_command(sharer, "share", f"{world.dir}/{name}")
    require(world.converge(), "the shares did not spread")
    fetcher.stop()
    fetcher.configure(quota="unlimited")
    require(fetcher.start(), "the fetcher did not start")
    run_command(fetcher, "seed", seeded_id)
    for options in ([], ["--include", "*.jpg"]):
        exit_code, _, stderr = fetcher.cli("fetch", "large", "--output", f"{fetcher.out}/large", *options)
        is_kept = fetcher.has_copy(seeded_id)
        world.expect(exit_code == 7 and is_kept, "the fetch exits 7 and evicts nothing", options, is_kept, stderr)
    if not IS_CONTROL:
        result = fetcher.cli("fetch", "small", "--output", f"{fetcher.out}/small")
        is_complete = result[0] == 0 and len(os.listdir(f"{fetcher.out}/small")) == 5000
        world.expect(is_complete, "cache gives way to the blocks of a directory", result)


lib.run(run_scenario, sys.argv[1])
