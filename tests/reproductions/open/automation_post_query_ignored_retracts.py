"""A POST ignores its query string, so `POST /v1/retract?is_dry_run=true` retracts the file.

Steps: share a file, and send {"file": ID} to /v1/retract?is_dry_run=true.
Promise: C8 (docs/api.md: "An unknown parameter is an error").
Expected: the file stays listed, whether the request is refused or treated as a dry run.
--control: is_dry_run is in the JSON body.
"""

import sys
import time

from lib import run

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    sharer, reader, _ = world.group(["ana", "ben", "cy"])
    file_id = sharer.share()
    if IS_CONTROL:
        reply = sharer.post("retract", file=file_id, is_dry_run=True)
    else:
        reply = sharer.post("retract?is_dry_run=true", file=file_id)
    time.sleep(1)
    world.expect(file_id in reader.ids(), "the file stays listed", f"error={reply.get('error')}")


run(run_scenario, sys.argv[1])
