"""With --legacy-kernel, a direct read and a pwrite of the same page deadlock on one mount. There is no fault and no mapping.

One process writes small records through an O_RDWR descriptor. A second reads through a descriptor as from fopen(path, "a+"), that
is O_RDWR | O_APPEND, for which the mount chooses direct I/O. A third reads through the page cache.

Usage: legacy_read_write_deadlock.py LOGMERGE [--control] [--o-direct]
  --control   the second process uses O_RDONLY
  --o-direct  the second process uses O_RDONLY | O_DIRECT
"""

import multiprocessing
import os
import sys
import time
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import wait_until

RUN_SECONDS, STALL_SECONDS = 40, 45


def run_calls(path, flags, call, call_count):
    descriptor = os.open(path, flags)
    while True:
        try:
            call(descriptor)
        except OSError:  # The fixture has unmounted.
            return
        call_count.value += 1


def test_deadlock(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, store_capacity="2GiB", mount_count=1, mount_options=["--legacy-kernel"]
    )
    mounts = cluster.mount_points
    path = mounts[0] / "file"
    write_synced_file(path, bytes(16384))
    read_flags = os.O_RDWR | os.O_APPEND
    if IS_CONTROL or "--o-direct" in sys.argv:
        read_flags = os.O_RDONLY | (os.O_DIRECT if "--o-direct" in sys.argv else 0)
    roles = [
        (os.O_RDWR, lambda descriptor: os.pwrite(descriptor, b"x" * 64, 64)),
        (read_flags, lambda descriptor: os.pread(descriptor, 4096, 0)),
        (os.O_RDONLY, lambda descriptor: os.pread(descriptor, 4096, 0)),
    ]
    counters = [multiprocessing.RawValue("q") for _ in roles]
    processes = [
        multiprocessing.Process(target=run_calls, args=(path, *role, counter), daemon=True)
        for role, counter in zip(roles, counters)
    ]
    for process in processes:
        process.start()
    start_time = time.monotonic()
    print("expected: all three processes keep running")
    while time.monotonic() < start_time + RUN_SECONDS:
        time.sleep(0.5)
        write_count, stall_time = counters[0].value, time.monotonic() - start_time
        if not wait_until(lambda: counters[0].value != write_count, STALL_SECONDS):
            stacks = [
                [
                    line.split()[1].split("+")[0]
                    for line in Path(f"/proc/{process.pid}/stack").read_text().splitlines()[:3]
                ]
                for process in processes
            ]
            print(
                f"actual: blocked for {STALL_SECONDS} s, from {stall_time:.1f} s on; call_counts={[counter.value for counter in counters]}, {stacks=}"
            )
            return True
    print(f"actual: call_counts={[counter.value for counter in counters]}")
    return False


run_scenario(test_deadlock, uses_tmpfs=True)
