"""`share` drops a user's extended attribute whose name has a slash or a backslash, and does not warn.

Steps: a file with the attribute `user.scene/take` is shared and fetched.
Promise: F7, attributes are kept, and losses warn ("`share` warns about each attribute that it leaves out").
Expected: the output has the attribute, or `share` or `fetch` prints a warning.
--control: the attribute is `user.scene_take`.
"""

import json
import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def create_pair(world, **fetcher_settings):
    """Returns a sharer and a fetcher. The quota keeps replicas off the fetcher, so that each fetch downloads."""
    sharer, fetcher = world.add("ana"), world.add("ben", quota="1 kB", **fetcher_settings)
    assert world.converge(), "the daemons did not converge"
    return sharer, fetcher


def run_scenario(world):
    sharer, fetcher = create_pair(world)
    source_path, output_path = world.source(1000), fetcher.out + "/cut.mov"
    name = "user.scene_take" if IS_CONTROL else "user.scene/take"
    os.setxattr(source_path, name, b"12A/3")
    share_result = sharer.cli("--json", "share", source_path, "--no-wait")
    fetch_result = fetcher.cli(
        "fetch", json.loads(share_result[1])["file_id"], "--output", output_path, "--timeout", 60
    )
    assert fetch_result[0] == 0, fetch_result
    has_warning = "warning" in share_result[2] + fetch_result[2]
    world.expect(
        name in os.listxattr(output_path) or has_warning,
        f"{name} is kept, or its loss is reported",
        f"attributes={os.listxattr(output_path)}",
        f"has_warning={has_warning}",
    )


lib.run(run_scenario, sys.argv[1])
