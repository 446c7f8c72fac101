"""Data returns after fallocate(FALLOC_FL_PUNCH_HOLE) and fsync, when another process stores to other bytes of the same page.

All processes are on mount 0, and each uses its own bytes of the file. There is no fault.
- Process A repeats: pwrite bytes 2048 to 4095, punch them, pread them.
- Process B repeats: store to byte 0 through a mapping, pread that byte.

Usage: punched_data_returns.py LOGMERGE [--control] [--legacy-kernel]
  --control  process B uses another page
"""

import ctypes
import mmap
import multiprocessing
import os
import random
import time

from fixture.files import get_result, libc, write_synced_file
from fixture.isolation import IS_CONTROL, KERNEL_OPTIONS, run_scenario
from fixture.network_cluster import NetworkCluster

OFFSET, LENGTH, RUN_SECONDS, PUNCH_HOLE_KEEP_SIZE = 2048, 2048, 60, 3


def run_stores(path, is_enabled, is_idle):
    descriptor, offset = os.open(path, os.O_RDWR), 8192 if IS_CONTROL else 0
    mapping = mmap.mmap(descriptor, 0)
    while True:
        is_idle.value = not is_enabled.value
        if not is_idle.value:
            mapping[offset] = random.randrange(256)
            get_result(os.pread, descriptor, 1, offset)
        time.sleep(random.random() * 0.0005)


def test_punch(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=2, store_capacity="2GiB", mount_options=KERNEL_OPTIONS
    )
    mounts = cluster.mount_points
    write_synced_file(mounts[0] / "file", bytes(16384))
    is_enabled, is_idle = multiprocessing.RawValue("b", 1), multiprocessing.RawValue("b", 0)
    multiprocessing.Process(target=run_stores, args=(mounts[0] / "file", is_enabled, is_idle)).start()
    descriptor, deadline, round_count = (
        os.open(mounts[0] / "file", os.O_RDWR),
        time.monotonic() + RUN_SECONDS,
        0,
    )
    transient_count = 0
    print("expected: the punched range reads as zeros")
    while time.monotonic() < deadline:
        round_count += 1
        os.pwrite(descriptor, b"x" * LENGTH, OFFSET)
        time.sleep(random.random() * 0.001)
        assert (
            libc.fallocate(descriptor, PUNCH_HOLE_KEEP_SIZE, ctypes.c_long(OFFSET), ctypes.c_long(LENGTH))
            == 0
        )
        is_enabled.value = 0
        if any(os.pread(descriptor, LENGTH, OFFSET)):
            time.sleep(0.1)
            os.fsync(descriptor)
            contents = [(mount / "file").read_bytes()[OFFSET : OFFSET + 8] for mount in reversed(mounts)]
            if any(contents[0]):
                print(
                    f"actual: in round {round_count}, after fsync, mounts 1 and 0 read {contents} ({transient_count=})"
                )
                return True
            transient_count += 1
        is_enabled.value = 1
    print(f"actual: {transient_count} wrong reads in {round_count} rounds")
    return transient_count > 0


run_scenario(test_punch, uses_tmpfs=True)
