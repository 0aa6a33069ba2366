"""A removed device makes a restarted device fetch the older cut, by adding a `Preserve` of a `Share` to its retraction.

Steps: as in latest_ignores_retraction_by_removed_device, but that laptop also publishes a `Preserve` of a second
`Share` with the number of version 2. The holders of version 2 are stopped, and dan has restarted since the retraction.
Promises: M10, F17, B13.
Expected: neither `fetch cut.mov` nor `fetch VERSION_1 --latest` writes version 1.
--control omits the `Preserve`.
"""

import os
import sys

import lib
from blake3 import blake3
from entries import compute_entry_id, encode_bytes, read_identity, write_entry_to_contacts
from nacl.signing import SigningKey
from steps import add_device, fetch_file, require, run_command, share_file

IS_CONTROL = "--control" in sys.argv
SHARE_TAG, PRESERVE_TAG = 8, 16


def write_preserved_share(node, file_id):
    """The `Share` has the share number of `file_id`, but another key commitment and name, and no version link."""
    group_id, seed, _ = read_identity(node)
    other_id = os.urandom(32) + bytes.fromhex(file_id)[32:]
    description = encode_bytes(b"other.mov") + bytes([100, 0, 0, 2, 1])
    manifest = encode_bytes(os.urandom(32)) + encode_bytes(os.urandom(48))
    payload = bytes([SHARE_TAG]) + encode_bytes(other_id) + description + manifest + b"\0\0"
    body = b"\1" + group_id + bytes.fromhex(node.device_id) + payload
    # As in versions/latest_ignores_retraction_with_preserved_grant.py.
    message = blake3(compute_entry_id(body), derive_key_context="reelswarm log entry").digest()
    share = body + SigningKey(seed).sign(message).signature
    write_entry_to_contacts(node, bytes([PRESERVE_TAG]) + encode_bytes(share), version=2)


def is_current(observer, device):
    """Whether `members` on `observer` lists `device`; None if the query fails."""
    reply = observer.get("members")
    if "members" not in reply:
        return None
    return any(entry["device_id"] == device.device_id for member in reply["members"] for entry in member["devices"])


def run_scenario(world):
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
    if not IS_CONTROL:
        write_preserved_share(laptop, new_id)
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

    for arguments in (["cut.mov"], [old_id, "--latest"]):
        exit_code, digest, stderr = fetch_file(world, dan, *arguments)
        world.expect(
            digest != old_digest, f"fetch {arguments[-1]} does not write version 1", f"exit {exit_code}", stderr[:200]
        )


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
