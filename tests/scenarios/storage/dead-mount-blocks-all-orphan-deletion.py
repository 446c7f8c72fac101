"""One dead mount keeps every node's closed temporary files from being freed for 18 leases.

Usage: SCRIPT LOGMERGE_BINARY [--control]
mount-0 creates a 1-byte temporary file, and is killed. mount-1 then writes and removes files that mount-0 has never
seen, and that mount-2 closes last. With --control mount-0 has no temporary file.
"""

import os
import time

from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import log_message, wait_until

LEASE_SECONDS, FILE_COUNT = 3, 8


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, settings=[f"lease={LEASE_SECONDS}s"])
    dead, writer, reader = cluster.mounts
    os.mkdir(dead / "first")
    os.mkdir(writer / "second")
    os.listdir(reader / "second")
    os.fsync(os.open(dead, os.O_RDONLY))
    time.sleep(LEASE_SECONDS)
    if not is_control:
        descriptor = os.open(dead / "first/temporary", os.O_RDWR | os.O_CREAT)
        os.unlink(dead / "first/temporary")
        os.write(descriptor, b"x")
        os.fsync(descriptor)
    cluster.crash_mount("mount-0")
    time.sleep(LEASE_SECONDS)
    for index in range(FILE_COUNT):
        with open(writer / f"second/{index}", "wb", buffering=0) as output:
            output.write(os.urandom(16 << 20))
            os.fsync(output.fileno())
        with open(reader / f"second/{index}", "rb"):
            os.unlink(writer / f"second/{index}")
            os.fsync(os.open(writer / "second", os.O_RDONLY))
    log_message(f"all files are closed: {cluster.format_space()}")

    def is_space_free():
        cluster.run_admin("merge", "wait", "--timeout", "5s")
        return cluster.get_status()["space"]["used_bytes"] < 8 << 20

    seconds = wait_until(is_space_free, 22 * LEASE_SECONDS, 0.5)
    log_message(
        f"expected: free within 4 leases; actual: leases={seconds and seconds / LEASE_SECONDS} {cluster.format_space()}"
    )
    return seconds is None or seconds > 4 * LEASE_SECONDS


run_scenario(run_test, timeout=150, uses_tmpfs=True)
