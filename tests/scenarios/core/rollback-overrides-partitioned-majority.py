"""A rollback should be refused while the servers that it calls lost acknowledge commits, beyond a partition.

They reach two witnesses, and the rollback the other three stores. With --control it reaches all five.
"""

from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_in_child
from fixture.rollback import try_rollback

COMMIT_TIMEOUT = 60


def test_rollback_beside_serving_majority(binary: Path, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=1, store_count=5, settings=["lease=3s"])
    witnesses = [f"store-{index}" for index in cluster.get_status()["witnesses"][:2]]
    other_stores = [store for store in cluster.stores if store not in witnesses]
    cluster.kill_nodes(["server-2"])
    cluster.block_traffic(["server-0", "server-1", "mount-0"], ["server-2", "admin", *other_stores])
    cluster.block_traffic([] if is_control else witnesses, ["server-2"])
    cluster.start_nodes(["server-2"])
    path = cluster.get_mount_point(0) / "synced"
    if run_in_child(lambda: write_synced_file(path, b"data"), COMMIT_TIMEOUT) != 0:
        print("no commit beyond the partition: the leader may have replaced a witness just before it")
        return False

    is_rolled_back = try_rollback(cluster, "--lost-servers", "0,1", timeout=20)
    print("expected: the rollback is refused (is_rolled_back=False)")
    print(f"actual:   {is_rolled_back=}")
    return is_rolled_back


run_scenario(test_rollback_beside_serving_majority, timeout=300)
