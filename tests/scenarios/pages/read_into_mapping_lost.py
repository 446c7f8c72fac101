"""read() into a shared mapping returns the full count, but the bytes never reach the mapping or the file.

Mount 0 copies a file by reading it into a shared mapping of the destination, and calls msync and fsync.
Meanwhile mount 1 calls stat on the destination. There is no fault.

Usage: read_into_mapping_lost.py LOGMERGE [--control] [--local] [--legacy-kernel]
  --control  nothing else accesses the destination
  --local    instead of the stat, a second process on mount 0 maps and unmaps the destination
  --aio, --io-uring, --overlay, --i386  the reads use AIO, io_uring, overlayfs or a 32-bit program
"""

import ctypes
import mmap
import multiprocessing
import os
import subprocess
import sys
import time
from pathlib import Path

from fixture.asynchronous_io import OP_READ, IoUring
from fixture.files import check_result, libc, write_synced_file
from fixture.isolation import IS_CONTROL, KERNEL_OPTIONS, run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_command

FILE_BYTES, READ_BYTES, PAGE_BYTES, COPY_COUNT = 32 << 20, 1 << 20, 4096, 5


def poll_destination(paths, stop_event):
    while not stop_event.is_set():
        if "--local" in sys.argv:
            with open(paths[0], "r+b") as file:
                mmap.mmap(file.fileno(), PAGE_BYTES).close()
        elif not IS_CONTROL:
            os.stat(paths[1])
        time.sleep(0.02)


def read_into_buffer(descriptor, buffer, offset):
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    if "--aio" in sys.argv:
        return read_with_aio(descriptor, address, offset)
    if "--io-uring" in sys.argv:
        return IoUring().run_request(
            OP_READ, descriptor, offset, ctypes.c_char.from_address(address), READ_BYTES
        )
    if "--remote-source" in sys.argv and offset // READ_BYTES % 2:
        return libc.read(descriptor, ctypes.c_void_p(address), ctypes.c_size_t(READ_BYTES))
    return os.readv(descriptor, [buffer])


def read_with_aio(descriptor, address, offset):
    numbers = {"x86_64": (206, 209, 208, 207), "aarch64": (0, 2, 4, 1)}[os.uname().machine]
    setup, submit, get_events, destroy = map(ctypes.c_long, numbers)
    context, count, event = ctypes.c_ulong(), ctypes.c_long(1), (ctypes.c_int64 * 4)()
    # A `struct iocb` with IOCB_CMD_PREAD.
    request = (ctypes.c_uint64 * 8)(0, 0, descriptor << 32, address, READ_BYTES, offset)
    check_result(libc.syscall(setup, count, ctypes.byref(context)))
    check_result(libc.syscall(submit, context, count, ctypes.byref(ctypes.pointer(request))))
    check_result(libc.syscall(get_events, context, count, count, event, None))
    check_result(libc.syscall(destroy, context))
    return event[2]


def copy_with_i386_program(directory, source, destination):
    options = ["-m32", "-nostdlib", "-static", "-fno-pie", "-fno-stack-protector"]
    options += [f"-DFILE_BYTES={FILE_BYTES}", f"-DREAD_BYTES={READ_BYTES}"]
    run_command(
        "gcc", *options, "-o", directory / "copy", Path(__file__).with_name("read_into_mapping_i386.c")
    )
    subprocess.run([directory / "copy"], stdin=source, stdout=destination, check=True)


def copy_through_mapping(source, destination):
    with mmap.mmap(destination, FILE_BYTES) as mapping, memoryview(mapping) as view:
        for offset in range(0, FILE_BYTES, READ_BYTES):
            assert read_into_buffer(source, view[offset : offset + READ_BYTES], offset) == READ_BYTES
        mapping.flush()


def open_through_overlay(directory, path):
    """Opens path for direct I/O, as a file of a lower layer."""
    overlay, layer = directory / f"overlay-{path.name}", directory / f"layer-{path.name}"
    layer.mkdir()
    run_command(
        "mount", "--mkdir", "-t", "overlay", "-o", f"lowerdir={path.parent}:{layer}", "overlay", overlay
    )
    return os.open(overlay / path.name, os.O_RDONLY | os.O_DIRECT)


def test_copy(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=2, store_capacity="2GiB", mount_options=KERNEL_OPTIONS
    )
    mounts = cluster.mount_points
    data, damaged_count = os.urandom(FILE_BYTES), 0
    for index in range(COPY_COUNT):
        # Another node has just written the source, so each read waits for a store.
        write_synced_file(mounts[1] / f"source-{index}", data)
        paths = [mount / f"destination-{index}" for mount in mounts]
        destination = os.open(paths[0], os.O_RDWR | os.O_CREAT)
        os.ftruncate(destination, FILE_BYTES)
        stop_event = multiprocessing.Event()
        poller = multiprocessing.Process(target=poll_destination, args=(paths, stop_event))
        poller.start()
        flags = os.O_RDONLY | os.O_DIRECT if "--legacy-kernel" in sys.argv else os.O_RDWR
        source_path = mounts[int("--remote-source" in sys.argv)] / f"source-{index}"
        is_overlay = "--overlay" in sys.argv
        source = open_through_overlay(directory, source_path) if is_overlay else os.open(source_path, flags)
        if "--i386" in sys.argv:
            copy_with_i386_program(directory, source, destination)
        else:
            copy_through_mapping(source, destination)
        os.fsync(destination)
        os.close(destination)
        os.close(source)
        stop_event.set()
        poller.join()
        counts = []
        for path in paths:
            copy = path.read_bytes()
            offsets = [
                offset
                for offset in range(0, FILE_BYTES, PAGE_BYTES)
                if copy[offset : offset + PAGE_BYTES] != data[offset : offset + PAGE_BYTES]
            ]
            counts.append(len(offsets))
        zero_count = sum(copy[offset : offset + PAGE_BYTES] == bytes(PAGE_BYTES) for offset in offsets)
        print(
            f"copy {index}: wrong_page_counts={counts} of {FILE_BYTES // PAGE_BYTES}, zero_page_count={zero_count}"
        )
        damaged_count += any(counts)
    print("expected: every copy equals its source, since read, msync and fsync succeeded")
    print(f"actual: {damaged_count} of {COPY_COUNT} copies differ")
    return damaged_count > 0


run_scenario(test_copy, uses_tmpfs=True)
