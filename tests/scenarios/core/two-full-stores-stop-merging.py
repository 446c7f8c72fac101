"""With the disks of two of four stores full, merging must continue in the placement groups that are writable."""

import os

from fixture.files import write_file
from fixture.full_store_cluster import FullStoreCluster
from fixture.isolation import run_scenario
from fixture.processes import require, run_command

# About 300 tasks under one parent. At the default merge_task_size, that is a backlog of 2.4 GiB.
FILE_COUNT, FILE_BYTES, TASK_SIZE = 10_000, 4000, "128KiB"
MERGE_TIMEOUT = 150


def test_merge_beside_full_stores(binary, directory, is_control):
    cluster = FullStoreCluster(binary, directory, mount_count=2, settings=[f"merge_task_size={TASK_SIZE}"])
    cluster.start_and_mount(*cluster.nodes, "worker-0", "worker-1")
    cluster.check_command("merge", "pause")
    mount_point = cluster.get_mount_point(0)
    for index in range(FILE_COUNT):
        write_file(mount_point / str(index), os.urandom(FILE_BYTES))
    run_command("sync", "-f", mount_point)
    cluster.wait_for_health()

    if is_control:
        cluster.kill_nodes(cluster.stores[:2])
    else:
        for store in cluster.stores[:2]:
            cluster.fill_disk(store)
    cluster.check_command("merge", "resume")
    exit_status, _ = cluster.run_admin("merge", "wait", timeout=MERGE_TIMEOUT)
    status = cluster.get_status()
    require(status["unwritable_groups"] <= status["placement_groups"] * 3 // 4, f"status={status}")
    restart_count = cluster.read_log(cluster.get_leader()).count("merge round interrupted")
    print("expected: the backlog is merged (exit_status=0)")
    print(
        f"actual:   exit_status={exit_status} within timeout={MERGE_TIMEOUT} s, "
        f"round={status['merge']['progress']['round']}, restart_count={restart_count}"
    )
    return exit_status != 0


run_scenario(test_merge_beside_full_stores, timeout=280)
