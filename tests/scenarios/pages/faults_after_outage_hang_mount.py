"""After an outage of the servers, page faults on several hundred files hang the mount permanently.

THREAD_COUNT threads on mount 0 each read their own mapped file once a second. The mount is partitioned for 11 s, during which
the watchdog drops the pages. No other node uses the files, and nobody is fenced.

Usage: faults_after_outage_hang_mount.py LOGMERGE [--control] [--legacy-kernel]
  --control  200 threads instead of 1000
"""

import collections
import ctypes
import mmap
import multiprocessing
import os
import resource
import threading
import time
from pathlib import Path

from fixture.files import libc
from fixture.isolation import IS_CONTROL, KERNEL_OPTIONS, run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import wait_until

THREAD_COUNT, TIMEOUT = int(os.environ.get("THREAD_COUNT", 200 if IS_CONTROL else 1000)), 70
libc.mmap.restype = ctypes.c_void_p


def run_reader(path, index, read_times):
    descriptor = os.open(path, os.O_RDONLY)
    address, buffer = (
        ctypes.c_void_p(libc.mmap(None, 100, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, 0)),
        ctypes.create_string_buffer(100),
    )
    while True:
        libc.memcpy(buffer, address, 100)  # Releases the interpreter lock.
        read_times[index] = time.monotonic()
        time.sleep(1)


def start_readers(directory, read_times):
    for index in range(THREAD_COUNT):
        threading.Thread(target=run_reader, args=(directory / str(index), index, read_times)).start()


def count_wait_channels(process_id):
    channels = collections.Counter()
    for path in Path(f"/proc/{process_id}/task").glob("*/wchan"):
        try:
            channels[path.read_text()] += 1
        except OSError:
            pass
    return dict(channels.most_common(3))


def test_faults(binary, directory, is_control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = NetworkCluster(
        binary, directory, store_capacity="2GiB", mount_count=1, mount_options=KERNEL_OPTIONS
    )
    mounts = cluster.mount_points
    for index in range(THREAD_COUNT):
        (mounts[0] / str(index)).write_bytes(b"x" * 100)
    os.fsync(os.open(mounts[0], os.O_RDONLY))
    read_times = multiprocessing.RawArray("d", THREAD_COUNT)
    reader = multiprocessing.Process(target=start_readers, args=(mounts[0], read_times))
    reader.start()
    assert wait_until(lambda: all(read_times), 60)
    cluster.block_traffic(["mount-0"], cluster.nodes)
    time.sleep(11)
    cluster.unblock_traffic()
    end_time = time.monotonic()
    wait_until(lambda: min(read_times) > end_time or reader.exitcode is not None, TIMEOUT)
    blocked_count = sum(read_time < end_time for read_time in read_times)
    print("expected: every thread reads again after the partition")
    print(
        f"actual: {blocked_count} of {THREAD_COUNT} threads are blocked {time.monotonic() - end_time:.1f} s after it (exit_code={reader.exitcode});",
        f"threads of the mount process: {count_wait_channels(cluster.processes['mount-0'].pid)}",
    )
    return blocked_count > 0


run_scenario(test_faults, uses_tmpfs=True)
