"""One grace period after a member retracts a file from its other device, every device records a second retraction, by
a device whose user did nothing, and prints a second `retracted` event.

Steps: ben's first device shares a file, and his second device retracts it. ana reads `audit` and `events` after
grace_period.
Promises: O13 (`device_id` says who acted), A11. Expected: one record, by the second device, and one event.
--control retracts on the first device.
"""

import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, ben, _cleo = world.group(["ana", "ben", "cleo"], grace_period="5s")
    laptop = world.add("laptop", device_of=ben)
    file_id = ben.share()
    retractor = ben if IS_CONTROL else laptop
    assert world.converge() and retractor.cli("retract", file_id)[0] == 0
    time.sleep(10)
    names = {node.device_id: node.name for node in world.nodes}
    actors = [names[record["device_id"]] for record in ana.get("audit")["records"] if record["action"] == "retract"]
    world.expect(actors == [retractor.name], "the audit record has one retraction", actors)
    kinds = [event["kind"] for event in ana.get("events", since=0)["events"]]
    world.expect(kinds == ["retracted"], "there is one event", kinds)


lib.run(run_scenario, sys.argv[1])
