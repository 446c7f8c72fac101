"""While an idle process has a descriptor that lost a lock, a new lock holder's mapping of that file silently reverts.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the idle process has exited.
"""

import fcntl
import mmap
import os
import signal
import subprocess
import time
from pathlib import Path

from fixture.files import get_result, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_in_child, run_shell, switch_user, wait_until

REVERTED_STATUS, OTHER_UID, HOLDER_UID = 10, 1000, 1001


def store_and_load(path: Path) -> int:
    switch_user(OTHER_UID)
    descriptor = os.open(path, os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    mapping = mmap.mmap(descriptor, 0)
    mapping[:3] = b"new"
    # This exceeds the interval of the periodic writeback.
    time.sleep(8)
    contents, unlock_result = mapping[:3], get_result(fcntl.lockf, descriptor, fcntl.LOCK_UN)
    print(f"actual:   {contents=}, {unlock_result=}")
    return REVERTED_STATUS if contents != b"new" and unlock_result == "success" else 0


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="256MiB", settings=["lease=3s"])
    local, remote = cluster.mount_points
    os.umask(0)
    write_synced_file(local / "file", b"old".ljust(4096))
    command = ["sh", "-c", "exec 9<> file; flock 9; echo; read line"]
    idle_process = subprocess.Popen(
        command, cwd=local, user=HOLDER_UID, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    require(idle_process.stdout is not None and idle_process.stdout.readline() == b"\n", "flock failed")
    cluster.block_traffic(cluster.servers, ["mount-0"])
    require(run_shell(f"flock {remote}/file true")[0] == 0, "the lock did not end")
    cluster.unblock_traffic()
    require(wait_until(lambda: cluster.count_fences("mount-0"), 30), "mount-0 was not fenced")
    require(run_shell(f"ls {local}")[0] == 0, "mount-0 did not rejoin")
    if is_control:
        idle_process.communicate(b"\n")
    print("expected: contents=b'new', a failed unlock or SIGBUS")
    exit_status = run_in_child(lambda: store_and_load(local / "file"), 40)
    require(exit_status in (0, REVERTED_STATUS, -signal.SIGBUS), f"the writer failed ({exit_status=})")
    return exit_status == REVERTED_STATUS


run_scenario(run_test, timeout=90)
