"""`remove` accepts the stopped last holder of a retracted file that the admin's device has never listed.

This is `fixed/recheck_remove_passes_sleeping_recoverable_holder.py --unlisted`, and takes its --control.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--unlisted")
runpy.run_path(str(Path(__file__).parents[1] / "fixed/recheck_remove_passes_sleeping_recoverable_holder.py"))
