"""One io_submit reads two files of an overlay's lower layer into a shared mapping. The second file's data also lands in the first buffer.

Usage: SCRIPT LOGMERGE_BINARY [--control]
--control submits each read by itself.
"""

import ctypes
import mmap
import os
import struct
from pathlib import Path

from fixture.asynchronous_io import AioContext, call_kernel
from fixture.files import check_result, libc, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster

LENGTH = 4096


def submit_reads(context: AioContext, reads: list) -> None:
    requests = [
        ctypes.create_string_buffer(
            struct.pack("<QIIHhIQQq16x", 0, 0, 0, 0, 0, descriptor, address, LENGTH, 0)
        )
        for descriptor, address in reads
    ]
    count, events = len(reads), ctypes.create_string_buffer(32 * len(reads))
    pointers = (ctypes.c_void_p * count)(*map(ctypes.addressof, requests))
    assert call_kernel(209, context.context, count, pointers) == count
    assert call_kernel(208, context.context, count, count, events, 0) == count
    assert all(struct.unpack_from("q", events, 32 * index + 16)[0] == LENGTH for index in range(count))


def concatenate_files(root: Path, reader_root: Path, is_control: bool) -> list:
    os.chdir(root)
    for name in ("lower", "empty", "merged"):
        os.mkdir(name)
    for name in "AB":
        write_synced_file(f"lower/{name}", name.encode() * LENGTH)
    check_result(libc.mount(b"overlay", b"merged", b"overlay", 0, b"lowerdir=lower:empty"))
    write_synced_file("output", bytes(2 * LENGTH))
    mapping = mmap.mmap(os.open("output", os.O_RDWR), 2 * LENGTH)
    address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
    reads = [
        (os.open(f"merged/{name}", os.O_RDONLY | os.O_DIRECT), address + index * LENGTH)
        for index, name in enumerate("AB")
    ]
    context = AioContext()
    for batch in [[read] for read in reads] if is_control else [reads]:
        submit_reads(context, batch)
    mapping.flush()
    data = (reader_root / "output").read_bytes()
    return [bytes(set(data[:LENGTH])), bytes(set(data[LENGTH:]))]


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    local, remote = map(Path, start_cluster(directory))
    expected, actual = (
        concatenate_files(directory, directory, is_control),
        concatenate_files(local, remote, is_control),
    )
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=50)
