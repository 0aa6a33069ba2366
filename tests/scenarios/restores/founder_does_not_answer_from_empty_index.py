"""The founder's backup from just after `init`, restored on a machine with another address, is `ready` and healthy
with an empty index, and stays apart from the group.

Steps:
1. ana runs `init`, and backs up her data directory. ben and cleo join, and ben saves a file.
2. ana's data directory is replaced by the backup. `listen` gets another port, as on a new machine.
3. For 40 s, ana runs `list`. Then she runs `drain` and `doctor`.

Promises: L3 (after an old disk, a device reconciles before it answers), O8, O6.
Expected: `list` shows ben's file, or fails, or warns. --control takes the backup after ben and cleo have joined.
"""

import shutil
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    def back_up_founder():
        ana.stop()
        lib.sh(f"cp -a {ana.data} {world.dir}/backup")
        assert ana.start()

    ana = world.add("ana", machine="ana")
    if not IS_CONTROL:
        back_up_founder()
    ben, _cleo = [world.add(name, machine=name) for name in ("ben", "cleo")]
    assert world.converge()
    if IS_CONTROL:
        back_up_founder()
    assert ben.share() in world.saved
    ana.destroy()
    shutil.copytree(world.dir + "/backup", ana.data, ignore=shutil.ignore_patterns("api.sock"))
    ana.configure(listen=f"{ana.ip}:26001")
    assert ana.start(ready=False)

    def is_answer_correct():
        exit_code, output, error_output = ana.cli("list")
        return exit_code != 0 or "cut-" in output or "warning" in error_output

    is_correct = lib.wait(is_answer_correct, 40, 2)
    world.expect(
        is_correct,
        "`list` does not silently answer from the old index",
        ana.cli("list"),
        ana.cli("drain", "--no-wait"),
        "exit code of doctor:",
        ana.cli("doctor")[0],
    )


lib.run(run_scenario, sys.argv[1])
