"""A watch that seals several items at once must share each once, and a subscription must deliver a long backlog.

Steps:
1. A watch has 40 private items, and gets 260 exports. Its daemon is killed three times while it shares them.
2. After a clean stop, the state is one record, as an earlier release needs it.
3. Another device subscribes to all files, which are more than its window of jobs.

Promises: A1. Expected: each export is listed once, no private item is, and the subscriber has every export.
"""

import os
import sys
from pathlib import Path

import lib
from steps import run_command

EXPORT_COUNT = 260


def list_names(node):
    return sorted(file["name"] for file in node.get("files")["files"])


def run_scenario(world):
    ana, ben, _ = world.group(["ana", "ben", "cy"])
    exports, incoming = Path(ana.home, "exports"), Path(ben.home, "incoming")
    exports.mkdir()
    incoming.mkdir()
    for index in range(40):
        (exports / f"private-{index}-x.bin").write_bytes(os.urandom(100))
    run_command(ana, "watch", exports, "--quiet-period", "1s")
    contents = {f"export-{index}-x.bin": os.urandom(1000) for index in range(EXPORT_COUNT)}
    for name, content in contents.items():
        (exports / name).write_bytes(content)
    for file_count in (20, 80, 140):
        assert lib.wait(lambda count=file_count: ana.get("status")["file_count"] >= count, 180, 0.01)
        ana.kill()
        assert ana.start()
    lib.wait(lambda: set(list_names(ben)) >= set(contents), 240)
    world.expect(list_names(ben) == sorted(contents), "each export is listed once", len(list_names(ben)))

    ana.stop()
    [state_path] = Path(ana.data, "watches").glob("*.state")
    world.expect(len(state_path.read_text().strip().splitlines()) == 1, "a clean stop leaves one record")
    assert ana.start()

    run_command(ben, "subscribe", incoming, "--include-existing")
    lib.wait(lambda: {path.name for path in incoming.iterdir()} == set(contents), 240)
    outputs = {path.name: path.read_bytes() for path in incoming.iterdir()}
    world.expect(outputs == contents, "the subscriber has every export", len(outputs))
    world.expect(list_names(ben) == sorted(contents), "the restart has shared nothing again", len(list_names(ben)))


lib.run(run_scenario, sys.argv[1])
