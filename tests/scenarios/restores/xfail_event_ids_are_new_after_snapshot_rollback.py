"""After a block-level rollback, an event gets an ID that a script has already seen.

This is `restores/event_ids_are_new_after_in_place_restore.py --snapshot`, and takes its --control.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--snapshot")
runpy.run_path(str(Path(__file__).parents[1] / "restores/event_ids_are_new_after_in_place_restore.py"))
