"""After a drive is replaced, `unsubscribe` and `subscribe --include-existing` never deliver the files that were queued.

--control also deletes ID.volume before `unsubscribe`.
"""

import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def mount_new_volume(world, path):
    image = f"{world.dir}/{next(world.counter)}.img"
    os.makedirs(path, exist_ok=True)
    lib.sh(f"truncate -s 100M {image} && mkfs.ext4 -q -I 256 {image} && mount -o loop {image} {path}")
    os.mkdir(f"{path}/inbox")
    if path not in world.mounts:
        world.mounts.append(path)


def get_rule(node):
    return node.get("subscriptions")["rules"][0]


def run_scenario(world):
    ana, ben = [world.add(name) for name in ("ana", "ben")]
    disk = f"{world.dir}/disk"
    mount_new_volume(world, disk)
    assert ben.cli("subscribe", f"{disk}/inbox")[0] == 0
    # The drive is full, which is why the user replaces it.
    lib.sh(f"fallocate -l 100M {disk}/filler 2>/dev/null || true")
    first_name = world.files[ana.share(8 * lib.MB, saved=0)]["name"]
    assert lib.wait(lambda: any(job["error_kind"] for job in ben.get("jobs")["jobs"]), 60), ben.get("jobs")
    lib.sh(f"umount -l {disk}")
    mount_new_volume(world, disk)
    assert lib.wait(lambda: "another one" in (get_rule(ben)["error"] or ""), 30)
    if IS_CONTROL:
        lib.sh(f"rm {ben.data}/subscriptions/*.volume")
        assert lib.wait(lambda: not get_rule(ben)["error"], 30)
    assert ben.cli("unsubscribe", get_rule(ben)["rule_id"])[0] == 0
    assert ben.cli("subscribe", f"{disk}/inbox", "--include-existing")[0] == 0
    second_name = world.files[ana.share(1000, saved=0)]["name"]
    assert lib.wait(lambda: os.path.exists(f"{disk}/inbox/{second_name}"), 60)
    ben.cli("jobs", "resume", "1")
    is_delivered = lib.wait(lambda: os.path.exists(f"{disk}/inbox/{first_name}"), 15)
    world.expect(is_delivered, "the queued file is delivered", ben.cli("jobs")[1], get_rule(ben)["error"])


lib.run(run_scenario, sys.argv[1])
