"""On exFAT, a fetch replaces a file that another program renames onto its output path during the publication.

This is `outputs/fetch_keeps_file_saved_meanwhile_on_exfat.py --rename`, and takes its --control.
Needs exfat-fuse and losetup.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--rename")
script_path = Path(__file__).parents[1] / "outputs/fetch_keeps_file_saved_meanwhile_on_exfat.py"
runpy.run_path(str(script_path), run_name="__main__")
