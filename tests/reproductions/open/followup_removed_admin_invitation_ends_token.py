"""An invitation that an admin signed after its removal ends an honest token, even after `reject`.

Steps: ana invites fay. In a partition, ana removes the admin eve. eve, who has not seen that, invites fay too and
shares a file. After the heal, ana runs `reject eve`, and fay joins with ana's token.
Promises: M12 (`reject` undoes a removed device's entries), M11, and docs/security.md, Threat model, which lists what a
removed device can do.
Expected: the join exits 0.
--control: eve invites another name.
"""

import json
import subprocess
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def add_devices(world, *names, **options):
    """Adds one daemon for each name. Each counts as a separate machine."""
    return [world.add(name, machine=name, **options) for name in names]


def run_checked(node, *arguments):
    """Runs a set-up command that must exit 0, and returns its JSON document."""
    exit_code, stdout, stderr = node.cli("--json", *arguments)
    assert exit_code == 0, f"{node.name}: {arguments} exited {exit_code}: {stderr}"
    return json.loads(stdout)


def run_scenario(world):
    ana, cleo = add_devices(world, "ana", "cleo")
    (eve,) = add_devices(world, "eve", admin=True)
    token = run_checked(ana, "invite", "fay")["token"]
    assert ana.share(1000) in world.saved and world.converge()
    world.cut([eve, cleo])
    run_checked(ana, "remove", "eve", "--force")
    run_checked(eve, "invite", "gus" if IS_CONTROL else "fay")
    marker_id = eve.share(1000, saved=0)
    assert lib.wait(lambda: marker_id in cleo.ids(), 30), "cleo did not receive eve's entries"
    eve.stop()
    world.heal()
    assert lib.wait(lambda: run_checked(ana, "unconfirmed")["effects"], 60, 1), "ana did not receive eve's entries"
    world.say("unconfirmed:", [effect["kind"] for effect in run_checked(ana, "unconfirmed")["effects"]])
    run_checked(ana, "reject", "eve")
    assert world.converge()
    command = [
        "nsenter",
        "--net=" + cleo.ns,
        world.binary,
        "--data-dir",
        f"{world.dir}/fay",
        "join",
        token,
        "--site",
        "london",
        "--listen",
        f"{cleo.ip}:26001",
    ]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    world.expect(result.returncode == 0, "fay joins with ana's token", result.returncode, result.stderr.strip())


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
