"""After a restart, four of five servers must resume if the disk of the fifth hangs while it waits for them."""

import time

from fixture.files import write_synced_file
from fixture.image_cluster import ImageCluster
from fixture.isolation import run_scenario
from fixture.processes import require, run_command, run_in_child, wait_until

COMMIT_TIMEOUT = 60


def test_formation_beside_hung_disk(binary, directory, is_control):
    cluster = ImageCluster(binary, directory, mount_count=1, server_count=5)
    cluster.start_and_mount(*cluster.nodes)
    cluster.wait_for_health()
    failed_server = cluster.servers[0]
    cluster.kill_nodes(cluster.servers)
    cluster.start_nodes([failed_server])
    has_loaded = wait_until(lambda: cluster.read_log(failed_server).count("waiting for a leader") >= 2, 20)
    require(has_loaded, f"failed_server={failed_server} has not loaded its directory")
    time.sleep(1)
    if is_control:
        cluster.kill_nodes([failed_server])
    run_command("fsfreeze", "-f", cluster.get_path(failed_server))
    try:
        cluster.start_nodes(cluster.servers[1:])
        path = cluster.get_mount_point(0) / "file"
        exit_status = run_in_child(lambda: write_synced_file(path, bytes(200_000)), COMMIT_TIMEOUT)
        if exit_status != 0:
            print(cluster.run_admin("status", "--timeout", "5s")[1])
    finally:
        run_command("fsfreeze", "-u", cluster.get_path(failed_server))
    print("expected: the four servers with working disks resume, and fsync returns (exit_status=0)")
    print(f"actual:   exit_status={exit_status} within timeout={COMMIT_TIMEOUT} s")
    return exit_status != 0


run_scenario(test_formation_beside_hung_disk, timeout=200)
