"""On exFAT, a fetch replaces a file that another program renames onto its output path during the publication.

This is `fixed/known_exfat_fetch_overwrites.py --rename`, and takes its --control. Needs exfat-fuse and losetup.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--rename")
runpy.run_path(str(Path(__file__).parents[1] / "fixed/known_exfat_fetch_overwrites.py"), run_name="__main__")
