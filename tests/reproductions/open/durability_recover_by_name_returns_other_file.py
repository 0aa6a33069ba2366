"""`recover NAME` exits 0 with an older file of that name, without a warning, while the newer one's holders are off.

Steps: alice shares cut.mov (pins: alice, bob) and retracts it. While bob is off, she shares a new cut.mov (pins:
alice, carol), and later retracts it too. bob returns and has all entries. alice and carol are stopped. bob runs
`recover cut.mov`, and `recover ID` for the newer file.
Promise: S19 (`recover` has the guarantees of `fetch`), C3 (FILE is a unique name; exit 6 is an unknown file), B20.
Expected: `recover cut.mov` fails, or at least says that some devices did not answer.
--control: alice and carol keep running, and the name is refused as ambiguous.
"""

import re
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    alice, bob = [world.add(name, machine=name) for name in ("alice", "bob")]
    carol, _ = [world.add(name, machine=name, quota="1 kB") for name in ("carol", "dave")]
    assert world.converge()
    old_id = alice.share(name="cut.mov")
    assert not lib.err(alice.post("retract", file=old_id)) and world.converge()
    bob.stop()
    carol.stop()
    carol.configure(quota="unlimited")
    assert carol.start()
    new_id = alice.share(name="cut.mov")
    assert world.saved == [old_id, new_id] and bob.start() and world.converge()
    assert not lib.err(alice.post("retract", file=new_id)) and world.converge()
    if not IS_CONTROL:
        alice.stop()
        carol.stop()
    output_path = bob.out + "/cut.mov"
    exit_code, stdout, stderr = bob.cli("recover", "cut.mov", "--output", output_path)
    is_old_file = exit_code == 0 and lib.sha(output_path) == world.files[old_id]["sha"]
    has_warning = re.search("warning|answer|reach|offline", stderr)
    world.expect(
        not is_old_file or has_warning,
        "an ambiguous name does not silently give the older file",
        exit_code,
        stdout,
        stderr,
    )
    world.say("by the newer file's ID:", bob.cli("recover", new_id, "--output", output_path + ".new"))
    world.say("list:", bob.cli("recover"))


lib.run(run_scenario, sys.argv[1])
