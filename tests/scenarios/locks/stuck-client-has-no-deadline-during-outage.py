"""While two of three stores are down, a mount that cannot reach the third is never fenced, and blocks its files' readers.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control no store is down.
"""

import os

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_process, wait_until

OBSERVATION_SECONDS = 24


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2, store_count=3, settings=["lease=3s"])
    writer_path, reader_path = (root / "file" for root in cluster.mount_points)
    output_path = directory / "output"
    write_synced_file(writer_path, b"committed")
    descriptor = os.open(writer_path, os.O_WRONLY)
    os.write(descriptor, b"C")
    os.fsync(descriptor)
    if not is_control:
        cluster.kill_nodes(cluster.stores[:2])
        require(wait_until(lambda: cluster.get_status()["unwritable_groups"], 60), "no group is unwritable")
    cluster.block_traffic(["mount-0"], cluster.stores)
    os.write(descriptor, b"uncommitted")
    start_process(lambda: write_synced_file(output_path, reader_path.read_bytes()))
    duration = wait_until(output_path.exists, OBSERVATION_SECONDS)
    outcome = f"it finished after {duration} s"
    if duration is None:
        # This shows whether the read waited for mount 0 or for the stores.
        cluster.kill_nodes(["mount-0"])
        outcome = (
            f"it was still blocked after {OBSERVATION_SECONDS} s, and finished "
            f"{wait_until(output_path.exists, 15)} s after mount 0 was killed"
        )
    print(f"expected: the read on mount 1 waits 1.9 leases (5.7 s) at most\nactual:   {outcome}")
    return duration is None


run_scenario(run_test)
