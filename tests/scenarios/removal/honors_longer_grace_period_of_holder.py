"""`remove` accepts the stopped last holder of a retracted file whose grace_period is longer than the group's.

This is `removal/ignores_shorter_grace_period_of_admin.py --only-holders`, and takes its --control.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--only-holders")
runpy.run_path(str(Path(__file__).parents[1] / "removal/ignores_shorter_grace_period_of_admin.py"))
