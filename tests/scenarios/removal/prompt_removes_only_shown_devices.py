"""The prompt of `remove --device` permanently removes a device that it has never shown.

Steps: an admin runs `remove --device OLD --keep LAPTOP` on a terminal. While the prompt waits, ben adds his new machine
from the old one. The admin answers "y".
Expected: nothing is removed. The next run shows the new machine, and removes it.
Promise: C6.
--control: the new machine joins before the prompt.
"""

import os
import pty
import subprocess
import sys

import lib
import steps

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    admin, target = world.add("ana"), world.add("ben")
    laptop = world.add("laptop", device_of=target)

    def admit_newcomer():
        world.add("newcomer", site="newcomer", device_of=target)
        steps.require(world.converge(), "the daemons did not converge")

    def run_removal(before_answer=lambda: None):
        """Returns the prompt, the exit code, and the number of devices that remain."""
        master, terminal = pty.openpty()
        command = admin.command("remove", "--device", target.device_id, "--keep", laptop.device_id, "--force")
        process = subprocess.Popen(command, stdin=terminal, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        prompt = ""
        while "[y/N]" not in prompt:
            chunk = process.stderr.read1()
            steps.require(chunk, f"the command ended without a prompt: {prompt}")
            prompt += chunk.decode()
        before_answer()
        os.write(master, b"y\n")
        process.communicate(timeout=90)
        return prompt, process.returncode, sum(len(member["devices"]) for member in admin.get("members")["members"])

    steps.require(world.converge(), "the daemons did not converge")
    if IS_CONTROL:
        admit_newcomer()
    else:
        result = run_removal(admit_newcomer)
        world.expect(result[1:] == (1, 4), "nothing is removed", result)
        if result[1] == 0:
            return
    result = run_removal()
    world.expect("newcomer" in result[0] and result[1:] == (0, 2), "the removal does what its prompt shows", result)


lib.run(run_scenario, sys.argv[1])
