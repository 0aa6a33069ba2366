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
from entries import encode_bytes
from retraction_steps import check_retraction_with_preserve

SHARE_TAG = 8


def encode_second_share(file_id):
    """The `Share` has the share number of `file_id`, but another key commitment and name, and no version link."""
    other_id = os.urandom(32) + bytes.fromhex(file_id)[32:]
    description = encode_bytes(b"other.mov") + bytes([100, 0, 0, 2, 1])
    manifest = encode_bytes(os.urandom(32)) + encode_bytes(os.urandom(48))
    return bytes([SHARE_TAG]) + encode_bytes(other_id) + description + manifest + b"\0\0"


lib.run(lambda world: check_retraction_with_preserve(world, encode_second_share), sys.argv[1])
