"""On one mount, a chmod of a directory that other processes are moving stalls the calls there for a quarter of a lease.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control every chmod sets the mode that the directory already has.
"""

import mmap
import os
import random
import time

from fixture.files import get_result
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import start_child

# The stall needs a race, which can take over 12 s to occur. The first stall ends the run.
DURATION, MAX_CALL_SECONDS = 60, 2
PATHS = ["a/child", "b/child"]
has_stalled = mmap.mmap(-1, 1)


def measure_slow_calls(calls, deadline):
    random.seed()
    durations = []
    while (start_time := time.monotonic()) < deadline and not has_stalled[0]:
        get_result(random.choice(calls))
        if (seconds := time.monotonic() - start_time) > MAX_CALL_SECONDS:
            durations.append(round(seconds, 2))
            has_stalled[0] = 1
        time.sleep(0.0005)
    return durations


def run_test(binary, directory, is_control):
    os.chdir(start_small_cluster(binary, directory, 1).mounts[0])
    os.makedirs("a/child")
    os.mkdir("b")

    def change_mode():
        os.chmod(random.choice([*PATHS, "a", "b"]), 0o755 if is_control else random.randrange(0o700, 0o1000))

    def move_directory():
        os.rename(*random.sample(PATHS, 2))

    def read_status():
        os.stat(random.choice(PATHS))

    deadline = time.monotonic() + DURATION
    workloads = [[change_mode]] * 2 + [[move_directory, read_status]] * 4
    children = [start_child(lambda calls=calls: measure_slow_calls(calls, deadline)) for calls in workloads]
    durations = [get_durations() for get_durations in children]
    print(f"expected: no call takes over {MAX_CALL_SECONDS} s\nactual:   {durations}")
    return any(durations)


run_scenario(run_test, timeout=DURATION + 45, uses_tmpfs=True)
