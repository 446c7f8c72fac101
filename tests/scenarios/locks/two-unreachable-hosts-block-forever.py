"""Shards stay on a shard server that two clients cannot reach, once a third of the hosts are excluded.

Usage: two-unreachable-hosts-block-forever.py LOGMERGE_BINARY [--control]
Two of six mounts lose the connection to all three shard servers. With --control they lose it to one.
"""

import mmap
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, require, start_process, wait_until

OBSERVATION_SECONDS = 90
is_finished = memoryview(mmap.mmap(-1, 4096)).cast("q")


def count_shards(cluster: NetworkCluster) -> list[int]:
    return [server["load"]["shards"] for server in cluster.get_status()["shard_servers"]]


def read_files(mount_point: Path, writer_count: int, index: int) -> None:
    for writer_index in range(writer_count):
        (mount_point / f"file-{writer_index}").read_text()
    is_finished[index] = 1


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=6, shard_server_count=3)
    require(wait_until(lambda: all(count_shards(cluster)), 60), "a shard server has no shard")
    # Each restart allocates another inode group, so the files are spread over the shards.
    writer_count = 16
    for writer_index in range(writer_count):
        (cluster.get_mount_point(5) / f"file-{writer_index}").write_text("data")
        cluster.kill_nodes(["mount-5"], 15)
        cluster.start_nodes(["mount-5"])
        require(wait_until(lambda: cluster.is_mounted("mount-5"), 30), "mount-5 did not restart")
    log_message(f"shards per shard server: {count_shards(cluster)}")
    cluster.block_traffic(
        cluster.mounts[:2], cluster.shard_servers[:1] if is_control else cluster.shard_servers
    )
    for index in range(2):
        start_process(read_files, cluster.get_mount_point(index), writer_count, index)
    duration = wait_until(lambda: is_finished[0] and is_finished[1], OBSERVATION_SECONDS)
    status = cluster.get_status()
    log_message(
        f"shards per shard server: {count_shards(cluster)}; conditions: "
        f"{[server['condition'] for server in status['shard_servers']]}; healthy={status['healthy']}"
    )
    print("expected: the reads finish within 5 s")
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
