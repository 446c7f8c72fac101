"""A change that another node has read must survive a restart of four of five servers, two of them on old disks."""

from pathlib import Path

from fixture.isolation import run_scenario
from fixture.seen_change_cluster import SeenChangeCluster

FORMATION_TIMEOUT = 40


def test_restart_with_two_old_disks(binary: Path, directory: Path, is_control: bool) -> bool:
    cluster = SeenChangeCluster(binary, directory)
    leader, *followers = cluster.current_servers
    for server in followers[: 1 if is_control else 2]:
        cluster.copy_directory(f"{server}-copy", server)
    cluster.start_nodes([server for server in cluster.servers if server != leader] + cluster.stores)
    if not cluster.has_serving_leader(FORMATION_TIMEOUT):
        cluster.start_nodes([leader])
    return cluster.is_change_lost()


run_scenario(test_restart_with_two_old_disks, timeout=250)
