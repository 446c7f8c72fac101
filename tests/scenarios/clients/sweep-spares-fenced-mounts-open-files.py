"""No sweep deletes the nameless open files of mounts that are cut off together for 1.5 leases.

Usage: SCRIPT LOGMERGE_BINARY [--failover] [--single]
  --failover  the leader is killed before they rejoin
  --single    one mount is cut off
"""

import os
import random
import subprocess
import sys
import time
from pathlib import Path

from fixture.files import try_call, write_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster

LEASE_SECONDS = 2


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=4, settings=[f"lease={LEASE_SECONDS}s"])
    victims, lost_counts = cluster.mounts[: 1 if "--single" in sys.argv else 3], []
    for _ in range(8):
        leader = cluster.get_leader()
        descriptors = [
            [os.open(cluster.get_path(victim), os.O_TMPFILE | os.O_RDWR) for _ in range(5)]
            for victim in victims
        ]
        for victim, opened in zip(victims, descriptors):
            os.fsync(opened[-1])
        time.sleep(random.uniform(0, 0.5 * LEASE_SECONDS))
        for victim, opened in zip(victims, descriptors):
            write_file(cluster.get_path(victim) / victim, b"probe")
        cluster.block_traffic(victims, cluster.servers + cluster.stores)
        readers = [
            subprocess.Popen(
                ["cat", cluster.mount_points[3] / victim],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            for victim in victims
        ]
        time.sleep(1.5 * LEASE_SECONDS)
        if "--failover" in sys.argv:
            cluster.kill_nodes([leader])
            time.sleep(0.3 * LEASE_SECONDS)
        cluster.unblock_traffic()
        cluster.start_nodes(cluster.servers)
        lost_counts.append(
            [
                sum(try_call(os.write, descriptor, b"x") != 1 for descriptor in opened)
                for opened in descriptors
            ]
        )
        for descriptor in sum(descriptors, []):
            try_call(os.close, descriptor)
        for reader in readers:
            reader.wait()
        cluster.wait_for_health()
        time.sleep(3 * LEASE_SECONDS)
    print(f"expected: no lost file\nactual:   {lost_counts=}")
    return any(map(any, lost_counts))


run_scenario(run_test)
