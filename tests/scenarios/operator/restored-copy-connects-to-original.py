"""No node or command of a restored copy connects to any address of the original cluster.

The original has shard servers, and a store that the copy's file lacks. Once it is copied, sockets that only queue connections
take its addresses. The copy starts with its servers and a mount, and never gets one server and two stores. It then serves
files and commands through a failover and a restart. --control starts no copy.
"""

import select
import socket
import time
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import LoopbackCluster, start_servers_and_stores
from fixture.operator_fixtures import copy_all_disks
from fixture.processes import require, wait_until

PORTS = {"server": 7400, "store": 7401, "shard": 7402}


def has_moved_shards(cluster: LoopbackCluster) -> bool:
    return any(server["load"]["shards"] for server in cluster.get_status().get("shard_servers", []))


def use_copy(restored: LoopbackCluster) -> None:
    restored.start_nodes([*restored.servers[:-1], "mount-1"])
    for node in restored.stores[:-2]:
        restored.run_admin("status", "--timeout", "2s")
        restored.start_nodes([node])
    require(wait_until(lambda: restored.is_mounted("mount-1"), 60), "the copy's mount did not appear")
    mount_point = restored.get_mount_point(1)
    require((mount_point / "before-backup").read_bytes() == b"a", "the copy lacks its file")
    for index in range(2):
        write_synced_file(mount_point / f"file-{index}", bytes(1 << 20))
        restored.check_command("snapshot", "create", f"snapshot-{index}")
        for command in ["status"], ["fsck"], ["du", "/"], ["upgrade", "status"]:
            restored.run_admin(*command)
        restarted_nodes = restored.servers[:-1] if index else [restored.get_leader()]
        restored.kill_nodes(restarted_nodes)
        time.sleep(3)
        restored.start_nodes(restarted_nodes)
    write_synced_file(mount_point / "last", bytes(1 << 20))


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    original = start_servers_and_stores(
        binary,
        directory,
        mount_count=0,
        server_count=5,
        store_count=6,
        shard_server_count=2,
        settings=["lease=4s"],
    )
    original.start_nodes(original.shard_servers)
    write_synced_file(original.start_mount(0) / "before-backup", b"a")
    require(wait_until(lambda: has_moved_shards(original), 60), "no shard server has a shard")
    original.stop_nodes("mount-0")
    original.wait_for_health()
    restored = copy_all_disks(original)
    restored.replace_config(restored.config_path.read_text().rpartition("[[stores]]")[0])
    original.kill_nodes(original.nodes)
    listeners = {
        socket.create_server((original.addresses[node], PORTS[node.partition("-")[0]])): node
        for node in original.nodes
    }

    def list_contacted_nodes() -> list[str]:
        return sorted(listeners[listener] for listener in select.select(listeners, [], [], 0)[0])

    try:
        if not is_control:
            use_copy(restored)
    except Exception:
        if not list_contacted_nodes():
            raise
    print(f"expected: no connection to the original\nactual: nodes={list_contacted_nodes()}")
    return bool(list_contacted_nodes())


run_scenario(run_test, uses_tmpfs=True, timeout=300)
