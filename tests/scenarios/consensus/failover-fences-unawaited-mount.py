"""After a failover, a mount that is cut off loses its uncommitted writes although no call waits for it.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--alone] [--orphan] [--fifo]
The other mount is idle: a process there has an unrelated file open. With --control the leader is not killed.
With --alone it is killed, and the other mount is unmounted first. With --orphan the cut-off mount has a removed file open.
With --fifo it has changed the mode of a FIFO that the other mount has created.
"""

import os
import signal
import sys
import time

from fixture.files import read_file, write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import start_process, wait_for_exit

LEASE_SECONDS = 2


def hold_file(path):
    os.open(path, os.O_RDONLY)
    signal.pause()


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=3, settings=[f"lease={LEASE_SECONDS}s", "commit_interval=1h"]
    )
    partitioned_mount, idle_mount, writer_mount = cluster.mount_points
    write_synced_file(writer_mount / "unrelated", b"x")
    holder_id = start_process(hold_file, idle_mount / "unrelated")
    time.sleep(0.3)
    write_synced_file(writer_mount / "unrelated", b"y")
    cluster.stop_nodes("mount-2")
    if "--alone" in sys.argv:
        os.kill(holder_id, signal.SIGKILL)
        wait_for_exit(holder_id, 5)
        cluster.stop_nodes("mount-1")
    if "--orphan" in sys.argv:
        os.open(partitioned_mount / "temporary", os.O_RDWR | os.O_CREAT)
        os.unlink(partitioned_mount / "temporary")
    if "--fifo" in sys.argv:
        os.mkfifo(idle_mount / "fifo")
    write_synced_file(partitioned_mount / "file", b"old")
    time.sleep(LEASE_SECONDS)
    write_file(partitioned_mount / "file", b"new")
    leader = cluster.get_leader()
    if "--fifo" in sys.argv:
        os.chmod(partitioned_mount / "fifo", 0o600)
    cluster.block_traffic(["mount-0"], cluster.servers)
    if not is_control:
        cluster.kill_nodes([leader])
        cluster.start_nodes([leader])
    time.sleep(2.5 * LEASE_SECONDS)
    cluster.unblock_traffic()
    time.sleep(LEASE_SECONDS)
    contents, fence_count = read_file(partitioned_mount / "file"), cluster.count_fences("mount-0")
    print(f"expected: contents=b'new' fence_count=0\nactual:   {contents=} {fence_count=}")
    return fence_count > 0


run_scenario(run_test, timeout=60, uses_tmpfs=True)
