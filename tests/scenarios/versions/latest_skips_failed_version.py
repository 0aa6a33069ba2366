"""A version whose share is `failed` because its only copy was lost stays the latest, so `fetch --latest` never delivers
the saved version.

Usage: python3 versions/latest_skips_failed_version.py BINARY [--control]

Steps: ana shares v1, which is saved. She shares v2 with `--replaces`, and ben opens a playback address of v2. Before a
replica has v2, ana's daemon stops and restarts with an empty store. About 30 s later, `status` of v2 is `failed`. Then
ben runs `versions` and `fetch --latest`, and requests the playback address.
--control leaves the store intact, so v2 is saved and must be the latest.

Promises F17 (failed versions leave the stack) and F15 (an address ends on failure).
Expected: `fetch --latest` delivers v1, and the address of v2 answers 410.
"""

import shutil
import subprocess
import sys
import time

from lib import run, sha, wait

IS_CONTROL = "--control" in sys.argv
HEAD_REQUEST = """
import http.client, sys, urllib.parse as p
u = p.urlsplit(sys.argv[1])
c = http.client.HTTPConnection(u.netloc, timeout=20)
c.request('HEAD', u.path)
print(c.getresponse().status)
"""


def run_scenario(world):
    ana = world.add("ana", machine="ana", lan_rate_limit="100 kB/s")
    ben, _ = world.add("ben", machine="ben"), world.add("cleo", machine="cleo")
    assert world.converge()
    first_id = ana.share(50_000)
    second_id = ana.share(900_000, saved=0, replaces=first_id)
    assert first_id in world.saved and wait(lambda: second_id in ben.ids(), 20, 0.05)
    url = ben.post("play", file=second_id)["url"]
    ana.stop()
    assert world.holders(second_id) == [ana]
    if not IS_CONTROL:
        shutil.rmtree(ana.data + "/store")
    ana.configure(lan_rate_limit="unlimited")
    assert ana.start()
    status = ana.wait_saved(second_id, 90)
    world.say("status of v2 on the sharer:", status["state"], status["reason"])
    assert status["state"] == ("saved" if IS_CONTROL else "failed") and world.converge()
    time.sleep(5)

    expected_id = second_id if IS_CONTROL else first_id
    versions = [
        (version["version_number"], version["is_latest"]) for version in ben.get("versions", file=first_id)["versions"]
    ]
    code, _, stderr = ben.cli("fetch", first_id, "--latest", "--output", ben.out + "/cut.mov", "--timeout", 30)
    world.expect(
        code == 0 and sha(ben.out + "/cut.mov") == world.files[expected_id]["sha"],
        "--latest delivers the newest version that has not failed",
        f"exit {code}; (version_number, is_latest): {versions}; {stderr[-200:]}",
    )
    http_status = subprocess.run(
        ["nsenter", "--net=" + ben.ns, sys.executable, "-c", HEAD_REQUEST, url],
        capture_output=True,
        text=True,
        check=True,
    ).stdout.strip()
    world.expect(
        http_status == ("200" if IS_CONTROL else "410"),
        "the address of v2 ends exactly if its share has failed",
        "HTTP",
        http_status,
    )


run(run_scenario, sys.argv[1])
