"""A directory that is renamed during a sealing, or that the watch cannot use, causes no wrong share and stops no other.

Steps: ana's daemon runs without root's access to every file.
1. Her tree has an unreadable directory with old files. After the watch has begun, it becomes readable.
2. It gets a path above the limit of a name, one above `PATH_MAX`, and a long sequence beside a subdirectory.
3. She renames a directory while its clip is sealed.

Promise: A15. Expected: each problem is reported, the old files are held, and the clip is shared once.
"""

import os
import sys

import lib
from steps import get_rule, list_names, require, run_command, write_file
from tree_steps import export_marker, write_frames


def run_scenario(world):
    ana = world.add("ana")
    ana.stop()
    build_command = ana.command
    prefix = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"]
    ana.command = lambda *arguments, **options: prefix + build_command(*arguments, **options)
    require(ana.start(), "the daemon did not become ready")
    show = ana.home + "/show"
    for name in ["closed/day1/old.bin", "listable/day1/old.bin"]:
        write_file(f"{show}/{name}")
    lib.sh(f"chmod 0 {show}/closed && chmod 400 {show}/listable")
    run_command(ana, "watch", show, "--recursive", "--quiet-period", 1)

    def has_error(text):
        return lib.wait(lambda: text in (get_rule(ana)["error"] or ""), 60)

    world.expect(has_error("closed") and has_error("listable"), "unreadable directories are reported", get_rule(ana))
    lib.sh(f"chmod 700 {show}/closed {show}/listable")
    export_marker(ana, show, "zz1.bin")
    names = export_marker(ana, show, "zz2.bin")
    world.expect(not names and "unreadable" in get_rule(ana)["waiting_reason"], "old files are held", names)

    write_file(f"{show}/{('d' * 200 + '/') * 6}clip.bin")
    lib.sh(f"cd {show} && mkdir -p {('e' * 200 + '/') * 25}")
    world.expect(has_error("the limit is 1024") and has_error("too long"), "long paths are reported")
    os.makedirs(ana.home + "/a/proxies")
    write_frames(ana.home + "/a", range(101))
    os.rename(ana.home + "/a", show + "/a")
    world.expect(has_error("no directory of their own"), "the sequence is reported")

    write_file(ana.home + "/monday/clip.bin", 200_000_000)
    os.rename(ana.home + "/monday", show + "/monday")
    require(lib.wait(lambda: len(ana.get("shares")["shares"]) == 3, 60, 0.01), "no share started")
    os.rename(show + "/monday", show + "/day1")
    lib.wait(lambda: any(name.endswith("clip.bin") for name in list_names(ana)), 90)
    export_marker(ana, show, "zz3.bin")
    require(lib.wait(lambda: all(t["phase"] != "sealing" for t in ana.get("transfers")["transfers"]), 90), "sealing")
    names = export_marker(ana, show, "zz4.bin")
    world.expect(names in (["monday/clip.bin"], ["day1/clip.bin"]), "only the clip is shared, once", names)


lib.run(run_scenario, sys.argv[1])
