"""A leader that gets no large packet from the stores keeps leading, so merging stops, and then every write.

Usage: SCRIPT LOGMERGE_BINARY [--control]
Packets of over 1,400 bytes from the stores to a newly elected leader are dropped. With --control all their packets to it are.
"""

import mmap
import os
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_command, start_process

LEASE_SECONDS, OBSERVATION_LEASES = 3, 13
has_written = mmap.mmap(-1, 1)


def write_files(directory):
    directory.mkdir()
    for index in range(10**6):
        write_synced_file(directory / str(index), os.urandom(3000))
        has_written[0] = 1
        time.sleep(0.02)


def run_test(binary, directory, is_control):
    settings = [
        f"lease={LEASE_SECONDS}s",
        "merge_interval=1s",
        "backlog_soft_bytes=1MiB",
        "backlog_hard_bytes=2MiB",
    ]
    cluster = NetworkCluster(binary, directory, mount_count=1, settings=settings)
    for index in range(80):
        (cluster.mount_points[0] / f"directory-{index}").mkdir()
        for _ in range(100):
            (cluster.mount_points[0] / f"directory-{index}" / os.urandom(40).hex()).write_bytes(
                os.urandom(1000)
            )
    # The new leader has no tree node in its cache. The pause only orders the fault before its first round.
    cluster.check_command("merge", "wait")
    cluster.check_command("merge", "pause")
    cluster.stop_nodes(cluster.get_leader())
    cluster.start_nodes(cluster.servers)
    cluster.wait_for_health()
    leader, addresses = cluster.get_leader(), ", ".join(cluster.addresses[store] for store in cluster.stores)
    rules = (
        "add table ip mtu\nadd chain ip mtu input { type filter hook input priority 0; }\n"
        f"add rule ip mtu input ip saddr {{ {addresses} }} meta length > {0 if is_control else 1400} drop\n"
    )
    run_command(*cluster.build_launcher(leader), "nft", "-f", "-", stdin_text=rules)
    cluster.check_command("merge", "resume")
    start_process(write_files, cluster.mount_points[0] / "files")
    time.sleep((OBSERVATION_LEASES - 3) * LEASE_SECONDS)
    has_written[0], first_cut = 0, cluster.get_status()["merge"]["retired_cut_number"]
    time.sleep(3 * LEASE_SECONDS)
    status = cluster.get_status()
    retired_count = status["merge"]["retired_cut_number"] - first_cut
    print("expected: another server leads, and merging and writes continue")
    print(
        f"actual:   old_leader={leader}, leader={status['leader']}, healthy={status['healthy']}; in the last 3 of "
        f"{OBSERVATION_LEASES} leases: {retired_count=}, has_written={bool(has_written[0])}; last_error={str(status['merge']['last_error'])[:150]}"
    )
    return retired_count == 0


run_scenario(run_test, timeout=120, uses_tmpfs=True)
