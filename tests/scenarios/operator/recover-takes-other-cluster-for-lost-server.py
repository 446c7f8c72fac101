"""`recover --lost-servers` succeeds if a majority of the disks remain, whatever listens at the lost server's address.

The lost server's machine has been reinstalled as a server of another cluster. --control leaves its address unused.
"""

import signal
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.loopback_cluster import LoopbackCluster, start_servers_and_stores
from fixture.processes import run_command, wait_until


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(binary, directory, mount_count=0, settings=["lease=2s"])
    cluster.kill_nodes(cluster.servers, signal.SIGKILL)
    if not is_control:
        (directory / "other").mkdir()
        run_command("ip", "link", "delete", "switch")
        LoopbackCluster(binary, directory / "other", mount_count=0).start_nodes(["server-2"])
    cluster.start_nodes(cluster.servers[:2])
    time.sleep(3)
    exit_status, output = cluster.run_admin("recover", "--lost-servers", 2)
    has_leader = bool(wait_until(lambda: cluster.get_status()["leader"] is not None, 10))
    print("expected: exit_status=0, has_leader=True")
    print(f"actual: {exit_status=}, {has_leader=}, {output=}")
    return exit_status != 0 or not has_leader


run_scenario(run_test, uses_tmpfs=True)
