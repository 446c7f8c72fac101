"""A cached read and `fallocate(FALLOC_FL_ZERO_RANGE)` that follow another node's write wait for each other for three leases.

Usage: zero-range-stalls-cached-read.py LOGMERGE_BINARY [--control]
With --control the mode also has FALLOC_FL_KEEP_SIZE.
"""

import ctypes
import errno
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster

FALLOC_FL_KEEP_SIZE, FALLOC_FL_ZERO_RANGE = 0x01, 0x10
MAX_EXPECTED_SECONDS = 5
FILE_BYTES = int(os.environ.get("SCENARIO_FILE_BYTES", "8192"))
libc = ctypes.CDLL(None, use_errno=True)


def time_call(function, *arguments) -> tuple[float, str]:
    time.sleep(random.random() * 0.001)
    start_time = time.monotonic()
    outcome = errno.errorcode[ctypes.get_errno()] if function(*arguments) < 0 else "success"
    return round(time.monotonic() - start_time, 2), outcome


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    local_path, remote_path = (cluster.get_mount_point(index) / "file" for index in range(2))
    local_path.write_bytes(b"x" * FILE_BYTES)
    time.sleep(0.2)
    # A descriptor that is opened before the writers uses the page cache.
    reader, allocator = os.open(local_path, os.O_RDONLY), os.open(local_path, os.O_WRONLY)
    writer, output = os.open(remote_path, os.O_WRONLY), os.open("/dev/null", os.O_WRONLY)
    mode = FALLOC_FL_ZERO_RANGE | (FALLOC_FL_KEEP_SIZE if is_control else 0)
    zero, length = ctypes.c_long(0), ctypes.c_long(FILE_BYTES)
    executor, deadline, attempt_count, results = ThreadPoolExecutor(2), time.monotonic() + 60, 0, [(0, "")]
    while time.monotonic() < deadline and max(results)[0] < MAX_EXPECTED_SECONDS:
        attempt_count += 1
        os.pwrite(writer, b"y" * FILE_BYTES, 0)
        read_call = [
            (libc.pread, reader, ctypes.create_string_buffer(FILE_BYTES), length, zero),
            (libc.sendfile, output, reader, ctypes.pointer(ctypes.c_long(0)), length),
        ][attempt_count % 2]
        futures = [
            executor.submit(time_call, *call)
            for call in (read_call, (libc.fallocate, allocator, mode, zero, length))
        ]
        results = [future.result() for future in futures]
    print("expected: both calls succeed within milliseconds")
    print(
        f"actual:   (seconds, outcome) of {read_call[0].__name__}: {results[0]}, of fallocate: {results[1]} "
        f"(attempt_count={attempt_count})"
    )
    return max(results)[0] >= MAX_EXPECTED_SECONDS


run_scenario(run_test)
