"""`fflush` fails with EINTR, without any signal, and drops its buffer after another node wrote a disjoint range of the file.

Usage: stdio-write-fails-with-eintr.py LOGMERGE_BINARY [--control]
The writer is an ordinary user's. With --control it is root's.
"""

import ctypes
import errno
import mmap
import os
from pathlib import Path

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_process, wait_until

NOBODY_ID = 65534
LINES = [b"first\n", b"second\n", b"third\n"]
libc = ctypes.CDLL(None, use_errno=True)
libc.fopen.restype = ctypes.c_void_p
flags = mmap.mmap(-1, 3)
IS_OPEN, IS_EXTENDED, ERROR_NUMBER = range(3)


def write_lines(path: Path) -> None:
    os.setuid(0 if IS_CONTROL else NOBODY_ID)
    stream = ctypes.c_void_p(libc.fopen(bytes(path), b"w"))
    for line in LINES:
        libc.fputs(line, stream)
        if libc.fflush(stream) != 0:
            flags[ERROR_NUMBER] = ctypes.get_errno()
        flags[IS_OPEN] = 1
        wait_until(lambda: flags[IS_EXTENDED], 30)
    libc.fclose(stream)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    directory.chmod(0o755)
    cluster = NetworkCluster(binary, directory, mount_count=2)
    local_path, remote_path = (cluster.get_mount_point(index) / "file" for index in range(2))
    local_path.touch()
    os.chown(local_path, NOBODY_ID, 0)
    process_id = start_process(write_lines, local_path)
    require(wait_until(lambda: flags[IS_OPEN], 30), "the writer did not start")
    os.pwrite(os.open(remote_path, os.O_WRONLY), b"remote", 4096)
    flags[IS_EXTENDED] = 1
    os.waitpid(process_id, 0)
    contents = remote_path.read_bytes()[:4096].rstrip(b"\0")
    print(f"expected: no error, and {b''.join(LINES)}")
    print(f"actual:   {errno.errorcode.get(flags[ERROR_NUMBER], 'no error')}, and {contents}")
    return flags[ERROR_NUMBER] != 0


run_scenario(run_test)
