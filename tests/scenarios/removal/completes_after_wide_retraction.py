"""Removing a member who has retracted a wide range of share numbers hangs the daemon, also after a restart.

Steps:
1. ben publishes one valid `Retract` of his own share numbers, with counters 0 to 2^32 - 1. It enters his log through
   `contacts`, and changes nothing visible.
2. ana removes ben. Then cleo restarts.

Promises: B13, O3 (the daemon restarts unaided), L5 (`status` never waits), M4.
Expected: `remove` exits 0, and the daemons of ana and cleo answer.
--control retracts the counters 0 to 9.
"""

import os
import sys

import lib
from entries import encode_bytes, write_entry_to_contacts

IS_CONTROL = "--control" in sys.argv
RETRACT_TAG = 5
MAX_COUNTER_VARINT = bytes.fromhex("ffffffff0f")
RANGE_COUNT = 100
RESPONSE_TIMEOUT_SECONDS = 15


def write_retraction_to_contacts(node):
    last_counter = b"\x09" if IS_CONTROL else MAX_COUNTER_VARINT
    ranges = bytes([RANGE_COUNT]) + b"".join(bytes([run_id, 0]) + last_counter for run_id in range(RANGE_COUNT))
    write_entry_to_contacts(node, bytes([RETRACT_TAG]) + encode_bytes(bytes.fromhex(node.device_id)) + ranges)


def run_scenario(world):
    ana, ben, cleo = (world.add(name, machine=name) for name in ("ana", "ben", "cleo"))
    assert world.converge()
    ben.stop()
    write_retraction_to_contacts(ben)
    assert ben.start() and ben.share() in world.saved and world.converge()
    ben.stop()
    result = ana.cli("remove", "ben", "--force", limit=RESPONSE_TIMEOUT_SECONDS)
    world.expect(result[0] == 0, "`remove` exits 0", result)
    replies = lib.parallel(lambda node: node.get("status", limit=RESPONSE_TIMEOUT_SECONDS), [ana, cleo])
    world.expect(not any(map(lib.err, replies)), "ana and cleo answer `status`", list(map(lib.err, replies)))
    ana.kill()
    world.expect(ana.start(ready=False), "ana answers `status` after a restart")


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
