"""Checks the history in the output directory of an earlier run."""

import argparse
import sys
from pathlib import Path

from faulttest.checker.report import report_history

if __name__ == "__main__":
    parser = argparse.ArgumentParser("python3 -m faulttest.checker", description=__doc__)
    parser.add_argument("output_directory", type=Path)
    sys.exit(report_history(parser.parse_args().output_directory))
