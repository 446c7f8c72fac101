"""One outdated server must not override a serving majority. Usage: SCRIPT LOGMERGE_BINARY [--control]

The cluster is restored from a cold backup while the machine of server 2 is down, and started with `recover`.
Files are synced. Then all servers restart, server 2 on its own disk.
With --control it returns on its directory from the backup.
With --no-restart servers 0 and 1 keep running. --later-generation adds a restart of the cluster before the restore.
"""

import sys
import time

from fixture.files import generate_contents, write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import LoopbackCluster

FILE_BYTES = 100_000


def main(binary, directory, is_control):
    cluster = LoopbackCluster(binary, directory, settings=["lease=2s"])
    nodes = cluster.stores + cluster.servers

    def write_files(prefix, file_count):
        cluster.start_and_mount("mount-0")
        for name in (f"{prefix}-{index}" for index in range(file_count)):
            write_file(directory / "mount-0" / name, generate_contents(name, FILE_BYTES))
        cluster.check_command("merge", "wait")
        cluster.stop_nodes("mount-0")
        cluster.wait_for_health()

    def describe_cluster():
        status = cluster.get_status()
        used_bytes = [store["used_bytes"] for store in status.get("stores", [])]
        return f"healthy={status['healthy']}, commit_count={status.get('commit_count')}, used_bytes={used_bytes}, problems={status['problems']}"

    cluster.start_and_mount(*nodes)
    write_files("backup", 5)
    cluster.stop_nodes(*nodes)
    for node in nodes:
        cluster.copy_directory(node, f"{node}-backup")

    # The abandoned history has two failovers, as from a rolling restart.
    cluster.start_and_mount(*nodes)
    cluster.wait_for_health()
    for _ in range(2):
        leader = f"server-{cluster.get_status()['leader']}"
        cluster.stop_nodes(leader)
        cluster.start_and_mount(leader)
        cluster.wait_for_health()
    if "--later-generation" in sys.argv:
        cluster.stop_nodes(*nodes)
        cluster.start_and_mount(*nodes)
    write_files("abandoned", 5)
    cluster.stop_nodes(*nodes)

    for node in nodes if IS_CONTROL else nodes[:-1]:
        cluster.copy_directory(f"{node}-backup", node)
    cluster.start_and_mount(*nodes[:-1])
    time.sleep(2)
    print("recover:", cluster.check_command("recover", "--lost-servers", 2))
    cluster.start_and_mount("mount-0")
    for name in (f"new-{index}" for index in range(50)):
        write_file(directory / "mount-0" / name, generate_contents(name, FILE_BYTES))
    cluster.stop_nodes("mount-0")
    expected = cluster.check_command("fsck", "--read-data")
    print("before server 2 returns:", describe_cluster())

    restarted_servers = cluster.servers[:2] if "--no-restart" not in sys.argv else []
    cluster.stop_nodes(*restarted_servers)
    cluster.start_and_mount(*restarted_servers, "server-2")
    time.sleep(10)
    print("after server 2 returns:", describe_cluster())
    _, actual = cluster.run_admin("fsck", "--read-data")
    print(f"expected: {expected}\nactual: {actual[-900:]}")
    return int(actual != expected)


run_scenario(main)
