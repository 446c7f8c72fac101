"""A leader that cannot open connections to the stores, but gets their reports, keeps the leadership. Merging stops.

Usage: leader-cannot-connect-to-stores.py LOGMERGE_BINARY [--control]
A firewall on the leader drops its packets to the stores' port. With --control it drops all its packets to the stores.
The backlog limit is lowered, so that it is reached in seconds.
"""

import mmap
import os
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, require, run_command, start_process, wait_until

OBSERVATION_SECONDS = 100
fsync_times = memoryview(mmap.mmap(-1, 4096)).cast("d")


def write_files(mount_point: Path) -> None:
    for index in range(100_000):
        descriptor = os.open(mount_point / f"file-{index}", os.O_CREAT | os.O_WRONLY)
        os.write(descriptor, os.urandom(3000))
        os.fsync(descriptor)
        os.close(descriptor)
        fsync_times[0] = time.monotonic()
        time.sleep(0.02)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(
        binary, directory, mount_count=1, settings=["backlog_soft_bytes=8MiB", "backlog_hard_bytes=8MiB"]
    )
    start_process(write_files, cluster.get_mount_point(0))
    require(wait_until(lambda: fsync_times[0], 30), "the first fsync did not return")
    leader = cluster.get_leader()
    addresses = ", ".join(cluster.addresses[store] for store in cluster.stores)
    run_command(
        "nsenter",
        f"--net=/run/netns/{leader}",
        "nft",
        "-f",
        "-",
        stdin_text=(
            "add table ip faults\nadd chain ip faults output { type filter hook output priority 0; }\n"
            f"add rule ip faults output ip daddr {{ {addresses} }} {'' if is_control else 'tcp dport 7401'} drop\n"
        ),
    )
    time.sleep(OBSERVATION_SECONDS)
    stall_seconds, new_leader = time.monotonic() - fsync_times[0], cluster.get_leader()
    print(cluster.run_admin("status")[1])
    if stall_seconds > 20:
        cluster.kill_nodes([leader])
        kill_time = time.monotonic()
        log_message(
            f"seconds from killing the leader to the next fsync: "
            f"{wait_until(lambda: fsync_times[0] > kill_time, 40)}"
        )
    print("expected: another server, which reaches every store, takes over; merging and writes continue")
    print(
        f"actual:   after {OBSERVATION_SECONDS} s the leader is {new_leader} (was {leader}), "
        f"and the last write returned {stall_seconds:.0f} s ago"
    )
    return new_leader == leader and stall_seconds > 20


run_scenario(run_test)
