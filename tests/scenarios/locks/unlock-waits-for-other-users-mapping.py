"""One user's busy mapping does not slow another user's file locks.

One user locks and unlocks an empty file in a loop. Another user keeps storing into an unrelated mapping of 4 MiB.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the mapping is on the other mount
"""

from pathlib import Path

from fixture.isolation import run_scenario
from fixture.lock_rates import is_slowed_by_mapping
from fixture.network_cluster import NetworkCluster

MAX_SLOWDOWN = 20


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    first, second = NetworkCluster(binary, directory, mount_count=2).mount_points
    first.chmod(0o777)
    return is_slowed_by_mapping([first / "lock"], (second if is_control else first) / "mapped", MAX_SLOWDOWN)


run_scenario(run_test, timeout=60, uses_tmpfs=True)
