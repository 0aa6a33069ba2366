"""A rule in config.toml inherits the state of a removed rule, so a new watch shares the existing items.

Steps: `watch DIRECTORY`, `unwatch`, write a file into DIRECTORY, add [[watch]] for DIRECTORY to config.toml without
include_existing, and restart the daemon.
Promise: A9 (existing items are skipped without --include-existing) and O4 (configured rules work like added ones).
Expected: the file that existed before the configured watch first ran is not shared, and a later export is.
--control: the first `watch` and `unwatch` are left out.
"""

import json
import os
import sys
import time

from lib import run, wait

IS_CONTROL = "--control" in sys.argv


def write_file(path):
    with open(path, "wb") as file:
        file.write(os.urandom(20_000))


def run_scenario(world):
    sharer, reader, _ = world.group(["ana", "ben", "cy"])
    directory = f"{world.dir}/exports"
    os.mkdir(directory)
    if not IS_CONTROL:
        rule_id = json.loads(sharer.cli("--json", "watch", directory, "--quiet-period", "1")[1])["rule_id"]
        assert sharer.cli("unwatch", rule_id)[0] == 0
    write_file(f"{directory}/private.bin")
    time.sleep(3)

    def list_names():
        return sorted(file["name"] for file in reader.get("files")["files"])

    assert list_names() == []
    sharer.stop()
    with open(f"{sharer.data}/config.toml", "a") as file:
        file.write(f'[[watch]]\ndirectory = "{directory}"\nquiet_period = "1s"\ninclude_existing = false\n')
    assert sharer.start()
    time.sleep(3)
    write_file(f"{directory}/new.bin")
    assert wait(lambda: "new.bin" in list_names(), 30), "the configured watch did not share new.bin"
    time.sleep(2)
    world.expect(list_names() == ["new.bin"], "only the new item is shared", list_names())


run(run_scenario, sys.argv[1])
