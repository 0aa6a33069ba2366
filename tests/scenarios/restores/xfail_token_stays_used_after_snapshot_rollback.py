"""A used token admits a second device after the inviter's volume is rolled back to a snapshot.

Steps: ana issues a token, and her volume is snapshotted. dan joins with it while the other members' machines are off,
and shuts down. ana's volume is rolled back, the others start, and another machine runs `join` with the same token.
Promise (M1): a token admits one device, and no restored inviter revives it.
Expected: at most one `join` succeeds. With --control, the other machines run during dan's `join`. Needs mkfs.ext4 and a
loop device.
"""

import subprocess
import sys
import time

import lib
from steps import add_device, require, run_command

IS_CONTROL = "--control" in sys.argv


def join_group(world, host, token, directory_name, port):
    """Runs `join` for a new data directory in the network namespace of `host`."""
    command = ["nsenter", "--net=" + host.ns, world.binary, "--data-dir", f"{world.dir}/{directory_name}"]
    result = subprocess.run(
        [*command, "join", token, "--site", "london", "--listen", f"{host.ip}:{port}"],
        capture_output=True,
        text=True,
        timeout=90,
    )
    world.say(directory_name, "join exits", result.returncode, repr(result.stderr))
    return result.returncode == 0, command


def run_scenario(world):
    ana, ben, cleo = (add_device(world, name) for name in ("ana", "ben", "cleo"))
    require(world.converge(), "no initial convergence")
    image_path, snapshot_path, mount_point = (f"{world.dir}/{name}" for name in ("ana.img", "snapshot.img", "volume"))
    ana.stop()
    lib.sh(
        f"mkdir {mount_point} && truncate -s 128M {image_path} && mkfs.ext4 -q -I 256 {image_path} && "
        f"mount -o loop {image_path} {mount_point}"
    )
    world.mounts.append(mount_point)
    lib.sh(f"mv {ana.data} {mount_point}/data")
    ana.data = mount_point + "/data"
    require(ana.start(), "ana did not become ready")
    token = run_command(ana, "invite", "dan")["token"]
    require(world.converge(), "no convergence after the invitation")
    lib.sh(f"sync -f {mount_point} && cp --sparse=always {image_path} {snapshot_path}")

    if not IS_CONTROL:
        ben.stop()
        cleo.stop()
    is_first_admitted, first_command = join_group(world, ben, token, "first", 26001)
    time.sleep(3)
    for node in world.nodes:
        node.stop()
    lib.sh(f"umount {mount_point} && mount -o loop {snapshot_path} {mount_point}")
    require(all(lib.parallel(lambda node: node.start(), world.nodes)), "the group did not become ready")
    is_second_admitted, _ = join_group(world, cleo, token, "second", 26001)
    world.expect(not (is_first_admitted and is_second_admitted), "the token admits at most one device")
    if world.failures:
        daemon = subprocess.Popen([*first_command, "daemon"], stderr=subprocess.DEVNULL)
        lib.wait(lambda: len(ana.get("members").get("members", [])) == 5, 20)
        daemon.terminate()
        daemon.wait()
        world.say("members:", [member["name"] for member in ana.get("members")["members"]])


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
