"""A shard host that no client can reach keeps its shards for three leases or more if only one client needs it.

Usage: unreachable-host-with-idle-clients.py LOGMERGE_BINARY [--control]
All four mounts lose their connections to the shard servers, and one reads files. With --control all four read.
"""

import mmap
import signal
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_process, wait_until

FILE_COUNT = 12
OBSERVATION_SECONDS = 120
MAX_EXPECTED_SECONDS = 12
finished_flags = mmap.mmap(-1, 16)


def count_shards(cluster: NetworkCluster) -> list[int]:
    return [server["load"]["shards"] for server in cluster.get_status()["shard_servers"]]


def read_files(mount_point: Path, index: int) -> None:
    for file_index in range(FILE_COUNT):
        (mount_point / f"file-{file_index}").read_text()
    finished_flags[index] = 1


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=4, shard_server_count=1)
    require(wait_until(lambda: all(count_shards(cluster)), 60), "the shard server has no shard")
    # Each restart allocates another inode group, so the files are spread over the shards.
    for file_index in range(FILE_COUNT):
        (cluster.get_mount_point(3) / f"file-{file_index}").write_text("data")
        cluster.kill_nodes(["mount-3"], signal.SIGTERM)
        cluster.start_nodes(["mount-3"])
        require(wait_until(lambda: cluster.is_mounted("mount-3"), 30), "mount-3 did not restart")
    time.sleep(3)
    cluster.block_traffic(cluster.mounts, cluster.shard_servers)
    for index in range(4 if is_control else 1):
        start_process(read_files, cluster.get_mount_point(index), index)
    duration = wait_until(lambda: finished_flags[0], OBSERVATION_SECONDS)
    print("expected: the reads wait for 0.5 leases (5 s)")
    print(
        "actual:   "
        + (
            f"they finished after {duration} s"
            if duration is not None
            else f"they were still blocked after {OBSERVATION_SECONDS} s"
        )
    )
    return duration is None or duration > MAX_EXPECTED_SECONDS


run_scenario(run_test)
