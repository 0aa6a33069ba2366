"""A removed and rejected admin admits a member, because a name digest of its `Invite` counts as a surviving entry ID.

Steps:
1. The admin tom admits mallory while the others are off, and returns to his earlier data directory.
2. tom publishes an `Invite` whose name digest is the entry ID of that `Admit`. It enters his log through `contacts`.
3. While ben sleeps, ana removes and rejects tom. Neither command nor `members` mentions mallory.
4. mallory presents her admission to ben before he has the removal. ana shares a new cut, and mallory fetches it.

Promises: M6 (a removed device admits nobody), M11, M12, B13.
Expected: mallory is no member, and cannot decrypt the cut.
--control publishes an `Invite` with a random name digest.
"""

import os
import shutil
import sys

import lib
from entries import compute_entry_id, encode_bytes, read_identity, write_entry_to_contacts

IS_CONTROL = "--control" in sys.argv
ADMIT_TAG, INVITE_TAG = 1, 13


def write_invite_to_contacts(node, name_digest):
    payload = bytes([INVITE_TAG]) + encode_bytes(name_digest) + b"\1" + encode_bytes(os.urandom(32)) + b"\0"
    write_entry_to_contacts(node, payload, version=2)


def list_member_names(node):
    return sorted(member["name"] for member in node.get("members")["members"])


def run_scenario(world):
    ana, tom = world.add("ana", machine="ana"), world.add("tom", admin=True, machine="tom")
    ben = world.add("ben", machine="ben")
    assert world.converge()
    tom.stop()
    shutil.copytree(tom.data, tom.home + "/backup", ignore=shutil.ignore_patterns("api.sock"))
    assert tom.start() and world.converge()
    ana.stop(), ben.stop()
    mallory = world.add("mallory", inviter=tom, machine="mallory")
    mallory.stop(), tom.stop()
    shutil.rmtree(tom.data)
    shutil.copytree(tom.home + "/backup", tom.data)
    chain = read_identity(mallory)[2]
    (admit,) = [entry for entry in chain if entry[65] == ADMIT_TAG and entry[33:65].hex() == tom.device_id]
    write_invite_to_contacts(tom, os.urandom(32) if IS_CONTROL else compute_entry_id(admit[:-64]))
    assert all(lib.parallel(lambda node: node.start(), [ana, ben, tom])) and world.converge()
    cut_id = tom.share()
    assert cut_id in world.saved and world.converge()
    tom.stop(), ben.stop()

    removal, rejection = ana.cli("remove", "tom", "--force", "--yes"), ana.cli("reject", "tom", "--yes")
    world.say("remove:", removal, "reject:", rejection)
    assert removal[0] == 0 and list_member_names(ana) == ["ana", "ben"]
    world.cut([ana])
    ben.start(ready=False), mallory.start(ready=False)
    assert lib.wait(lambda: ben.has_entry("mallory"), 40)
    world.heal()
    assert world.converge([ana, ben])
    names = list_member_names(ana)
    world.expect("mallory" not in names, "the removed admin's member is not current", names, ana.get("unconfirmed"))
    cut_id = ana.share(saved=0)
    reply = mallory.fetch(cut_id, timeout=10)
    world.expect(lib.err(reply), "the removed admin's member cannot fetch a later share", reply)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
