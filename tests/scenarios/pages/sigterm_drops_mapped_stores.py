"""On SIGTERM during a pause of the stores, a mount discards modified pages of a mapping and exits with status 0.

A process stores 128 MiB through a mapping on mount 0. The stores are stopped for 15 s, which is less than
--shutdown-timeout (1 min), and the mount gets SIGTERM at the start of that pause. Nobody is fenced.

Usage: sigterm_drops_mapped_stores.py LOGMERGE [--control] [--legacy-kernel]
  --control  the stores are not stopped
"""

import mmap
import multiprocessing
import os
import signal
import time

from fixture.isolation import IS_CONTROL, KERNEL_OPTIONS, run_scenario
from fixture.network_cluster import NetworkCluster

FILE_BYTES, PAGE_BYTES, PAUSE_SECONDS = 128 << 20, 4096, 15


def run_writer(path, stored_event):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, FILE_BYTES)
    os.fsync(descriptor)
    mapping = mmap.mmap(descriptor, FILE_BYTES)
    mapping[:] = b"x" * FILE_BYTES
    stored_event.set()
    signal.pause()


def test_shutdown(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=2, store_capacity="2GiB", mount_options=KERNEL_OPTIONS
    )
    mounts = cluster.mount_points
    stored_event = multiprocessing.Event()
    multiprocessing.Process(target=run_writer, args=(mounts[0] / "file", stored_event)).start()
    assert stored_event.wait(60)
    if not IS_CONTROL:
        cluster.signal_nodes(cluster.stores, signal.SIGSTOP)
    cluster.processes["mount-0"].terminate()
    if not IS_CONTROL:
        time.sleep(PAUSE_SECONDS)
        cluster.signal_nodes(cluster.stores, signal.SIGCONT)
    exit_status = cluster.processes["mount-0"].wait(120)
    data = (mounts[1] / "file").read_bytes()
    lost_count = sum(data[offset] == 0 for offset in range(0, FILE_BYTES, PAGE_BYTES))
    print("last log lines:", *cluster.read_log("mount-0").splitlines()[-3:], sep="\n  ")
    print("expected: lost_page_count=0")
    print(f"actual: lost_page_count={lost_count} of {FILE_BYTES // PAGE_BYTES}, exit_status={exit_status}")
    return lost_count > 0


run_scenario(test_shutdown, uses_tmpfs=True)
