"""The clock of one host, which runs the leader, a store and a mount, jumps ahead. All later file times stay in the future.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--failover]
  default     three hosts, each with a server and a store; the clock jumps for 6 s, and there is no other fault
  --failover  seven stores, so the median is unambiguous; the host's server becomes the leader while its clock is ahead
  --control   that host runs no store
Needs libfaketime, which moves only these processes' wall clocks.
"""

import glob
import os
import sys
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_process

MAX_EXPECTED_LEAD_SECONDS = 80
HAS_FAILOVER = "--failover" in sys.argv


class SkewedCluster(NetworkCluster):
    def build_launcher(self, node):
        library_paths = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
        require(bool(library_paths), "libfaketime is not installed")
        if not (self.directory / f"{node}.clock").exists():
            self.set_clock_offset([node], "+0")
        variables = [
            f"LD_PRELOAD={library_paths[0]}",
            f"FAKETIME_TIMESTAMP_FILE={self.directory}/{node}.clock",
        ]
        variables += [
            "FAKETIME_CACHE_DURATION=1",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "FAKETIME_DISABLE_SHM=1",
            "NO_FAKE_STAT=1",
        ]
        return [*super().build_launcher(node), "env", *variables]

    def set_clock_offset(self, nodes, offset):
        for node in nodes:
            (self.directory / "clock.new").write_text(offset)
            os.rename(self.directory / "clock.new", self.directory / f"{node}.clock")


def measure_lead(path: Path) -> float:
    path.write_text("data")
    return path.stat().st_mtime - time.time()


def write_repeatedly(path: Path) -> None:
    while True:
        path.write_text("data")
        time.sleep(0.05)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = SkewedCluster(binary, directory, mount_count=2, store_count=7 if HAS_FAILOVER else 3)
    first, second = cluster.mount_points
    require(abs(measure_lead(first / "before")) < 5, "the first file time is wrong")
    server = cluster.get_leader()
    host_nodes = [server, "mount-0"] + ([] if is_control else ["store-0"])
    start_process(write_repeatedly, first / "log")
    cluster.set_clock_offset(host_nodes, "+365d")
    time.sleep(6)
    lead_seconds = measure_lead(second / "during")
    print(f"with {host_nodes} ahead: lead_seconds={lead_seconds:.0f}")
    if HAS_FAILOVER:
        term_count = 0
        for _ in range(40):
            leader = cluster.get_leader()
            cluster.stop_nodes(leader)
            cluster.start_nodes([leader])
            cluster.wait_for_health()
            term_count += cluster.get_leader() == server
            if measure_lead(second / "during") > MAX_EXPECTED_LEAD_SECONDS or term_count == 12:
                break
        print(f"{server} has become the leader {term_count} times")
    cluster.set_clock_offset(host_nodes, "+0")
    time.sleep(5)
    lead_seconds = measure_lead(second / "after")
    print("expected: once every clock is correct, a new file's mtime on another host leads by at most 70 s")
    print(f"actual:   it leads by {lead_seconds:.0f} s ({lead_seconds / 86400:.1f} days)")
    return lead_seconds > MAX_EXPECTED_LEAD_SECONDS


run_scenario(run_test)
