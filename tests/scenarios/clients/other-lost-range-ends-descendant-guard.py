"""A lock that replaces an unrelated process's lost lock ends the guard of a descendant, which then overwrites the next holder's data.

Usage: SCRIPT LOGMERGE_BINARY [--control]
Two workers each lock one record of a file, and a fence ends both locks. Another node locks, writes and syncs record 1.
A child of worker 1 then locks record 0 and writes record 1. With --control, worker 0 does not exist.
"""

import fcntl
import os
import subprocess
import sys

from fixture.fences import fence_first_mount
from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster

CHILD = """import fcntl, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 0)
os.pwrite(descriptor, b"s", 1)
os.fsync(descriptor)"""
WORKER = f"""import fcntl, os, subprocess, sys
fcntl.lockf(os.open(sys.argv[1], os.O_RDWR), fcntl.LOCK_EX, 1, int(sys.argv[2]))
print(flush=True)
input()
subprocess.run([sys.executable, "-c", {CHILD!r}, sys.argv[1]], stderr=subprocess.DEVNULL)"""


def start_worker(path, record_index):
    command = [sys.executable, "-c", WORKER, path, str(record_index)]
    worker = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    worker.stdout.readline()
    return worker


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 2, settings=["lease=2s"])
    local, remote = (mount / "records" for mount in cluster.mounts)
    write_synced_file(local, b"00")
    workers = [start_worker(local, index) for index in ([1] if is_control else [1, 0])]

    def update_record():
        descriptor = os.open(remote, os.O_RDWR)
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 1)
        os.pwrite(descriptor, b"n", 1)
        os.fsync(descriptor)

    fence_first_mount(cluster, update_record)
    workers[0].communicate(b"\n")
    contents = remote.read_bytes()
    print(f"expected: contents=b'0n'\nactual:   {contents=}")
    return contents != b"0n"


run_scenario(run_test, timeout=60)
