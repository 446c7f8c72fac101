"""A registration whose answer is lost stays registered beside the mount's next one, as a silent client that others wait for.

A fenced mount is cut off again just as it registers. It then rejoins, and has committed everything. Two snapshots follow.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the second cut starts after the registration has been answered
"""

import json
import os
import signal
import time
from pathlib import Path

from fixture.files import write_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, wait_until


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    # Slow disks widen the interval between a registration and its answer.
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=["emulated_sync_delay=100ms"])
    first, second = cluster.mount_points
    write_file(first / "file", b"data")
    cluster.signal_nodes(["mount-0"], signal.SIGSTOP)
    os.listdir(second)
    cluster.signal_nodes(["mount-0"], signal.SIGCONT)
    require(wait_until(lambda: cluster.count_fences("mount-0"), 30, 0.001), "mount-0 was not fenced")
    time.sleep(3 if is_control else 0.03)
    cluster.block_traffic(cluster.servers, ["mount-0"], one_way=True)
    time.sleep(6)
    cluster.unblock_traffic()
    require(
        wait_until(lambda: "replay finished" in cluster.read_log("mount-0"), 40), "mount-0 did not rejoin"
    )
    os.system(f"sync -f {first}")
    time.sleep(12)

    client_count = sum(
        client["name"].endswith("mount-0")
        for client in json.loads(cluster.check_command("clients", "list", "--json"))
    )
    status = cluster.get_status()
    missing_counts = [
        json.loads(cluster.check_command("snapshot", "create", name, "--json"))["missing_client_count"]
        for name in ("first", "second")
    ]
    actual = (client_count, status["healthy"], missing_counts)
    print(
        f"expected: (client_count, healthy, missing_counts)={(1, True, [0, 0])}\nactual:   {actual} problems={status['problems']}"
    )
    return actual != (1, True, [0, 0])


run_scenario(run_test, timeout=150)
