"""`lseek(SEEK_END)` returns a size near 2^63 if its thread gets no CPU time for an eighth of the lease during an append.

Usage: delayed-lseek-returns-unbounded-size.py LOGMERGE_BINARY [--control]
The lease is 2 s. A SCHED_FIFO process occupies the caller's core for 0.9 s, from just before the mount's reply.
With --control it does so for 0.12 s. With --check-delay the append must also take less than a third of the lease.
"""

import mmap
import os
import signal
import sys
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import start_process
from fixture.scheduling import occupy_core, reserve_core

ATTEMPT_COUNT = 8
LINE = b"x" * 100
results = memoryview(mmap.mmap(-1, 8)).cast("q")


def seek_to_end(descriptor: int, core: int) -> None:
    os.sched_setaffinity(0, {core})
    results[0] = os.lseek(descriptor, 0, os.SEEK_END)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    core = reserve_core()
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=["lease=2s"])
    max_seconds = 0.0
    for attempt in range(1, ATTEMPT_COUNT + 1):
        local_path, remote_path = (cluster.get_mount_point(index) / f"file-{attempt}" for index in range(2))
        local_path.write_bytes(LINE)
        time.sleep(0.1)
        descriptor, append_descriptor = (
            os.open(local_path, os.O_RDONLY),
            os.open(remote_path, os.O_WRONLY | os.O_APPEND),
        )
        # The cached attributes expire. The pause of 60 ms only lets the other process start before the reply.
        time.sleep(0.4)
        cluster.signal_nodes(["mount-0"], signal.SIGSTOP)
        process_ids = [start_process(seek_to_end, descriptor, core)]
        time.sleep(0.03)
        process_ids.append(start_process(occupy_core, core, 0.12 if is_control else 0.9))
        time.sleep(0.03)
        cluster.signal_nodes(["mount-0"], signal.SIGCONT)
        time.sleep(0.02)
        start_time = time.monotonic()
        os.write(append_descriptor, LINE)
        max_seconds = max(max_seconds, time.monotonic() - start_time)
        for process_id in process_ids:
            os.waitpid(process_id, 0)
        if results[0] not in (100, 200):
            break
    print("expected: 100 or 200")
    print(f"actual:   {results[0]} (attempt={attempt}, slowest append: {max_seconds:.2f} s)")
    return results[0] not in (100, 200) or ("--check-delay" in sys.argv and max_seconds > 2 / 3)


run_scenario(run_test)
