"""A write by a worker of `io_uring` at the old end of a write-only file fails with EINTR after another node has extended it.

Usage: io-uring-write-fails-with-eintr.py LOGMERGE_BINARY [--control]
With --control the writer's own node extends the file.
"""

import os

from fixture.asynchronous_io import IoUring
from fixture.files import get_result
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster


def run_test(binary, directory, is_control):
    mounts = start_cluster(directory)
    descriptor = os.open(f"{mounts[0]}/file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"first")
    os.pwrite(os.open(f"{mounts[not is_control]}/file", os.O_WRONLY), b"other", 4096)
    result = get_result(IoUring().write_data, descriptor, b"second", 5)
    print(f"expected: success\nactual:   {result}")
    return result != "success"


run_scenario(run_test, timeout=90)
