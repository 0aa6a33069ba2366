"""A device downloads the whole of a version if it completes the base only after that download has started.

Promise: F18. Expected: once the base is there, its bytes are reused. --control fetches the base first.
"""

import os
import sys

import lib
from steps import write_file


def run_scenario(world):
    ana, ben = world.add("ana"), world.add("ben", lan_rate_limit="2 MB/s")
    assert ben.cli("drain")[0] == 0
    path = f"{world.dir}/cut.bin"
    write_file(path, 4 * lib.MB)
    base_id = ana.post("share", path=path)["file_id"]
    assert lib.wait(lambda: ana.has_copy(base_id), 60)
    with open(path, "r+b") as file:
        base = file.read()
        file.write(base * 5)
    file_id = ana.post("share", path=path)["file_id"]
    assert lib.wait(lambda: ana.has_copy(file_id), 60) and world.converge()
    samples = []

    def record_progress():
        samples.extend(filter(None, [ben.get("progress", file=file_id)["transfer"]]))
        return os.path.exists(f"{ben.out}/version")

    fetch_base = ("fetch", base_id, "-o", f"{ben.out}/base")
    if "--control" in sys.argv:
        assert ben.cli(*fetch_base)[0] == 0
    assert ben.cli("fetch", file_id, "-o", f"{ben.out}/version", "--no-wait")[0] == 0
    if "--control" not in sys.argv:
        assert lib.wait(lambda: record_progress() or any(sample["downloaded_bytes"] for sample in samples), 60, 0.05)
        assert ben.cli(*fetch_base)[0] == 0 and not record_progress()
    assert lib.wait(record_progress, 60, 0.05)
    lib.wait(lambda: record_progress() and samples, 2, 0.05)
    world.expect(any(sample["reused_bytes"] for sample in samples), "the base is used", samples[-1:])


lib.run(run_scenario, sys.argv[1])
