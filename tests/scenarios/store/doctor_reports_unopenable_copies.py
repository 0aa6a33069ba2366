"""After a store is moved with `sudo cp`, no copy can be opened, but `doctor`, `status` and `scrub` report no problem.

Steps: stop cleo, give the files of her store another owner, and start her daemon without root's file capabilities.
Promises: O10, O11, S9. Expected: the copy is repaired, or `doctor` reports an error on cleo and on the admin.
--control keeps the owner.
"""

import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, ben = [world.add(name, machine=name) for name in ("ana", "ben")]
    cleo = world.add("cleo", machine="cleo", storage_role="storage")
    assert world.converge() and ben.cli("drain")[0] == 0
    file_id = ana.share()
    assert world.saved and world.converge() and cleo.has_copy(file_id)
    cleo.stop()
    if not IS_CONTROL:
        lib.sh(f"chown 1234 {cleo.data}/store/*.copy")
    build_command = cleo.command
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search,-fowner"]
    cleo.command = lambda *arguments: prefix + build_command(*arguments)
    assert cleo.start()
    lib.wait(lambda: ana.get("at-risk")["files"], 3)
    if lib.wait(lambda: not ana.get("at-risk")["files"], 15):
        return world.say("the file has its copies")
    world.say("scrub:", cleo.cli("scrub"), "warnings:", cleo.get("status")["warnings"])
    for node in (cleo, ana):
        exit_code, text, _ = node.cli("doctor")
        lines = [line for line in text.splitlines() if " disk " in line or " reserve " in line]
        world.expect(exit_code == 1, f"`doctor` on {node.name} reports the unusable store", lines)


lib.run(run_scenario, sys.argv[1])
