"""After another node's write, a `statx` of an open file that requests no basic field reports a size near 2^63 as valid.

Usage: statx-returns-unbounded-size.py LOGMERGE_BINARY [--control]
With --control it requests STATX_SIZE.
"""

import ctypes
import os
import struct

from fixture.files import write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import require

AT_EMPTY_PATH, STATX_SIZE, STATX_MNT_ID = 0x1000, 0x200, 0x1000


def run_test(binary, directory, is_control):
    mounts = start_cluster(directory)
    descriptor = os.open(f"{mounts[0]}/file", os.O_RDONLY | os.O_CREAT)
    write_file(f"{mounts[1]}/file", b"data")
    status, request_mask = ctypes.create_string_buffer(256), STATX_SIZE if is_control else STATX_MNT_ID
    require(
        ctypes.CDLL(None).statx(descriptor, b"", AT_EMPTY_PATH, request_mask, status) == 0, "statx failed"
    )
    mask, size = struct.unpack_from("I36xQ", status)
    print(f"expected: size=4, or a mask without STATX_SIZE\nactual:   size={size}, mask={mask:#x}")
    return bool(mask & STATX_SIZE) and size != 4


run_scenario(run_test, timeout=90)
