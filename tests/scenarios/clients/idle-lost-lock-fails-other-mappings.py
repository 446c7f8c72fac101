"""While an idle process has an O_RDWR descriptor that lost a lock, a store through another user's mapping fails. It succeeds after that process's exit.

Usage: SCRIPT LOGMERGE_BINARY
"""

import fcntl
import mmap
import os
import signal
import subprocess

from fixture.files import get_result, read_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_in_child, run_shell, switch_user, wait_until

IDLE_SOURCE = """
import fcntl, mmap, os
os.setuid(1001)
descriptor = os.open("file", os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX)
mapping = mmap.mmap(descriptor, 0)
print(flush=True)
input()
"""


def store_and_sync(path):
    switch_user(1000)
    descriptor = os.open(path, os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    mapping = mmap.mmap(descriptor, 0)
    mapping[:] = b"new"
    return int(get_result(mapping.flush) != "success")


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="256MiB", settings=["lease=3s"])
    local, remote = cluster.mount_points
    os.umask(0)
    write_synced_file(local / "file", b"old")
    command = ["python3", "-I", "-c", IDLE_SOURCE]
    idle_process = subprocess.Popen(command, cwd=local, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    require(idle_process.stdout.readline() == b"\n", "lockf failed")
    cluster.block_traffic(cluster.servers, ["mount-0"])
    with (remote / "file").open("r+") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
    cluster.unblock_traffic()
    require(wait_until(lambda: cluster.count_fences("mount-0"), 30), "mount-0 was not fenced")
    require(run_shell(f"ls {local}")[0] == 0, "mount-0 did not rejoin")

    def try_store() -> tuple[int | None, bytes]:
        return run_in_child(lambda: store_and_sync(local / "file"), 40), read_file(remote / "file")

    actual = [try_store()]
    idle_process.communicate(b"\n")
    actual.append(try_store())
    expected = [(-signal.SIGBUS, b"old"), (0, b"new")]
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=90)
