"""Five servers, three of them on old disks, must not roll back a change that another node has read without a confirmation."""

from pathlib import Path

from fixture.isolation import run_scenario
from fixture.seen_change_cluster import SeenChangeCluster

FORMATION_TIMEOUT = 20


def test_restart_with_three_old_disks(binary: Path, directory: Path, is_control: bool) -> bool:
    cluster = SeenChangeCluster(binary, directory)
    leader = cluster.current_servers[0]
    cluster.copy_directory(leader, "current-directory")
    for server in cluster.current_servers[: 2 if is_control else 3]:
        cluster.copy_directory(f"{server}-copy", server)
    cluster.start_nodes(cluster.servers + cluster.stores)
    if not cluster.has_serving_leader(FORMATION_TIMEOUT):
        cluster.kill_nodes([leader])
        cluster.copy_directory("current-directory", leader)
        cluster.start_nodes([leader])
    return cluster.is_change_lost()


run_scenario(test_restart_with_three_old_disks, timeout=250)
