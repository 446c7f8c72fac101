"""After a fence, the users of a lost open file description lock overwrite the next holder's synced data.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the locks are flock locks.
"""

import fcntl
import os
import struct
import subprocess
from pathlib import Path

from fixture.files import read_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_shell, wait_until


def acquire_lock(path: Path, uses_flock: bool) -> int:
    descriptor = os.open(path, os.O_RDWR)
    if uses_flock:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    else:
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))
    return descriptor


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="256MiB", settings=["lease=3s"])
    local, remote = cluster.mount_points
    write_synced_file(local / "lock", b"")
    write_synced_file(local / "data", b"000")
    command = ["sh", "-c", "read line; printf OLD > data"]
    descriptor = acquire_lock(local / "lock", is_control)
    child = subprocess.Popen(command, cwd=local, stdin=subprocess.PIPE, pass_fds=[descriptor])
    cluster.block_traffic(cluster.servers, ["mount-0"])
    acquire_lock(remote / "lock", is_control)
    write_synced_file(remote / "data", b"NEW")
    cluster.unblock_traffic()
    require(wait_until(lambda: cluster.count_fences("mount-0"), 30), "mount-0 was not fenced")
    require(run_shell(f"ls {local}")[0] == 0, "mount-0 did not rejoin")
    child.communicate(b"\n")
    contents = read_file(remote / "data")
    print("expected: an error, contents=b'NEW'")
    print(f"actual:   exit_status={child.returncode}, contents={contents!r}")
    return contents != b"NEW"


run_scenario(run_test, timeout=90)
