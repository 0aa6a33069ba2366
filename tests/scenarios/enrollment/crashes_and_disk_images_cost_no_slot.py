"""A crash must lose neither the token nor one of its machines, and copies of a disk image must not share a device.

Steps:
1. ben's first machine is killed ever later in its start, until it has joined. The admin is killed too.
2. A waiting machine is copied, and so three machines ask for the two free slots. The approving daemon is killed.
3. A joined machine's image gets another member's token. Two machines have one machine ID.

Promises: M23.
Expected: ben has exactly three devices. The copy has keys of its own, and is refused when the token is used up.
The image does not run as ben, and `doctor` names the equal machine IDs.
"""

import shutil
import signal
import sys
import time
from pathlib import Path

import lib
from deployment import (
    add_machine,
    expect_joined,
    expect_reason,
    get_token_path,
    invite_members,
    start_daemon,
    wait_for_requests,
)

CONFIG = 'site = "london"\nport = 26000\nmachine = "image"\n'


def kill_until_joined(node, inviter=None):
    delay_seconds = 0.005
    while get_token_path(node).exists():
        assert delay_seconds < 30, "the machine does not join"
        start_daemon(node)
        time.sleep(delay_seconds)
        node.kill()
        if inviter and Path(node.data, "setup-seed").exists():
            inviter.kill()
            assert inviter.start()
            inviter = None
        delay_seconds *= 1.15
    start_daemon(node)
    expect_joined(node)


def copy_directory(source, target):
    shutil.copytree(source.data, target.data, ignore=shutil.ignore_patterns("api.sock"), dirs_exist_ok=True)


def run_scenario(world):
    ana, _ = world.add("ana"), world.add("dan")
    tokens = invite_members(ana, ["ben", "cleo"], 3)
    first, second, third, copy = (add_machine(world, f"ben-{index}", tokens["ben"], CONFIG) for index in range(4))
    kill_until_joined(first, ana)

    start_daemon(second)
    expect_reason(second, "needs the approval")
    second.proc.send_signal(signal.SIGHUP)
    second.proc.send_signal(signal.SIGTERM)
    world.expect(second.proc.wait() == 0, "a waiting daemon outlasts a reload, and stops cleanly")
    copy_directory(second, copy)
    for node in (second, third, copy):
        start_daemon(node)
    wait_for_requests(first, 3)
    code, _, message = first.cli("enrollment", "approve")
    world.expect(code == 1 and "would make 4" in message, "more machines than the token's are refused", message)
    first.kill()
    start_daemon(first)
    device_ids = [machine["device_id"] for machine in wait_for_requests(first, 3) if machine["address"] != copy.ip]
    second.kill()
    world.expect(first.cli("enrollment", "approve", *device_ids)[0] == 0, "two are approved after a restart")
    kill_until_joined(second)
    expect_joined(third)
    expect_reason(copy, "the token is for 3 machines")
    world.expect(first.get("enrollment")["machines"] == [], "a machine without a slot is no longer listed")
    copy.stop()
    assert world.converge()
    world.expect(ana.get("status")["device_count"] == 5, "ben has three devices", ana.get("members"))
    world.expect("as from one disk image" in ana.cli("doctor")[1], "equal machine IDs are reported")

    third.stop()
    image = add_machine(world, "cleo-image")
    copy_directory(third, image)
    get_token_path(image).write_text(tokens["cleo"])
    code, _, message = image.cli("daemon", "--enrollment-file", limit=30)
    world.expect(code == 1 and 'a device of "ben"' in message, "an image does not run as its first owner", message)
    get_token_path(third).write_text(tokens["ben"])
    start_daemon(third)
    expect_joined(third)


lib.run(run_scenario, sys.argv[1])
