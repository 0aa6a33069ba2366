"""Steps of the scenarios in which a removed device retracts the latest version."""

import sys

import lib
from entries import encode_bytes, sign_entry, write_entry_to_contacts
from steps import add_device, fetch_file, require, run_command, share_file

PRESERVE_TAG = 16


def is_current(observer, device):
    """Whether `members` on `observer` lists `device`; None if the query fails."""
    reply = observer.get("members")
    if "members" not in reply:
        return None
    return any(entry["device_id"] == device.device_id for member in reply["members"] for entry in member["devices"])


def expect_no_older_cut(world, node, old_id, old_digest):
    for arguments in (["cut.mov"], [old_id, "--latest"]):
        exit_code, digest, stderr = fetch_file(world, node, *arguments)
        world.expect(
            digest != old_digest, f"fetch {arguments[-1]} does not write version 1", f"exit {exit_code}", stderr[:200]
        )


def check_retraction_with_preserve(world, encode_payload):
    """`encode_payload` gets the ID of version 2, and returns the payload of the entry that the laptop preserves."""
    ana, ben, cleo, dan = (add_device(world, name) for name in ("ana", "ben", "cleo", "dan"))
    laptop = add_device(world, "laptop", device_of=ben)
    run_command(dan, "drain")
    old_id, old_digest = share_file(world, ben, "cut.mov")
    run_command(dan, "seed", old_id)
    for node in (ana, ben):
        node.post("drain", is_draining=True)
    new_id, _ = share_file(world, laptop, "cut.mov", "--replaces", old_id)
    require(world.converge(), "no convergence after version 2")
    require(set(world.holders(new_id)) == {laptop, cleo}, "version 2 has other holders")
    cleo.stop()

    laptop.stop()
    if "--control" not in sys.argv:
        preserved_entry = sign_entry(laptop, encode_payload(new_id))
        write_entry_to_contacts(laptop, bytes([PRESERVE_TAG]) + encode_bytes(preserved_entry), version=2)
    ana.stop()
    require(laptop.start(), "the laptop did not become ready")
    world.cut([ana])
    require(ana.start(ready=False), "ana did not start")
    run_command(ana, "remove", "--device", laptop.device_id, "--force")
    run_command(laptop, "retract", new_id)
    require(world.converge([ben, dan, laptop]) and dan.ids() == {old_id}, "dan did not receive the retraction")
    for node in (laptop, dan):
        node.stop()
    require(dan.start(), "dan did not become ready")
    world.heal()
    require(lib.wait(lambda: is_current(dan, laptop) is False, 60, 0.1), "dan did not receive the removal")

    expect_no_older_cut(world, dan, old_id, old_digest)
