"""After a restore of all disks, a running snapshot mount reads the restored snapshots, or fails. It does not hang.

The mount has fetched a placement with a higher epoch, in which the stores had moved, and ignores the restored one.
--control moves no store between the backup and the restore.
"""

import os
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.operator_fixtures import start_snapshot_mount
from fixture.processes import TIMEOUT_STATUS, require, run_shell


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(binary, directory, mount_count=0)
    (cluster.start_mount(0) / "result").write_bytes(os.urandom(1 << 20))
    cluster.check_command("snapshot", "create", "backup")
    cluster.stop_nodes("mount-0")
    nodes, config = cluster.servers + cluster.stores, cluster.config_path.read_text()
    cluster.stop_nodes(*nodes)
    for node in nodes:
        cluster.copy_directory(node, f"{node}.copy")
    cluster.start_nodes(nodes)
    cluster.wait_for_health()

    for index, node in enumerate(cluster.stores):
        cluster.stop_nodes(node)
        if not is_control:
            cluster.replace_config(
                cluster.config_path.read_text().replace(f"127.0.2.{index + 1}:", f"127.0.8.{index + 1}:")
            )
        cluster.start_nodes([node])
        time.sleep(1)
        cluster.wait_for_health()
    snapshots, _ = start_snapshot_mount(cluster)

    cluster.stop_nodes(*nodes)
    for node in nodes:
        cluster.copy_directory(f"{node}.copy", node)
    cluster.replace_config(config)
    cluster.start_nodes(nodes)
    cluster.wait_for_health()
    new_snapshots, _ = start_snapshot_mount(cluster, "new-snapshots")
    require(
        run_shell(f"md5sum {new_snapshots}/backup/result")[0] == 0, "a new mount cannot read the snapshot"
    )
    exit_status, _ = run_shell(f"md5sum {snapshots}/backup/result", timeout=60)
    print(f"expected: the read succeeds or fails\nactual: {exit_status=} (124 is a timeout of 60 s)")
    return exit_status == TIMEOUT_STATUS


run_scenario(run_test, uses_tmpfs=True)
