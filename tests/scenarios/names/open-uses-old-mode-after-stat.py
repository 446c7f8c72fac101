"""stat reports the mode of a running local fchmod, and another user's later open passes the check of the old mode.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The caller of fchmod gets little CPU time, and so applies its reply late. Another node's preceding chmod makes the kernel
discard attribute replies. --control makes that chmod on the same mount.
"""

import multiprocessing
import os
import random
import time

from fixture.files import get_result
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, start_child, start_process
from fixture.scheduling import call_on_core

DURATION = 10
LOCAL_READER_COUNT = 5
UID = 47001


def get_restricted_mode(round_index):
    """Consecutive rounds differ, so that the previous round's mode does not count."""
    return round_index % 8 << 6


def open_and_close(path):
    os.close(os.open(path, os.O_RDONLY))


def count_permitted_opens(stat_path, open_path, phase, deadline):
    """phase.value is odd from the start of a round's fchmod until before the next round's chmod."""
    open_count = 0
    while time.monotonic() < deadline:
        start_phase = phase.value
        is_restricted = os.stat(stat_path).st_mode & 0o777 == get_restricted_mode(start_phase // 2)
        is_open = get_result(open_and_close, open_path) == "success"
        open_count += is_restricted and is_open and start_phase % 2 == 1 and phase.value == start_phase
    return open_count


def run_cpu_bursts(deadline):
    while time.monotonic() < deadline:
        burst_deadline = time.monotonic() + 0.004
        while time.monotonic() < burst_deadline:
            pass
        time.sleep(0.002)


def change_modes(descriptor, chmod_path, phase, deadline):
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while time.monotonic() < deadline:
        os.chmod(chmod_path, 0o644)
        time.sleep(random.uniform(0, 0.01))
        phase.value += 1
        os.fchmod(descriptor, get_restricted_mode(phase.value // 2))
        time.sleep(0.004)
        phase.value += 1


def run_test(binary, directory, is_control):
    local, remote = (mount / "file" for mount in start_small_cluster(binary, directory, 2).mounts)
    descriptor = os.open(local, os.O_CREAT | os.O_RDONLY, 0o644)
    require(
        start_child(lambda: get_result(open_and_close, local), UID)() == "success", f"uid={UID} cannot open"
    )
    phase, deadline = multiprocessing.RawValue("l", 0), time.monotonic() + DURATION
    readers = [
        start_child(lambda path=path: count_permitted_opens(path, local, phase, deadline), UID)
        for path in [remote] + [local] * LOCAL_READER_COUNT
    ]
    core = random.choice(sorted(os.sched_getaffinity(0)))
    start_process(call_on_core, core, run_cpu_bursts, deadline)
    call_on_core(core, change_modes, descriptor, local if is_control else remote, phase, deadline)
    open_count = sum(get_count() for get_count in readers)
    print(f"expected: no permitted open in {phase.value // 2} rounds\nactual:   {open_count}")
    return open_count > 0


run_scenario(run_test, timeout=120)
