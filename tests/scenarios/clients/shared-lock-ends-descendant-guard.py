"""A shared lock counts as a replacement of a lost exclusive lock, so the holder's child overwrites synced data.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--other-range]
With --other-range the child locks another byte exclusively. With --control it takes the lost lock again, and may write.
"""

import fcntl
import os
import subprocess
import sys

from fixture.fences import fence_first_mount
from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require

CHILD_SOURCE = """
import fcntl, sys
lock = open("lock", "r+")
fcntl.lockf(lock, int(sys.argv[1]), 1, int(sys.argv[2]))
print("locked", flush=True)
open("data", "w").write("OLD")
"""


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 2, settings=["lease=3s"])
    local, remote = cluster.mounts
    for name in ("lock", "data"):
        write_synced_file(remote / name, b"000")
    descriptor = os.open(local / "lock", os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 0)

    def write_as_next_holder():
        with (remote / "lock").open("r+") as lock:
            fcntl.lockf(lock, fcntl.LOCK_EX, 1, 0)
            with (remote / "data").open("wb", buffering=0) as data:
                data.write(b"NEW")

    fence_first_mount(cluster, write_as_next_holder)
    lock_type, offset = (fcntl.LOCK_EX, 1) if "--other-range" in sys.argv else (fcntl.LOCK_SH, 0)
    arguments = [fcntl.LOCK_EX, 0] if is_control else [lock_type, offset]
    command = [sys.executable, "-I", "-c", CHILD_SOURCE, *map(str, arguments)]
    child = subprocess.run(command, cwd=local, stdout=subprocess.PIPE, check=False)
    require(child.stdout == b"locked\n", "the child got no lock")
    data, expected = (remote / "data").read_bytes(), b"OLD" if is_control else b"NEW"
    print(f"expected: data={expected}\nactual:   {data=}, exit_status={child.returncode}")
    return data != expected


run_scenario(run_test, timeout=90)
