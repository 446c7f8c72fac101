"""With lease=1h, `cluster up` of a new cluster takes tens of seconds.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the lease has its default.
"""

import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.processes import TIMEOUT_STATUS, require, run_shell

MAX_START_SECONDS = 15


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    options = "" if is_control else "--set=lease=1h"
    start_time = time.monotonic()
    exit_status, output = run_shell(
        f"{binary} cluster up {directory}/cluster --store-capacity=1GiB {options}", MAX_START_SECONDS
    )
    duration = time.monotonic() - start_time
    require(exit_status in (0, TIMEOUT_STATUS), f"cluster up failed ({exit_status=}, {output=})")
    print(f"expected: exit_status=0 within {MAX_START_SECONDS} s")
    print(f"actual:   {exit_status=} after {duration:.1f} s")
    return exit_status == TIMEOUT_STATUS


run_scenario(run_test, timeout=50, uses_tmpfs=True)
