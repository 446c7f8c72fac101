"""One user's busy mapping slows a file lock that another user takes on two nodes in turn.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the mapping is on a third mount
"""

from pathlib import Path

from fixture.isolation import run_scenario
from fixture.lock_rates import is_slowed_by_mapping
from fixture.network_cluster import NetworkCluster

MAX_SLOWDOWN = 20


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    first, second, third = NetworkCluster(binary, directory, mount_count=3).mount_points
    first.chmod(0o777)
    mapped_path = (third if is_control else first) / "mapped"
    return is_slowed_by_mapping([first / "lock", second / "lock"], mapped_path, MAX_SLOWDOWN)


run_scenario(run_test, timeout=60, uses_tmpfs=True)
