"""A shard server that runs through a restore must not serve the abandoned state. Usage: SCRIPT LOGMERGE_BINARY [--control]

Every server and store is restored from a cold backup, and every mount is restarted. The shard servers have no disk and keep running.
Between the backup and the restore, clients only mount. With --writes they also write, and calls then hang after the restore.
With --control the shard servers are restarted too.
"""

import sys
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.processes import log_message, run_shell, wait_until

# The bug depends on the order of two random Raft ids, and on the host of each shard.
ROUND_COUNT = 8
CLIENT_COUNT = 40
SHARD_SERVERS = ["shard-0", "shard-1", "shard-2", "shard-3"]
MOUNTS = ["mount-0", "mount-1"]


def check_restore(cluster: LoopbackCluster, is_control: bool) -> bool:
    """Return whether a call hung or a synced line was lost."""
    nodes = cluster.servers + cluster.stores
    first, second = cluster.mount_points[:2]
    cluster.start_and_mount(*nodes, *SHARD_SERVERS, "mount-0")
    write_synced_file(first / "log", b"backup\n")
    cluster.check_command("merge", "wait")
    cluster.wait_for_health()
    cluster.stop_nodes("mount-0")
    cluster.stop_nodes(*nodes)
    for node in nodes:
        cluster.copy_directory(node, f"{node}-backup")

    cluster.start_and_mount(*nodes, *MOUNTS)
    for index in range(CLIENT_COUNT):
        if "--writes" in sys.argv:
            write_synced_file(first / f"abandoned-{index}", b"abandoned")
        else:
            cluster.start_and_mount("mount-2")
            cluster.stop_nodes("mount-2")
    cluster.check_command("merge", "wait")
    cluster.kill_nodes(nodes + MOUNTS + (SHARD_SERVERS if is_control else []))
    for node in nodes:
        cluster.copy_directory(f"{node}-backup", node)

    cluster.start_nodes(nodes + SHARD_SERVERS)
    cluster.run_admin("status", "--wait", timeout=10)
    cluster.start_nodes(MOUNTS)
    results = ["no mount"]
    if wait_until(lambda: all(map(cluster.is_mounted, MOUNTS)), 20):
        results = [
            run_shell(f"echo first >> {first}/log && sync {first}/log", 20),
            run_shell(f"cd {first} && seq 3000 | xargs touch && sync . && ls {second} | wc -l", 20),
            run_shell(f"echo second >> {second}/log && sync {second}/log", 20),
        ]
    log_message(f"results={results} healthy={cluster.get_status()['healthy']}")
    cluster.kill_nodes(MOUNTS + SHARD_SERVERS)
    cluster.start_and_mount("mount-2")
    contents = (cluster.get_mount_point(2) / "log").read_text().split()
    log_message(f"without shard servers: expected=['backup', 'first', 'second'] actual={contents}")
    cluster.kill_nodes(list(cluster.processes))
    return contents != ["backup", "first", "second"]


def main(binary: str, directory: Path, is_control: bool) -> bool:
    # The default direct_session_limit moves the shards off the leader from 128 clients on.
    settings = ["lease=2s", "direct_session_limit=1"]
    for round_index in range(ROUND_COUNT):
        run_shell("ip link delete switch")
        if check_restore(
            LoopbackCluster(binary, directory / str(round_index), settings=settings), is_control
        ):
            return True
    return False


run_scenario(main, timeout=900, uses_tmpfs=True)
