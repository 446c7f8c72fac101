"""An io_submit of N direct reads into private memory takes O(N^2) time if the process has any writable shared mapping.

Usage: SCRIPT LOGMERGE_BINARY [--control]
Counts the read calls of the mount process. --control maps no file.
"""

import ctypes
import mmap
import os
import struct
from pathlib import Path

from fixture.asynchronous_io import call_kernel
from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import get_mount_pid, start_cluster

LENGTH, READ_COUNT = 4096, 2048


def submit_reads(descriptor: int, batch_size: int) -> None:
    context, memory = ctypes.c_ulong(), ctypes.create_string_buffer(LENGTH * READ_COUNT)
    call_kernel(206, batch_size, ctypes.byref(context))
    requests = [
        ctypes.create_string_buffer(
            struct.pack(
                "<QIIHhIQQq16x", 0, 0, 0, 0, 0, descriptor, ctypes.addressof(memory) + offset, LENGTH, offset
            )
        )
        for offset in range(0, len(memory), LENGTH)
    ]
    events = ctypes.create_string_buffer(32 * batch_size)
    for index in range(0, READ_COUNT, batch_size):
        pointers = (ctypes.c_void_p * batch_size)(
            *map(ctypes.addressof, requests[index : index + batch_size])
        )
        assert call_kernel(209, context, batch_size, pointers) == batch_size
        assert call_kernel(208, context, batch_size, batch_size, events, 0) == batch_size


def count_read_calls(process_id: int) -> int:
    return int(Path(f"/proc/{process_id}/io").read_text().split("syscr:")[1].split()[0])


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    (local,) = map(Path, start_cluster(directory, 1))
    write_synced_file(local / "input", b"I" * LENGTH * READ_COUNT)
    write_synced_file(local / "index", bytes(LENGTH))
    descriptor = os.open(local / "input", os.O_RDONLY | os.O_DIRECT)
    _mapping = None if is_control else mmap.mmap(os.open(local / "index", os.O_RDWR), LENGTH)
    mount_id = get_mount_pid(directory, 0)
    start_count = count_read_calls(mount_id)
    submit_reads(descriptor, READ_COUNT)
    calls_per_read = (count_read_calls(mount_id) - start_count) // READ_COUNT
    print(f"expected: calls_per_read below {READ_COUNT // 4}\nactual:   {calls_per_read=}")
    return calls_per_read >= READ_COUNT // 4


run_scenario(run_test, timeout=200)
