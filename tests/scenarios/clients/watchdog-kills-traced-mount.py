"""The watchdog kills a mount with modified pages that a debugger has stopped for a lease. A cgroup freezer has the same effect.

Usage: watchdog-kills-traced-mount.py LOGMERGE_BINARY [--control]
With --control the file is not mapped.
"""

import ctypes
import mmap
import os
import time

from fixture.files import get_result, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, run_in_child

PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
LEASE_SECONDS = 6
libc = ctypes.CDLL(None)


def stop_mount(process_id, mapping):
    """The exit of the calling process resumes the mount."""
    for thread_id in map(int, os.listdir(f"/proc/{process_id}/task")):
        for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
            require(
                libc.ptrace(request, thread_id, None, None) == 0 or thread_id != process_id, "ptrace failed"
            )
    if mapping:
        mapping[0] = 2
    time.sleep(1.5 * LEASE_SECONDS)


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(
        binary, directory, 1, settings=[f"lease={LEASE_SECONDS}s", "commit_interval=1h"]
    )
    path, mapping = cluster.mounts[0] / "file", None
    write_synced_file(path, bytes(mmap.PAGESIZE))
    if not is_control:
        mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
        mapping[0] = 1
    require(
        run_in_child(lambda: stop_mount(cluster.get_pid("mount-0"), mapping), 40) == 0, "the tracer failed"
    )
    result = get_result(os.listdir, cluster.mounts[0])
    print(f"expected: success\nactual:   {result}")
    return result != "success"


run_scenario(run_test, timeout=90)
