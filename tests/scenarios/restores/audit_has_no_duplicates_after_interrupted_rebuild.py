"""If a daemon restarts before it has rebuilt its lost database, `audit` records every live share a second time.

Steps: cleo has audited one share. Her entries.redb is lost. Her daemon starts without a network, and again with one.

Promises: O8, O13. Expected: one `share` record. --control leaves out the start without a network.
"""

import json
import os
import sys

import lib


def list_shared_ids(node):
    records = json.loads(node.cli("--json", "audit")[1])["records"]
    return [record["file_id"] for record in records if record["action"] == "share"]


def run_scenario(world):
    ana, cleo = world.group(["ana", "cleo"])
    file_id = ana.share(saved=0)
    assert lib.wait(lambda: file_id in list_shared_ids(cleo), 30)
    cleo.stop()
    os.unlink(cleo.data + "/entries.redb")
    if "--control" not in sys.argv:
        world.cut([cleo])
        assert cleo.start(ready=False)
        cleo.stop()
        world.heal()
    assert cleo.start() and world.converge()
    later_id = ana.share(saved=0)
    assert lib.wait(lambda: later_id in list_shared_ids(cleo), 30)
    record_count = list_shared_ids(cleo).count(file_id)
    world.expect(record_count == 1, "the share has one record", record_count)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
