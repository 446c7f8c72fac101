"""Four of five servers must resume service after two of them restart, also if the fifth has a hung disk."""

from fixture.files import write_synced_file
from fixture.image_cluster import ImageCluster
from fixture.isolation import run_scenario
from fixture.processes import run_command, run_in_child

COMMIT_TIMEOUT = 90


def test_restart_beside_hung_disk(binary, directory, is_control):
    cluster = ImageCluster(binary, directory, mount_count=1, server_count=5)
    cluster.start_and_mount(*cluster.nodes)
    cluster.wait_for_health()
    mount_point, leader = cluster.get_mount_point(0), cluster.get_leader()
    failed_server, *restarted_servers = [server for server in cluster.servers if server != leader][:3]
    if is_control:
        cluster.kill_nodes([failed_server])
    run_command("fsfreeze", "-f", cluster.get_path(failed_server))
    try:
        write_synced_file(mount_point / "before", bytes(200_000))
        cluster.kill_nodes(restarted_servers)
        cluster.start_nodes(restarted_servers)
        exit_status = run_in_child(
            lambda: write_synced_file(mount_point / "after", bytes(200_000)), COMMIT_TIMEOUT
        )
        if exit_status != 0:
            print(cluster.run_admin("status", "--timeout", "5s")[1])
            print(cluster.run_admin("recover", "--lost-servers", failed_server[-1], timeout=20)[1])
    finally:
        run_command("fsfreeze", "-u", cluster.get_path(failed_server))
    print("expected: the four servers with working disks resume, and fsync returns (exit_status=0)")
    print(f"actual:   exit_status={exit_status} within timeout={COMMIT_TIMEOUT} s")
    return exit_status != 0


run_scenario(test_restart_beside_hung_disk, timeout=230)
