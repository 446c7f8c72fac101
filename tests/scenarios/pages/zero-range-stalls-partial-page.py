"""Runs zero-range-stalls-cached-read on a file whose last page is partial.

Usage: zero-range-stalls-partial-page.py LOGMERGE_BINARY [--control]
"""

import os
import runpy
from pathlib import Path

os.environ["SCENARIO_FILE_BYTES"] = "1000"
runpy.run_path(str(Path(__file__).with_name("zero-range-stalls-cached-read.py")))
