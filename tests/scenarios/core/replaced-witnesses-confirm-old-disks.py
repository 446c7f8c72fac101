"""Servers on old disks should not serve if only stores answer that were lost and replaced since.

With --control, the store that was never lost answers too.
"""

from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import require, run_in_child, wait_until

COMMIT_TIMEOUT, FORMATION_TIMEOUT = 120, 30


def test_restart_with_replaced_witnesses(binary: Path, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(binary, directory, mount_count=1, settings=["lease=3s"])
    path = cluster.start_mount(0) / "synced"
    lost_stores, old_config = cluster.stores[:2], cluster.config_path.read_text()
    cluster.kill_nodes(lost_stores)
    for server in cluster.servers:
        cluster.copy_directory(server, f"{server}-copy")

    for _ in lost_stores:
        cluster.add_store()
        cluster.format_node(cluster.stores[-1])
        cluster.start_nodes(cluster.stores[-1:])
    require(
        wait_until(lambda: len(cluster.get_status().get("stores", [])) == 5, 60), "a new store is missing"
    )
    for index in range(len(lost_stores)):
        cluster.run_admin("stores", "drain", index, timeout=10)
    require(run_in_child(lambda: write_synced_file(path, b"data"), COMMIT_TIMEOUT) == 0, "the commit failed")

    cluster.kill_nodes(cluster.mounts + cluster.servers + cluster.stores)
    cluster.replace_config(old_config)
    for server in cluster.servers:
        cluster.copy_directory(f"{server}-copy", server)
    cluster.start_nodes(cluster.stores[: 3 if is_control else 2])
    require(
        wait_until(lambda: not is_control or cluster.read_log("store-2").count("store started") == 2, 30),
        "no store",
    )
    cluster.start_nodes(cluster.servers)
    is_serving = cluster.has_serving_leader(FORMATION_TIMEOUT)
    print("expected: the servers do not serve without the synced file (is_serving=False)")
    print(f"actual:   {is_serving=}")
    return is_serving


run_scenario(test_restart_with_replaced_witnesses, timeout=300)
