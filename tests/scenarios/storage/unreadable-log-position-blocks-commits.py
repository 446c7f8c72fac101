"""A store never rewrites an unreadable `log-position`, yet counts as healthy. Usage: SCRIPT LOGMERGE_BINARY [--control]

Store 0 starts with one unreadable sector in that file. After `status --wait`, store 1 is stopped for five leases.
With --control the sector is corrupt but readable.
"""

import threading
from pathlib import Path

from fixture.faulty_disk import FaultyDisk
from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.outages import run_outage

LEASE_SECONDS = 4


def main(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, settings=[f"lease={LEASE_SECONDS}s"], is_started=False)
    disk = FaultyDisk(cluster.get_path("store-0"))
    cluster.format_node("store-0")
    cluster.start_and_mount(*cluster.nodes)
    cluster.wait_for_health()
    cluster.stop_nodes("store-0")
    position_path = cluster.get_path("store-0") / "log-position"
    if is_control:
        write_synced_file(position_path, b"x" * position_path.stat().st_size)
    else:
        disk.make_sector_unreadable(position_path, 0)
    cluster.start_nodes(["store-0"])
    cluster.wait_for_health()

    arguments = (write_synced_file, cluster.get_mount_point(2) / "unrelated", b"data")
    writer = threading.Thread(target=try_call, args=arguments, daemon=True)
    is_commit_blocked = False

    def start_fault() -> None:
        cluster.stop_nodes("store-1")
        writer.start()

    def end_fault() -> None:
        nonlocal is_commit_blocked
        is_commit_blocked = writer.is_alive()
        cluster.start_nodes(["store-1"])

    has_loss = run_outage(cluster, "job", start_fault, end_fault, 5 * LEASE_SECONDS)
    failure_count = cluster.read_log("store-0").count("write log position failed")
    print("expected: after `status --wait`, commits continue without one store, and no mount is fenced")
    print(f"actual: {is_commit_blocked=}, {has_loss=}, {failure_count=}")
    return is_commit_blocked or has_loss


run_scenario(main)
