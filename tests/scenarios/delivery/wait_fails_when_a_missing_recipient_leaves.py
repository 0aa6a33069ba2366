"""A running `delivery --wait` exited 0 once the last missing device had left the site or the project of the send.

Steps:
1. ana sends one cut to a site and another to a project. ben gets both, and the other recipients are off.
2. While ana waits for each cut, cy is removed from the group, and dee from the project.

Promise: C14. Expected: both commands exit 1 and name the device. A repeated command waits for the present recipients.
"""

import subprocess
import sys

import lib
from delivery_steps import add_inbox
from steps import require, run_command, share_file


def start_waiting(sharer, file_id):
    """Returns the command once it has shown that one recipient is missing."""
    command = sharer.command("delivery", file_id, "--wait", "--timeout", 60)
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    require(any("1 of 2 recipients" in line for line in process.stderr), "--wait did not show its progress")
    return process


def run_scenario(world):
    ana, dee, _ = world.group(["ana", "dee", "eve"])
    ben, cy = world.add("ben", site="paris"), world.add("cy", site="paris")
    run_command(ana, "project", "create", "heron")
    run_command(ana, "project", "add", "heron", "ana", "ben", "dee")
    require(world.converge(), "the group did not converge")
    add_inbox(ben)
    cy.stop()
    dee.stop()
    for recipient, member, removal in [
        ("site: paris", "cy", ["remove", "cy", "--force"]),
        ("project:heron", "dee", ["project", "remove", "heron", "dee"]),
    ]:
        file_id, _ = share_file(world, ana, f"{member}.mov", "--to", recipient)
        process = start_waiting(ana, file_id)
        run_command(ana, *removal)
        message = process.communicate()[1]
        is_named = f'without the file: "{member}"' in message
        world.expect(process.returncode == 1 and is_named, f"--wait reports {member}", process.returncode, message)
        world.expect(ana.cli("delivery", file_id, "--wait")[0] == 0, "the present recipients have the cut")


lib.run(run_scenario, sys.argv[1])
