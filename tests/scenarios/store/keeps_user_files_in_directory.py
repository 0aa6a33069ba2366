"""With `store_directory` set to a directory that has other files, the daemon deletes some of those files.

Steps: the root of a media volume has `camera-move.path` and `recipes/episode-1.mov`. Make it the store, start the
daemon, and share two versions of a cut.
Promise: O6, Robustness. Expected: the user's files stay, or the daemon refuses the directory.
--control uses an empty subdirectory of the volume as the store.
"""

import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, _, _ = (world.add(name, machine=name) for name in ("ana", "ben", "cleo"))
    volume = f"{world.dir}/media"
    lib.sh(f"mkdir {volume} && mount -t tmpfs -o size=200m tmpfs {volume} && mkdir {volume}/recipes {volume}/empty")
    world.mounts.append(volume)
    user_paths = [f"{volume}/camera-move.path", f"{volume}/recipes/episode-1.mov"]
    for path in user_paths:
        with open(path, "wb") as file:
            file.write(os.urandom(lib.MB))
    ana.stop()
    ana.configure(store_directory=f"{volume}/empty" if IS_CONTROL else volume)
    if ana.start():
        source = world.source(4 * lib.MB)
        first_id = ana.share(source=source)
        with open(source, "r+b") as file:
            file.write(os.urandom(1000))
        second_id = ana.share(source=source, replaces=first_id)
        assert world.saved == [first_id, second_id]
    else:
        assert not IS_CONTROL and ana.proc.poll() == 1, "the daemon neither became ready nor refused the directory"
    for path in user_paths:
        world.expect(os.path.exists(path), f"{os.path.relpath(path, volume)} still exists")


lib.run(run_scenario, sys.argv[1])
