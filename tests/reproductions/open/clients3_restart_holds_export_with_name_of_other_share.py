"""After a restart, a watch holds a new export if a manual share just before the stop had its name.

This is `fixed/clients3_restart_links_watch_export_to_other_file.py --strict`, and takes its --control.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--strict")
script_path = Path(__file__).parents[1] / "fixed/clients3_restart_links_watch_export_to_other_file.py"
runpy.run_path(str(script_path), run_name="__main__")
