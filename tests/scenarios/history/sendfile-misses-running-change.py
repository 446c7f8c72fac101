"""After pread has returned a byte that another process is appending, sendfile must return it too.

Usage: sendfile-misses-running-change.py LOGMERGE [--control]
With --control, pread runs on another mount.
"""

import multiprocessing
import os
import time

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import LocalCluster

DURATION = 15


def append_bytes(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_SYNC)
    while True:
        os.write(descriptor, b"x")
        time.sleep(0.01)


def test_sendfile(binary, directory, is_control):
    cluster = LocalCluster(binary, directory)
    mount_points = cluster.mounts
    results, output = {}, os.memfd_create("output")
    for name, mount_point in [
        ("other mount", mount_points[1]) if IS_CONTROL else ("same mount", mount_points[0])
    ]:
        (mount_points[0] / name).write_bytes(b"x")
        sendfile_descriptor = os.open(mount_points[0] / name, os.O_RDONLY)
        appender = multiprocessing.Process(target=append_bytes, args=(mount_points[0] / name,), daemon=True)
        appender.start()
        time.sleep(0.5)
        read_descriptor, end_time, call_count, short_count = (
            os.open(mount_point / name, os.O_RDONLY),
            time.monotonic() + DURATION,
            0,
            0,
        )
        while time.monotonic() < end_time:
            size = len(os.pread(read_descriptor, 4096, 0))
            os.lseek(output, 0, os.SEEK_SET)
            short_count += os.sendfile(output, sendfile_descriptor, 0, size) < size
            call_count += 1
            time.sleep(0.0005)
        appender.kill()
        results[f"pread on the {name}"] = (short_count, call_count)
    print("expected: sendfile returns every byte that an earlier pread has returned")
    print(f"actual: (short sendfile calls, all calls): {results}")
    return any(short_count for short_count, _ in results.values())


run_scenario(test_sendfile)
