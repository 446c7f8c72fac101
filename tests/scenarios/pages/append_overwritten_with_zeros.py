"""Appends that returned from an O_DSYNC write are overwritten with zeros, when another process updates a mapped header.

Both processes are on mount 0, and they use different bytes of the file. There is no fault.
- Process A appends 16-byte records with write, through O_WRONLY | O_DSYNC.
- Process B repeats: mmap the first page, store to byte 0, munmap.

Usage: append_overwritten_with_zeros.py LOGMERGE [--control] [--sync-file-range] [--no-dsync] [--presized] [--legacy-kernel]
  --control          the records are in another page than the header
  --sync-file-range  process B keeps its mapping, and calls sync_file_range after each store
  --no-dsync         process A omits O_DSYNC, and calls fsync at the end
  --presized         a second control: the file has its final size from the start
"""

import ctypes
import mmap
import multiprocessing
import os
import sys
import time

from fixture.files import libc, write_synced_file
from fixture.isolation import IS_CONTROL, KERNEL_OPTIONS, run_scenario
from fixture.network_cluster import NetworkCluster

HEADER_BYTES = 4096 + 64 if IS_CONTROL else 64
RECORD, RECORD_COUNT, FILE_COUNT, SYNC_FILE_RANGE_WRITE = b"x" * 16, 250, 3, 2
libc.mmap.restype = ctypes.c_void_p


def update_header(path, is_stopped):
    descriptor = os.open(path, os.O_RDWR)
    while not is_stopped.value:
        address = ctypes.c_void_p(
            libc.mmap(None, 64, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
        )
        libc.memset(address, 1, 1)
        while "--sync-file-range" in sys.argv and not is_stopped.value:
            libc.sync_file_range(descriptor, ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE)
            libc.memset(address, 1, 1)
        libc.munmap(address, 64)


def test_appends(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=2, store_capacity="2GiB", mount_options=KERNEL_OPTIONS
    )
    mounts = cluster.mount_points
    lost_count = 0
    for index in range(FILE_COUNT):
        paths = [mount / f"file-{index}" for mount in mounts]
        write_synced_file(
            paths[0], bytes(HEADER_BYTES + len(RECORD) * RECORD_COUNT * ("--presized" in sys.argv))
        )
        is_stopped = multiprocessing.RawValue("b", 0)
        updater = multiprocessing.Process(target=update_header, args=(paths[0], is_stopped))
        updater.start()
        descriptor = os.open(paths[0], os.O_WRONLY | (0 if "--no-dsync" in sys.argv else os.O_DSYNC))
        os.lseek(descriptor, HEADER_BYTES, os.SEEK_SET)
        for _ in range(RECORD_COUNT):
            assert os.write(descriptor, RECORD) == len(RECORD)
            time.sleep(0.001)
        is_stopped.value = 1
        updater.join()
        os.fsync(descriptor)
        os.close(descriptor)
        data = paths[1].read_bytes()[HEADER_BYTES:]
        zero_count = data.count(0) // len(RECORD)
        print(f"file {index}: mount 1 reads {len(data) // len(RECORD)} records, {zero_count} of them zeros")
        lost_count += RECORD_COUNT - data.count(RECORD)
    print("expected: no record is lost")
    print(f"actual: {lost_count} of {FILE_COUNT * RECORD_COUNT} records are lost")
    return lost_count > 0


run_scenario(test_appends, uses_tmpfs=True)
