"""Synced files survive a crash of all nodes, although two stores cannot read their records at first and the third starts late."""

from fixture.isolation import run_scenario
from fixture.unreadable_intent_log import MARKER, FaultyStoreCluster


def test_seal_after_restart_with_read_errors(binary, directory, is_control):
    cluster = FaultyStoreCluster(binary, directory)
    cluster.start_and_sync_files()
    cluster.kill_nodes(["mount-0", *cluster.servers, *cluster.stores])
    for store in [] if is_control else cluster.stores[:2]:
        cluster.make_pages_unreadable(store, lambda page: MARKER in page)
    cluster.start_nodes(cluster.servers + cluster.stores[:2])
    return cluster.are_files_lost_after_errors()


run_scenario(test_seal_after_restart_with_read_errors, timeout=150)
