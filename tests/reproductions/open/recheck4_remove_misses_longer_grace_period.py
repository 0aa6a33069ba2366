"""`remove` accepts the stopped last holder of a retracted file whose grace_period is longer than the group's.

This is `fixed/recheck4_remove_uses_admin_grace_period.py --only-holders`, and takes its --control.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--only-holders")
runpy.run_path(str(Path(__file__).parents[1] / "fixed/recheck4_remove_uses_admin_grace_period.py"))
