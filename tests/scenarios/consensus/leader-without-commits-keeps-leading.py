"""A leader whose heartbeats arrive but whose entries do not keeps the leadership, and the cluster counts as healthy.

Usage: leader-without-commits-keeps-leading.py LOGMERGE_BINARY [--control]
The followers lose the leader's packets above 1,400 bytes, as on a path with a lower MTU and no ICMP. With --control
they lose all its packets.
"""

import mmap
import os
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, require, run_command, start_process, wait_until

OBSERVATION_SECONDS = 80
fsync_times = memoryview(mmap.mmap(-1, 4096)).cast("d")


def create_files(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    while not fsync_times[1]:
        for _ in range(500):
            (directory / os.urandom(8).hex()).touch()
        os.fsync(descriptor)
        fsync_times[0] = time.monotonic()
        time.sleep(0.5)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    # An intent record would complete the fsync without the leader.
    cluster = NetworkCluster(binary, directory, mount_count=1, settings=["intent_record_limit=0"])
    start_process(create_files, cluster.get_mount_point(0))
    require(wait_until(lambda: fsync_times[0], 30), "the first fsync did not return")
    leader = cluster.get_leader()
    for follower in set(cluster.servers) - {leader}:
        run_command(
            "nsenter",
            f"--net=/run/netns/{follower}",
            "nft",
            "-f",
            "-",
            stdin_text=(
                "add table ip faults\nadd chain ip faults input { type filter hook input priority 0; }\n"
                f"add rule ip faults input ip saddr {cluster.addresses[leader]} meta length gt {0 if is_control else 1400} drop\n"
            ),
        )
    time.sleep(OBSERVATION_SECONDS)
    stall_seconds, status = time.monotonic() - fsync_times[0], cluster.get_status()
    if stall_seconds > 30:
        cluster.kill_nodes([leader])
        kill_time = time.monotonic()
        log_message(
            f"seconds from killing the leader to the next fsync: "
            f"{wait_until(lambda: fsync_times[0] > kill_time, 40)}"
        )
    fsync_times[1] = 1
    time.sleep(2)
    print("expected: the two other servers elect a leader, and commits continue")
    print(
        f"actual:   after {OBSERVATION_SECONDS} s the leader is server-{status['leader']} (was {leader}), "
        f"healthy={status['healthy']}, and the last fsync returned {stall_seconds:.0f} s ago"
    )
    return stall_seconds > 30


run_scenario(run_test)
