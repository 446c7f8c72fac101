"""A store must start again after a transient write error of its disk.

With --remount, the stores' file systems are mounted again before the restart, which shows that the disks are intact.
"""

import os
import time

from fixture.files import read_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.processes import require, run_in_child, start_process
from fixture.thin_volume_cluster import ThinVolumeCluster

READ_TIMEOUT = 40


def test_store_restart_after_write_error(binary, directory, is_control):
    cluster = ThinVolumeCluster(binary, directory, "store", mount_count=2, store_capacity="256MiB")
    cluster.start_and_mount(*cluster.nodes)
    cluster.wait_for_health()
    contents = os.urandom(1 << 20)
    write_synced_file(cluster.get_mount_point(1) / "synced", contents)
    cluster.wait_for_health()

    cluster.set_free_pool_space(1 << 30 if is_control else 0)
    start_process(write_synced_file, cluster.get_mount_point(1) / "large", os.urandom(20 << 20))
    time.sleep(5)
    error_counts = [cluster.read_log(store).count("write blocks failed") for store in cluster.stores]
    require(is_control or all(error_counts), f"error_counts={error_counts}")
    cluster.stop_nodes(*cluster.stores)
    cluster.set_free_pool_space(1 << 30)
    for _ in range(2):
        cluster.restart_nodes(cluster.stores)
        time.sleep(3)

    path = cluster.get_mount_point(0) / "synced"
    exit_status = run_in_child(lambda: require(read_file(path) == contents, "wrong contents"), READ_TIMEOUT)
    print("expected: once the pool has space, the stores start and the synced file is read (exit_status=0)")
    print(
        f"actual:   exit_status={exit_status} within timeout={READ_TIMEOUT} s, exited={cluster.list_exited_nodes()}"
    )
    return exit_status != 0


run_scenario(test_store_restart_after_write_error, timeout=200)
