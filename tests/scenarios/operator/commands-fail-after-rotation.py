"""`status --wait` and a new mount must work right after a rotation. Usage: SCRIPT LOGMERGE_BINARY [--control]

The servers load the new credentials after up to a tenth of a lease. With --control there is no rotation.
"""

import subprocess
from pathlib import Path

from fixture.cluster import is_mount_point
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import wait_until


def main(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(binary, directory, settings=["lease=15s"])
    trigger = ["status"] if is_control else ["credentials", "rotate"]
    cluster.check_command(*trigger)
    exit_status, output = cluster.run_admin("status", "--wait", "--timeout=1min")
    mount_point = directory / "shared"
    mount_point.mkdir()
    cluster.check_command(*trigger)
    process = subprocess.Popen(cluster.build_command("admin", "mount", mount_point))
    wait_until(lambda: is_mount_point(mount_point) or process.poll() is not None, 60)
    is_mounted = is_mount_point(mount_point)
    print(f"expected: exit_status=0 is_mounted=True\nactual: {exit_status=} {is_mounted=}\n{output}")
    return exit_status != 0 or not is_mounted


run_scenario(main)
