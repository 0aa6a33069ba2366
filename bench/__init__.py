"""Benchmarks that run real daemons in rate-limited network namespaces. See README.md."""

import os

# The devices of a run must not write to the keychain of whoever starts it.
os.environ["REELSWARM_KEY_STORAGE"] = "file"
