"""The servers must keep their Raft logs through a transient write error of their disks.

With --restart-during-fault, they are also restarted twice while their writes still fail, as systemd would do.
With --remount, their file systems are mounted again before the restart, which shows that the disks are intact.
"""

import os
import sys
import time

from fixture.files import read_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.processes import require, run_in_child, start_process, wait_until
from fixture.thin_volume_cluster import ThinVolumeCluster

READ_TIMEOUT = 40


def commit_files(path):
    """Extends the Raft logs: each write exceeds intent_record_limit."""
    while True:
        write_synced_file(path, os.urandom(100_000))


def test_restart_after_write_error(binary, directory, is_control):
    cluster = ThinVolumeCluster(binary, directory, "server", mount_count=4)
    cluster.start_and_mount(*cluster.nodes)
    cluster.wait_for_health()
    contents = os.urandom(1 << 20)
    write_synced_file(cluster.get_mount_point(1) / "synced", contents)
    cluster.wait_for_health()

    cluster.set_free_pool_space(1 << 30 if is_control else 0)
    for mount_point in cluster.mount_points[1:]:
        start_process(commit_files, mount_point / mount_point.name)
    has_exited = wait_until(lambda: len(cluster.list_exited_nodes()) >= 2, 10 if is_control else 100)
    require(is_control or has_exited, "the servers got no write error")
    for _ in range(2 if "--restart-during-fault" in sys.argv else 0):
        cluster.restart_nodes(cluster.servers)
        time.sleep(5)
    cluster.set_free_pool_space(1 << 30)
    cluster.restart_nodes(cluster.servers)

    path = cluster.get_mount_point(0) / "synced"
    exit_status = run_in_child(lambda: require(read_file(path) == contents, "wrong contents"), READ_TIMEOUT)
    discarded_paths = sorted(directory.glob("server-*/raft-log-*.discarded"))
    discarded_sizes = {path.parent.name: path.stat().st_size for path in discarded_paths}
    if exit_status != 0:
        print(cluster.run_admin("status", "--timeout", "5s")[1])
    print("expected: once the pool has space, the servers resume and the synced file is read (exit_status=0)")
    print(f"actual:   exit_status={exit_status} within timeout={READ_TIMEOUT} s, {discarded_sizes=}")
    return exit_status != 0


run_scenario(test_restart_after_write_error, timeout=220)
