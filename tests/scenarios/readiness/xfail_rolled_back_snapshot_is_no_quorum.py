"""After a block-level rollback, a storage device counts as a quorum, so a laptop fetches a retracted cut.

This is `readiness/rolled_back_database_is_no_quorum.py --snapshot`, and takes its --control.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--snapshot")
runpy.run_path(str(Path(__file__).parents[1] / "readiness/rolled_back_database_is_no_quorum.py"))
