"""Drives real daemons under load and faults, and checks the recorded history against PROMISES.md."""

import os

# The devices of a run must not write to the keychain of whoever starts it.
os.environ["REELSWARM_KEY_STORAGE"] = "file"
