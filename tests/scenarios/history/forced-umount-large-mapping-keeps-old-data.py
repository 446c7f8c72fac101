"""After `umount -f`, a large mapping without a descriptor keeps the eviction from reaching the other mappings.

Usage: SCRIPT LOGMERGE_BINARY [--control]
--control maps 1 MiB of the other file instead of 1 TiB, which is a usual map size of LMDB.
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
    reader, writer = os.pipe()
    return os.read(reader, 4) if libc.write(writer, ctypes.c_void_p(address), 4) == 4 else "EFAULT"


def map_file(path: Path, length: int) -> int:
    descriptor = os.open(path, os.O_RDONLY)
    require(len(os.read(descriptor, FILE_BYTES)) == FILE_BYTES, "the read was short")
    address = libc.mmap(
        None, ctypes.c_size_t(length), mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0)
    )
    os.close(descriptor)
    return address


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    local, remote = map(Path, start_cluster(directory))
    for name in ("file", "large"):
        write_synced_file(remote / name, b"old " * (FILE_BYTES // 4))
    addresses = [
        map_file(local / "file", FILE_BYTES),
        map_file(local / "large", 1 << (20 if is_control else 40)),
    ]
    run_command("umount", "-f", local, check=False)
    start_time = time.monotonic()
    for name in ("file", "large"):
        write_synced_file(remote / name, b"new " * (FILE_BYTES // 4))
    print(f"the remote writes took {time.monotonic() - start_time:.1f} s")
    time.sleep(12)
    actual = [read_memory(address + mmap.PAGESIZE) for address in addresses]
    print(f"expected: EFAULT or b'new ', 12 s after the remote fsync\nactual:   {actual!r}")
    return b"old " in actual


run_scenario(run_test, timeout=90)
