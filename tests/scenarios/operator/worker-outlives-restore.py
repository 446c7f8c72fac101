"""A worker that runs through a restore must not disturb the restored cluster. Usage: SCRIPT LOGMERGE_BINARY [--control]

After a cold backup, two servers lose their disks and the operator confirms a rollback. The operator then restores every
server and store from the backup, and restarts the mounts. The worker has no disk and keeps running.
With --store-restart one restart of a store replaces the rollback, and mounts do not merge. With --control the worker is restarted too.
"""

import re
import sys
import time
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import LoopbackCluster, start_servers_and_stores
from fixture.processes import log_message, run_shell

IS_STORE_RESTART = "--store-restart" in sys.argv


def roll_back(cluster: LoopbackCluster) -> None:
    cluster.kill_nodes(cluster.servers)
    for node in cluster.servers[1:]:
        cluster.erase_directory(node)
    cluster.start_nodes(cluster.servers)
    time.sleep(2)
    code = re.search(r"--confirm (\w+)", cluster.run_admin("recover")[1])[1]
    cluster.check_command("recover", "--confirm", code)


def main(binary: str, directory: Path, is_control: bool) -> bool:
    settings = ["lease=2s", "merge_interval=1s", f"mount_worker={str(not IS_STORE_RESTART).lower()}"]
    cluster = start_servers_and_stores(binary, directory, settings=settings)
    nodes = cluster.servers + cluster.stores
    write_synced_file(cluster.start_mount(0) / "backup", b"backup")
    cluster.stop_nodes("mount-0")
    cluster.stop_nodes(*nodes)
    for node in nodes:
        cluster.copy_directory(node, f"{node}-backup")

    cluster.start_nodes([*nodes, "worker-0"])
    cluster.check_command("merge", "wait")
    cluster.wait_for_health()
    if IS_STORE_RESTART:
        cluster.stop_nodes("store-0")
        cluster.start_nodes(["store-0"])
    else:
        roll_back(cluster)
    cluster.wait_for_health()
    write_synced_file(cluster.start_mount(0) / "abandoned", b"abandoned")
    cluster.stop_nodes("mount-0")
    cluster.check_command("merge", "wait")

    cluster.stop_nodes(*nodes, *(["worker-0"] if is_control else []))
    for node in nodes:
        cluster.copy_directory(f"{node}-backup", node)
    old_reload_count = cluster.read_log("store-0").count("reloading the index")
    cluster.start_and_mount(*nodes, "worker-0", "mount-0")
    path = cluster.get_mount_point(0) / "new"
    write_status = run_shell(
        f"for i in $(seq 20); do echo $i >> {path} && sync {path} && sleep 0.5; done", 40
    )[0]
    merge_status = cluster.run_admin("merge", "wait", timeout=30)[0]
    reload_count = cluster.read_log("store-0").count("reloading the index") - old_reload_count
    log_message(
        f"write_status={write_status} merge_status={merge_status} reload_count={reload_count}; expected 0 for each"
    )
    log_message(f"healthy={cluster.get_status()['healthy']} fsck={cluster.run_admin('fsck', '--read-data')}")
    return bool(write_status or merge_status or reload_count)


run_scenario(main, uses_tmpfs=True)
