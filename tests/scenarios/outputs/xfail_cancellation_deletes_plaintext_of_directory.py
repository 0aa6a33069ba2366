"""A cancelled fetch of a directory keeps its plaintext for as long as its pieces are being sealed into the cache.

This is `outputs/cancellation_deletes_plaintext.py --directory`, and takes its --control. Needs strace.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--directory")
runpy.run_path(str(Path(__file__).parents[1] / "outputs/cancellation_deletes_plaintext.py"), run_name="__main__")
