"""`fetch --include CLIP --include ascmhl --mhl` publishes the output and exits 1, blaming the share.

Steps: share a card of two clips with its ASC MHL history. Fetch one clip and the directory `ascmhl` with --mhl.
Promise: A13, F13.
--control: `ascmhl` is not selected.
"""

import os
import sys

import lib
import steps

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    sharer, fetcher = steps.create_pair(world)
    for name in ("a.mov", "b.mov"):
        steps.write_file(f"{world.dir}/A001/clips/{name}")
    steps.require(steps.fetch_with_manifest(sharer, f"{world.dir}/A001", f"{sharer.out}/A001")[0] == 0, "no history")
    file_id, output_path = steps.share_path(world, sharer, f"{sharer.out}/A001"), f"{fetcher.out}/take"
    options = ["--include", "clips/a.mov", *([] if IS_CONTROL else ["--include", "ascmhl"])]
    exit_code, _, stderr = fetcher.cli("fetch", file_id, "--output", output_path, "--mhl", *options)
    world.expect(
        exit_code == 0 or not os.path.exists(output_path),
        "the intact clip gets a manifest, or nothing is written",
        f"exit_code={exit_code} {stderr}",
    )


lib.run(run_scenario, sys.argv[1])
