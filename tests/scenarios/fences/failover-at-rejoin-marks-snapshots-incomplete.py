"""If the leader dies while a fenced mount registers again, every later snapshot warns that it may lack that healthy mount's changes.

`emulated_sync_delay` widens the time between the replication of the registration and its reply.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the leader dies 2 s after the rejoin
"""

import os
import signal
import time
from pathlib import Path

from fixture.files import write_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_command, wait_until


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=["emulated_sync_delay=100ms"])
    first, second = cluster.mount_points
    write_file(first / "output", b"data")
    leader = cluster.get_leader()
    cluster.signal_nodes(["mount-0"], signal.SIGSTOP)
    os.listdir(second)
    cluster.signal_nodes(["mount-0"], signal.SIGCONT)
    require(
        wait_until(lambda: cluster.count_fences("mount-0") > 0, 30, interval=0.001), "mount-0 was not fenced"
    )
    time.sleep(2 if is_control else 0.07)
    cluster.kill_nodes([leader])
    cluster.start_nodes([leader])
    run_command("sync", first / "output")

    cluster.check_command("snapshot", "create", "first")
    output = cluster.check_command("snapshot", "create", "second")
    print(f"expected: no warning, since both mounts are running and have committed\nactual:   {output}")
    return "warning" in output


run_scenario(run_test, timeout=150)
