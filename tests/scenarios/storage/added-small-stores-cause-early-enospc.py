"""A mount that started before small stores were added cannot use most of the space that `df` shows.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the mount starts after the stores were added.
"""

import shutil
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.loopback_cluster import LoopbackCluster, start_servers_and_stores
from fixture.processes import require, wait_until
from fixture.small_stores import fill_file_system

CAPACITY_BYTES = 64 << 20
STORE_COUNT = 9


def is_rebalanced(cluster: LoopbackCluster) -> bool:
    status = cluster.get_status()
    return (
        status["healthy"]
        and status["moving_groups"] == 0
        and sum(store["groups"] > 0 for store in status["stores"]) == STORE_COUNT
    )


def add_small_stores(cluster: LoopbackCluster) -> None:
    for index in range(len(cluster.stores), STORE_COUNT):
        cluster.add_store()
        cluster.set_capacity(index, CAPACITY_BYTES)
        cluster.format_node(cluster.stores[index])
    cluster.start_nodes(cluster.stores)
    require(wait_until(lambda: is_rebalanced(cluster), 30, 0.5), "the added stores have no groups")


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(
        binary, directory, store_capacity=f"{CAPACITY_BYTES}B", settings=["lease=2s"]
    )
    if is_control:
        add_small_stores(cluster)
    mount_point = cluster.start_mount(0)
    if not is_control:
        add_small_stores(cluster)
    require(
        wait_until(lambda: shutil.disk_usage(mount_point).free > 1.5 * CAPACITY_BYTES, 10),
        "statfs does not count the added stores",
    )
    available_bytes = shutil.disk_usage(mount_point).free
    written_bytes = fill_file_system(mount_point)
    print(f"expected: at least 80% of {available_bytes=}\nactual:   {written_bytes=}")
    return written_bytes < 0.8 * available_bytes


run_scenario(run_test, timeout=55, uses_tmpfs=True)
