"""A `futimens` that gets no CPU time after its wait for the last page then zeros the data that another node has appended since.

Usage: delayed-futimens-zeros-append.py LOGMERGE_BINARY [--control]
The lease is 2 s. With --control, no SCHED_FIFO process occupies the caller's core after that wait.
A read may fail, as in pages/last-page-read-fails-after-pause.
"""

import contextlib
import os
import signal
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import start_process
from fixture.scheduling import call_on_core, occupy_core, reserve_core

ATTEMPT_COUNT = 4
FILE_BYTES = 200_100
LAST_PAGE_OFFSET = FILE_BYTES // 4096 * 4096


def send_last_page(descriptor: int, pipe_writer: int) -> None:
    with contextlib.suppress(OSError):
        os.sendfile(pipe_writer, descriptor, LAST_PAGE_OFFSET, 4096)


def run_test(binary, directory, is_control):
    core = reserve_core()
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=["lease=2s"])
    output, zero_counts = os.open("/dev/null", os.O_WRONLY), []
    for attempt in range(ATTEMPT_COUNT):
        local_path, remote_path = (mount_point / str(attempt) for mount_point in cluster.mount_points)
        write_synced_file(remote_path, b"")
        descriptor = os.open(local_path, os.O_RDONLY)
        write_synced_file(remote_path, b"x" * FILE_BYTES)
        appender = os.open(remote_path, os.O_WRONLY | os.O_APPEND)
        # The mount caches the attributes, and leaves the size unbounded. Only the READ then waits for the stores.
        os.close(os.open(local_path, os.O_PATH))
        cluster.signal_nodes([*cluster.stores, "mount-0"], signal.SIGSTOP)
        process_ids = [start_process(call_on_core, core, os.utime, descriptor)]
        time.sleep(0.03)
        process_ids.append(start_process(occupy_core, core, 0.15))
        time.sleep(0.03)
        cluster.signal_nodes(["mount-0"], signal.SIGCONT)
        time.sleep(0.05)
        process_ids.append(start_process(send_last_page, descriptor, output))
        time.sleep(0.15)
        process_ids.append(start_process(occupy_core, core, 0 if is_control else 0.9))
        time.sleep(0.03)
        cluster.signal_nodes(cluster.stores, signal.SIGCONT)
        time.sleep(0.1)
        os.write(appender, b"x" * 100)
        # A restoration of the size would drop the page to which the pipe refers.
        os.fstat(descriptor)
        pipe_reader, pipe_writer = os.pipe()
        send_last_page(descriptor, pipe_writer)
        for process_id in process_ids:
            os.waitpid(process_id, 0)
        os.close(pipe_writer)
        zero_counts.append(os.read(pipe_reader, 4096).count(0))
    print(f"expected: no zeros\nactual:   zero_counts={zero_counts}")
    return any(zero_counts)


run_scenario(run_test, timeout=120, uses_tmpfs=True)
