"""A removed device makes a restarted device fetch the older cut, by adding a `Preserve` of a `Grant` to its retraction.

Steps: as in latest_ignores_retraction_by_removed_device, but that laptop also publishes a `Preserve` of its own
empty `Grant` for version 2. The holders of version 2 are stopped, and dan has restarted since the retraction.
Promises: M10, F17, B13.
Expected: neither `fetch cut.mov` nor `fetch VERSION_1 --latest` writes version 1.
--control omits the `Preserve`.
"""

import sys

import lib
from entries import encode_bytes
from retraction_steps import check_retraction_with_preserve

GRANT_TAG = 9


def encode_empty_grant(file_id):
    return bytes([GRANT_TAG]) + encode_bytes(bytes.fromhex(file_id)) + b"\0\0"


lib.run(lambda world: check_retraction_with_preserve(world, encode_empty_grant), sys.argv[1])
