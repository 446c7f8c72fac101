"""After a restart, four of five servers that reach each other must resume, whichever of them the fifth reaches."""

import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_in_child

COMMIT_TIMEOUT = 75


def test_restart_with_partial_partition(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=1, server_count=5)
    mount_point = cluster.get_mount_point(0)
    write_synced_file(mount_point / "before", bytes(200_000))
    cluster.check_command("merge", "wait")
    cluster.wait_for_health()
    # The logs become equal, so the last server counts as the most recent.
    time.sleep(2)

    cluster.kill_nodes(cluster.servers)
    cluster.block_traffic(cluster.servers[4:], cluster.servers[: 4 if is_control else 2])
    cluster.start_nodes(cluster.servers)
    exit_status = run_in_child(
        lambda: write_synced_file(mount_point / "after", bytes(200_000)), COMMIT_TIMEOUT
    )
    if exit_status != 0:
        print(cluster.run_admin("status", "--timeout", "5s")[1])
        print(cluster.run_admin("recover", "--lost-servers", "4", timeout=20)[1])
    print("expected: servers 0 to 3 resume, and fsync returns (exit_status=0)")
    print(f"actual:   exit_status={exit_status} within timeout={COMMIT_TIMEOUT} s")
    return exit_status != 0


run_scenario(test_restart_with_partial_partition, timeout=220)
