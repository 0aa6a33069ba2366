"""Each fetch of a directory keeps 32 files open, so eight fetches fail with "Too many open files".

Steps: ben's daemon has a hard limit of 256 descriptors. He fetches 12 directories of 300 frames at once.

Expected: each fetch succeeds.
"""

import sys

import lib
import steps

DIRECTORY_COUNT = 12


def run_scenario(world):
    sharer, fetcher = steps.create_pair(world)
    fetcher.stop()
    build_command = fetcher.command
    fetcher.command = lambda *arguments: ["prlimit", "--nofile=256", *build_command(*arguments)]
    assert fetcher.start()
    file_ids = []
    for directory_index in range(DIRECTORY_COUNT):
        directory = f"{world.dir}/shot-{directory_index}"
        for frame_index in range(300):
            steps.write_file(f"{directory}/{frame_index:04}.bin", 100_000)
        file_ids.append(steps.share_path(world, sharer, directory))
    results = lib.parallel(
        lambda file_id: fetcher.cli("fetch", file_id, "--output", f"{fetcher.out}/{file_id}", limit=200), file_ids
    )
    errors = [stderr for exit_code, _, stderr in results if exit_code != 0]
    world.expect(not errors, "each fetch succeeds", errors)


lib.run(run_scenario, sys.argv[1])
