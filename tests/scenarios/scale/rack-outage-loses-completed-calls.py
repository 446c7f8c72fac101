"""Four of ten hosts lose the network for 2.5 leases, with uncommitted appends, while another host waits to overwrite those files.

No mount may be fenced, and each overwrite follows its append. The rack is then cut off for good, and that wait ends by itself.
--control cuts the rack off for a quarter of a lease.
"""

import time
from pathlib import Path

from fixture.files import write_synced_file
from fixture.host_cluster import HostCluster
from fixture.isolation import run_scenario
from fixture.processes import start_process, wait_for_exit

LEASE_SECONDS, RACK_HOST_COUNT = 6, 4


def start_outage(cluster: HostCluster, prefix: str) -> list[int]:
    """Returns the processes that wait for the rack."""
    names = [f"{prefix}-{index}" for index in range(RACK_HOST_COUNT)]
    for name, mount_point in zip(names, cluster.mount_points):
        write_synced_file(mount_point / name, b"synced")
    for name, mount_point in zip(names, cluster.mount_points):
        with open(mount_point / name, "ab") as file:
            file.write(b" appended")
    cluster.disconnect_nodes(cluster.mounts[:RACK_HOST_COUNT])
    return [start_process(write_synced_file, cluster.mount_points[-1] / name, b"new") for name in names]


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    settings = [f"lease={LEASE_SECONDS}s", "commit_interval=1min"]
    cluster = HostCluster(binary, directory, mount_count=10, settings=settings, store_capacity="1GiB")
    process_ids = start_outage(cluster, "returning")
    time.sleep(LEASE_SECONDS * (0.25 if is_control else 2.5))
    cluster.connect_nodes(cluster.mounts[:RACK_HOST_COUNT])
    exit_statuses = [wait_for_exit(process_id, 60) for process_id in process_ids]
    contents = {
        (path / f"returning-{index}").read_bytes()
        for index, path in enumerate(cluster.mount_points[:RACK_HOST_COUNT])
    }
    fence_count = sum(map(cluster.count_fences, cluster.mounts))
    print(
        f"expected: no fence, and every overwrite succeeds\nactual: {fence_count=} {exit_statuses=} {contents=}"
    )
    if fence_count or set(exit_statuses) != {0} or contents != {b"new"}:
        return True

    exit_statuses = [
        wait_for_exit(process_id, 12 * LEASE_SECONDS) for process_id in start_outage(cluster, "dead")
    ]
    print(f"expected: the wait for a dead rack ends\nactual: {exit_statuses=}")
    return set(exit_statuses) != {0}


run_scenario(run_test, timeout=300)
