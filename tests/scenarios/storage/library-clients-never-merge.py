"""A cluster whose clients all use the library never merges, so its changes stop at the hard backlog limit.

Usage: library-clients-never-merge.py LOGMERGE_BINARY [--control]
The library clients are those of `logmerge bench`, and the limit is 1 MiB. With --control a `logmerge worker` runs too.
"""

import subprocess
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(
        binary,
        directory,
        mount_count=0,
        settings=["backlog_soft_bytes=512KiB", "backlog_hard_bytes=1MiB", "merge_interval=1s"],
    )
    if is_control:
        subprocess.Popen(cluster.build_command("admin", "worker"), stderr=subprocess.DEVNULL)
    exit_status, output = cluster.run_admin(
        "bench", "private", "--clients", "2", "--rate", "300", "--duration", "15s", timeout=75
    )
    status = cluster.get_status()
    print(
        f"status: healthy={status['healthy']} problems={status.get('problems')} backlog={status['backlog']}"
    )
    print("expected: the benchmark creates and removes 4,500 files, and exits 0 after about 15 s")
    print(f"actual:   exit_status={exit_status}: {output[-200:]}")
    return exit_status != 0


run_scenario(run_test)
