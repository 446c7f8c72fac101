"""Punching adjacent 2 KiB holes in a sparse file of 8 MiB uses all free space and the delete reserve, and then stalls.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control, each hole is 4 KiB, so that adjacent holes are not joined into data.
"""

import ctypes
import mmap
import os
import struct
import time

from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import log_message, run_in_child, start_process, wait_for_exit

CHUNK_BYTES = 128 << 10
CHUNK_COUNT = 700
EXTENT_BYTES = 12 << 10
PUNCH_HOLE_KEEP_SIZE = 3
STALL_TIMEOUT_SECONDS = 25

libc = ctypes.CDLL(None, use_errno=True)
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]


def run_test(binary, directory, is_control):
    # The lease only shortens the test: the reserve is consumed at a rate that is proportional to 1 / lease.
    cluster = LocalCluster(binary, directory, "--store-capacity", "64MiB", "--set", "lease=2s")
    path = f"{cluster.get_mount_point(0)}/image"
    offsets = [(index + 1) * CHUNK_BYTES - EXTENT_BYTES for index in range(CHUNK_COUNT)]
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    for offset in offsets:
        os.pwrite(descriptor, os.urandom(EXTENT_BYTES), offset)
    os.fsync(descriptor)
    os.close(descriptor)
    cluster.run_admin("merge", "wait")
    used_bytes_before = cluster.get_status()["space"]["used_bytes"]
    log_message(cluster.format_space())
    progress = mmap.mmap(-1, 8)

    def punch_holes():
        descriptor = os.open(path, os.O_WRONLY)
        hole_bytes = 4096 if is_control else 2048
        for hole_count, end_offset in enumerate(offsets, 1):
            for offset in range(end_offset - end_offset % CHUNK_BYTES, end_offset, hole_bytes):
                if libc.fallocate(descriptor, PUNCH_HOLE_KEEP_SIZE, offset, hole_bytes):
                    raise OSError(ctypes.get_errno(), f"fallocate failed (offset={offset})")
            os.fsync(descriptor)
            progress[:] = struct.pack("Q", hole_count)

    def remove_file():
        os.unlink(f"{cluster.get_mount_point(1)}/image")

    task = start_process(punch_holes)
    hole_count, progress_time = 0, time.monotonic()
    while wait_for_exit(task, 1) is None and time.monotonic() - progress_time < STALL_TIMEOUT_SECONDS:
        if struct.unpack("Q", progress)[0] != hole_count:
            hole_count, progress_time = struct.unpack("Q", progress)[0], time.monotonic()
            log_message(f"hole_count={hole_count} {cluster.format_space()}")
    punch_status, status = wait_for_exit(task, 0), cluster.get_status()
    log_message(cluster.format_space())
    remove_status = run_in_child(remove_file, STALL_TIMEOUT_SECONDS)
    print(
        "expected: fallocate and fsync return (ENOSPC is acceptable), no store is full, and the file can be removed"
    )
    print(
        f"actual:   calls_returned={punch_status is not None} (hole_count={struct.unpack('Q', progress)[0]} of "
        f"{CHUNK_COUNT}), unlink_returned={remove_status is not None} (timeout={STALL_TIMEOUT_SECONDS} s each), "
        f"used_bytes={used_bytes_before} -> {status['space']['used_bytes']} of {status['space']['capacity_bytes']}, "
        f"write_error={status['stores'][0]['write_error']}"
    )
    return int(punch_status is None or remove_status is None)


run_scenario(run_test)
