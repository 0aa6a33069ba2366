"""`play` exposes a file's plaintext to another local user, through the player's command line.

Steps: cleo runs `play` with a player that only waits. A process of the user nobody reads that player's
/proc/PID/cmdline, as `ps` does, and requests the address in it.
Promise (B2, M15): outsiders cannot read file content.
Expected: the other user does not get the plaintext. With --control, cleo runs `play --no-open`.
"""

import os
import subprocess
import sys

import lib
from steps import add_device, require, run_command, share_file

IS_CONTROL = "--control" in sys.argv
NOBODY_ID = 65534


def read_as_other_user(node, process_id):
    """Returns the SHA-256 digest of the body at the address in the arguments of `process_id`, or an empty string."""
    program = f"""import hashlib, http.client, os, re, encodings.idna
os.setgroups([]); os.setgid({NOBODY_ID}); os.setuid({NOBODY_ID})
for port, path in re.findall(r"http://127[.]0[.]0[.]1:([0-9]+)([^\\x00]+)", open("/proc/{process_id}/cmdline").read()):
    connection = http.client.HTTPConnection("127.0.0.1", int(port), timeout=20)
    connection.request("GET", path)
    print(hashlib.sha256(connection.getresponse().read()).hexdigest())
"""
    return subprocess.run(
        ["nsenter", "--net=" + node.ns, sys.executable, "-c", program], stdout=subprocess.PIPE, text=True
    ).stdout.strip()


def run_scenario(world):
    _, ben, cleo = (add_device(world, name) for name in ("ana", "ben", "cleo"))
    file_id, digest = share_file(world, ben, "cut.mov")
    player_path, process_id_path = world.dir + "/player", world.dir + "/player.pid"
    with open(player_path, "w") as player:
        player.write(
            f"#!/bin/sh\necho $$ > {process_id_path}.tmp\nmv {process_id_path}.tmp {process_id_path}\n"
            f"while [ -e {process_id_path} ]; do sleep 0.2; done\n"
        )
    os.chmod(player_path, 0o700)
    if IS_CONTROL:
        run_command(cleo, "play", file_id, "--no-open")
    process = subprocess.Popen(
        [player_path] if IS_CONTROL else cleo.command("play", file_id, "--player", player_path),
        stdout=subprocess.DEVNULL,
    )
    require(lib.wait(lambda: os.path.exists(process_id_path), 30), "the player did not start")
    with open(process_id_path) as process_id_file:
        received_digest = read_as_other_user(cleo, int(process_id_file.read()))
    os.unlink(process_id_path)
    process.wait(30)
    world.expect(received_digest != digest, "another local user cannot read the plaintext")


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
