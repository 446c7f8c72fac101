"""One write while the leader's and one mount's clocks are ahead leaves all later file times in the future.

Usage: file-times-stay-in-future.py LOGMERGE_BINARY [--control]
Needs libfaketime, which moves only these processes' wall clocks. With --control only the mount's clock is ahead.
"""

import glob
import os
import signal
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, wait_until

LEAD_DAYS = 365
MAX_EXPECTED_LEAD_SECONDS = 80


def restart_nodes(cluster: NetworkCluster, nodes: list[str], skewed_nodes: list[str]) -> None:
    library_paths = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    require(bool(library_paths), "libfaketime is not installed")
    variables = {
        "LD_PRELOAD": library_paths[0],
        "FAKETIME": f"+{LEAD_DAYS}d",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_DISABLE_SHM": "1",
        "NO_FAKE_STAT": "1",
    }
    cluster.kill_nodes(cluster.mounts, signal.SIGTERM)
    cluster.kill_nodes(nodes, signal.SIGTERM)
    os.environ.update(variables)
    cluster.start_nodes(skewed_nodes)
    for name in variables:
        del os.environ[name]
    cluster.start_nodes(cluster.nodes)
    require(
        wait_until(lambda: all(map(cluster.is_mounted, cluster.mounts)), 60), "the mounts did not restart"
    )


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, server_count=1)
    restart_nodes(cluster, cluster.servers, ["mount-0"] if is_control else ["server-0", "mount-0"])
    (cluster.get_mount_point(0) / "written-with-wrong-clocks").write_text("data")
    restart_nodes(cluster, cluster.nodes, [])
    path = cluster.get_mount_point(1) / "written-with-correct-clocks"
    path.write_text("data")
    lead_seconds = path.stat().st_mtime - time.time()
    print(
        "expected: after every node has restarted with a correct clock, a new file's mtime leads by at most 70 s"
    )
    print(f"actual:   it leads by {lead_seconds:.0f} s ({lead_seconds / 86400:.1f} days)")
    return lead_seconds > MAX_EXPECTED_LEAD_SECONDS


run_scenario(run_test)
