"""After `umount -f`, a mapping without a descriptor returns old data from cached pages that it had not yet accessed.

Usage: SCRIPT LOGMERGE_BINARY [--control]
--control keeps the descriptor open. No page is locked or mapped twice, and the mount is root's.
"""

import ctypes
import mmap
import os
import time
from pathlib import Path

from fixture.files import libc, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import require, run_command

FILE_BYTES = 16 * mmap.PAGESIZE
libc.mmap.restype = ctypes.c_void_p


def read_memory(address: int) -> bytes | str:
    """Copies through a pipe, so that a failed page fault gives EFAULT instead of SIGBUS."""
    reader, writer = os.pipe()
    return os.read(reader, 4) if libc.write(writer, ctypes.c_void_p(address), 4) == 4 else "EFAULT"


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    local, remote = map(Path, start_cluster(directory))
    write_synced_file(remote / "file", b"old " * (FILE_BYTES // 4))
    descriptor = os.open(local / "file", os.O_RDONLY)
    require(len(os.read(descriptor, FILE_BYTES)) == FILE_BYTES, "the read was short")
    address = libc.mmap(None, FILE_BYTES, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    if not is_control:
        os.close(descriptor)
    run_command("umount", "-f", local, check=False)
    writer = os.open(remote / "file", os.O_WRONLY)
    os.write(writer, b"new " * (FILE_BYTES // 4))
    os.fsync(writer)
    time.sleep(12)
    actual = read_memory(address + mmap.PAGESIZE)
    print(f"expected: EFAULT or b'new ', 12 s after the remote fsync\nactual:   {actual!r}")
    return actual == b"old "


run_scenario(run_test, timeout=90)
