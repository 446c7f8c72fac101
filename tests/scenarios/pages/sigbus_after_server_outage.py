"""After a short outage of the servers, a read of a mapping raises SIGBUS, in the first page of a file whose size never changes.

For each of 16 files of 1 MiB on one mount, one process repeats a pwrite to the first page, and another reads that page through a
mapping. The servers are stopped for 9 s, up to 8 times. Nobody is fenced.

Usage: sigbus_after_server_outage.py LOGMERGE [--control] [--legacy-kernel]
  --control  the servers are stopped for 4 s, so the watchdog does not run
"""

import mmap
import multiprocessing
import os
import signal
import time

from fixture.files import get_result, write_synced_file
from fixture.isolation import IS_CONTROL, KERNEL_OPTIONS, run_scenario
from fixture.network_cluster import NetworkCluster

FILE_COUNT, OUTAGE_COUNT, OUTAGE_SECONDS = 16, 8, 4 if IS_CONTROL else 9


def run_writer(path):
    descriptor = os.open(path, os.O_WRONLY)
    while get_result(os.pwrite, descriptor, b"x" * 64, 64) == "success":
        time.sleep(0.01)


def run_reader(path):
    mapping = mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    while True:
        mapping[0]
        time.sleep(0.01)


def test_outage(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, store_capacity="2GiB", mount_count=1, mount_options=KERNEL_OPTIONS
    )
    mounts = cluster.mount_points
    processes = []
    for index in range(FILE_COUNT):
        write_synced_file(mounts[0] / str(index), bytes(1 << 20))
        for role in (run_reader, run_writer):
            processes.append(multiprocessing.Process(target=role, args=(mounts[0] / str(index),)))
            processes[-1].start()
    time.sleep(2)
    for outage_number in range(1, OUTAGE_COUNT + 1):
        cluster.signal_nodes(cluster.servers, signal.SIGSTOP)
        time.sleep(OUTAGE_SECONDS)
        cluster.signal_nodes(cluster.servers, signal.SIGCONT)
        time.sleep(6)
        exit_codes = [process.exitcode for process in processes if process.exitcode is not None]
        if exit_codes:
            break
    print("expected: every process keeps running")
    print(
        f"actual: after {outage_number} outages, {exit_codes.count(-signal.SIGBUS)} of {FILE_COUNT} readers died of SIGBUS ({exit_codes=})"
    )
    return bool(exit_codes)


run_scenario(test_outage, uses_tmpfs=True)
