"""Stores that report but accept no connection, from any node, get a healthy mount fenced before the leader notices.

Usage: unreachable-stores-fence-mounts.py LOGMERGE_BINARY [--control]
Default settings. A firewall drops every packet to the port of two stores for 25 s, starting just after a probe by the leader.
With --control the two stores are stopped by SIGSTOP instead, which is a complete outage of the same length.
"""

import signal
import subprocess
import time

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.outages import run_outage
from fixture.processes import wait_until

MATCH = "ip daddr { 127.0.2.1, 127.0.2.2 } tcp dport 7401"


def run_nft(command):
    return subprocess.check_output(["nft", command])


def run_test(binary, directory, is_control):
    cluster = LoopbackCluster(binary, directory)
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "mount-0", "mount-1")
    cluster.wait_for_health()
    run_nft("add table ip faults")
    for chain in ("probes", "drops"):
        run_nft(f"add chain ip faults {chain} {{ type filter hook input priority 0; }}")
    run_nft(f"add rule ip faults probes {MATCH} tcp flags syn counter")

    def send_signal(number):
        for node in cluster.stores[:2]:
            cluster.processes[node].send_signal(number)

    def start_fault():
        counter = run_nft("list chain ip faults probes")
        wait_until(lambda: run_nft("list chain ip faults probes") != counter, 10, 0.02)
        time.sleep(0.3)
        send_signal(signal.SIGSTOP) if IS_CONTROL else run_nft(f"add rule ip faults drops {MATCH} drop")

    def end_fault():
        send_signal(signal.SIGCONT)
        run_nft("flush chain ip faults drops")

    print("expected: fsync='ok' contents=b'result\\n' is_lock_free=False fence_count=0")
    for attempt in range(4):
        if run_outage(cluster, f"job-{attempt}", start_fault, end_fault, 25):
            return 1
        cluster.wait_for_health()
    return 0


run_scenario(run_test)
