"""A later joiner obtains the key of an earlier file by claiming in a forged `Admit` that she has inherited it.

Steps:
1. While ben is partitioned, he admits his laptop, ana removes dave, and cleo shares a cut. The laptop lacks its key.
2. mallory joins after the cut is saved. Her fetch exits 5.
3. mallory publishes an unauthorized `Admit` of her own device, whose `inherited_files` has the cut with a random wrap.
4. While cleo is stopped, the partition heals, and the removal of erin causes a `Rekey` that covers every device.
5. cleo's daemon starts, and signs the automatic `Grant` for the laptop. Nobody runs `reshare`.

Promises: B14, B13.
Expected: mallory's fetch still exits 5, and the laptop's succeeds.
--control omits step 3.
"""

import os
import re
import sys
from types import SimpleNamespace

import lib
from blake3 import blake3
from entries import encode_bytes, read_identity, write_entry_to_contacts
from nacl.signing import SigningKey
from steps import add_device, fetch_file, require, run_command, share_file

IS_CONTROL = "--control" in sys.argv
ADMIT_TAG, DIRECT_WRAP_BYTES = 1, 80


def write_inheritance_claim(node, member_id, file_id):
    """The `Admit` names the other member `member_id`, so the fold does not authorize it."""
    group_id, seed, chain = read_identity(node)
    device_id = bytes.fromhex(node.device_id)
    (admit,) = [entry for entry in chain if entry[65] == ADMIT_TAG and entry[67:99] == device_id]
    fields = encode_bytes(admit[100:132]) + encode_bytes(device_id) + b"\1" + encode_bytes(bytes.fromhex(member_id))
    message = blake3(encode_bytes(group_id) + fields, derive_key_context="reelswarm v1 join request").digest()
    request = encode_bytes(device_id) + fields + encode_bytes(SigningKey(seed).sign(message).signature)
    wrap = encode_bytes(os.urandom(DIRECT_WRAP_BYTES))
    epoch = encode_bytes(os.urandom(32)) + b"\0\1" + encode_bytes(device_id) + wrap
    inherited_keys = b"\0\1" + encode_bytes(bytes.fromhex(file_id)) + wrap
    write_entry_to_contacts(node, bytes([ADMIT_TAG]) + request + epoch + inherited_keys + b"\0")


def wait_for_entries(nodes):
    """`World.converge` ignores the entries that change no list, such as `Grant`s and `Rekey`s."""

    def has_equal_counts():
        return len({re.search(r"log_entries (\d+)", node.get("metrics")["text"])[1] for node in nodes}) == 1

    require(lib.wait(has_equal_counts, 90), "the entry counts of the devices differ")


def run_scenario(world):
    # dave joins first, so that his removal leaves no epoch that the laptop inherits.
    ana, dave, ben, cleo, erin = (add_device(world, name) for name in ("ana", "dave", "ben", "cleo", "erin"))
    require(world.converge(), "no convergence after the admissions")
    dave.stop()
    # `World.add` assigns the addresses in order, and the partition has to cover the laptop before it joins.
    world.cut([ben, SimpleNamespace(name="laptop", ip=f"10.77.{len(world.nodes) + 1}.2")])
    laptop = add_device(world, "laptop", device_of=ben)
    run_command(ana, "remove", "dave", "--force", "--yes")
    file_id, digest = share_file(world, cleo, "cut.mov")
    mallory = add_device(world, "mallory")
    mallory.stop()
    if not IS_CONTROL:
        write_inheritance_claim(mallory, cleo.device_id, file_id)
    require(mallory.start() and world.converge([ana, cleo, mallory]), "no convergence after the claim")
    wait_for_entries([ana, cleo, erin, mallory])
    require(fetch_file(world, mallory, file_id)[0] == 5, "mallory has the key before the partition heals")

    cleo.stop()
    world.heal()
    require(world.converge(), "no convergence after the partition")
    wait_for_entries(world.live())
    erin.stop()
    run_command(ana, "remove", "erin", "--force", "--yes")
    require(world.converge(), "no convergence after the removal of erin")
    wait_for_entries(world.live())
    require(cleo.start(), "cleo did not become ready")
    require(lib.wait(lambda: fetch_file(world, laptop, file_id)[1] == digest, 90), "the laptop got no key")
    wait_for_entries(world.live())
    exit_code, output_digest, stderr = fetch_file(world, mallory, file_id)
    world.expect(output_digest != digest, "the later joiner cannot decrypt the cut", f"exit {exit_code}", stderr[:200])


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
