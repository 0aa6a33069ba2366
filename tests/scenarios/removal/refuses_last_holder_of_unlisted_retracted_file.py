"""`remove` accepts the stopped last holder of a retracted file that the admin's device has never listed.

This is `removal/refuses_stopped_last_holder_of_retracted_file.py --unlisted`, and takes its --control.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--unlisted")
runpy.run_path(str(Path(__file__).parents[1] / "removal/refuses_stopped_last_holder_of_retracted_file.py"))
