"""A snapshot mount learns the addresses of moved servers from the cluster, as an ordinary mount does.

Both mounts keep their first cluster.toml while each server moves in turn. Only node reports bring a follower's new address,
and a snapshot mount sends none. --control restarts each server at its old address.
"""

import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.operator_fixtures import start_snapshot_mount
from fixture.processes import log_message, require, run_shell


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(binary, directory, mount_count=0)
    client_config_path = directory / "client.toml"
    client_config_path.write_text(cluster.config_path.read_text())
    cluster.node_config_paths = {"mount-0": client_config_path, "admin": client_config_path}
    mount_point = cluster.start_mount(0)
    (mount_point / "secret").write_text("a")
    cluster.check_command("snapshot", "create", "old")
    snapshots, _ = start_snapshot_mount(cluster)
    del cluster.node_config_paths["admin"]

    # The followers move first, which causes only one failover.
    leader = cluster.get_leader()
    for index, node in enumerate(sorted(cluster.servers, key=lambda node: node == leader)):
        cluster.stop_nodes(node)
        if not is_control:
            cluster.move_server(node, f"127.0.9.{index + 1}")
        time.sleep(11)
        cluster.start_nodes([node])
        cluster.wait_for_health()
        time.sleep(12)
        log_message(f"restarted {node}")
    exit_status, output = run_shell(f"echo a > {mount_point}/new && sync -f {mount_point}")
    require(exit_status == 0, f"the ordinary mount has lost the cluster ({output=})")
    print(cluster.run_admin("status")[1])

    cluster.check_command("snapshot", "create", "new")
    cluster.check_command("snapshot", "delete", "old")
    time.sleep(10)
    actual = [run_shell(f"ls {snapshots}"), run_shell(f"cat {snapshots}/new/new")]
    expected = [(0, "new"), (0, "a")]
    print(
        "exit status and output of `ls snapshots` and `cat snapshots/new/new`, where 124 is a timeout of 30 s"
    )
    print(f"expected: {expected}\nactual: {actual}")
    return actual != expected


run_scenario(run_test, uses_tmpfs=True)
