"""An io_uring read must not change the mapped buffer of an earlier read of the same bytes, whose entry is still in the ring.

Usage: SCRIPT LOGMERGE_BINARY [--control]
--control omits the second read. In some cases its own entry is overwritten before it runs, or lacks the file or the offset.
"""

import ctypes
import mmap
import os
from pathlib import Path

from fixture.asynchronous_io import (
    IOSQE_ASYNC,
    IOSQE_FIXED_FILE,
    IOSQE_IO_LINK,
    OP_NOP,
    OP_READ,
    OP_READV,
    OP_WRITE,
    IoUring,
    call_kernel,
)
from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster

LENGTH = 4096
SYS_IO_URING_REGISTER, REGISTER_BUFFERS, REGISTER_FILES, OP_READ_FIXED = 427, 0, 2, 4


def read_at_offset(ring, descriptor, buffer):
    ring.run_request(OP_READ, descriptor, 0, buffer, LENGTH)


def read_at_position(ring, descriptor, buffer):
    ring.run_request(OP_READ, descriptor, -1, buffer, LENGTH)


def read_vector(ring, descriptor, buffer):
    ring.run_request(OP_READV, descriptor, 0, (ctypes.c_uint64 * 2)(ctypes.addressof(buffer), LENGTH), 1)


def read_in_worker(ring, descriptor, buffer):
    ring.run_request(OP_READ, descriptor, 0, buffer, LENGTH, entry_flags=IOSQE_ASYNC)


def read_registered_file(ring, descriptor, buffer):
    call_kernel(SYS_IO_URING_REGISTER, ring.descriptor, REGISTER_FILES, (ctypes.c_int * 1)(descriptor), 1)
    ring.run_request(OP_READ, 0, 0, buffer, LENGTH, entry_flags=IOSQE_FIXED_FILE)


def read_into_registered_buffer(ring, descriptor, buffer):
    vector = (ctypes.c_uint64 * 2)(ctypes.addressof(buffer), LENGTH)
    call_kernel(SYS_IO_URING_REGISTER, ring.descriptor, REGISTER_BUFFERS, vector, 1)
    ring.run_request(OP_READ_FIXED, descriptor, 0, buffer, LENGTH)


def read_after_entry_is_cleared(ring, descriptor, buffer):
    """The read is linked to one from a pipe, and later runs at the end of another call."""
    (reader, writer), pipe_buffer = os.pipe(), ctypes.create_string_buffer(1)
    ring.queue_request(OP_READ, reader, 0, pipe_buffer, 1, entry_flags=IOSQE_IO_LINK)
    ring.queue_request(OP_READ, descriptor, 0, buffer, LENGTH)
    assert call_kernel(426, ring.descriptor, 2, 0, 0, 0, 0) == 2
    ring.entries[64:192] = bytes(128)
    ring.queue_request(OP_WRITE, writer, 0, pipe_buffer, 1)
    ring.run_request(OP_NOP, -1)


READ_FUNCTIONS = [
    read_at_offset,
    read_at_position,
    read_vector,
    read_in_worker,
    read_registered_file,
    read_into_registered_buffer,
    read_after_entry_is_cleared,
]


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    os.chdir(start_cluster(directory)[0])
    write_synced_file("input", b"i" * LENGTH)
    write_synced_file("output", bytes(LENGTH))
    mapping, failed_names = mmap.mmap(os.open("output", os.O_RDWR), LENGTH), []
    for read in READ_FUNCTIONS:
        ring, descriptor = IoUring(entry_count=8), os.open("input", os.O_RDWR)
        read_at_offset(ring, descriptor, ctypes.c_char.from_buffer(mapping))
        assert mapping[:] == b"i" * LENGTH
        mapping[:] = b"m" * LENGTH
        if not is_control:
            buffer = ctypes.create_string_buffer(LENGTH)
            read(ring, descriptor, buffer)
            assert buffer.raw == b"i" * LENGTH, read.__name__
        if mapping[:] != b"m" * LENGTH:
            failed_names.append(read.__name__)
    print(f"expected: failed_names=[]\nactual:   {failed_names=}")
    return bool(failed_names)


run_scenario(run_test, timeout=90)
