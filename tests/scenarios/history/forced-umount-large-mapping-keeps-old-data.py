"""After `umount -f`, a large mapping without a descriptor keeps the eviction from reaching the other mappings.

Usage: SCRIPT LOGMERGE_BINARY [--control]
--control maps 1 MiB of the other file instead of 1 TiB, which is a usual map size of LMDB.
"""

import ctypes
import mmap
import os
import sys
import time
from pathlib import Path

from fixture.files import libc, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import require, run_command, start_process
from fixture.scheduling import occupy_core

FILE_BYTES = 16 * mmap.PAGESIZE
NAMES = ["file", "large", *(["batched"] if "--occupy-core" in sys.argv else [])]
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


def map_file_on_occupied_core(path: Path, length: int) -> int:
    core = min(os.sched_getaffinity(0))
    other_cores = os.sched_getaffinity(0) - {core}
    reader, writer = os.pipe()
    os.sched_setaffinity(0, {core})
    process_id = start_process(lambda: (os.read(reader, 1), occupy_core(core, 0.6)))
    os.sched_setscheduler(process_id, os.SCHED_FIFO, os.sched_param(1))
    time.sleep(0.2)
    address = map_file(path, length)
    os.sched_setaffinity(0, other_cores)
    os.write(writer, b"x")
    return address


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    local, remote = map(Path, start_cluster(directory))
    for name in NAMES:
        write_synced_file(remote / name, b"old " * (FILE_BYTES // 4))
    addresses = [
        map_file(local / "file", FILE_BYTES),
        map_file(local / "large", 1 << (20 if is_control else 40)),
    ]
    if "--occupy-core" in sys.argv and not is_control:
        addresses.append(map_file_on_occupied_core(local / "batched", FILE_BYTES))
    run_command("umount", "-f", local, check=False)
    start_time = time.monotonic()
    for name in NAMES:
        write_synced_file(remote / name, b"new " * (FILE_BYTES // 4))
    print(f"the remote writes took {time.monotonic() - start_time:.1f} s")
    time.sleep(12)
    actual = [read_memory(address + mmap.PAGESIZE) for address in addresses]
    print(f"expected: EFAULT or b'new ', 12 s after the remote fsync\nactual:   {actual!r}")
    return b"old " in actual


run_scenario(run_test, timeout=90)
