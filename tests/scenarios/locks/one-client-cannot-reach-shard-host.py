"""A mount that alone cannot reach a shard server waits without limit, although it reaches every server and store.

Usage: one-client-cannot-reach-shard-host.py LOGMERGE_BINARY [--control]
With --control two of the four mounts are cut off from the shard server, and both read.
"""

import mmap
import signal
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_process, wait_until

FILE_COUNT = 12
OBSERVATION_SECONDS = 90
finished_flags = mmap.mmap(-1, 2)


def read_files(mount_point: Path, index: int) -> None:
    for file_index in range(FILE_COUNT):
        (mount_point / f"file-{file_index}").read_text()
    finished_flags[index] = 1


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=4, shard_server_count=1)
    require(
        wait_until(
            lambda: all(server["load"]["shards"] for server in cluster.get_status()["shard_servers"]), 60
        ),
        "the shard server has no shard",
    )
    # Each restart allocates another inode group, so the files are spread over the shards.
    for file_index in range(FILE_COUNT):
        (cluster.get_mount_point(3) / f"file-{file_index}").write_text("data")
        cluster.kill_nodes(["mount-3"], signal.SIGTERM)
        cluster.start_nodes(["mount-3"])
        require(wait_until(lambda: cluster.is_mounted("mount-3"), 30), "mount-3 did not restart")
    time.sleep(3)
    reader_count = 2 if is_control else 1
    cluster.block_traffic(cluster.mounts[:reader_count], cluster.shard_servers)
    for index in range(reader_count):
        start_process(read_files, cluster.get_mount_point(index), index)
    duration = wait_until(lambda: finished_flags[0], OBSERVATION_SECONDS)
    print(
        f"status: healthy={cluster.get_status()['healthy']} problems={cluster.get_status().get('problems')}"
    )
    print("expected: the reads finish or fail within a few leases")
    print(
        "actual:   "
        + (
            f"they finished after {duration} s"
            if duration is not None
            else f"they were still blocked after {OBSERVATION_SECONDS} s"
        )
    )
    return duration is None


run_scenario(run_test)
