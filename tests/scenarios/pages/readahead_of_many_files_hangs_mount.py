"""Page reads of many open files at once, after another node has changed them, hang the mount permanently.

Mount 0 has FILE_COUNT small files open. Mount 1 appends to each. Then one process on mount 0 calls
posix_fadvise(POSIX_FADV_WILLNEED) on each descriptor and reads each file. There is no fault.

Usage: readahead_of_many_files_hangs_mount.py LOGMERGE [--control] [--legacy-kernel]
  --control  200 files instead of 3000
"""

import collections
import multiprocessing
import os
import resource
import time
from pathlib import Path

from fixture.isolation import IS_CONTROL, KERNEL_OPTIONS, run_scenario
from fixture.network_cluster import NetworkCluster

FILE_COUNT, TIMEOUT = 200 if IS_CONTROL else 3000, 70


def run_reader(directory, connection):
    descriptors = [os.open(directory / str(index), os.O_RDONLY) for index in range(FILE_COUNT)]
    connection.send("opened")
    connection.recv()
    for descriptor in descriptors:
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_WILLNEED)
    for descriptor in descriptors:
        assert os.pread(descriptor, 100, 0) == b"oldnew"


def count_wait_channels(process_id):
    channels = collections.Counter()
    for path in Path(f"/proc/{process_id}/task").glob("*/wchan"):
        try:
            channels[path.read_text()] += 1
        except OSError:
            pass
    return dict(channels.most_common(3))


def test_reads(binary, directory, is_control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = NetworkCluster(
        binary, directory, mount_count=2, store_capacity="2GiB", mount_options=KERNEL_OPTIONS
    )
    mounts = cluster.mount_points
    for index in range(FILE_COUNT):
        (mounts[1] / str(index)).write_bytes(b"old")
    connection, child_connection = multiprocessing.Pipe()
    reader = multiprocessing.Process(target=run_reader, args=(mounts[0], child_connection))
    reader.start()
    connection.recv()
    for index in range(FILE_COUNT):
        with open(mounts[1] / str(index), "ab") as file:
            file.write(b"new")
    start_time = time.monotonic()
    connection.send("read")
    reader.join(TIMEOUT)
    print("expected: the reader exits with 0")
    print(
        f"actual: exit_code={reader.exitcode} after {time.monotonic() - start_time:.1f} s;",
        f"threads of the mount process: {count_wait_channels(cluster.processes['mount-0'].pid)}",
    )
    return reader.exitcode != 0


run_scenario(test_reads, uses_tmpfs=True)
