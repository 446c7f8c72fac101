"""A crashed mount's synced files survive, although the running stores' disks fail every read during its fence."""

from fixture.isolation import run_scenario
from fixture.unreadable_intent_log import FaultyStoreCluster


def test_seal_during_read_errors(binary, directory, is_control):
    cluster = FaultyStoreCluster(binary, directory)
    cluster.start_and_sync_files()
    cluster.kill_nodes(["mount-0"])
    for store in [] if is_control else cluster.stores:
        cluster.make_pages_unreadable(store, any)
    return cluster.are_files_lost_after_errors()


run_scenario(test_seal_during_read_errors, timeout=150)
