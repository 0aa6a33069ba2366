"""Machines that get their files from device management, and enrol by themselves."""

import json
import os
import subprocess
from pathlib import Path

import lib

SHARED_CONFIG = "port = 26000\n"


def invite_members(admin, names, device_count, *options):
    """Returns the token of each name."""
    roster = Path(admin.home, "roster.txt")
    roster.write_text("\n".join(names))
    code, output, message = admin.cli(
        "invite", "--from-file", roster, "--device-count", device_count, *options, "--json"
    )
    assert code == 0, message
    return {invitation["member"]: invitation["token"] for invitation in json.loads(output)["invitations"]}


def add_machine(world, name, token=None, config='site = "london"\n' + SHARED_CONFIG):
    node = world.create_machine(name, name.split("-")[0])
    world.nodes.append(node)
    os.mkdir(node.data)
    Path(node.data, "config.toml").write_text(config + f'device_name = "{name}"\n')
    if token:
        get_token_path(node).write_text(token + "\n")
    return node


def get_token_path(node):
    return Path(node.data, "enrollment-token")


def start_daemon(node):
    with open(f"{node.w.logs}/{node.name}.log", "a") as log:
        command = node.command("daemon", "--enrollment-file", get_token_path(node))
        node.proc = subprocess.Popen(command, stdout=log, stderr=log, stdin=subprocess.DEVNULL)


def expect_reason(node, text):
    """Returns the message of `status` on a waiting machine."""
    is_reported = lib.wait(lambda: text in node.cli("status")[2], 90)
    code, _, message = node.cli("status")
    node.w.expect(is_reported and code == 8, f"{node.name} reports {text!r}", code, message)
    return message


def expect_joined(node):
    is_joined = lib.wait(lambda: node.get("status").get("member") == node.member, 90)
    node.w.expect(is_joined and not get_token_path(node).exists(), f"{node.name} joins", node.cli("status")[2])
    node.device_id = node.get("status").get("device_id")


def wait_for_requests(node, count):
    """Returns the machines that wait for the approval of `node`."""

    def list_machines():
        return node.get("enrollment", is_preview=True).get("machines", [])

    node.w.expect(lib.wait(lambda: len(list_machines()) == count, 90), f"{count} machines ask", list_machines())
    return list_machines()
