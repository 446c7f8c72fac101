"""AIO fsync fails with EACCES on a mount that runs in a PID namespace.

Usage: aio-fsync-refused-in-container.py BINARY [--control]. With --control the request uses io_uring.
"""

import ctypes
import os

from fixture.asynchronous_io import OP_FSYNC, AioContext, IoUring
from fixture.files import get_result
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import start_servers_and_stores

IOCB_CMD_FSYNC = 2


def main(binary, directory, is_control):
    descriptor = os.open(
        start_servers_and_stores(binary, directory).start_mount(0) / "data", os.O_CREAT | os.O_RDWR
    )
    os.write(descriptor, b"data")
    if IS_CONTROL:
        outcome = get_result(IoUring().run_request, OP_FSYNC, descriptor)
    else:
        outcome = get_result(
            AioContext().run_request, IOCB_CMD_FSYNC, descriptor, 0, ctypes.c_char.from_address(0), 0
        )
    print(f"fsync: expected success, actual {outcome}")
    return int(outcome != "success")


run_scenario(main)
