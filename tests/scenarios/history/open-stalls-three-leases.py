"""On one mount, one process opens, changes and closes a file while another opens, reads and closes it. No call may stall.

Usage: open-stalls-three-leases.py LOGMERGE [--control]
With --control, a third descriptor keeps each file open.
"""

import multiprocessing
import os
import random
import time

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import LocalCluster

DURATION, STALL_SECONDS, SECONDS_PER_FILE, FILE_COUNT = 60, 15, 0.2, 300
CHANGES = {
    "ftruncate": (os.O_WRONLY, lambda descriptor: os.ftruncate(descriptor, random.randrange(1, 4096))),
    "append": (os.O_WRONLY | os.O_APPEND, lambda descriptor: os.write(descriptor, b"line\n")),
}


def repeat_call(prefix, flags, call, rate, start_time, results):
    longest_open = 0
    while (
        index := int((time.monotonic() - start_time) / SECONDS_PER_FILE)
    ) < FILE_COUNT and longest_open < STALL_SECONDS:
        open_time = time.monotonic()
        descriptor = os.open(f"{prefix}{index}", flags)
        longest_open = max(longest_open, time.monotonic() - open_time)
        call(descriptor)
        os.close(descriptor)
        time.sleep(random.expovariate(rate))
    results.put((prefix.name, round(longest_open, 1)))


def test_open_latency(binary, directory, is_control):
    cluster = LocalCluster(binary, directory, mount_count=1)
    mount_points = cluster.mounts
    for name in CHANGES:
        for index in range(FILE_COUNT):
            path = mount_points[0] / f"{name}{index}"
            path.write_bytes(bytes(100))
            if IS_CONTROL:
                os.open(path, os.O_RDONLY)
    start_time, results, longest_opens = time.monotonic(), multiprocessing.Queue(), {}
    for name, (flags, change) in CHANGES.items():
        for arguments in [(flags, change, 50)] + [
            (os.O_RDONLY, lambda descriptor: os.read(descriptor, 4096), 500)
        ] * 2:
            multiprocessing.Process(
                target=repeat_call,
                args=(mount_points[0] / name, *arguments, start_time, results),
                daemon=True,
            ).start()
    for _ in range(3 * len(CHANGES)):
        name, seconds = results.get(timeout=DURATION + 90)
        longest_opens[name] = max(longest_opens.get(name, 0), seconds)
    print(f"expected: with one mount and no fault, no open takes {STALL_SECONDS} s")
    print(f"actual: seconds of the longest open, by the writer's call: {longest_opens}")
    return max(longest_opens.values()) >= STALL_SECONDS


run_scenario(test_open_latency)
