"""While the followers' disks stall, the leader keeps its term and fences a healthy mount whose commit waits for Raft.

Usage: stalled-raft-disks-fence-mounts.py LOGMERGE_BINARY [--control] [--two-servers]
Default settings. One follower is down, and the other's disk is frozen for 25 s. With --two-servers that disk is the only fault.
With --control the follower is stopped by SIGSTOP instead, which is a complete outage of the same length.
"""

import signal
import subprocess
import sys

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.outages import run_outage


def run_test(binary, directory, is_control):
    cluster = LoopbackCluster(binary, directory, server_count=2 if "--two-servers" in sys.argv else 3)
    for node in cluster.servers:
        image_path = directory / f"{node}.img"
        subprocess.check_call(["mkfs.ext4", "-q", "-b", "4096", image_path, "64M"], stdout=subprocess.DEVNULL)
        subprocess.check_call(["mount", "-o", "loop", image_path, cluster.get_path(node)])
        cluster.format_node(node)
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "mount-0", "mount-1")
    cluster.wait_for_health()
    leader = f"server-{cluster.get_status()['leader']}"
    follower, *other_followers = [node for node in cluster.servers if node != leader]
    cluster.stop_nodes(*other_followers)
    if IS_CONTROL:
        faults = [
            lambda number=number: cluster.processes[follower].send_signal(number)
            for number in (signal.SIGSTOP, signal.SIGCONT)
        ]
    else:
        faults = [
            lambda flag=flag: subprocess.check_call(["fsfreeze", flag, cluster.get_path(follower)])
            for flag in ("-f", "-u")
        ]
    print("expected: fsync='ok' contents=b'result\\n' is_lock_free=False fence_count=0")
    return int(run_outage(cluster, "job", *faults, 25))


run_scenario(run_test)
