"""While an idle process has an O_RDWR descriptor that lost a lock, a new lock holder cannot store through its own mapping.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the idle process has exited.
"""

import fcntl
import mmap
import os
import subprocess

from fixture.files import get_result, read_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_in_child, run_shell, wait_until

IDLE_SOURCE = """
import fcntl, mmap, os
descriptor = os.open("file", os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX)
mapping = mmap.mmap(descriptor, 0)
print(flush=True)
input()
"""


def store_and_sync(path):
    descriptor = os.open(path, os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    mapping = mmap.mmap(descriptor, 0)
    mapping[:] = b"new"
    return int(get_result(mapping.flush) != "success")


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="256MiB", settings=["lease=3s"])
    local, remote = cluster.mount_points
    write_synced_file(local / "file", b"old")
    command = ["python3", "-I", "-c", IDLE_SOURCE]
    idle_process = subprocess.Popen(command, cwd=local, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    require(idle_process.stdout.readline() == b"\n", "lockf failed")
    cluster.block_traffic(cluster.servers, ["mount-0"])
    with (remote / "file").open("r+") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
    cluster.unblock_traffic()
    require(wait_until(lambda: cluster.count_fences("mount-0"), 30), "mount-0 was not fenced")
    require(run_shell(f"touch {local}/probe")[0] == 0, "mount-0 did not rejoin")
    if is_control:
        idle_process.communicate(b"\n")
    exit_status = run_in_child(lambda: store_and_sync(local / "file"), 40)
    contents = read_file(remote / "file")
    print(f"expected: exit_status=0, contents=b'new'\nactual:   {exit_status=}, {contents=}")
    return (exit_status, contents) != (0, b"new")


run_scenario(run_test, timeout=90)
