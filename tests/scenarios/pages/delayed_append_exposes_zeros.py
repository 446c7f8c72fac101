"""Runs write_reads_as_zeros_after_truncation with writers that get no CPU time for up to 90 ms at a time.

Usage: delayed_append_exposes_zeros.py LOGMERGE [--control] [--legacy-kernel]
"""

import os
import runpy
from pathlib import Path

os.environ["SCENARIO_DELAYS_WRITERS"] = "1"
runpy.run_path(str(Path(__file__).with_name("write_reads_as_zeros_after_truncation.py")))
