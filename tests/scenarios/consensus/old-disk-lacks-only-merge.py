"""A sole server on an old copy must wait for recovery, or serve every file. Usage: SCRIPT LOGMERGE_BINARY [--control]

The copy has every commit, but lacks the merge that followed. The server is killed when `merge wait` returns.
With --control it is killed 2 s later.
"""

import random
import time

from fixture.files import generate_contents, write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores


def main(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory, server_count=1, settings=["lease=30s"])
    cluster.start_nodes(["worker-0"])
    for attempt in range(1 if is_control else 6):
        cluster.check_command("merge", "pause")
        mount_point = cluster.start_mount(0)
        for name in (f"file-{attempt}-{index}" for index in range(5)):
            write_synced_file(mount_point / name, generate_contents(name, 100_000))
        cluster.stop_nodes("mount-0")
        time.sleep(2)
        cluster.copy_directory("server-0", "old-copy")
        time.sleep(random.uniform(0, 1.5))
        cluster.check_command("merge", "resume")
        cluster.check_command("merge", "wait")
        time.sleep(2 * is_control)
        cluster.kill_nodes(["server-0", "worker-0"])
        cluster.copy_directory("server-0", "current-copy")
        cluster.copy_directory("old-copy", "server-0")
        cluster.start_nodes(["server-0", "worker-0"])
        time.sleep(3)
        status = cluster.get_status()
        print(f"{attempt=}, leader={status['leader']}, problems={status.get('problems')}")
        if status["leader"] is not None:
            exit_status, output = cluster.run_admin("fsck", "--read-data", timeout=40)
            print(f"fsck: {exit_status=}\n{output[-700:]}")
            return exit_status != 0
        cluster.kill_nodes(["server-0"])
        cluster.copy_directory("current-copy", "server-0")
        cluster.start_nodes(["server-0"])
        cluster.wait_for_health()
    return False


run_scenario(main, timeout=500)
