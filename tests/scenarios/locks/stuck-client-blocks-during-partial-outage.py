"""While two of six stores are down, a mount that reaches no store is never fenced, and blocks the readers of its files.

Usage: stuck-client-blocks-during-partial-outage.py LOGMERGE_BINARY [--control]
With --control one store is down, so every placement group stays writable.
"""

import mmap
import os
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_process, wait_until

OBSERVATION_SECONDS = 75
is_finished = mmap.mmap(-1, 1)


def read_file(path: Path) -> None:
    path.read_bytes()
    is_finished[0] = 1


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, store_count=6)
    descriptor = os.open(cluster.get_mount_point(0) / "file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"committed")
    os.fsync(descriptor)
    cluster.kill_nodes(cluster.stores[: 1 if is_control else 2])
    require(
        wait_until(lambda: is_control or cluster.get_status()["unwritable_groups"] > 0, 60),
        "no group is unwritable",
    )
    cluster.block_traffic(["mount-0"], cluster.stores)
    os.write(descriptor, b" and uncommitted")
    start_process(read_file, cluster.get_mount_point(1) / "file")
    duration = wait_until(lambda: is_finished[0], OBSERVATION_SECONDS)
    status = cluster.get_status()
    print(f"unwritable_groups={status['unwritable_groups']} problems={status.get('problems')}")
    outcome = f"it finished after {duration} s"
    if duration is None:
        # This shows that the read waited for mount 0, and not for the stores.
        cluster.kill_nodes(["mount-0"])
        outcome = (
            f"it was still blocked after {OBSERVATION_SECONDS} s, and finished "
            f"{wait_until(lambda: is_finished[0], 30)} s after mount 0 was killed"
        )
    print("expected: the read on mount 1 waits 1.9 leases (19 s) at most")
    print(f"actual:   {outcome}")
    return duration is None


run_scenario(run_test)
