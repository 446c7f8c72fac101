"""The mount process deadlocks on its own munmap when programs mix pwrite with stores through a mapping. There is no fault.
Its watchdog then kills it as frozen.

Each of 4 processes on one mount has its own file of 64 KiB, and repeats: store to every page through a mapping, pwrite 8 bytes.

Usage: tlb_barrier_deadlocks_mount.py LOGMERGE [--control] [--large] [--partition] [--legacy-kernel]
  --control    msync precedes each pwrite, so no page is modified during the write
  --large      files of 48 MiB
  --partition  the mount is also partitioned for 9 s in every 12 s; nobody is fenced
"""

import collections
import mmap
import multiprocessing
import os
import sys
import time
from pathlib import Path

from fixture.files import get_result
from fixture.isolation import IS_CONTROL, KERNEL_OPTIONS, run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import wait_until

FILE_BYTES, PAGE_BYTES, FILE_COUNT = 48 << 20 if "--large" in sys.argv else 64 << 10, 4096, 4
RUN_SECONDS, STALL_SECONDS = 36, 30


def run_writer(path, round_count):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, FILE_BYTES)
    mapping = mmap.mmap(descriptor, FILE_BYTES)
    while True:
        for offset in range(0, FILE_BYTES, PAGE_BYTES):
            mapping[offset] = 1
        if IS_CONTROL:
            get_result(mapping.flush)
        if get_result(os.pwrite, descriptor, b"12345678", 8) != "success":
            return
        round_count.value += 1
        time.sleep(FILE_BYTES / 48e6)


def count_blocked_stacks(process_id):
    stacks = collections.Counter()
    for path in Path(f"/proc/{process_id}/task").glob("*/stack"):
        functions = [line.split()[1].split("+")[0] for line in path.read_text().splitlines()]
        if ") D " in (path.parent / "stat").read_text():
            stacks[" < ".join(functions[:12])] += 1
    return stacks


def test_writes(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=1, store_capacity="1GiB", mount_options=KERNEL_OPTIONS
    )
    mounts = cluster.mount_points
    counters, mount_process = (
        [multiprocessing.RawValue("q") for _ in range(FILE_COUNT)],
        cluster.processes["mount-0"],
    )
    for index, counter in enumerate(counters):
        multiprocessing.Process(target=run_writer, args=(mounts[0] / str(index), counter)).start()
    count_rounds, start_time = lambda: sum(counter.value for counter in counters), time.monotonic()
    while time.monotonic() < start_time + RUN_SECONDS:
        time.sleep(2)
        if "--partition" in sys.argv:
            cluster.block_traffic(["mount-0"], cluster.nodes)
            time.sleep(9)
            cluster.unblock_traffic()
        round_count = count_rounds()
        if not wait_until(lambda: count_rounds() != round_count, 3) and mount_process.poll() is None:
            for stack, count in count_blocked_stacks(mount_process.pid).items():
                print(f"{count} threads of the mount process: {stack}")
        if not wait_until(
            lambda: count_rounds() != round_count or mount_process.poll() is not None, STALL_SECONDS
        ):
            result = f"no progress for {STALL_SECONDS} s after {round_count} rounds"
        elif mount_process.poll() is not None:
            result = f"the mount exited with {mount_process.returncode} after {round_count} rounds: {cluster.read_log('mount-0').splitlines()[-1]}"
        else:
            continue
        print(f"expected: the writers keep running\nactual: {result}")
        return True
    print(f"expected: the writers keep running\nactual: {count_rounds()} rounds")
    return False


run_scenario(test_writes, timeout=90, uses_tmpfs=True)
