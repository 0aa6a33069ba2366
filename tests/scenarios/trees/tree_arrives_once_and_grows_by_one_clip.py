"""A recursive watch and a subscription that preserves paths reproduce a tree, and each later change costs one share.

Steps:
1. ana watches a tree with clips, stills, sequences with and without a gap, frames beside a clip, and items to skip.
2. She fills the gap, restarts, adds a clip, and exports one clip again.

Promises: A15, A16. Expected: ben has the same tree, a sequence is one share and only once it is whole, and the
new export is the next version of its own path.
"""

import os
import sys

import lib
from steps import get_rule, list_names, require, run_command, write_file
from tree_steps import export_marker, is_queue_idle, read_tree, write_frames

CLIPS = ["ep1/day1/clip.bin", "ep1/day2/clip.bin", "ep10/Día 1/clip.bin", "ep1/art/poster_v1.tga", "notes.txt"]


def run_scenario(world):
    ana, ben, _ = world.group(["ana", "ben", "cy"])
    show = ana.home + "/show"
    for name in [*CLIPS, "ep1/test/preview.r3d", "ep1/.cache/a.bin"]:
        write_file(f"{show}/{name}")
    write_file(ana.home + "/outside/private.bin")
    os.symlink(ana.home + "/outside", show + "/ep1/link")
    write_frames(show + "/ep1/vfx/sh010", range(1, 25))
    write_frames(show + "/ep1/vfx/sh020", [1, 2, 4])
    write_frames(show + "/ep1/test", [1, 2, 4])
    run_command(ben, "subscribe", ben.out, "--preserve-paths")
    run_command(ana, "watch", show, "--recursive", "--include-existing", "--quiet-period", 1)
    expected = [*CLIPS, "ep1/test/preview.r3d", "ep1/vfx/sh010"]
    require(lib.wait(lambda: len(list_names(ana)) >= len(expected), 60), list_names(ana))
    names = export_marker(ana, show, "zz1.bin")
    world.expect(names == sorted(expected), "only the finished items are shared", names)
    world.expect("is missing from its sequence" in (get_rule(ana)["error"] or ""), "the gap is named", get_rule(ana))

    write_frames(show + "/ep1/vfx/sh020", [3])
    write_frames(show + "/ep1/test", [3])
    ana.stop()
    require(ana.start(), "the daemon did not become ready")
    is_equal = lib.wait(lambda: is_queue_idle(ben) and read_tree(ben.out) == read_tree(show), 60)
    world.expect(is_equal, "ben has the tree", sorted(read_tree(ben.out)), get_rule(ana))
    expected += ["ep1/vfx/sh020", *(f"ep1/test/plate.{number:04}.ari" for number in range(1, 5))]

    earlier_tree = read_tree(ben.out)
    write_file(show + "/ep1/day1/new.bin")
    write_file(show + "/ep1/day2/clip.bin")
    expected += ["ep1/day1/new.bin", "ep1/day2/clip.bin"]
    lib.wait(lambda: len(read_tree(ben.out)) >= len(earlier_tree) + 2, 60)
    added = dict(read_tree(ben.out).items() - earlier_tree.items())
    world.expect(earlier_tree.items() <= read_tree(ben.out).items(), "nothing is overwritten")
    sources = [lib.sha(f"{show}/{name}") for name in expected[-2:]]
    world.expect([added[path] for path in sorted(added)] == sources, "two clips arrive", added)
    world.expect(max(added).startswith("ep1/day2/clip_2"), "the version is beside the first", added)
    names = export_marker(ana, show, "zz2.bin")
    world.expect(names == sorted(expected), "each export is shared once", names)
    files = run_command(ben, "list", "--prefix", "EP1/day2/")["files"]
    world.expect(sorted(file.get("version_number", 1) for file in files) == [1, 2], "the path has one stack", files)
    names = [file["name"] for file in run_command(ben, "list", "--prefix", "ep1")["files"]]
    world.expect(names == sorted(name for name in expected if name.startswith("ep1/")), "ep10 is not in ep1", names)
    run_command(ben, "fetch", "ep1/day1/clip.bin", "--output", ben.home + "/one.bin")
    world.expect(lib.sha(ben.home + "/one.bin") == lib.sha(show + "/ep1/day1/clip.bin"), "a path selects its file")
    world.expect(
        ben.cli("fetch", "new.bin", "--output", ben.home + "/two.bin", "--timeout", 1)[0], "a last name does not"
    )


lib.run(run_scenario, sys.argv[1])
