"""`merge wait` must fail if a block is lost. Usage: SCRIPT LOGMERGE_BINARY [--control]

A finalized log tree loses every replica, because all stores return on older copies of their directories.
With --control the stores return on their current directories.
"""

import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, wait_until

WAIT_TIMEOUT_SECONDS = 60


def main(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, settings=["lease=4s"], store_capacity="1GiB", is_started=False
    )
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "worker-0", "mount-0")
    write_synced_file(cluster.get_path("mount-0") / "merged", b"1")
    cluster.check_command("merge", "wait")
    cluster.check_command("merge", "pause")
    cluster.wait_for_health()
    cluster.stop_nodes(*cluster.stores)
    for node in cluster.stores:
        cluster.copy_directory(node, f"copy-{node}")
    cluster.start_and_mount(*cluster.stores)
    write_synced_file(cluster.get_path("mount-0") / "unmerged", b"2")
    cluster.stop_nodes("mount-0")
    cluster.stop_nodes(*cluster.stores)
    for node in [] if is_control else cluster.stores:
        cluster.copy_directory(f"copy-{node}", node)
    cluster.start_and_mount(*cluster.stores)
    cluster.check_command("merge", "resume")

    def count_lost_blocks():
        return max(store["lost_blocks"] for store in cluster.get_status()["stores"])

    if not is_control and not wait_until(count_lost_blocks, 30):
        raise RuntimeError("status reports no lost block (timeout=30 s)")
    log_message(f"lost_blocks={count_lost_blocks()}")
    start_time = time.monotonic()
    code, output = cluster.run_admin("merge", "wait", timeout=WAIT_TIMEOUT_SECONDS)
    print(f"expected: merge wait exits {'0' if is_control else '1 with `blocks are lost on every replica`'}")
    print(f"actual: code={code} after {time.monotonic() - start_time:.0f} s, output={output!r}")
    return int(code == 124)


run_scenario(main)
