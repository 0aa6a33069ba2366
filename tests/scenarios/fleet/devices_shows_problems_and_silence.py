"""`devices`, and an admin's `doctor` and `warnings` metric, show failing and silent devices, and no path of theirs.

Steps:
1. ben has a subscription whose directory vanishes, and a failed job. cy is killed, dee is paused, and eve runs
   an earlier release.
2. The admin and another member list the devices. The admin restarts, and then everything is repaired.

Promises: O10, O16. Expected: only a device that answers without a problem is `healthy`.
"""

import json
import os
import sys
import time

import lib
from steps import require, run_command, share_file


def list_devices(node, *options):
    return {device["member"]: device for device in run_command(node, "devices", *options)["devices"]}


def list_states(node, *options):
    return {member: device["state"] for member, device in list_devices(node, *options).items()}


def read_metric(node, name):
    lines = run_command(node, "metrics")["text"].splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"reelswarm_{name} "))


def list_device_warnings(node):
    checks = json.loads(node.cli("--json", "doctor")[1])["checks"]
    return [check["message"] for check in checks if (check["subject"], check["severity"]) == ("devices", "warning")]


def run_scenario(world):
    start_time, tested_binary = int(time.time()), world.binary
    ana, ben, fay = world.group(["ana", "ben", "fay"])
    cy, dee = world.add("cy", site="paris", device_name="suite-1"), world.add("dee", site="paris")
    world.binary = os.environ["REELSWARM_8964BDE_BINARY"]
    eve = world.add("eve")
    world.binary = tested_binary
    require(world.converge(), "the group did not converge")
    expected = dict.fromkeys(["ana", "ben", "cy", "dee", "fay"], "healthy") | {"eve": "unhealthy"}
    world.expect(lib.wait(lambda: list_states(ana) == expected, 30), "all but eve are healthy", list_devices(ana))
    devices = list_devices(fay)
    world.expect(devices["ben"]["free_bytes"] > 0 and devices["cy"]["name"] == "suite-1", "fields are set", devices)
    versions = [devices[member]["version"] for member in ("ben", "eve")]
    world.expect(versions == [ana.get("version")["version"], "0.3.0-dev"], "versions are stated", versions)
    world.expect(list_device_warnings(ana) == [], "an outdated device has only its own warning")
    warning_count = read_metric(ana, "warnings")

    inbox = f"{ben.out}/secret-inbox"
    os.mkdir(inbox)
    rule_id = run_command(ben, "subscribe", inbox, "--tag", "none")["rule_id"]
    file_id, _ = share_file(world, ana, "secret.mov")
    ben.stop()
    os.rmdir(inbox)
    require(ben.start(), "ben did not become ready")
    lib.sh(f"mkdir {ben.out}/secret-drive && mount -t tmpfs -o size=4k tmpfs {ben.out}/secret-drive")
    world.mounts.append(f"{ben.out}/secret-drive")
    job_id = run_command(ben, "fetch", file_id, "--output", f"{ben.out}/secret-drive/a", "--no-wait")["job_id"]
    cy.kill()
    dee.pause()
    silent = {"cy": "unreachable", "dee": "unreachable"}
    world.expect(list_states(ana, "--site", "paris") == silent, "silence is unreachable at once")
    problems = ["failing rules: 1", "failing jobs: 1"]
    for node in (ana, fay):
        is_reported = lib.wait(lambda node=node: list_devices(node)["ben"]["problems"] == problems, 30)
        world.expect(is_reported, f"{node.name} sees ben's problems, without paths", list_devices(node)["ben"])
    failing = silent | {"ben": "unhealthy", "eve": "unhealthy"}
    world.expect(lib.wait(lambda: list_states(ana, "--unhealthy") == failing, 30), "--unhealthy omits the healthy")
    warnings = list_device_warnings(ana)
    is_named = len(warnings) == 2 and '"ben"' in warnings[0] and '"suite-1"' in warnings[1] and '"dee"' in warnings[1]
    world.expect(is_named, "doctor names them all", warnings)
    counts = [read_metric(ana, name) for name in ("warnings", "unhealthy_devices", "unreachable_devices")]
    world.expect(counts == [warning_count + 2, 1, 2], "the metrics count them", counts)
    world.expect(ana.cli("devices", "--site", "pari")[0] == 1, "an unknown site is an error")

    ana.stop()
    require(ana.start(), "ana did not become ready")
    device = list_devices(ana)["cy"]
    is_kept = start_time <= device["last_seen_at"] <= time.time() and device["version"] == versions[0]
    world.expect(is_kept and device["free_bytes"] is None, "the last contact outlasts a restart", device)

    run_command(ben, "unsubscribe", rule_id)
    run_command(ben, "jobs", "cancel", job_id)
    dee.resume()
    eve.stop()
    require(cy.start() and eve.start(), "a daemon did not become ready")
    world.expect(lib.wait(lambda: list_states(ana, "--unhealthy") == {}, 30), "all are healthy", list_devices(ana))
    world.expect(list_device_warnings(ana) == [] and read_metric(ana, "warnings") == 0, "the warnings have ended")


lib.run(run_scenario, sys.argv[1])
