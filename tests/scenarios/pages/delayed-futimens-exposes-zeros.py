"""`sendfile` returns zeros past the end while a `futimens` that follows another node's write gets no CPU time.

Usage: delayed-futimens-exposes-zeros.py LOGMERGE_BINARY [--control]
The lease is 4 s. A SCHED_FIFO process occupies the caller's core for 0.9 s, from just before the mount's reply.
With --control it does so for 0.12 s.
"""

import os
import signal
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import start_process
from fixture.scheduling import call_on_core, occupy_core, reserve_core

ATTEMPT_COUNT = 4
LINE = b"x" * 100


def run_test(binary, directory, is_control):
    core = reserve_core()
    cluster = start_small_cluster(binary, directory, 2, settings=["lease=4s"])
    output, lengths = os.open("/dev/null", os.O_WRONLY), []
    for attempt in range(ATTEMPT_COUNT):
        local_path, remote_path = (mount_point / str(attempt) for mount_point in cluster.mounts)
        write_synced_file(remote_path, LINE)
        descriptor = os.open(local_path, os.O_RDONLY)
        write_synced_file(remote_path, LINE)
        cluster.signal_node("mount-0", signal.SIGSTOP)
        process_ids = [start_process(call_on_core, core, os.utime, descriptor)]
        time.sleep(0.03)
        process_ids.append(start_process(occupy_core, core, 0.12 if is_control else 0.9))
        time.sleep(0.03)
        cluster.signal_node("mount-0", signal.SIGCONT)
        time.sleep(0.2)
        lengths.append(os.sendfile(output, descriptor, 0, 4096))
        for process_id in process_ids:
            os.waitpid(process_id, 0)
    print(f"expected: each length is {len(LINE)}\nactual:   lengths={lengths}")
    return set(lengths) != {len(LINE)}


run_scenario(run_test, timeout=90)
