"""After one fence, a mount is fenced again without a fault if a process under RLIMIT_FSIZE has many files open O_RDWR.

Usage: size-limit-repeats-fence.py LOGMERGE_BINARY [--control]
The lease is 4 s, the cluster has at most 8 cores, and 5,000 files are open. With --control their holder has no limit.
"""

import itertools
import mmap
import os
import resource
import signal
import time
from pathlib import Path

from fixture.files import get_result, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, start_child, start_process, wait_until

FILE_COUNT, LEASE_SECONDS = 5000, 4
is_ready, is_finished = mmap.mmap(-1, 1), mmap.mmap(-1, 1)


def hold_files(directory: Path, has_limit: bool) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_COUNT + 100, FILE_COUNT + 100))
    if has_limit:
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))
    descriptors = [os.open(directory / str(index), os.O_RDWR | os.O_CREAT) for index in range(FILE_COUNT)]
    os.fsync(descriptors[-1])
    is_ready[0] = 1
    time.sleep(200)


def append_lines(path: Path) -> int:
    """Returns the number of successful appends before the first error."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    for line_count in itertools.count():
        if is_finished[0] or get_result(os.write, descriptor, b"\n") != "success":
            return line_count
        time.sleep(0.02)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-8:])
    cluster = start_small_cluster(binary, directory, 2, settings=[f"lease={LEASE_SECONDS}s"])
    local, remote = cluster.mounts

    def count_fences() -> int:
        return len(cluster.find_log_lines("client was fenced", node="mount-0"))

    start_process(hold_files, local, not is_control)
    require(wait_until(lambda: is_ready[0], 60), "the files were not opened")
    cluster.signal_node("mount-0", signal.SIGSTOP)
    write_synced_file(remote / "0", b"x")
    cluster.signal_node("mount-0", signal.SIGCONT)
    require(wait_until(count_fences, 30), "the mount was not fenced")
    write_synced_file(local / "rejoined", b"x")
    get_line_count = start_child(lambda: append_lines(local / "log"))
    end_time, longest_seconds, index = time.monotonic() + 5 * LEASE_SECONDS, 0, 0
    while (start_time := time.monotonic()) < end_time:
        write_synced_file(remote / str(index := (index + 97) % FILE_COUNT), b"x")
        longest_seconds = max(longest_seconds, time.monotonic() - start_time)
        time.sleep(0.3)
    is_finished[0] = 1
    lost_line_count = get_line_count() - ((remote / "log").stat().st_size if (remote / "log").exists() else 0)
    fence_count = count_fences()
    print("expected: fence_count=1 lost_line_count=0")
    print(f"actual:   {fence_count=} {lost_line_count=} {longest_seconds=:.1f}")
    return fence_count > 1 or lost_line_count != 0


run_scenario(run_test, timeout=150, uses_tmpfs=True)
