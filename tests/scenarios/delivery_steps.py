"""Steps of the scenarios that send files."""

import os

import lib
from steps import run_command


def add_inbox(node, *options):
    directory = f"{node.home}/inbox"
    os.mkdir(directory)
    run_command(node, "subscribe", directory, "--addressed", *options)


def list_inbox(node):
    return sorted(name for name in os.listdir(f"{node.home}/inbox") if not name.startswith("."))


def list_states(world, node, file, *options):
    """Maps the names of nodes to their states, in the order of the reply."""
    names = {other.device_id: other.name for other in world.nodes}
    devices = run_command(node, "delivery", file, *options)["devices"]
    return {names[device["device_id"]]: device["state"] for device in devices}


def expect_states(world, node, file, expected, claim):
    is_met = lib.wait(lambda: list_states(world, node, file) == expected, 40)
    world.expect(is_met, claim, list_states(world, node, file))
