"""`recover` does not find a retracted file whose pins are on connected devices that accept no inbound connections.

Steps: a firewall rejects new connections to bob and carol, which dial alice. alice shares a file that both pin, hands
over her pin (`unseed`, `gc`), and fetches it from them, to show that they serve it. After another `gc` she retracts
the file and runs `recover`.
Promise: S19 (`recover` works on any device with the key, "whichever devices have the copies"), L8.
Expected: `recover` lists the file and writes its bytes.
--control: no firewall.
"""

import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    alice, bob, carol = [world.add(name, machine=name) for name in ("alice", "bob", "carol")]
    assert world.converge()
    for node in (bob, carol):
        node.stop()
        if not IS_CONTROL:
            lib.sh(f"nft add rule ip t f ip daddr {node.ip} tcp dport 26000 drop")
    assert bob.start() and carol.start() and world.converge()
    file_id = alice.share(lib.MB)
    assert file_id in world.saved
    assert not lib.err(alice.post("unseed", file=file_id))
    assert lib.wait(lambda: alice.post("gc") and not alice.has_copy(file_id), 90, 1)
    assert bob.has_copy(file_id) and carol.has_copy(file_id)
    reply = alice.fetch(file_id)
    assert not lib.err(reply), reply
    world.say("alice fetches the live file from bob and carol")
    time.sleep(1)
    alice.post("gc")
    assert not lib.err(alice.post("retract", file=file_id)) and world.converge()
    assert bob.has_copy(file_id) and carol.has_copy(file_id)
    result = alice.cli("--json", "recover")
    world.expect(file_id in result[1], "`recover` lists the file", result)
    output_path = alice.out + "/recovered"
    result = alice.cli("recover", file_id, "--output", output_path)
    world.expect(
        result[0] == 0 and lib.sha(output_path) == world.files[file_id]["sha"], "`recover` writes the file", result
    )


lib.run(run_scenario, sys.argv[1])
