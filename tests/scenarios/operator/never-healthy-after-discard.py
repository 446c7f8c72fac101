"""The cluster must become healthy after `discard-lost-metadata`. Usage: SCRIPT LOGMERGE_BINARY [--control]

One commit loses every replica, because all stores return on older copies of their directories. The commit has a log tree
node and a data block. With --control the file's data is inline, so only the node is lost.
"""

import re
import time

from fixture.files import write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, run_shell

WAIT_TIMEOUT_SECONDS = 60


def main(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, settings=["lease=4s"], store_capacity="1GiB", is_started=False
    )
    mount_point = cluster.get_path("mount-0")
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "worker-0", "mount-0")
    write_synced_file(mount_point / "merged", b"1")
    cluster.check_command("merge", "wait")
    cluster.check_command("merge", "pause")
    cluster.wait_for_health()
    cluster.stop_nodes(*cluster.stores)
    for node in cluster.stores:
        cluster.copy_directory(node, f"copy-{node}")
    cluster.start_and_mount(*cluster.stores)
    write_synced_file(mount_point / "lost", b"2" * (100 if IS_CONTROL else 100_000))
    cluster.stop_nodes("mount-0")
    cluster.stop_nodes(*cluster.stores)
    for node in cluster.stores:
        cluster.copy_directory(f"copy-{node}", node)
    cluster.start_and_mount(*cluster.stores)
    cluster.check_command("merge", "resume")
    time.sleep(2)

    confirmation_code = re.search(r"--confirm (\w+)", cluster.run_admin("discard-lost-metadata")[1]).group(1)
    log_message(cluster.check_command("discard-lost-metadata", "--confirm", confirmation_code))
    cluster.start_and_mount("mount-0")
    log_message(f"removing every file: {run_shell(f'rm -rv {mount_point}/* && sync {mount_point}')}")
    time.sleep(3)
    merge_result = cluster.run_admin("merge", "wait", timeout=30)
    log_message(f"discard-lost-metadata: {cluster.run_admin('discard-lost-metadata')}")
    log_message(f"fsck: {cluster.run_admin('fsck', '--read-data')[1]}")
    wait_code = cluster.run_admin("status", "--wait", timeout=WAIT_TIMEOUT_SECONDS)[0]
    status = cluster.get_status()
    print("expected: merge wait and status --wait exit 0, healthy=True")
    print(
        f"actual: merge wait {merge_result}, status --wait code={wait_code} (124 is no exit in {WAIT_TIMEOUT_SECONDS} s), "
        f"healthy={status['healthy']}, lost_blocks={[store['lost_blocks'] for store in status['stores']]}"
    )
    return int(wait_code != 0)


run_scenario(main)
